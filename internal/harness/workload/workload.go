package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

const (
	minRate            = 0.001
	maxRate            = 1e7
	maxDuration        = 365 * 24 * time.Hour
	defaultMaxAttempts = 20
	maxClientCount     = 1_000_000
)

// Options select a workload. Equal options give equal transactions.
type Options struct {
	Name string
	// Rate is in transactions per second, summed over all parts.
	Rate float64
	// ClientCount, if positive, replaces Rate with a closed loop. It is summed over all parts.
	ClientCount int
	// Duration is how long scenarios keep starting.
	Duration   time.Duration
	Seed       uint64
	Parameters map[string]string
}

// kind says how a workload's transactions depend on each other.
type kind uint8

const (
	// scriptedKind has scenarios whose members follow a schedule.
	scriptedKind kind = iota
	// independentKind has scenarios of one transaction, so a closed loop can pace its first stream.
	independentKind
	// graphKind has scenarios that form one wait-for graph at a barrier. By default they make one
	// attempt, so that every victim and detector message belongs to that graph.
	graphKind
)

func (k kind) getDefaultMaxAttempts() int {
	if k == graphKind {
		return 1
	}
	return defaultMaxAttempts
}

// definition describes one workload.
type definition struct {
	name, description string
	// table, followed by the seed, is the default key prefix.
	table string
	kind  kind
	// addStreams reads the workload's parameters and adds its streams to the generator.
	addStreams func(*Generator, *parameters)
}

var definitions = []definition{
	{"gollard", "bookings and settlements with a moving hot set, deep queues and chains, shared reads, and cycles", "account", scriptedKind, addGollard},
	{"uniform", "bookings and settlements on uniformly chosen rows, which almost never wait", "uniform", independentKind, addUniform},
	{"load", "populates the rows that gollard uses, and ignores --duration", "account", scriptedKind, addLoad},
	{"ledger", "transfers among Zipf accounts that each insert a document, a fee account, and batches that hold many accounts", "ledger", independentKind, addLedger},
	{"hot-account", "updates of one row, alone or after a row of a second shard", "hotaccount", independentKind, addHotAccount},
	{"hot-rows", "queues on one row each", "hot", scriptedKind, addHotRows},
	{"chains", "cross-shard wait chains, built in a chosen order", "chains", scriptedKind, addChains},
	{"slow-holders", "queues and chains behind holders that sleep, with no cycle", "slow", scriptedKind, addSlowHolders},
	{"rings", "cycles of 2 to 1,000 members", "rings", scriptedKind, addRings},
	{"timeout-races", "cycles whose members time out or cancel during detection", "races", scriptedKind, addTimeoutRaces},
	{"upgrades", "holders of a shared lock that upgrade at once", "upgrades", scriptedKind, addUpgrades},
	{"convoy", "queued bookings that each deadlock with the same settlement in turn", "convoy", scriptedKind, addConvoy},
	{"dense", "holders of shared rows that each request another row at once", "dense", graphKind, addDense},
	{"wide-victims", "simultaneous cycles whose members hold a row on every shard", "wide", graphKind, addWideVictims},
	{"hub", "one transaction that closes a cycle with each of many readers", "hub", graphKind, addHub},
	{"read-write", "five reads and a write on a small table, with one stalled holder", "readwrite", independentKind, readWriteDefaults.addStreams},
	{"read-mostly", "twenty reads and a write on a highly skewed table", "readmostly", independentKind, readMostlyDefaults.addStreams},
	{"random-order", "three writes in random order on a small table", "random", independentKind, randomOrderDefaults.addStreams},
	{"skewed", "three writes on a skewed table, whose hottest row has a stalled holder", "skewed", independentKind, skewedDefaults.addStreams},
	{"deadlines", "holders of one row that abandon their transaction at a deadline", "deadlines", independentKind, deadlinesDefaults.addStreams},
	{"counter", "a read and then a write of one row", "counter", independentKind, counterDefaults.addStreams},
	{"held-fee-row", "bookings that need one of a few fee rows, one of which is stalled, beside bystanders", "fees", scriptedKind, addHeldFeeRow},
	{"settlements", "slow settlements that lock a small table in sorted order, beside bystanders", "settle", scriptedKind, addSlowSettlements},
	{"tenant-orders", "read-write, after the insert of an order under a tenant's name", "tenants", scriptedKind, addTenantOrders},
	{"hot-row-reads", "writers that hold another row and overload a hot one, beside bystanders that read it", "hotread", scriptedKind, addHotRowReads},
	{"orders", "the locks of TPC-C's five transactions", "orders", independentKind, addOrders},
}

// New returns the generator of one part of a workload. Parts have their own random
// sequences and rows, so each costs only its share and can check its own balances.
func New(options Options, shardCount int, part trace.Part) (*Generator, error) {
	index := slices.IndexFunc(definitions, func(d definition) bool { return d.name == options.Name })
	isRateValid := options.Rate >= minRate && options.Rate <= maxRate
	switch {
	case index < 0:
		return nil, fmt.Errorf("workload %q is not one of %s", options.Name, strings.Join(GetNames(), ", "))
	case !isRateValid:
		return nil, fmt.Errorf("rate %v is not from %v to %d", options.Rate, minRate, int(maxRate))
	case options.Duration <= 0 || options.Duration > maxDuration:
		return nil, fmt.Errorf("duration %v is not positive and at most %v", options.Duration, maxDuration)
	case options.ClientCount != 0 && (options.ClientCount < part.Count() || options.ClientCount > maxClientCount):
		return nil, fmt.Errorf("client count %d is not from %d, one per part, to %d", options.ClientCount, part.Count(), maxClientCount)
	case options.ClientCount != 0 && definitions[index].kind != independentKind:
		return nil, fmt.Errorf("workload %s has no closed-loop mode, because its transactions arrive in groups; set a rate instead of clients", options.Name)
	case shardCount < 1 || shardCount > config.MaxShardCount:
		return nil, fmt.Errorf("shard count %d is not from 1 to %d", shardCount, config.MaxShardCount)
	}
	generator, values := definitions[index].build(options, shardCount, part)
	if err := values.check(); err != nil {
		return nil, fmt.Errorf("workload %s: %w", options.Name, err)
	}
	return generator, nil
}

func (d definition) build(options Options, shardCount int, part trace.Part) (*Generator, *parameters) {
	values := &parameters{given: options.Parameters}
	generator := &Generator{
		random:      rand.New(rand.NewPCG(options.Seed, uint64(part.Index()))),
		seed:        options.Seed,
		rate:        options.Rate / float64(part.Count()),
		duration:    options.Duration,
		shardCount:  shardCount,
		part:        part,
		kind:        d.kind,
		class:       d.name,
		hasOneClass: values.getBool("one_class", false),
		clientCount: (options.ClientCount + part.Index()) / part.Count(),
		table:       values.getTable(d.table + strconv.FormatUint(options.Seed, 10)),
		maxAttempts: values.getInt("max_attempts", d.kind.getDefaultMaxAttempts(), 1, trace.MaxAttemptCount),
	}
	d.addStreams(generator, values)
	if generator.valueSizes == nil {
		generator.valueSizes = readValueSizes(values, valueSizes{})
	}
	return generator, values
}

// GetNames returns the names of all workloads.
func GetNames() []string {
	names := make([]string, len(definitions))
	for index, workload := range definitions {
		names[index] = workload.name
	}
	return names
}

// DescribeAll returns help text that lists each workload with its default parameters for seed 1.
func DescribeAll() string {
	var text strings.Builder
	for _, workload := range definitions {
		_, values := workload.build(Options{Rate: 1, Duration: time.Second, Seed: 1}, 1, trace.Part{})
		fmt.Fprintf(&text, "  %-14s %s\n  %14s %s\n", workload.name, workload.description, "", strings.Join(values.defaults, " "))
	}
	return text.String()
}
