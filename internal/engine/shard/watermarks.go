package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// watermarks is what a table remembers of the transactions that it has removed, so that a late or repeated message
// about one has no effect and gets the original answer. It has one entry for each event loop that has used the
// shard, across that loop's restarts. A handover carries it. A new epoch starts without it, because lock
// requests and tokens name their epoch. See journal/late-messages.md.
type watermarks struct {
	byLoop flatmap.Map[uint32, stored.Watermark]
}

// getLoopID returns coordinator without its incarnation.
func getLoopID(coordinator uint32) uint32 {
	node, loopIndex := model.SplitCoordinatorID(coordinator)
	return model.MakeCoordinatorID(node, int(loopIndex), 0)
}

// ensureWatermark returns that of the loop of coordinator, which it adds if necessary.
func (w *watermarks) ensureWatermark(coordinator uint32) *stored.Watermark {
	loopID := getLoopID(coordinator)
	watermark := w.byLoop.Ensure(loopID)
	watermark.LoopID = loopID
	return watermark
}

// observeSerial notes a message of coordinator. It returns the highest serial among the previous ones.
func (w *watermarks) observeSerial(coordinator uint32, serial wire.Serial) (previous wire.Serial) {
	watermark := w.ensureWatermark(coordinator)
	previous = wire.Serial(watermark.HighestSerial)
	watermark.HighestSerial = uint64(max(previous, serial))
	return previous
}

func (w *watermarks) recordRevocation(txn *transaction) {
	watermark := w.ensureWatermark(getCoordinator(txn))
	watermark.HighestRevokedToken = max(watermark.HighestRevokedToken, txn.State.token)
}

func (w *watermarks) mayBeRevoked(coordinator uint32, token uint64) bool {
	return token <= w.byLoop.Get(getLoopID(coordinator)).HighestRevokedToken
}

func (w *watermarks) makeImages() (images []stored.Watermark) {
	for _, loopID := range slices.Sorted(w.byLoop.Keys) {
		images = append(images, w.byLoop.Get(loopID))
	}
	return images
}

func (w *watermarks) restoreImages(images []stored.Watermark) {
	for _, image := range images {
		w.byLoop.Set(image.LoopID, image)
	}
}
