package compression

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFramesRoundTripAndNeverGrowByMoreThanAByte(t *testing.T) {
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	repetitive := bytes.Repeat(random[:100], 10_000)
	for _, codec := range []Codec{None, Fast, Strong} {
		for _, content := range [][]byte{{}, {1}, random[:300], random, repetitive, bytes.Repeat(repetitive, 9)} {
			frame := AppendFrame([]byte("prefix"), content, codec)
			require.Equal(t, "prefix", string(frame[:6]))
			require.LessOrEqual(t, len(frame[6:]), len(content)+1)
			decoded, err := DecodeFrame(make([]byte, 500), frame[6:])
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, decoded), "codec %d, %d bytes", codec, len(content))
		}
		require.Equal(t, codec != None, len(AppendFrame(nil, repetitive, codec)) < len(repetitive)/100)
	}
}

func TestStoredFramesDecode(t *testing.T) {
	for _, frame := range []string{"\x00aaaaaaaaaa", "\x01\x0a\x00a\x15\x01", "\x02\x28\xb5\x2f\xfd\x20\x0a\x53\x00\x00a"} {
		decoded, err := DecodeFrame(nil, []byte(frame))
		require.NoError(t, err)
		require.Equal(t, "aaaaaaaaaa", string(decoded))
	}
	for _, frame := range []string{"", "\x04a", "\x03\x00\x0aa", "\x01\x0a\x00a", "\x02\x28\xb5\x2f\xfd\x20\x0a\x53"} {
		_, err := DecodeFrame(nil, []byte(frame))
		require.Error(t, err, "frame %q", frame)
	}
}

func TestStoredEntropyCodedFrameDecodes(t *testing.T) {
	var expected []byte
	for index := range 200 {
		expected = fmt.Appendf(expected, "row %d;", index*index)
	}
	frame, err := os.ReadFile("testdata/minlz_frame")
	require.NoError(t, err)
	decoded, err := DecodeFrame(nil, frame)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

// The entropy coder has separate code for each shape of its histogram, and for each remainder of its vector length.
func TestRandomMixturesOfLiteralsAndMatchesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var content, frame, decoded []byte
	for round := range 1000 {
		size, symbolCount, skew, matchShare := random.IntN(1<<random.IntN(19)), 1+random.IntN(256), 1+random.Float64()*8, random.Float64()/8
		for content = content[:0]; len(content) < size; {
			if len(content) > 0 && random.Float64() < matchShare {
				match := content[random.IntN(len(content)):]
				content = append(content, match[:min(len(match), random.IntN(1<<random.IntN(10)))]...)
			}
			content = append(content, byte(float64(symbolCount)*math.Pow(random.Float64(), skew)))
		}
		frame = AppendFrame(frame[:0], content, Fast+Codec(round%2))
		var err error
		decoded, err = DecodeFrame(decoded, frame)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, decoded), "round %d", round)
	}
}
