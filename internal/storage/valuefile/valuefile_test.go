package valuefile

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/compression"
)

// writeFile stores each value under its index, in file 7.
func writeFile(t *testing.T, codec compression.Codec, values ...[]byte) (content []byte, info Info, pointers [][]byte) {
	memory := vfs.NewMem()
	file, err := memory.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := NewWriter(file, Info{Number: 7}, func(buffer, content []byte) []byte { return compression.AppendFrame(buffer, content, codec) })
	for index, value := range values {
		pointer, err := writer.AddValue(fmt.Append(nil, index), value)
		require.NoError(t, err)
		pointers = append(pointers, pointer.AppendTo(nil))
	}
	require.NoError(t, writer.Sync())
	require.NoError(t, writer.Close())
	file, err = memory.Open("file")
	require.NoError(t, err)
	content, err = io.ReadAll(file)
	require.NoError(t, err)
	return content, writer.Info, pointers
}

func openReader(content []byte) *Reader {
	return &Reader{OpenFile: func(uint64) (File, error) { return vfs.NewMemFile(content), nil }}
}

func TestFormatIsStable(t *testing.T) {
	content, info, pointers := writeFile(t, compression.None, []byte("value"))
	require.Equal(t, "e347a0ec09000000"+"00"+"0130"+"0576616c7565", fmt.Sprintf("%x", content))
	require.Equal(t, "f71c8ed35ac029b6"+"01"+"070005", fmt.Sprintf("%x", pointers[0]))
	require.Equal(t, "01"+"071105", fmt.Sprintf("%x", AppendList(nil, []Info{info})))
	require.Equal(t, "0-7.values", info.GetName())
}

func TestValuesOfAllSizesRoundTrip(t *testing.T) {
	var values [][]byte
	for size := 1; size <= 1<<20; size += 1 + size/8 {
		values = append(values, bytes.Repeat([]byte{byte(size)}, size), bytes.Repeat([]byte{byte(size)}, 1<<20/size))
	}
	for _, codec := range []compression.Codec{compression.None, compression.Fast, compression.Strong} {
		content, info, pointers := writeFile(t, codec, values...)
		require.NoError(t, VerifyFile(bytes.NewReader(append(content, "torn end"...)), info))
		reader := openReader(content)
		batch := NewBatch(NewReadPool(4), reader.OpenFile)
		for index := range slices.Backward(values) {
			pointer, _ := ParsePointer(pointers[index])
			batch.AddValue(fmt.Append(nil, index), pointer)
		}
		batch.Start()
		for index, expected := range values {
			value, err := reader.ResolveValue(fmt.Append(nil, index), pointers[index])
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, value), "codec %d, value %d", codec, index)
			value, err = batch.WaitForValue(len(values) - 1 - index)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, value), "codec %d, value %d of the batch", codec, index)
		}
		batch.Close()

		var listed [][]byte
		for offset, err := int64(0), error(nil); offset < info.Length; {
			offset, err = reader.ListKeys(BlockAddress{info.Number, offset}, info.Length, 3<<20, func(key []byte, pointer Pointer) {
				require.Equal(t, fmt.Sprint(len(listed)), string(key))
				listed = append(listed, pointer.AppendTo(nil))
			})
			require.NoError(t, err)
		}
		require.Equal(t, pointers, listed)
	}
}

func TestDamagedBlockFailsOnlyItsValuesOfABatch(t *testing.T) {
	value := bytes.Repeat([]byte("v"), maxBlockBytes/2)
	content, _, pointers := writeFile(t, compression.None, value, value, value, value)
	content[len(content)/4+100] ^= 1
	batch := NewBatch(NewReadPool(4), openReader(content[:len(content)*5/8]).OpenFile)
	defer batch.Close()
	for index, stored := range pointers {
		pointer, _ := ParsePointer(stored)
		batch.AddValue(fmt.Append(nil, index), pointer)
	}
	batch.Start()
	for index, expected := range []string{"", "checksum", "truncated", "truncated"} {
		if actual, err := batch.WaitForValue(index); expected == "" {
			require.NoError(t, err)
			require.Equal(t, value, actual)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestAnyDamageIsAnError(t *testing.T) {
	content, info, pointers := writeFile(t, compression.Fast, bytes.Repeat([]byte("value"), 100))
	for offset := range content {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 0x10
		for _, damaged := range [][]byte{flipped, content[:offset], make([]byte, offset+1)} {
			_, err := openReader(damaged).ResolveValue([]byte("0"), pointers[0])
			require.Error(t, err)
			require.Error(t, VerifyFile(bytes.NewReader(damaged), info))
		}
	}
	_, err := openReader(content).ResolveValue([]byte("other key"), pointers[0])
	require.ErrorContains(t, err, "no value")
	info.Number++
	require.ErrorContains(t, VerifyFile(bytes.NewReader(content), info), "checksum")
}

func TestValueThatResemblesAPointerStaysItself(t *testing.T) {
	for _, value := range []string{"", "plain", marker, escapeTag, escapeTag + escapeTag, pointerTag + "\x07\x00\x05"} {
		resolved, err := new(Reader).ResolveValue(nil, EscapeValue([]byte(value)))
		require.NoError(t, err)
		require.Equal(t, value, string(resolved))
	}
}
