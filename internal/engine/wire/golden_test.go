package wire

import (
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/codec"
)

var isUpdatingGolden = flag.Bool("update", false, "rewrite testdata/messages.golden")

// fillFields gives each exported field below value a non-zero content that depends only on path.
func fillFields(value reflect.Value, path string) {
	switch number := 1 + crc32.ChecksumIEEE([]byte(path))%math.MaxUint8; {
	case !value.CanSet():
	case value.CanUint():
		value.SetUint(uint64(number))
	case value.CanInt():
		value.SetInt(int64(number))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.String:
		value.SetString(path)
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillFields(value.Index(0), path)
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			fillFields(value.Field(index), path+"."+value.Type().Field(index).Name)
		}
	}
}

// A change to these bytes needs a new cluster version, unless the current one is unreleased.
func TestMessagesMatchGoldenBytes(t *testing.T) {
	const goldenPath = "testdata/messages.golden"
	actual := fmt.Appendf(nil, "version %d\n", clusterversion.Lowest)
	for index, message := range makeEmptyMessages() {
		if kind := message.Kind(); kind == KindShardDetection || kind == KindCoordinatorDetection {
			continue // Package deadlock defines these payloads.
		}
		fillFields(reflect.ValueOf(message).Elem(), "")
		decoded := makeEmptyMessages()[index]
		require.NoError(t, codec.Unmarshal(codec.Marshal(message), decoded))
		require.Equal(t, message, decoded, "the Code method of %T omits a field", message)
		actual = fmt.Appendf(actual, "%T %x\n", message, AppendEnvelope(nil, new(codec.Codec), 399, 4, message))
	}
	if *isUpdatingGolden {
		require.NoError(t, os.WriteFile(goldenPath, actual, 0o644))
	}
	expected, err := os.ReadFile(goldenPath)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual), "run the test with -update if the change is intended")
}
