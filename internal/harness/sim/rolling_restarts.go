package sim

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/config"
)

// maxActivationDelay is how long a process can miss the second round of a finalization, as with an empty disk.
const maxActivationDelay = 2 * time.Second

// processSettings are what an operator can change with a rolling restart.
type processSettings struct {
	cluster *config.Cluster
	// activationTime is when the process begins to use clusterversion.Highest.
	activationTime time.Duration
}

// getFinalizationTime returns when the second round of "cluster finalize-upgrade" begins.
func (w *world) getFinalizationTime() time.Duration { return w.plan.duration / 2 }

// drawSettings has its own random source, so that a new cluster version changes no other draw of a seed.
func (n *node) drawSettings() processSettings {
	random := newRandomSource(uint64(n.now+n.plan.duration) + uint64(n.id))
	settings := processSettings{n.cluster, max(n.now, n.getFinalizationTime()) + random.drawDuration(maxActivationDelay)}
	if n.selectTimers != nil {
		settings.cluster = new(*n.cluster)
		settings.cluster.Timers = n.selectTimers(n.id, random)
	}
	return settings
}

func (l *eventLoop) updateClusterVersion() {
	l.context.ClusterVersion = clusterversion.Lowest
	if l.now >= l.settings.activationTime {
		l.context.ClusterVersion = clusterversion.Highest
	}
}
