package shard

import (
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setTableHandler(func(t *table, message *wire.LivenessPong) { t.sweeper.handlePong(message) })
	setTableHandler(func(t *table, message *wire.AbandonNotice) { t.sweeper.handleAbandonNotice(message) })
	setTableHandler(func(t *table, message *wire.LivenessReply) { t.sweeper.handleReply(message) })
}
