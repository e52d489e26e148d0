package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// A call needs its next keys after each grant, so they are not part of a spilledProgram.
func TestKeysOfWaitingCallsAreBounded(t *testing.T) {
	const keyCount = 8 << 10
	c, keys := newTestCoordinator(), make([][]byte, keyCount)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "{0}%0*d", model.MaxKeyBytes-3, index)
	}
	flood, keyBytes := newAdmissionClient(c, "flood"), 0
	for range maxProgramBytes/(keyCount*model.MaxKeyBytes) + 8 {
		require.NotNil(t, flood.beginHolder())
	}
	for txn := range c.txns.listTxns {
		txn.client.session.HandleCall(&pb.Call{Handle: txn.client.handle, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: keys})
		require.True(t, txn.mayBeQueued())
		keyBytes += len(txn.call.keyBytes)
	}
	knownissue.ExpectFailure(t, "Thousands of waiting calls that each name megabytes of keys", func(t require.TestingT) {
		require.LessOrEqual(t, keyBytes, maxProgramBytes+model.MaxMessageBytes)
	})
}
