package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestClaimOfAPrefixLockOmitsItsMarker(t *testing.T) {
	const prefix = "{7}booking/"
	for _, mode := range []model.Mode{model.Shared, model.Exclusive, model.Increment} {
		for _, key := range []string{prefix, model.MakePrefixLockKey(prefix)} {
			var decoded ClaimedGrant
			encoded := codec.Marshal(&ClaimedGrant{Key: key, Mode: mode})
			require.NoError(t, codec.Unmarshal(encoded, &decoded))
			require.Equal(t, ClaimedGrant{Key: key, Mode: mode}, decoded)
			require.Len(t, encoded, len(prefix)+3)
		}
	}
}
