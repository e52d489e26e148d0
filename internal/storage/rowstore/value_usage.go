package rowstore

import (
	"bytes"

	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// A sweep takes up to maxSamplesPerFile samples of a file's live values, and samplesPerMinFile of a file of the minimum size.
	maxSamplesPerFile = 16
	samplesPerMinFile = 4
	// The samples are read when an estimate may be too high by 1/maxErrorDivisor of the file's length.
	maxErrorDivisor = 8
	// noSampleInterval exceeds the size of any file.
	noSampleInterval = 1 << 60
)

// compressionEstimate describes the values of a file that were live at one sweep.
type compressionEstimate struct {
	liveBytes int64
	// ratio is their size on disk divided by liveBytes.
	ratio float64
}

// valueSample is a live row, and the number of sampling intervals that end in its value.
type valueSample struct {
	key     []byte
	pointer valuefile.Pointer
	weight  int64
}

// fileUsage is what one sweep has found of a file.
//
// Pointers have only uncompressed sizes. The values that stay live may compress much better than
// the dead ones, so their size on disk is estimated from samples at equal intervals of live bytes.
type fileUsage struct {
	// liveBytes is an upper bound on the uncompressed size of the live values.
	liveBytes      int64
	sampleInterval int64
	samples        []valueSample
}

func newFileUsage(file valuefile.Info, minFileBytes int64) fileUsage {
	return fileUsage{sampleInterval: max(file.ValueBytes/maxSamplesPerFile, minFileBytes/samplesPerMinFile, 1)}
}

// addValue returns the usage with one more live value.
func (u fileUsage) addValue(key []byte, pointer valuefile.Pointer) fileUsage {
	start := u.liveBytes + u.sampleInterval/2
	u.liveBytes += int64(pointer.ValueBytes)
	if weight := (start+int64(pointer.ValueBytes))/u.sampleInterval - start/u.sampleInterval; weight > 0 {
		u.samples = append(u.samples, valueSample{key: bytes.Clone(key), pointer: pointer, weight: weight})
	}
	return u
}

// updateEstimate takes the previous estimate of file, or the zero value. A value takes no more than
// its uncompressed size, so the values that have died since that estimate bound its error.
func (u fileUsage) updateEstimate(file valuefile.Info, previous compressionEstimate, reader *valuefile.Reader) (compressionEstimate, error) {
	if previous == (compressionEstimate{}) {
		previous = compressionEstimate{liveBytes: file.ValueBytes, ratio: float64(file.Length) / float64(file.ValueBytes)}
	}
	maxErrorBytes := float64(previous.liveBytes-u.liveBytes) * (1 - previous.ratio)
	if maxErrorBytes < float64(file.Length)/maxErrorDivisor || len(u.samples) == 0 {
		return previous, nil
	}
	var ratioSum, weightSum float64
	for _, sample := range u.samples {
		ratio, err := reader.MeasureCompression(sample.key, sample.pointer)
		if err != nil {
			return previous, err
		}
		ratioSum += ratio * float64(sample.weight)
		weightSum += float64(sample.weight)
	}
	return compressionEstimate{liveBytes: u.liveBytes, ratio: ratioSum / weightSum}, nil
}
