package trace

import (
	"errors"
	"fmt"
	"io"
	"math"
	"time"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	maxStepCount = 100_000
	// MaxAttemptCount is the largest max_attempts.
	MaxAttemptCount = math.MaxInt32
)

var modeNames = [...]string{model.Shared: "shared", model.Exclusive: "exclusive"}

// parser converts one line to a Transaction. It uses jx because encoding/json cannot
// parse a peak load on one core, and does not name the step that an error is in.
type parser struct {
	valueDecoder
	transaction Transaction
	// fieldErr is the innermost error, before jx wraps it.
	fieldErr error
}

// stepField is a bit set of the fields that a step has, apart from op.
type stepField uint16

const (
	fieldKey stepField = 1 << iota
	fieldMode
	fieldTimeout
	fieldCancelAfter
	fieldDelta
	fieldDuration
	fieldName
	fieldParties
	fieldValueBytes
	fieldInsert
	fieldMinimum
	fieldMaximum
)

func (p *parser) parseLine(line []byte) (*Transaction, error) {
	if !utf8.Valid(line) {
		return nil, errors.New("the line is not valid UTF-8 or UTF-16")
	}
	p.ResetBytes(line)
	p.transaction = Transaction{MaxAttempts: 1, Steps: p.transaction.Steps[:0]}
	p.fieldErr = nil
	if err := p.parseObject(p.parseTransactionField, nil); err != nil {
		if p.fieldErr != nil {
			return nil, p.fieldErr
		}
		return nil, fmt.Errorf("expected one JSON object per line: %w", err)
	}
	if p.Next() != jx.Invalid || !errors.Is(p.Skip(), io.EOF) {
		return nil, errors.New("unexpected text after the JSON object")
	}
	if err := validateTransaction(&p.transaction); err != nil {
		return nil, err
	}
	return p.transaction.Clone(), nil
}

// parseObject calls parseField for each field that is not null. stepIndex is nil at the top level.
func (p *parser) parseObject(parseField func(name []byte) error, stepIndex *int) error {
	if err := p.expectType(jx.Object); err != nil {
		return err
	}
	return p.ObjBytes(func(_ *jx.Decoder, name []byte) error {
		if p.Next() == jx.Null {
			return p.Null()
		}
		err := parseField(name)
		if err != nil && p.fieldErr == nil {
			quoted := fmt.Sprintf("%.40q", name)
			p.fieldErr = fmt.Errorf("%s: %w", quoted[1:len(quoted)-1], err)
			if stepIndex != nil {
				p.fieldErr = fmt.Errorf("steps[%d].%w", *stepIndex, p.fieldErr)
			}
		}
		return err
	})
}

func (p *parser) parseTransactionField(name []byte) (err error) {
	transaction := &p.transaction
	switch string(name) {
	case "id":
		transaction.ID, err = p.decodeString(model.MaxLabelBytes)
	case "class":
		transaction.Class, err = p.decodeString(model.MaxClassBytes)
	case "start_us":
		transaction.Start, err = p.decodeMicroseconds()
	case "priority":
		transaction.Priority, err = decodeInteger[uint8](&p.valueDecoder, 0, math.MaxUint8)
	case "max_attempts":
		transaction.MaxAttempts, err = decodeInteger(&p.valueDecoder, 1, MaxAttemptCount)
	case "deadline_us":
		transaction.Deadline, err = p.decodeMicroseconds()
	case "batch_locks":
		transaction.BatchLocks, err = p.Bool()
	case "retry_barriers":
		transaction.RetryBarriers, err = p.Bool()
	case "retry_exclusive":
		transaction.RetryExclusive, err = p.Bool()
	case "steps":
		if err = p.expectType(jx.Array); err == nil {
			transaction.Steps = transaction.Steps[:0]
			err = p.Arr(p.parseStep)
		}
	default:
		err = errors.New("unknown field; expected id, class, start_us, priority, max_attempts, deadline_us, " +
			"batch_locks, retry_barriers, retry_exclusive or steps")
	}
	return err
}

func (p *parser) parseStep(*jx.Decoder) error {
	index := len(p.transaction.Steps)
	if index == maxStepCount {
		return fmt.Errorf("more than the limit of %d steps", maxStepCount)
	}
	var step Step
	var fields stepField
	err := p.parseObject(func(name []byte) error {
		field, err := p.parseStepField(&step, name)
		fields |= field
		return err
	}, &index)
	if err != nil {
		return fmt.Errorf("element %d: %w", index, err)
	}
	if err := validateStepFields(step.Op, fields); err != nil {
		p.fieldErr = fmt.Errorf("steps[%d].%w", index, err)
		return err
	}
	p.transaction.Steps = append(p.transaction.Steps, step)
	return nil
}

func (p *parser) parseStepField(step *Step, name []byte) (field stepField, err error) {
	var duration *time.Duration
	switch string(name) {
	case "op":
		step.Op, err = decodeEnum[Op](&p.valueDecoder, opNames[:])
	case "key":
		field = fieldKey
		step.Key, err = p.decodeString(model.MaxKeyBytes)
	case "name":
		field = fieldName
		step.Key, err = p.decodeString(model.MaxKeyBytes)
	case "mode":
		field = fieldMode
		step.Mode, err = decodeEnum[model.Mode](&p.valueDecoder, modeNames[:])
	case "delta":
		field = fieldDelta
		step.Delta, err = decodeInteger[int64](&p.valueDecoder, math.MinInt64, math.MaxInt64)
	case "minimum":
		field, step.Minimum = fieldMinimum, new(int64)
		*step.Minimum, err = decodeInteger[int64](&p.valueDecoder, math.MinInt64, math.MaxInt64)
	case "maximum":
		field, step.Maximum = fieldMaximum, new(int64)
		*step.Maximum, err = decodeInteger[int64](&p.valueDecoder, math.MinInt64, math.MaxInt64)
	case "value_bytes":
		field = fieldValueBytes
		step.ValueBytes, err = decodeInteger(&p.valueDecoder, 0, model.MaxValueBytes)
	case "insert":
		field = fieldInsert
		step.IsInsert, err = p.Bool()
	case "parties":
		field = fieldParties
		step.Parties, err = decodeInteger[int32](&p.valueDecoder, 1, math.MaxInt32)
	case "timeout_us":
		field, duration = fieldTimeout, &step.Duration
	case "duration_us":
		field, duration = fieldDuration, &step.Duration
	case "cancel_after_us":
		field, duration = fieldCancelAfter, &step.CancelAfter
	default:
		err = errors.New("unknown field")
	}
	if duration != nil {
		*duration, err = p.decodeMicroseconds()
	}
	return field, err
}
