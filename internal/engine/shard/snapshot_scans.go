package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxUnorderedScans bounds the unordered scans of one view. One more ends the oldest.
const maxUnorderedScans = 4

// unorderedScan serves the pages of a storage.UnorderedScan, whose order only this replica knows. It can repeat the last page.
type unorderedScan struct {
	rows storage.UnorderedScan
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
	for _, scan := range view.scans {
		if scan.position.Node == position.Node && scan.position.Scan == position.Scan {
			return scan
		}
	}
	if !isStart {
		return nil
	}
	if len(view.scans) == maxUnorderedScans {
		view.closeScan(view.scans[0])
	}
	scan := &unorderedScan{rows: view.rows.OpenUnorderedScan(makeKeyRanges(request)[0]), position: position}
	view.scans = append(view.scans, scan)
	return scan
}

func (v *snapshotView) closeScan(scan *unorderedScan) {
	scan.rows.Close()
	v.scans = slices.DeleteFunc(v.scans, func(other *unorderedScan) bool { return other == scan })
}

func (v *snapshotViews) readUnordered(view *snapshotView, from caller, request *wire.SnapshotRead, limit storage.PageLimit) {
	scan, rowCount := v.findScan(view, request), request.Position.RowCount
	switch {
	case scan != nil && rowCount == scan.position.RowCount && scan.reader != nil:
		scan.reader = &from
	case scan != nil && rowCount == scan.position.RowCount:
		v.readNextPage(view, scan, from, limit)
	case scan != nil && rowCount == scan.position.RowCount-scan.lastPage.RowCount:
		from.sendReply(scan.makeReply())
	default:
		from.sendReply(wire.CallReply{Status: wire.StatusInterrupted})
	}
}

func (v *snapshotViews) readNextPage(view *snapshotView, scan *unorderedScan, from caller, limit storage.PageLimit) {
	scan.reader = &from
	startTime := v.context.Now()
	scan.rows.ReadPage(limit, func(page storage.RowPage, err error) {
		reader := scan.reader
		switch scan.reader = nil; {
		case !slices.Contains(view.scans, scan):
			reader.sendReply(wire.CallReply{Status: wire.StatusInterrupted})
		case err != nil:
			view.closeScan(scan)
			reader.sendReply(wire.CallReply{Status: wire.StatusDamaged})
		default:
			scan.lastPage, scan.position.RowCount = page, scan.position.RowCount+page.RowCount
			reply := scan.makeReply()
			reply.ReadDuration = v.context.Now() - startTime
			reader.sendReply(reply)
		}
	})
}

func (s *unorderedScan) makeReply() wire.CallReply {
	return wire.CallReply{Rows: s.lastPage.Rows, HasMore: s.lastPage.HasMore, NextRowBytes: s.lastPage.NextRowBytes, Position: s.position}
}
