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

// A field that the condition of its codec.Section omits would be lost, or stay in a reused message.
func TestEachFieldOfAFrequentMessageIsCodedAlone(t *testing.T) {
	for _, kind := range []Kind{KindLockRequest, KindLockReply, KindCommitRequest, KindCommitReply} {
		empty := NewMessage(kind)
		for index := range reflect.TypeOf(empty).Elem().NumField() {
			message, reused := NewMessage(kind), NewMessage(kind)
			field := reflect.ValueOf(message).Elem().Field(index)
			switch field.Kind() {
			case reflect.Pointer:
				field.Set(reflect.New(field.Type().Elem()))
			case reflect.Array:
				fillFields(field.Index(field.Len()-1), "")
			default:
				fillFields(field, "")
			}
			require.NoError(t, codec.Unmarshal(codec.Marshal(message), reused))
			decoded := reflect.ValueOf(reused).Elem().Field(index)
			require.Equal(t, field.Interface(), decoded.Interface(), "field %d of %T", index, message)

			require.NoError(t, codec.Unmarshal(codec.Marshal(empty), reused))
			require.True(t, decoded.IsZero() || decoded.Kind() == reflect.Slice && decoded.Len() == 0, "field %d of %T is not reset", index, message)
		}
	}
}

func TestPeekingFindsTheTransactionAndTheFirstKey(t *testing.T) {
	for _, message := range makeEmptyMessages() {
		if !hasLeadingTxn[message.Kind()] {
			continue
		}
		fields := reflect.ValueOf(message).Elem()
		fillFields(fields, "")
		if wait := fields.FieldByName("Wait"); wait.IsValid() {
			fields = wait
		}
		id, _ := (&Envelope{Kind: message.Kind(), Payload: codec.Marshal(message)}).PeekTxn()
		require.Equal(t, fields.FieldByName("Txn").Interface(), id, "%T", message)
	}
	encoded := codec.Marshal(&sampleRequest)
	for length := range len(encoded) + 1 {
		if key := (&Envelope{Kind: KindLockRequest, Payload: encoded[:length]}).PeekFirstKey(); key != nil || length == len(encoded) {
			require.Equal(t, sampleRequest.Keys[0], key)
		}
	}
}
