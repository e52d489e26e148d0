package shard

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// watermarks is what a table remembers of the transactions that it has removed, so that a late or repeated message
// about one has no effect and gets the original answer. It has one entry for each event loop that has used the
// shard, across that loop's restarts. A handover carries it. A new epoch starts without it, because lock
// requests and tokens name their epoch. See journal/late-messages.md.
type watermarks map[uint32]*stored.Watermark

func (w watermarks) findOrAdd(coordinator uint32) *stored.Watermark {
	node, loopIndex := model.SplitCoordinatorID(coordinator)
	loopID := model.MakeCoordinatorID(node, int(loopIndex), 0)
	watermark := w[loopID]
	if watermark == nil {
		watermark = &stored.Watermark{LoopID: loopID}
		w[loopID] = watermark
	}
	return watermark
}

// observeSerial notes a message of coordinator. It returns the highest serial among the previous ones.
func (w watermarks) observeSerial(coordinator uint32, serial wire.Serial) (previous wire.Serial) {
	watermark := w.findOrAdd(coordinator)
	previous = wire.Serial(watermark.HighestSerial)
	watermark.HighestSerial = uint64(max(previous, serial))
	return previous
}

func (w watermarks) recordRevocation(txn *transaction) {
	watermark := w.findOrAdd(getCoordinator(txn))
	watermark.HighestRevokedToken = max(watermark.HighestRevokedToken, txn.State.token)
}

func (w watermarks) mayBeRevoked(coordinator uint32, token uint64) bool {
	return token <= w.findOrAdd(coordinator).HighestRevokedToken
}

func (w watermarks) makeImages() (images []stored.Watermark) {
	for _, loopID := range slices.Sorted(maps.Keys(w)) {
		images = append(images, *w[loopID])
	}
	return images
}

func (w watermarks) restoreImages(images []stored.Watermark) {
	for _, image := range images {
		w[image.LoopID] = &image
	}
}
