package escrow

import (
	"errors"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

const key = "account"

type boundedStep struct {
	delta, minimum, maximum int64
	reservation             *Reservation
}

func attachStep(table *Table, change model.BoundedDelta, stored string) *Reservation {
	reservation := NewReservation(change)
	if account := table.Attach(reservation, key); account.StartLoad() {
		account.FinishLoad(model.Value{Data: []byte(stored), Exists: true}, 0, nil)
	}
	return reservation
}

// fitsInEveryOrder tries each step after each subset of the others, with exact arithmetic.
func fitsInEveryOrder(value int64, steps []boundedStep) bool {
	for subset := range 1 << len(steps) {
		sum := big.NewInt(value)
		for index, step := range steps {
			if subset&(1<<index) != 0 {
				sum.Add(sum, big.NewInt(step.delta))
			}
		}
		for index, step := range steps {
			if subset&(1<<index) != 0 && (sum.Cmp(big.NewInt(step.minimum)) < 0 || sum.Cmp(big.NewInt(step.maximum)) > 0) {
				return false
			}
		}
	}
	return true
}

func TestReservationIsAcceptedExactlyIfEveryOrderFits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawNumber := func() int64 {
		return [...]int64{0, 0, 0, math.MinInt64 + 8, math.MaxInt64 - 8, math.MaxInt64 / 2}[random.IntN(6)] + random.Int64N(17) - 8
	}
	acceptedCount := 0
	for range 2000 {
		var table Table
		var pending []boundedStep
		value := drawNumber()
		for range 30 {
			step := boundedStep{delta: drawNumber(), minimum: math.MinInt64, maximum: math.MaxInt64}
			if random.IntN(2) == 0 {
				step.minimum = drawNumber()
			}
			if random.IntN(4) == 0 {
				step.maximum = drawNumber()
			}
			change, isAccepted := model.MakeBoundedDelta(step.delta, step.minimum, step.maximum)
			if isAccepted {
				step.reservation = attachStep(&table, change, strconv.FormatInt(value, 10))
				if isAccepted = step.reservation.TryReserve(); !isAccepted {
					step.reservation.Cancel()
				}
			}
			require.Equal(t, fitsInEveryOrder(value, append(pending, step)), isAccepted, "value %d, pending %v, step %v", value, pending, step)
			if isAccepted {
				pending, acceptedCount = append(pending, step), acceptedCount+1
			}
			if index := random.IntN(6); index < len(pending) {
				if ended := pending[index]; random.IntN(2) == 0 {
					value += ended.delta
					require.Equal(t, value, ended.reservation.Propose(0))
					ended.reservation.Finish()
				}
				pending[index].reservation.Cancel()
				pending = slices.Delete(pending, index, index+1)
			}
		}
		require.Equal(t, len(pending) == 0, table.IsEmpty())
	}
	require.Greater(t, acceptedCount, 10_000)
}

func TestProposedDepositCountsOnlyOnceItIsApplied(t *testing.T) {
	var table Table
	depositChange, _ := model.MakeBoundedDelta(5, math.MinInt64, math.MaxInt64)
	withdrawalChange, _ := model.MakeBoundedDelta(-5, 0, math.MaxInt64)
	deposit, withdrawal := attachStep(&table, depositChange, "0"), attachStep(&table, withdrawalChange, "0")
	require.True(t, deposit.TryReserve())
	require.EqualValues(t, 5, deposit.Propose(7))
	deposit.Cancel()
	value, commit, exists := table.FindLoggedValue(key)
	require.Equal(t, []any{int64(5), uint64(7), true}, []any{value, commit, exists})
	require.False(t, withdrawal.TryReserve())
	deposit.Finish()
	require.True(t, withdrawal.TryReserve())
}

func TestRowWithoutANumberAcceptsNothing(t *testing.T) {
	change, _ := model.MakeBoundedDelta(1, math.MinInt64, math.MaxInt64)
	require.False(t, attachStep(new(Table), change, "text").TryReserve())

	reservation := NewReservation(change)
	account := new(Table).Attach(reservation, key)
	require.True(t, account.StartLoad())
	account.FinishLoad(model.Value{}, 0, errors.New("damaged row"))
	require.False(t, reservation.TryReserve())
	account.AllowReload()
	require.True(t, account.StartLoad())
}

func TestAppendedDeltasKeepEachBound(t *testing.T) {
	withdrawal, _ := model.MakeBoundedDelta(-10, 0, math.MaxInt64)
	deposit, _ := model.MakeBoundedDelta(25, math.MinInt64, 100)
	combined, isPossible := withdrawal.Append(deposit)
	require.True(t, isPossible)
	require.Equal(t, model.BoundedDelta{Delta: 15, Low: 10, High: 85}, combined)

	largest, _ := model.MakeBoundedDelta(math.MaxInt64, math.MinInt64, math.MaxInt64)
	_, isPossible = largest.Append(largest)
	require.False(t, isPossible)
}
