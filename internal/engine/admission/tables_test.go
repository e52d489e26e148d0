package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTableNameIsTheFirstWord(t *testing.T) {
	for key, expected := range map[string]string{
		"slot/17": "slot", "{17}slot": "slot", "{ship-4}:open_slot:2": "open_slot", "user12:name": "user",
		"{user12}": "user", "17": "", "größe.1": "größe", "\xff\x00": "", "a}b": "a",
		"fa3e4567-e89b-12d3-a456-426614174000": "", "{7}DEADBEEF-E89B": "", "feed/1234": "feed", "facade1": "facade",
	} {
		name, _ := cutTableName([]byte(key))
		require.Equal(t, expected, string(name), key)
	}
}

// makeEntityKey returns a key with a different first word for each index below 26^3.
func makeEntityKey(index int) []byte {
	return fmt.Appendf(nil, "cus_%c%c%c/balance", 'A'+index%26, 'A'+index/26%26, 'A'+index/(26*26))
}

func TestEntitiesShareAGateAndTablesKeepTheirOwn(t *testing.T) {
	var tables tableIndex
	const warmUpKeyCount = 100
	for index := range 15_000 {
		now := time.Duration(index) * time.Microsecond
		entityGate := tables.chooseGate(makeEntityKey(index), now)
		slotGate := tables.chooseGate(fmt.Appendf(nil, "slot/%d", index), now)
		require.NotEqualValues(t, sharedGateIndex, slotGate)
		if index > warmUpKeyCount {
			require.EqualValues(t, sharedGateIndex, entityGate)
		}
	}
	for index := range warmUpKeyCount {
		tables.chooseGate(fmt.Appendf(nil, "account/%d", index), time.Second)
	}
	require.NotEqualValues(t, sharedGateIndex, tables.chooseGate([]byte("account/1"), time.Second), "a new table")
}

func TestSmallTableRegainsItsGateAfterEntityKeysStop(t *testing.T) {
	var tables tableIndex
	for index := range 1000 {
		tables.chooseGate(makeEntityKey(index), 0)
	}
	require.NotEqualValues(t, sharedGateIndex, tables.chooseGate([]byte("counter"), 2*namePeriod))
}

func TestBusySingleRowTableDoesNotShareTheGateOfIdentifiers(t *testing.T) {
	var tables tableIndex
	var identifierGate, busyGate uint64
	for index := range 200 {
		identifierGate = tables.chooseGate([]byte{'x', 'a' + byte(index/26), 'a' + byte(index%26)}, 0)
		busyGate = tables.chooseGate([]byte("printer/1"), 0)
	}
	require.EqualValues(t, sharedGateIndex, identifierGate)
	require.NotEqual(t, identifierGate, busyGate)
}

func TestSmallTableKeepsItsGateBesideAMuchBusierOne(t *testing.T) {
	var tables tableIndex
	for range 20_000 {
		tables.chooseGate([]byte("settings"), 0)
	}
	var printerGate uint64
	for index := range 600 {
		tables.chooseGate(makeEntityKey(index), 0)
		if index%6 == 0 {
			printerGate = tables.chooseGate([]byte("printer"), 0)
		}
	}
	require.NotEqualValues(t, sharedGateIndex, printerGate)
}
