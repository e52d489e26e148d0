package feed

import (
	"encoding/base64"
	"encoding/binary"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

var (
	testScope     = Scope{History: 7, ShardCount: 2, Prefix: "orders/"}
	testPositions = []wire.FeedPosition{{Index: 300, ScanDistance: 2, Fingerprint: 6}, {Index: 9, CommandCount: 3, WriteCount: 4, ScanDistance: 1, LossTerm: 5, IsBeforeSeal: true}}
)

// Consumers store cursors, so their text must not change.
func TestCursorFormatIsStable(t *testing.T) {
	const text = "AQcAAAAAAAAAAnPK8f0CrAICBgAAAAAJAQAAAAABAwQFAerpUk0"
	require.Equal(t, text, testScope.FormatCursor(testPositions))
	parsed, err := testScope.ParseCursor(text)
	require.NoError(t, err)
	require.Equal(t, testPositions, parsed)
}

func TestCursorOfAnotherScopeIsRefused(t *testing.T) {
	text := testScope.FormatCursor(testPositions)
	for scope, expected := range map[Scope]error{{8, 2, "orders/"}: ErrOtherHistory, {7, 3, "orders/"}: ErrOtherHistory, {7, 2, "orders"}: ErrOtherPrefix} {
		_, err := scope.ParseCursor(text)
		require.ErrorIs(t, err, expected)
	}
	for length := range len(text) {
		_, err := testScope.ParseCursor(text[:length])
		require.ErrorIs(t, err, ErrMalformedCursor)
	}
}

func TestCursorOf400ShardsIsSmall(t *testing.T) {
	positions := make([]wire.FeedPosition, 400)
	for index := range positions {
		positions[index] = wire.FeedPosition{Index: 200_000_000, ScanDistance: 50, Fingerprint: 1 << 31}
	}
	require.Less(t, len(Scope{ShardCount: len(positions)}.FormatCursor(positions)), 5400)
}

// FuzzParseCursor adds a valid checksum, which would otherwise keep all inputs from the decoder.
func FuzzParseCursor(f *testing.F) {
	valid, _ := base64.RawURLEncoding.DecodeString(testScope.FormatCursor(testPositions))
	f.Add(valid[:len(valid)-cursorChecksumBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		positions, err := testScope.ParseCursor(base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(body[:len(body):len(body)], uint32(xxhash.Sum64(body)))))
		if err != nil {
			return
		}
		require.Len(t, positions, testScope.ShardCount)
		for _, position := range positions {
			require.NotZero(t, newTestReader(wire.FeedSelection{}, position).GetNextIndex())
		}
		again, err := testScope.ParseCursor(testScope.FormatCursor(positions))
		require.NoError(t, err)
		require.Equal(t, positions, again)
	})
}
