package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandler(func(c *Coordinator, from model.NodeID, query *wire.LivenessQuery) { c.handleLivenessQuery(from, query) })
	setHandler((*Coordinator).answerLivenessPing)
}
