package trace

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/edgechase/edgechase/internal/base/model"
)

const sampleLine = `{"id":"t1","start_us":7,"priority":1,"max_attempts":3,"steps":[` +
	`{"op":"lock","key":"{17}a","mode":"exclusive","timeout_us":2,"cancel_after_us":3},{"op":"sleep","duration_us":5000},` +
	`{"op":"barrier","name":"b","parties":1},{"op":"add","key":"{17}a","delta":-5},{"op":"commit"}]}`

func readAll(text string, part Part) ([]*Transaction, error) {
	reader := NewReader(strings.NewReader(text), part)
	var transactions []*Transaction
	for {
		transaction, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return transactions, nil
		}
		if err != nil {
			return transactions, err
		}
		transactions = append(transactions, transaction)
	}
}

func makeLine(id, steps string) string {
	return `{"id":"` + id + `","steps":[` + steps + `{"op":"commit"}]}` + "\n"
}

func TestReaderAcceptsEquivalentSpellings(t *testing.T) {
	expected := []*Transaction{{ID: "t1", Start: 7 * time.Microsecond, Priority: 1, MaxAttempts: 3, Steps: []Step{
		{Op: OpLock, Key: "{17}a", Mode: model.Exclusive, Duration: 2 * time.Microsecond, CancelAfter: 3 * time.Microsecond},
		{Op: OpSleep, Duration: 5 * time.Millisecond},
		{Op: OpBarrier, Key: "b", Parties: 1},
		{Op: OpAdd, Key: "{17}a", Delta: -5},
		{Op: OpCommit},
	}}}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleLine)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":       sampleLine,
		"CRLF":        "\r\n \r\n" + sampleLine + "\r\n\r\n",
		"UTF-8 BOM":   "\ufeff" + sampleLine,
		"UTF-16":      utf16,
		"float":       strings.NewReplacer("5000", "5e3", "-5", "-5.0").Replace(sampleLine),
		"spaces":      strings.NewReplacer(":", " : ", ",", " , ").Replace(sampleLine),
		"null fields": strings.Replace(sampleLine, `"op":"commit"`, `"key":null,"op":"commit"`, 1),
	} {
		actual, err := readAll(text, Part{})
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestReaderNamesLineAndField(t *testing.T) {
	const sharedLock, barrier = `{"op":"lock","key":"k","mode":"shared"},`, `{"op":"barrier","name":"b","parties":2},`
	for expected, text := range map[string]string{
		"line 2: expected one JSON object":            "[]",
		"line 2: expected one JSON object per":        "{",
		"line 2: unexpected text":                     sampleLine + ",",
		"line 2: unexpected text after":               sampleLine + " {",
		"line 2: the line is not valid UTF-8":         makeLine("\xe9", ""),
		"line 2: the line exceeds":                    strings.Repeat("x", maxLineBytes+1),
		"line 2: id: required":                        `{"steps":[{"op":"commit"}]}`,
		"line 2: id: the JSON type is number":         `{"id":1}`,
		`line 2: id: "first" is a duplicate`:          makeLine("first", ""),
		"line 2: steps: required":                     `{"id":"a"}`,
		`line 2: prio\x1b: unknown field`:             `{"prio\u001b":1}`,
		"line 2: priority: 256 is not an integer":     `{"priority":256}`,
		"line 2: start_us: 1.5 is not an integer":     `{"start_us":1.5}`,
		"line 2: max_attempts: 0 is not an integer":   `{"max_attempts":0}`,
		"line 3: start_us: 0 is less than":            sampleLine + "\n" + makeLine("a", ""),
		`line 2: steps[0].op: "put" is not one of`:    makeLine("a", `{"op":"put"},`),
		"line 2: steps[0].mode: required":             makeLine("a", `{"op":"lock","key":"k"},`),
		"line 2: steps[0].key: the length is 1025":    makeLine("a", `{"key":"`+strings.Repeat("k", 1025)+`"},`),
		`line 2: steps[0].key: op "sleep" has no`:     makeLine("a", `{"op":"sleep","duration_us":1,"key":"k"},`),
		`line 2: steps[0].op: found "rollback"`:       makeLine("a", `{"op":"rollback"},`),
		`line 2: steps[1].key: add to "k" needs`:      makeLine("a", sharedLock+`{"op":"add","key":"k","delta":1},`),
		"line 2: steps: 10001 lock steps exceed":      makeLine("a", strings.Repeat(sharedLock, model.MaxTxnLocks+1)),
		"line 2: steps[1].name: the transaction":      makeLine("a", barrier+barrier),
		`line 2: parties: barrier "b" expects 2`:      makeLine("a", barrier),
		"line 3: steps[0].parties: 3 differs from 2 ": makeLine("a", barrier) + makeLine("c", strings.Replace(barrier, "2", "3", 1)),
	} {
		_, err := readAll(makeLine("first", "")+text, Part{})
		require.ErrorContains(t, err, expected)
		require.ErrorAs(t, err, new(*Error))
	}
}

func TestEmptyTraceIsRefused(t *testing.T) {
	for _, text := range []string{"", "\ufeff\r\n"} {
		_, err := readAll(text, Part{})
		require.ErrorContains(t, err, "the trace is empty")
	}
}

func TestPartsCoverTraceAndKeepBarriersTogether(t *testing.T) {
	const barrier = `{"op":"barrier","name":"b","parties":2},`
	text := makeLine("a", "") + makeLine("b", barrier) + makeLine("c", barrier) + makeLine("d", "")
	for partText, expected := range map[string]string{"1/2": "abc", "2/2": "d"} {
		var part Part
		require.NoError(t, part.Set(partText))
		transactions, err := readAll(text, part)
		require.NoError(t, err)
		var actual strings.Builder
		for _, transaction := range transactions {
			actual.WriteString(transaction.ID)
		}
		require.Equal(t, expected, actual.String())
	}
	for _, invalid := range []string{"0/2", "3/2", "1", "a/b"} {
		require.Error(t, new(Part).Set(invalid))
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sampleLine + "\n" + strings.Replace(sampleLine, `"t1"`, `"t2","batch_locks":true`, 1))
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := readAll(text, Part{})
		if err != nil {
			require.ErrorAs(t, err, new(*Error))
			return
		}
		var rewritten strings.Builder
		require.NoError(t, Write(t.Context(), &rewritten, NewReader(strings.NewReader(text), Part{})))
		actual, err := readAll(rewritten.String(), Part{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func BenchmarkParseLine(b *testing.B) {
	var lineParser parser
	line := []byte(sampleLine)
	b.SetBytes(int64(len(line)))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := lineParser.parseLine(line); err != nil {
			b.Fatal(err)
		}
	}
}
