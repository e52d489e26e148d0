package workload

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

const minValueBytes = 16

// valueSizes is a log-normal distribution of document sizes. The zero value selects bare decimal numbers.
type valueSizes struct {
	meanBytes int
	// spread is the standard deviation of a size's natural logarithm.
	spread float64
}

// bookingSizes has a median of 780 bytes and a 99th percentile of 4 KB. One row in a million exceeds 20 KB.
var bookingSizes = valueSizes{meanBytes: 1000, spread: 0.7}

// readValueSizes makes a given value_bytes the size of every row, unless value_spread is given too.
func readValueSizes(p *parameters, defaults valueSizes) *valueSizes {
	if _, isGiven := p.given["value_bytes"]; isGiven {
		defaults.spread = 0
	}
	sizes := &valueSizes{
		meanBytes: p.getInt("value_bytes", defaults.meanBytes, 0, model.MaxValueBytes),
		spread:    p.getFloat("value_spread", defaults.spread, 0, 3),
	}
	if sizes.meanBytes > 0 && sizes.meanBytes < minValueBytes {
		p.addError("parameter value_bytes is %d; expected 0 for decimal numbers, or at least %d", sizes.meanBytes, minValueBytes)
	}
	return sizes
}

// computeSize depends only on key, so that a row keeps its size.
func (v *valueSizes) computeSize(key string) int {
	const fractionBits = 52
	quantile := (float64(xxhash.Sum64String(key)>>(64-fractionBits)) + 0.5) / (1 << fractionBits)
	factor := math.Exp(v.spread*math.Sqrt2*math.Erfinv(2*quantile-1) - v.spread*v.spread/2)
	return int(min(max(float64(v.meanBytes)*factor, minValueBytes), model.MaxValueBytes))
}

// assignSizes sets the size of each add. It scales the sizes down if they exceed the limit of one transaction.
func (v *valueSizes) assignSizes(steps []trace.Step) {
	if v.meanBytes == 0 {
		return
	}
	const maxNumberBytes = len("-9223372036854775808")
	totalBytes, availableBytes := 0, model.MaxTxnWriteBytes
	for index := range steps {
		if step := &steps[index]; step.Op == trace.OpAdd {
			step.ValueBytes = v.computeSize(step.Key)
			totalBytes += step.ValueBytes
			availableBytes -= len(step.Key) + maxNumberBytes
		}
	}
	if totalBytes > availableBytes {
		for index := range steps {
			steps[index].ValueBytes = steps[index].ValueBytes * availableBytes / totalBytes
		}
	}
}
