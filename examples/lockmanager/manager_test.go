package lockmanager

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/deadlock/deadlocktest"
)

type restartableManager struct{ *Manager }

func (m restartableManager) Restart(environment deadlocktest.Environment) deadlocktest.Shard {
	return restartableManager{New(environment, m.options, m.disk)}
}

func TestConformance(t *testing.T) {
	deadlocktest.RunConformance(t, func(environment deadlocktest.Environment, options deadlock.Options) deadlocktest.Shard {
		return restartableManager{New(environment, options, new(Disk))}
	})
}

// exclusiveShard hides the optional methods of a Shard.
type exclusiveShard struct{ deadlocktest.Shard }

func TestConformanceNeedsNoOptionalFeature(t *testing.T) {
	t.Parallel()
	require.NoError(t, deadlocktest.CheckConformance(func(environment deadlocktest.Environment, options deadlock.Options) deadlocktest.Shard {
		return exclusiveShard{restartableManager{New(environment, options, new(Disk))}}
	}))
}
