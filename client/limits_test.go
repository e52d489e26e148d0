package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// The client's constants are literals, so that its documentation shows their values.
func TestConstantsEqualThoseOfTheServer(t *testing.T) {
	require.Equal(t, model.MaxKeyBytes, client.MaxKeyBytes)
	require.Equal(t, model.MaxValueBytes, client.MaxValueBytes)
	require.Equal(t, model.MaxLabelBytes, client.MaxLabelBytes)
	require.Equal(t, model.MaxTxnLocks, client.MaxTxnLocks)
	require.Equal(t, model.MaxTxnWriteBytes, client.MaxTxnWriteBytes)
	require.Equal(t, model.MaxReadBytes, client.MaxReadBytes)
	require.Equal(t, client.LockMode(model.Shared), client.Shared)
	require.Equal(t, client.LockMode(model.Exclusive), client.Exclusive)
}
