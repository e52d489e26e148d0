package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

func choosePrimaryOf(keys *contendedKeys, now time.Duration, steps ...Step) string {
	sent := new(request)
	return keys.choosePrimaryKey(&sent.call, sent.addSteps(steps), now)
}

func TestPrimaryIsTheMostContendedWrittenKey(t *testing.T) {
	const now = time.Hour
	// The keys of a test must not share a slot.
	fee, account := "fee", "account"
	for index := 0; getTestSlot(account) == getTestSlot(fee); index++ {
		account = fmt.Sprint("account", index)
	}
	for name, test := range map[string]struct {
		feeCount, accountCount int
		age                    time.Duration
		first                  Step
		expected               string
	}{
		"no report":           {first: Add(fee, 1), expected: account},
		"one report":          {feeCount: 1, first: Add(fee, 1), expected: fee},
		"old report":          {feeCount: 1, age: time.Minute, first: Add(fee, 1), expected: account},
		"row that is read":    {feeCount: 100, first: ReadForUpdate(fee), expected: account},
		"similar contention":  {feeCount: 150, accountCount: 100, first: Add(fee, 1), expected: account},
		"far more contention": {feeCount: 300, accountCount: 100, first: Put(fee, nil), expected: fee},
	} {
		keys := new(contendedKeys)
		for key, count := range map[string]int{fee: test.feeCount, account: test.accountCount} {
			for range count {
				keys.addReport([]byte(key), now-test.age)
			}
		}
		require.Equal(t, test.expected, choosePrimaryOf(keys, now, test.first, Add(account, 1)), name)
	}
}

func getTestSlot(key string) uint64 { return hashKey([]byte(key)) % contendedKeySlotCount }

func TestLockCallBeginsAtItsContendedExclusiveKey(t *testing.T) {
	const now = time.Hour
	account := "account"
	for index := 0; getTestSlot(account) == getTestSlot("fee"); index++ {
		account = fmt.Sprint("account", index)
	}
	keys := new(contendedKeys)
	chooseKey := func(operation pb.Operation, exclusive ...bool) string {
		return keys.chooseLockedKey(&pb.Call{Operation: operation, Keys: [][]byte{[]byte(account), []byte("fee")}, Exclusive: exclusive}, account, now)
	}
	require.Equal(t, account, chooseKey(pb.Operation_OPERATION_LOCK_EXCLUSIVE))
	keys.addReport([]byte("fee"), now)
	require.Equal(t, "fee", chooseKey(pb.Operation_OPERATION_LOCK_EXCLUSIVE))
	require.Equal(t, "fee", chooseKey(pb.Operation_OPERATION_LOCK_IN_ORDER, false, true))
	require.Equal(t, account, chooseKey(pb.Operation_OPERATION_LOCK_IN_ORDER, true, false))
	require.Equal(t, account, chooseKey(pb.Operation_OPERATION_LOCK_SHARED))
	keys.addReport([]byte(account), now)
	require.Equal(t, account, chooseKey(pb.Operation_OPERATION_LOCK_EXCLUSIVE))
}

func TestOnlyConcurrentWritesAreReportsOfContention(t *testing.T) {
	for interval, isContended := range map[time.Duration]bool{time.Microsecond: true, time.Millisecond: false} {
		keys, primaryKey := new(contendedKeys), ""
		for index := range 20 {
			primaryKey = choosePrimaryOf(keys, time.Duration(index)*interval, Add("fee", 1), Add("fee", 1), Add(fmt.Sprint("account", index), 1))
		}
		require.Equal(t, isContended, primaryKey == "fee", interval)
	}
}

func TestHotKeyKeepsItsSlotAmongManyOthers(t *testing.T) {
	keys := new(contendedKeys)
	for index := range 100 * contendedKeySlotCount {
		if keys.addReport(fmt.Append(nil, "account", index), time.Second); index%20 == 0 {
			keys.addReport([]byte("fee"), time.Second)
		}
	}
	require.Equal(t, "fee", choosePrimaryOf(keys, time.Second, Add("fee", 1), Add("other", 1)))
}
