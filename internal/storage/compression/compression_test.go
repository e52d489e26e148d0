package compression

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFramesRoundTripAndNeverGrowByMoreThanAByte(t *testing.T) {
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	var compressor Compressor
	repetitive := bytes.Repeat(random[:100], 10_000)
	for _, codec := range []Codec{None, Fast, Strong} {
		for _, content := range [][]byte{{}, {1}, random[:300], random, repetitive} {
			frame := compressor.AppendFrame([]byte("prefix"), content, codec)
			require.Equal(t, "prefix", string(frame[:6]))
			require.LessOrEqual(t, len(frame[6:]), len(content)+1)
			decoded, err := DecodeFrame(make([]byte, 500), frame[6:])
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, decoded), "codec %d, %d bytes", codec, len(content))
		}
		require.Equal(t, codec != None, len(compressor.AppendFrame(nil, repetitive, codec)) < len(repetitive)/100)
	}
}

func TestStoredFramesDecode(t *testing.T) {
	for _, frame := range []string{"\x00aaaaaaaaaa", "\x01\x0a\x00a\x15\x01", "\x02\x28\xb5\x2f\xfd\x20\x0a\x53\x00\x00a"} {
		decoded, err := DecodeFrame(nil, []byte(frame))
		require.NoError(t, err)
		require.Equal(t, "aaaaaaaaaa", string(decoded))
	}
	for _, frame := range []string{"", "\x03a", "\x01\x0a\x00a", "\x02\x28\xb5\x2f\xfd\x20\x0a\x53"} {
		_, err := DecodeFrame(nil, []byte(frame))
		require.Error(t, err, "frame %q", frame)
	}
}
