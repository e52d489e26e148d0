package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// maxUnplannedVictims is one for each lock of closeHub. A sweep finds the other cycles.
const maxUnplannedVictims = 2

// closeHub makes a writer wait on shard 1 for readers, which wait for it on shard 0. Each reader is the victim of its
// own cycle. The writer also holds otherWriterKeys.
func (s *script) closeHub(otherWriterKeys ...string) (writer *attempt, readers []*attempt) {
	writer, readers = s.beginHolding(1, exclusive, append(otherWriterKeys, "{0}m")...), s.beginReaders(20, "{1}r")
	for _, reader := range readers {
		reader.lockAndCommit("{0}m")
	}
	s.runFor(settleTime)
	writer.lockAndCommit("{1}r")
	return writer, readers
}

func TestPlannedVictimIsAbortedOnlyAfterItsProbeReturns(t *testing.T) {
	runScript(t, func(s *script) {
		returns := s.withholdMessages(anyNode, anyNode, "index:2 members")
		writer, readers := s.closeHub()
		returns.waitForMessages(len(readers) - maxUnplannedVictims)
		s.runFor(settleTime)
		s.requireVictimCount(len(readers) - len(returns.messages))
		returns.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, readers...)
		s.requireOutcome(model.OutcomeCommitted, writer)
	})
}

func TestStalePlanAbortsNobody(t *testing.T) {
	for name, text := range map[string]string{"before the probe": "routedProbe", "before its return": "index:2 members"} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				probes := s.withholdMessages(anyNode, anyNode, text)
				writer, readers := s.closeHub()
				probes.waitForMessages(len(readers) - maxUnplannedVictims)
				writer.cancelCall()
				s.requireOutcome(model.OutcomeCanceled, writer)
				probes.deliverMessages()
				s.waitForAttempts()
				require.LessOrEqual(s.t, len(s.locks.victims), maxUnplannedVictims)
			})
		})
	}
}

func TestSweepSurvivesLostAndDuplicatedMessages(t *testing.T) {
	for _, text := range []string{"sweepRequest", "sweepReport", "routedProbe"} {
		t.Run(text, func(t *testing.T) {
			runScript(t, func(s *script) {
				lost := s.withholdMessages(anyNode, anyNode, text)
				writer, readers := s.closeHub()
				lost.waitForMessages(1)
				lost.removeInterceptor()
				duplicated := s.observeMessages(anyNode, anyNode, text)
				duplicated.waitForMessages(1)
				duplicated.deliverMessages()
				s.requireOutcome(model.OutcomeDeadlock, readers...)
				s.requireOutcome(model.OutcomeCommitted, writer)
			})
		})
	}
}

func TestSilentShardDoesNotDelayAPlan(t *testing.T) {
	runScript(t, func(s *script) {
		requests := s.withholdMessages(anyNode, 4, "sweepRequest")
		writer, readers := s.closeHub("{3}other")
		requests.waitForMessages(1)
		s.runFor(2 * settleTime)
		s.requireVictimCount(len(readers))
		s.requireOutcome(model.OutcomeCommitted, writer)
	})
}

func TestCyclesAreBrokenAfterTheSweepsShardMoves(t *testing.T) {
	runScript(t, func(s *script) {
		requests := s.withholdMessages(anyNode, anyNode, "sweepRequest")
		writer, readers := s.closeHub()
		requests.waitForMessages(1)
		heal := s.startFault((*faultInjector).drainNode, requests.messages[0].from)
		s.runFor(5 * settleTime)
		requests.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, readers...)
		s.requireOutcome(model.OutcomeCommitted, writer)
		heal()
	})
}

// Each of these graphs makes many sweeps meet.
func TestConcurrentSweepsFinish(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		`{"shape":"layered","size":133,"width":18,"degree":16,"upgrade_percent":2,"shared_percent":4,"chain":"downstream",
		  "chain_length":80,"seed":786086,"shards":2,"wait_order":"random","age_order":"reverse","spread_us":1000000}`,
		`{"shape":"layered","size":594,"width":43,"degree":16,"upgrade_percent":59,"shared_percent":2,"chain":"upstream",
		  "chain_length":266,"seed":113,"shards":2,"wait_order":"random","age_order":"random","spread_us":218106,"faults":3}`,
		`{"shape":"layered","size":884,"width":77,"degree":4,"acyclic":true,"shared_percent":2,"chain":"closed",
		  "chain_length":300,"seed":13969890,"shards":36,"wait_order":"random","age_order":"forward"}`,
		`{"shape":"ring","size":273,"width":82,"degree":1,"chain":"none","chain_length":41,"seed":15951057,"shards":4,
		  "wait_order":"random","age_order":"reverse","spread_us":1000000,"cancel_percent":5}`,
	} {
		graph, err := ParseGraphCase(text)
		require.NoError(t, err)
		require.NoError(t, new(RunGraph(graph, Options{})).Err())
	}
}
