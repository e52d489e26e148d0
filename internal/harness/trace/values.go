package trace

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/go-faster/jx"
)

const (
	// maxMicroseconds is one year. A larger start_us is most likely a Unix time.
	maxMicroseconds = int64(365 * 24 * time.Hour / time.Microsecond)
	// maxExactFloat is the bound below which a float64 holds every integer.
	maxExactFloat = 1 << 53
)

// valueDecoder decodes JSON scalars and checks their ranges.
type valueDecoder struct{ jx.Decoder }

func (d *valueDecoder) expectType(expected jx.Type) error {
	if actual := d.Next(); actual != expected {
		return fmt.Errorf("the JSON type is %s; expected %s", actual, expected)
	}
	return nil
}

func (d *valueDecoder) decodeText() ([]byte, error) {
	if err := d.expectType(jx.String); err != nil {
		return nil, err
	}
	return d.StrBytes()
}

func (d *valueDecoder) decodeString(maxBytes int) (string, error) {
	text, err := d.decodeText()
	if err == nil && (len(text) == 0 || len(text) > maxBytes) {
		return "", fmt.Errorf("the length is %d bytes; expected 1 to %d", len(text), maxBytes)
	}
	return string(text), err
}

func (d *valueDecoder) decodeMicroseconds() (time.Duration, error) {
	microseconds, err := decodeInteger(d, 0, maxMicroseconds)
	return time.Duration(microseconds) * time.Microsecond, err
}

// decodeEnum returns the index of a string in names, whose first element is unused.
func decodeEnum[T ~uint8](d *valueDecoder, names []string) (T, error) {
	text, err := d.decodeText()
	if err != nil {
		return 0, err
	}
	for index := 1; index < len(names); index++ {
		if names[index] == string(text) {
			return T(index), nil
		}
	}
	return 0, fmt.Errorf("%.40q is not one of %s", text, strings.Join(names[1:], ", "))
}

// decodeInteger accepts any JSON spelling of an integer, such as 5000, 5000.0 or 5e3.
func decodeInteger[T uint8 | int32 | int64 | int](d *valueDecoder, minimum, maximum T) (T, error) {
	if err := d.expectType(jx.Number); err != nil {
		return 0, err
	}
	number, err := d.Num()
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseInt(string(number), 10, 64)
	isInteger := err == nil
	if !isInteger {
		float, floatErr := strconv.ParseFloat(string(number), 64)
		value = int64(float)
		isInteger = floatErr == nil && float == math.Trunc(float) && math.Abs(float) < maxExactFloat
	}
	if !isInteger || value < int64(minimum) || value > int64(maximum) {
		return 0, fmt.Errorf("%.40s is not an integer from %d to %d", []byte(number), minimum, maximum)
	}
	return T(value), nil
}
