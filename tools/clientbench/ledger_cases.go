package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/edgechase/edgechase/client"
)

// listLedgerCases returns the streams of each case. The first stream is the measured one.
func listLedgerCases(t table) map[string][]*stream {
	makeClosedLoop := func(clientCount int, makePlan func() plan) []*stream {
		return []*stream{{name: "main", clientCount: clientCount, makePlan: makePlan}}
	}
	repeatPlan := func(p plan) func() plan { return func() plan { return p } }
	uniformTransfers, feeLast := t.planTransfers(drawUniform, farMinimum), t.planFees(1, 2)
	feeKey, otherKey, tariffKey := t.getFeeKey(0), t.formatKey(1, "other", 0), t.getTariffKey()
	const hold = 3 * time.Millisecond
	interferingStreams := []*stream{
		{name: "holder", rate: 3, makePlan: repeatPlan(plan{heldKeys: []string{feeKey}, hold: hold, steps: []client.Step{client.Add(feeKey, 1)}})},
		{name: "reader", rate: 3, makePlan: repeatPlan(plan{readKeys: []string{feeKey}})},
		{name: "cycle", clientCount: 1, pause: 200 * time.Millisecond, makePlan: repeatPlan(plan{
			heldKeys: []string{otherKey}, steps: []client.Step{client.Add(feeKey, 1)},
			opponent: &plan{heldKeys: []string{feeKey}, steps: []client.Step{client.Add(otherKey, 1)}},
		})},
	}
	return map[string][]*stream{
		"uniform":          makeClosedLoop(1024, uniformTransfers),
		"zipf-0.99":        makeClosedLoop(1024, t.planTransfers(newZipf(0.99), farMinimum)),
		"zipf-1.2":         makeClosedLoop(1024, t.planTransfers(newZipf(1.2), farMinimum)),
		"near-minimum":     makeClosedLoop(1024, t.planTransfers(newZipf(0.99), nearMinimum)),
		"fee-first":        makeClosedLoop(1024, t.planFees(1, 0)),
		"fee-middle":       makeClosedLoop(1024, t.planFees(1, 1)),
		"fee-last":         makeClosedLoop(1024, feeLast),
		"two-fees":         makeClosedLoop(1024, t.planFees(2, 2)),
		"two-fees-4096":    makeClosedLoop(4096, t.planFees(2, 2)),
		"tpc-c":            makeClosedLoop(256, t.makeOrderPlan),
		"fee-after-a-call": makeClosedLoop(1024, t.makeInvoicePlan),
		"fee-after-a-read": makeClosedLoop(1024, t.addTariffRead(feeLast)),
		"convoy": {
			{name: "main", rate: 3000, makePlan: t.addTariffRead(uniformTransfers)},
			{name: "update", clientCount: 1, pause: time.Second, makePlan: repeatPlan(plan{steps: []client.Step{client.Add(tariffKey, 1)}})},
			{name: "reader", clientCount: 1, makePlan: repeatPlan(plan{readKeys: []string{tariffKey}, hold: 2 * time.Second})},
		},
		"settlement": {
			{name: "main", clientCount: 1, pause: 100 * time.Millisecond, makePlan: t.makeSettlementPlan},
			{name: "transfer", rate: 3000, makePlan: uniformTransfers},
		},
		"fee-with-holders": append(makeClosedLoop(1024, feeLast), interferingStreams...),
		"beside-an-overload": {
			{name: "main", rate: 3000, makePlan: uniformTransfers},
			{name: "overload", rate: 2000, makePlan: repeatPlan(plan{heldKeys: []string{feeKey}, hold: hold, steps: []client.Step{client.Add(feeKey, 1)}})},
		},
	}
}

// measureLedgerCase takes a name such as "increment:uniform". It prints the commits of the mean and of the slowest second, the time
// to drain the backlog, and the median, p99 and longest latency of each stream.
func (b *benchmark) measureLedgerCase(ctx context.Context, name string) error {
	stepName, caseName, _ := strings.Cut(name, ":")
	makeStep := map[string]func(string, int64) client.Step{"add": client.Add, "increment": client.Increment}[stepName]
	if makeStep == nil {
		return fmt.Errorf("the step is %q; expected add or increment", stepName)
	}
	streams := listLedgerCases(table{name: strconv.FormatInt(time.Now().UnixMilli(), 36), makeStep: makeStep})[caseName]
	if streams == nil {
		return fmt.Errorf("the case %q is not defined", caseName)
	}
	drainTime, err := b.runStreams(ctx, b.duration, streams)
	if err != nil {
		return err
	}
	mean, lowest := streams[0].measureRates(b.duration)
	fmt.Printf("%s rate=%d lowest=%d drain_ms=%d %s", name, mean, lowest, drainTime.Milliseconds(), streams[0].formatLatencies())
	for _, other := range streams[1:] {
		fmt.Printf(" %s:%s", other.name, other.formatLatencies())
	}
	fmt.Println()
	return nil
}
