package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxUnorderedScans bounds the unordered scans of one view. One more ends the oldest.
const maxUnorderedScans = 4

// unorderedScan serves the pages of a storage.UnorderedScan, whose order only this replica knows.
type unorderedScan struct {
	rows     storage.UnorderedScan
	id       wire.CallID
	branches [wire.ScanBranchCount]scanBranch
}

// scanBranch has one page of an unorderedScan in flight, and can repeat its last page.
type scanBranch struct {
	// position follows lastPage.
	position wire.ScanPosition
	lastPage storage.RowPage
	// reader awaits the page that is being read, and is nil otherwise.
	reader *caller
}

// findScan returns the scan that request starts or continues, or nil if it has ended.
func (v *snapshotViews) findScan(view *snapshotView, request *wire.SnapshotRead) *unorderedScan {
	position, isStart := request.Position, request.Position == wire.ScanPosition{}
	if isStart {
		position = wire.ScanPosition{Node: v.context.Node, Scan: request.Call}
	}
	if position.Node != v.context.Node || position.Branch < 0 || position.Branch >= wire.ScanBranchCount {
		return nil
	}
	for _, scan := range view.scans {
		if scan.id == position.Scan {
			return scan
		}
	}
	if !isStart {
		return nil
	}
	if len(view.scans) == maxUnorderedScans {
		view.closeScan(view.scans[0])
	}
	scan := &unorderedScan{rows: view.rows.OpenUnorderedScan(makeKeyRanges(request)[0]), id: position.Scan}
	for index := range scan.branches {
		scan.branches[index].position = wire.ScanPosition{Node: position.Node, Scan: scan.id, Branch: index}
	}
	view.scans = append(view.scans, scan)
	return scan
}

func (v *snapshotView) closeScan(scan *unorderedScan) {
	scan.rows.Close()
	v.scans = slices.DeleteFunc(v.scans, func(other *unorderedScan) bool { return other == scan })
}

func (v *snapshotViews) readUnordered(view *snapshotView, from caller, request *wire.SnapshotRead, limit storage.PageLimit) {
	scan := v.findScan(view, request)
	if scan == nil {
		from.sendReply(wire.CallReply{Status: wire.StatusInterrupted})
		return
	}
	branch, rowCount := &scan.branches[request.Position.Branch], request.Position.RowCount
	switch {
	case rowCount == branch.position.RowCount && branch.reader != nil:
		branch.reader = &from
	case rowCount == branch.position.RowCount:
		branch.reader = &from
		v.readNextPage(view, scan, branch, limit)
	case rowCount == branch.position.RowCount-branch.lastPage.RowCount:
		from.sendReply(branch.makeReply())
	default:
		from.sendReply(wire.CallReply{Status: wire.StatusInterrupted})
	}
}

func (v *snapshotViews) readNextPage(view *snapshotView, scan *unorderedScan, branch *scanBranch, limit storage.PageLimit) {
	startTime := v.context.Now()
	scan.rows.ReadPage(limit, func(page storage.RowPage, err error) {
		reader := branch.reader
		switch branch.reader = nil; {
		case !slices.Contains(view.scans, scan):
			reader.sendReply(wire.CallReply{Status: wire.StatusInterrupted})
		case err != nil:
			view.closeScan(scan)
			reader.sendReply(wire.CallReply{Status: wire.StatusDamaged})
		default:
			branch.lastPage, branch.position.RowCount = page, branch.position.RowCount+page.RowCount
			reply := branch.makeReply()
			reply.ReadDuration = v.context.Now() - startTime
			reader.sendReply(reply)
		}
	})
}

func (b *scanBranch) makeReply() wire.CallReply {
	return wire.CallReply{Rows: b.lastPage.Rows, HasMore: b.lastPage.HasMore, NextRowBytes: b.lastPage.NextRowBytes, Position: b.position}
}
