package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// Options describe one run.
type Options struct {
	// Cluster must name a directory that holds no cluster yet.
	Cluster localcluster.Options
	Seed    uint64
	// Kinds may be empty.
	Kinds []Kind
	// LinkCaps, like Cluster.DiskCaps, hold for the whole run. They are not faults, so verify excuses nothing for them.
	LinkCaps LinkCaps
	SlowNode SlowNodeOptions
	// FaultInterval is the mean time from the recovery after one fault to the next fault.
	FaultInterval    time.Duration
	MaxFaultDuration time.Duration
	// Overlap adds to each fault a kill, pause or partition of other nodes, which also tests shards
	// without a majority. It is off because failover times cannot be measured then; turn it
	// on to search for bugs. See journal/local-cluster-and-chaos.md.
	Overlap bool

	// KeepsArchive runs "backup --follow" beside the load, and checks restores of its archive against the load's consumers of the change feed.
	KeepsArchive bool

	// LoadArguments are the flags of the bench command that select the load, and LoadInput is its standard input.
	LoadArguments []string
	LoadInput     io.Reader
	HistoryPath   string
	// Faults begin from StartAt, or at once if it has passed, for Duration, or until the load ends if that is 0.
	StartAt  time.Time
	Duration time.Duration
	// CompletionTimeout is how long after Duration the transactions and the final read may continue.
	CompletionTimeout time.Duration
	// Progress receives one line per fault, and concurrently the load generator's output.
	Progress io.Writer
}

// Validate returns an error if the options cannot be run.
func (o *Options) Validate() error {
	if min(o.FaultInterval, o.MaxFaultDuration) <= 0 || max(o.FaultInterval, o.MaxFaultDuration) > time.Hour {
		return fmt.Errorf("the fault interval is %v and the fault duration is %v; both must be positive and at most 1h",
			o.FaultInterval, o.MaxFaultDuration)
	}
	if o.CompletionTimeout <= 0 {
		return fmt.Errorf("the completion timeout is %v; it must be positive", o.CompletionTimeout)
	}
	nodeCount := cmp.Or(o.Cluster.NodeCount, localcluster.DefaultNodeCount)
	for _, kind := range o.Kinds {
		if nodeCount < kind.getMinNodeCount() {
			return fmt.Errorf("fault %s requires at least %d nodes, not %d", kind, kind.getMinNodeCount(), nodeCount)
		}
	}
	if slices.Contains(o.Kinds, SlowDial) && nodeCount > maxSlowDialNodes {
		return fmt.Errorf("fault %s allows at most %d nodes, not %d", SlowDial, maxSlowDialNodes, nodeCount)
	}
	if o.LinkCaps.RoundTrip < 0 {
		return fmt.Errorf("--link-round-trip is %s; it must not be negative", o.LinkCaps.RoundTrip)
	}
	if o.LinkCaps.isEnabled() && nodeCount > maxSlowDialNodes {
		return fmt.Errorf("--link-mbit-s and --link-round-trip allow at most %d nodes, not %d", maxSlowDialNodes, nodeCount)
	}
	if slow := o.SlowNode; slices.ContainsFunc(o.Kinds, Kind.isLinkFault) && (slow.Delay <= 0 || slow.MbitPerSecond == 0) {
		return fmt.Errorf("--slow-delay is %s and --slow-mbit-s is %d; both must be positive", slow.Delay, slow.MbitPerSecond)
	}
	if slices.Contains(o.Kinds, EmptyTwoDisks) && o.Cluster.ReplicaCount != config.MaxReplicationFactor {
		return fmt.Errorf("fault %s requires --replicas %d", EmptyTwoDisks, config.MaxReplicationFactor)
	}
	zoneCount := len(slices.Compact(slices.Sorted(slices.Values(o.Cluster.Zones))))
	for _, kind := range []Kind{KillZone, PartitionZone} {
		if slices.Contains(o.Kinds, kind) && zoneCount < config.ReplicationFactor {
			return fmt.Errorf("fault %s requires at least %d different --zones, not %d", kind, config.ReplicationFactor, zoneCount)
		}
	}
	if _, err := os.Stat(filepath.Join(o.Cluster.Directory, config.FileName)); err == nil {
		return fmt.Errorf("%s already holds a cluster; faults destroy data, so choose a new directory", o.Cluster.Directory)
	}
	return nil
}

// Run performs the run that valid options describe, and leaves its records in the cluster's directory.
// An error means that it could not be completed; a failed check is reported by Report.Err.
func Run(ctx context.Context, options Options) (*Report, error) {
	report := &Report{Seed: options.Seed, Failures: []string{}}
	if err := runCluster(ctx, &options, report); err != nil || ctx.Err() != nil {
		return nil, cmp.Or(context.Cause(ctx), errors.Join(err, report.Err()))
	}
	historyPaths := []string{options.HistoryPath}
	if report.Archive != nil {
		if path, err := recordRestores(ctx, &options, report); err != nil {
			report.addFailure(err)
		} else {
			historyPaths = append(historyPaths, path)
		}
	}
	fmt.Fprintln(options.Progress, "verifying the records")
	var err error
	report.Report, err = verify.CheckFiles(ctx, verify.Options{
		DataDirectories: []string{options.Cluster.Directory},
		HistoryPaths:    historyPaths,
	})
	if err != nil {
		return nil, errors.Join(err, report.Err())
	}
	report.addFailure(report.Report.Err())
	if len(report.Faults) == 0 && len(options.Kinds) > 0 {
		report.addFailure(errors.New("the load ended before the first fault"))
	}
	report.summarizeFaults()
	report.addFailure(report.measureLatencies(options.HistoryPath))
	report.OK = len(report.Failures) == 0
	return report, nil
}

// errNodeExited ends the load early. Report.UnexpectedExits has the details.
var errNodeExited = errors.New("a node exited unexpectedly")

// runCluster starts the cluster, runs the load and the faults, and stops the cluster.
func runCluster(ctx context.Context, options *Options, report *Report) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options.Cluster.OnUnexpectedExit = func(localcluster.UnexpectedExit) { cancel(errNodeExited) }
	writes := new(writeFaults)
	if slices.ContainsFunc(options.Kinds, Kind.isWriteFault) {
		options.Cluster.PrepareNodeThread = writes.prepareNodeThread
	}
	configure := options.Cluster.Configure
	options.Cluster.Configure = func(cluster *config.Cluster) {
		redirectClients(cluster, options.isLinkShaped)
		if configure != nil {
			configure(cluster)
		}
	}
	cluster, err := localcluster.Open(options.Cluster)
	if err != nil {
		return err
	}
	faults := &injector{options: options, cluster: cluster, network: newNetwork(), writes: writes, results: []FaultResult{}}
	defer faults.network.Close()
	defer func() {
		report.addFailure(cluster.Close())
		report.addUnexpectedExits(cluster.ListUnexpectedExits())
	}()
	if err := faults.insertProxies(); err != nil {
		return err
	}
	if err := cluster.StartAllNodes(ctx); err != nil {
		return err
	}
	if faults.adminClient, err = interruptible.RunOperation(ctx, func() (*admin.Client, error) { return admin.NewClient(cluster.Config) }); err != nil {
		return err
	}
	defer faults.adminClient.Close()
	schedule, err := interruptible.CreatePrivate(ctx, filepath.Join(cluster.Directory, history.FaultFileName))
	if err != nil {
		return err
	}
	faults.schedule = schedule
	return errors.Join(runLoadWithFaults(ctx, faults, report), schedule.Close())
}

// insertProxies gives each node a configuration in which its peers are behind proxies, if a fault or a cap needs them.
func (i *injector) insertProxies() error {
	caps := i.options.LinkCaps
	if !slices.ContainsFunc(i.options.Kinds, Kind.isNetworkFault) && !slices.ContainsFunc(i.options.Kinds, Kind.isLinkFault) && !caps.isEnabled() {
		return nil
	}
	i.network.links.LinkCaps, i.network.isLinkShaped = caps, i.options.isLinkShaped
	if err := errors.Join(i.cluster.CheckSelection("--link-cap-nodes", caps.Nodes), i.network.startClientProxies(i.cluster.Config)); err != nil {
		return err
	}
	if slices.Contains(i.options.Kinds, SlowDial) {
		i.network.tunnels = new(tunnelSet)
	}
	for _, id := range i.cluster.ListNodeIDs() {
		proxied, err := i.network.buildNodeConfig(i.cluster.Config, id, i.options.getLastProxiedNode())
		if err != nil {
			return err
		}
		path := i.cluster.GetNodeDirectory(id) + ".yaml"
		if err := proxied.Save(path); err != nil {
			return err
		}
		i.cluster.SetNodeConfigPath(id, path)
	}
	return nil
}

func runLoadWithFaults(ctx context.Context, faults *injector, report *Report) (err error) {
	options := faults.options
	start := time.Now().Add(max(time.Until(options.StartAt), 0))
	end := start.Add(cmp.Or(options.Duration, math.MaxInt64/2))
	ctx, cancel := context.WithDeadline(ctx, end.Add(options.CompletionTimeout))
	defer cancel()
	loadContext, endFaults := context.WithDeadline(ctx, end)
	var injection sync.WaitGroup
	injection.Go(func() {
		if err := faults.runRounds(ctx, loadContext); err != nil && ctx.Err() == nil {
			report.addFailure(err)
			cancel()
		}
	})
	stopFollowers := startFollowers(ctx, faults.cluster, options)
	report.Load, err = runLoad(ctx, faults.cluster, options, faults.generator.Store)
	endFaults()
	injection.Wait()
	stopFollowers(report)
	report.Faults = faults.results
	if err != nil {
		return err
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		report.addFailure(fmt.Errorf("the run did not complete within %v after its duration", options.CompletionTimeout))
	}
	report.addFailure(report.Load.Err())
	timeline, err := readCommitTimeline(options.HistoryPath)
	timeline.measureRecoveries(report.Faults, start, start.Add(time.Duration(report.Load.ScheduledSeconds*float64(time.Second))))
	return err
}
