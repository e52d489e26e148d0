package engine

import "github.com/edgechase/edgechase/internal/base/model"

// ListLeaderHints returns, by shard, the last known leader, or the initial one if none is known. It sends nothing.
func (e *Engine) ListLeaderHints() []model.NodeID { return e.router.ListLeaderHints() }
