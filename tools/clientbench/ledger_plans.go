package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/client"
)

const (
	accountCount = 1_000_000
	// Accounts start at 0, and an amount is at most 100. Hot accounts keep returning to nearMinimum.
	farMinimum, nearMinimum = -1_000_000_000, -1000
	// tariffShard has another leader than the first fee account in a new cluster of three or five nodes.
	tariffShard = 202
)

// table names the rows of one case, and changes them with client.Add or client.Increment.
type table struct {
	name     string
	makeStep func(key string, delta int64) client.Step
}

func (t table) formatKey(shard int, relation string, row int) string {
	return fmt.Sprintf("{%d}%s/%s/%d", shard%400, t.name, relation, row)
}

func (t table) getAccountKey(rank int) string { return t.formatKey(rank, "account", rank) }

func (t table) getFeeKey(index int) string { return t.formatKey(index, "fee", index) }

func (t table) getTariffKey() string { return t.formatKey(tariffShard, "tariff", 0) }

// newZipf returns a function that draws the rank of an account.
func newZipf(exponent float64) func() int {
	getWeights := sync.OnceValue(func() []float64 {
		cumulativeWeights, sum := make([]float64, accountCount), 0.0
		for rank := range cumulativeWeights {
			sum += math.Pow(float64(rank+1), -exponent)
			cumulativeWeights[rank] = sum
		}
		return cumulativeWeights
	})
	return func() int {
		rank, _ := slices.BinarySearch(getWeights(), rand.Float64()*getWeights()[accountCount-1])
		return rank
	}
}

func drawUniform() int { return rand.IntN(accountCount) }

func drawDistinct(count int, draw func() int) (values []int) {
	for len(values) < count {
		if value := draw(); !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

func (t table) planTransfers(drawAccount func() int, minimum int64) func() plan {
	return func() plan {
		ranks, amount := drawDistinct(2, drawAccount), 1+rand.Int64N(100)
		debit := t.makeStep(t.getAccountKey(ranks[0]), -amount).WithMinimum(minimum)
		return plan{steps: []client.Step{debit, t.makeStep(t.getAccountKey(ranks[1]), amount)}}
	}
}

// planFees inserts feeCount fee accounts into uniform transfers, before the step at stepIndex.
func (t table) planFees(feeCount, stepIndex int) func() plan {
	makeTransfer := t.planTransfers(drawUniform, farMinimum)
	return func() plan {
		p := makeTransfer()
		for fee := range feeCount {
			p.steps = slices.Insert(p.steps, stepIndex+fee, t.makeStep(t.getFeeKey(fee), 1))
		}
		return p
	}
}

func (t table) addTariffRead(makePlan func() plan) func() plan {
	return func() plan { return plan{steps: slices.Insert(makePlan().steps, 0, client.Read(t.getTariffKey()))} }
}

// makeInvoicePlan begins on the node of its own row, and changes the fee account in a second call.
func (t table) makeInvoicePlan() plan {
	invoiceKey := t.getAccountKey(drawUniform())
	return plan{heldKeys: []string{invoiceKey}, steps: []client.Step{t.makeStep(invoiceKey, -5), t.makeStep(t.getFeeKey(0), 5)}}
}

// makeSettlementPlan changes 2,000 accounts in the order of their numbers, so consecutive ones are on different shards.
func (t table) makeSettlementPlan() (p plan) {
	for index, rank := range slices.Sorted(slices.Values(drawDistinct(2000, drawUniform))) {
		p.steps = append(p.steps, t.makeStep(t.getAccountKey(rank), int64(index%2*2-1)))
	}
	return p
}

// makeOrderPlan has the locks of one of TPC-C's five transactions, on four warehouses.
func (t table) makeOrderPlan() (p plan) {
	const warehouseCount, customerCount = 4, 3000
	home, district := rand.IntN(warehouseCount), rand.IntN(10)
	customer := district*customerCount + (rand.IntN(1024)|rand.IntN(customerCount))%customerCount
	drawItem := func() int { return (rand.IntN(8192) | rand.IntN(100_000)) % 100_000 }
	// addStep reads the row if delta is 0. With the probability remoteShare, the row belongs to any warehouse.
	addStep := func(remoteShare float64, relation string, row int, delta int64) {
		warehouse := home
		if rand.Float64() < remoteShare {
			warehouse = rand.IntN(warehouseCount)
		}
		if key := t.formatKey(warehouse, relation, row); delta == 0 {
			p.steps = append(p.steps, client.Read(key))
		} else {
			p.steps = append(p.steps, t.makeStep(key, delta))
		}
	}
	switch percentile := rand.IntN(100); {
	case percentile < 45: // new order
		addStep(0, "warehouse", 0, 0)
		addStep(0, "district", district, 1)
		addStep(0, "customer", customer, 0)
		addStep(0, "order", customer, 1)
		for _, item := range drawDistinct(5+rand.IntN(11), drawItem) {
			addStep(0.01, "stock", item, -1)
		}
	case percentile < 88: // payment
		addStep(0, "warehouse", 0, 1)
		addStep(0, "district", district, 1)
		addStep(0.15, "customer", customer, -1)
	case percentile < 92: // order status
		addStep(0, "customer", customer, 0)
		addStep(0, "order", customer, 0)
	case percentile < 96: // delivery
		for district := range 10 {
			customer := district*customerCount + rand.IntN(customerCount)
			addStep(0, "undelivered", district, 1)
			addStep(0, "order", customer, 1)
			addStep(0, "customer", customer, 1)
		}
	default: // stock level
		addStep(0, "district", district, 0)
		for _, item := range drawDistinct(20, drawItem) {
			addStep(0, "stock", item, 0)
		}
	}
	return p
}
