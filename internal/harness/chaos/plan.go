package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Kind names a kind of fault. The package documentation describes each.
type Kind string

// Fault kinds.
const (
	Kill              Kind = "kill"
	KillAll           Kind = "kill-all"
	KillZone          Kind = "kill-zone"
	KillTwo           Kind = "kill-two"
	RestartBesideDead Kind = "restart-beside-dead"
	EmptyTwoDisks     Kind = "empty-two-disks"
	Stop              Kind = "stop"
	Pause             Kind = "pause"
	Partition         Kind = "partition"
	PartitionZone     Kind = "partition-zone"
	OneWayPartition   Kind = "one-way-partition"
	PartialPartition  Kind = "partial-partition"
	CutLink           Kind = "cut-link"
	BlackHole         Kind = "black-hole"
	SlowDial          Kind = "slow-dial"
	EmptyDisk         Kind = "empty-disk"
	OldDisk           Kind = "old-disk"
	CorruptDisk       Kind = "corrupt-disk"
	LatentDamage      Kind = "latent-damage"
	ClientKill        Kind = "client-kill"
	ClientPause       Kind = "client-pause"
	SlowDisk          Kind = "slow-disk"
	StalledDisk       Kind = "stalled-disk"
	StalledRows       Kind = "stalled-rows"
	StalledRowSyncs   Kind = "stalled-row-syncs"
	FullDisk          Kind = "full-disk"
	SlowSends         Kind = "slow-sends"
	SlowRoundTrip     Kind = "slow-round-trip"
	SlowLink          Kind = "slow-link"
	SlowCPU           Kind = "slow-cpu"
	Flapping          Kind = "flapping"
	UnevenCPU         Kind = "uneven-cpu"
)

// AllKinds lists the kinds that "all" selects.
var AllKinds = []Kind{
	Kill, KillAll, Pause, Partition, OneWayPartition, PartialPartition, CutLink,
	EmptyDisk, OldDisk, CorruptDisk, LatentDamage, ClientKill,
}

// WriteKinds lists the kinds that delay or fail the writes of a running node. They must be named, because they
// need Linux and pass every write through this process. Name them to test handovers.
var WriteKinds = []Kind{SlowDisk, StalledDisk, StalledRows, StalledRowSyncs, FullDisk}

// SlowNodeKinds lists the kinds that "slow-nodes" selects. They are not in AllKinds, because they pass all client traffic through this process.
var SlowNodeKinds = []Kind{SlowSends, SlowRoundTrip, SlowLink, SlowCPU, Flapping}

// DoubleKinds lists the kinds that affect two nodes. They must be named, because they need five replicas or take long.
var DoubleKinds = []Kind{KillTwo, RestartBesideDead, EmptyTwoDisks}

// KnownKinds lists every kind of fault. KillZone and PartitionZone must be named, because they need zones.
// SlowDial must be named, because it delays the dials of the whole run, and Stop, UnevenCPU and ClientPause because they are no failures.
var KnownKinds = slices.Concat(AllKinds, []Kind{SlowDial}, WriteKinds, SlowNodeKinds, DoubleKinds, []Kind{BlackHole, KillZone, PartitionZone, Stop, UnevenCPU, ClientPause})

// ParseKinds parses fault names. "all" stands for AllKinds and "slow-nodes" for SlowNodeKinds. A repeated name is injected more often.
func ParseKinds(names []string) ([]Kind, error) {
	var kinds []Kind
	for _, name := range names {
		switch kind := Kind(strings.TrimSpace(name)); {
		case kind == "none" && len(names) == 1:
			return nil, nil
		case kind == "all":
			kinds = append(kinds, AllKinds...)
		case kind == "slow-nodes":
			kinds = append(kinds, SlowNodeKinds...)
		case slices.Contains(KnownKinds, kind):
			kinds = append(kinds, kind)
		default:
			return nil, fmt.Errorf("unknown fault %q; expected \"all\" or any of %v, or only \"none\"", name, KnownKinds)
		}
	}
	if len(kinds) == 0 {
		return nil, fmt.Errorf("the list is empty; expected \"all\" or any of %v", KnownKinds)
	}
	return kinds, nil
}

func (k Kind) isDiskFault() bool { return k == EmptyDisk || k == OldDisk || k == CorruptDisk }

func (k Kind) isWriteFault() bool { return slices.Contains(WriteKinds, k) }

func (k Kind) isLinkFault() bool { return k == SlowSends || k == SlowRoundTrip || k == SlowLink }

func (k Kind) isNetworkFault() bool {
	return k == Partition || k == PartitionZone || k == OneWayPartition || k == PartialPartition || k == CutLink || k == SlowDial || k == BlackHole
}

// getMinNodeCount returns the smallest cluster with a link to cut, or in which one disk is a minority.
func (k Kind) getMinNodeCount() int {
	switch {
	case k.isDiskFault(), k.isWriteFault(), k == LatentDamage, k == CutLink, k == Stop, slices.Contains(SlowNodeKinds, k), slices.Contains(DoubleKinds, k):
		return 3
	case k.isNetworkFault():
		return 2
	default:
		return 1
	}
}

// plannedFault holds all random choices of one fault, so that they do not depend on timing.
type plannedFault struct {
	kind     Kind
	nodes    []model.NodeID
	delay    time.Duration // from the start of its round
	duration time.Duration
	random   *rand.Rand // for the choices that are specific to kind
}

// planner generates the endless sequence of rounds for one seed.
type planner struct {
	options *Options
	nodes   []model.NodeID
	random  *rand.Rand
	// pendingKinds is the rest of a permutation, so every kind occurs once before any repeats.
	pendingKinds []Kind
}

func newPlanner(options *Options, nodes []model.NodeID) *planner {
	return &planner{options: options, nodes: nodes, random: rand.New(rand.NewPCG(options.Seed, 0))}
}

// planRound returns one fault, or with Options.Overlap up to two on different nodes.
// At most one of them is a disk fault, and that affects one node.
func (p *planner) planRound() []plannedFault {
	if len(p.pendingKinds) == 0 {
		p.pendingKinds = shuffleCopy(p.random, p.options.Kinds)
	}
	first := p.planFault(p.pendingKinds[0], p.nodes)
	first.delay = drawDuration(p.random, p.options.FaultInterval/2, p.options.FaultInterval*3/2)
	p.pendingKinds = p.pendingKinds[1:]
	if first.kind == Kill && p.random.IntN(6) == 0 {
		first.nodes = p.nodes
	}

	otherKinds := slices.DeleteFunc(slices.Clone(p.options.Kinds), func(kind Kind) bool {
		return kind != Kill && kind != Pause && !kind.isNetworkFault()
	})
	otherNodes := excludeNodes(p.nodes, first.nodes)
	if !p.options.Overlap || len(otherKinds) == 0 || len(otherNodes) < 2 || first.kind == ClientKill || slices.Contains(DoubleKinds, first.kind) {
		return []plannedFault{first}
	}
	second := p.planFault(otherKinds[p.random.IntN(len(otherKinds))], otherNodes)
	second.delay = first.delay + drawDuration(p.random, 0, first.duration*3/2)
	return []plannedFault{first, second}
}

func (p *planner) planFault(kind Kind, candidates []model.NodeID) plannedFault {
	longest := p.options.MaxFaultDuration
	duration := drawDuration(p.random, longest/2, longest)
	if p.random.IntN(3) == 0 { // ends before or during the elections
		duration = drawDuration(p.random, 0, longest/2)
	}
	return plannedFault{
		kind:     kind,
		nodes:    slices.Sorted(slices.Values(p.drawNodes(kind, candidates))),
		duration: duration,
		random:   forkRandom(p.random),
	}
}

func (p *planner) drawNodes(kind Kind, candidates []model.NodeID) []model.NodeID {
	candidates = shuffleCopy(p.random, candidates)
	if kind.isNetworkFault() || kind.isLinkFault() {
		candidates = slices.DeleteFunc(candidates, func(id model.NodeID) bool { return id > p.options.getLastProxiedNode() })
	}
	switch kind {
	case ClientKill, ClientPause, SlowDial:
		return nil
	case KillAll, LatentDamage:
		return candidates
	case CutLink:
		if p.random.IntN(3) == 0 {
			return candidates[:min(len(candidates), maxLineNodes)]
		}
		return candidates[:2]
	case KillZone, PartitionZone:
		zone := p.getZone(candidates[0])
		return slices.DeleteFunc(candidates, func(id model.NodeID) bool { return p.getZone(id) != zone })
	case PartialPartition, KillTwo, RestartBesideDead, EmptyTwoDisks:
		return candidates[:2]
	case Partition:
		return candidates[:1+p.random.IntN(max((len(candidates)-1)/2, 1))]
	default:
		return candidates[:1]
	}
}

func (p *planner) getZone(id model.NodeID) string {
	zones := p.options.Cluster.Zones
	return zones[int(id-1)%len(zones)]
}

func forkRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func drawDuration(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(random.Int64N(int64(longest-shortest)+1))
}

func shuffleCopy[T any](random *rand.Rand, values []T) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values
}

func excludeNodes(nodes, excluded []model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id model.NodeID) bool { return slices.Contains(excluded, id) })
}
