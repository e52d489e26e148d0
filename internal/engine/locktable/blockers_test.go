package locktable

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestFindBlocker(t *testing.T) {
	const shared, exclusive = model.Shared, model.Exclusive
	for name, test := range map[string]struct {
		queue                []model.Mode
		mode                 model.Mode
		ineligible, expected string
	}{
		"exclusive holder":               {[]model.Mode{exclusive}, shared, "", "a"},
		"first eligible shared holder":   {[]model.Mode{shared, shared}, exclusive, "a", "b"},
		"compatible holder":              {[]model.Mode{shared}, shared, "", ""},
		"holder that blocks a waiter":    {[]model.Mode{shared, exclusive}, shared, "", "a"},
		"ineligible waiter":              {[]model.Mode{shared, exclusive}, shared, "b", ""},
		"waiter for ineligible holder":   {[]model.Mode{exclusive, shared, exclusive}, shared, "a", "c"},
		"only compatible waiters remain": {[]model.Mode{exclusive, shared}, shared, "a", ""},
	} {
		table, _ := buildQueue(test.queue...)
		blocker := table.FindBlocker(new(testTxn), "row", test.mode, func(txn *testTxn) bool { return txn.State != test.ineligible })
		require.Equal(t, test.expected, cmp.Or(blocker, new(testTxn)).State, name)
	}
}
