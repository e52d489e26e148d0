package rowstore

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// maxSpaceRatio is the size of a shard's value files, relative to their live values, above which values are relocated.
	// Under uniform overwrites, 2 relocates a quarter of a byte for each byte written, and 1.5 almost three times that.
	maxSpaceRatio = 2
	// The garbage of pendingSweepCount sweeps comes on top. If it exceeds 1/pendingGarbageDivisor of the live values, the ratio falls accordingly.
	// A victim is deleted two sweeps after it was measured, and a row that is overwritten behind a sweep counts twice.
	pendingSweepCount, pendingGarbageDivisor = 2.5, 4
)

// sweep is one pass over a shard's pointers, spread over its checkpoints. It relocates the values of its victims,
// and measures the other files to choose the next victims. Each checkpoint stores it, so a restart continues it.
//
// New pointers lead only to files that the sweep does not measure, so none to a victim can appear behind its position.
type sweep struct {
	// usages has the number of each file that had ended before the first step. It is empty until then.
	usages  map[uint64]fileUsage
	victims map[uint64]bool
	// usesLookups means that the sweep looks up the keys of the measured files, from nextBlock on.
	// Otherwise it scans the tables from nextKey, which is a database key.
	usesLookups bool
	nextBlock   valuefile.BlockAddress
	nextKey     []byte
	// startBytes is the size of the shard's files at the first step.
	startBytes int64
	// liveBytes is the uncompressed size of the live values after the previous sweep, or 0.
	liveBytes int64

	// estimates, by file number, is from the previous sweeps, and immutable. It is not stored, and neither are the samples.
	estimates map[uint64]compressionEstimate
	// inlineRatio is the size of the shard's tables divided by liveBytes, as of the first step. It is not stored.
	inlineRatio float64
	// prepaidRows is the part of the next checkpoints' work that the last step has done. It is not stored.
	prepaidRows int
	// visitedRows counts the pointers that the steps have passed, and pausedRows the due rows that checkpoints skip before the first step. Neither is stored.
	visitedRows, pausedRows int
}

// finish returns the files that are still needed, and the next sweep. It compares sizes on disk.
// An excess of up to toleratedBytes causes no relocation. Its result is valid even with an error, which comes from the read of a sample.
func (s sweep) finish(files []valuefile.Info, toleratedBytes int64, reader *valuefile.Reader) (retained []valuefile.Info, next sweep, readError error) {
	next.victims, next.estimates, next.usesLookups = map[uint64]bool{}, map[uint64]compressionEstimate{}, s.usesLookups
	var measured []valuefile.Info
	var liveDiskBytes float64
	liveFractions := map[uint64]float64{}
	for _, file := range files {
		usage, isMeasured := s.usages[file.Number]
		liveFraction := 1.0
		if !isMeasured {
			usage.liveBytes = file.ValueBytes
		} else {
			if usage.liveBytes == 0 {
				continue
			}
			estimate, err := usage.updateEstimate(file, s.estimates[file.Number], reader)
			liveFraction = min(estimate.ratio*float64(usage.liveBytes)/float64(file.Length), 1)
			next.estimates[file.Number], liveFractions[file.Number] = estimate, liveFraction
			measured, readError = append(measured, file), cmp.Or(readError, err)
		}
		retained, next.liveBytes = append(retained, file), next.liveBytes+usage.liveBytes
		liveDiskBytes += float64(file.Length) * liveFraction
	}
	slices.SortFunc(measured, func(left, right valuefile.Info) int {
		return cmp.Compare(liveFractions[left.Number], liveFractions[right.Number])
	})
	pendingBytes := pendingSweepCount * float64(sumLengths(files)-s.startBytes)
	excessBytes := float64(sumLengths(retained)-toleratedBytes) - maxSpaceRatio*liveDiskBytes + max(pendingBytes-liveDiskBytes/pendingGarbageDivisor, 0)
	// Even if all writes of the pause are deletions, they cannot bring the files to maxSpaceRatio.
	pausedShare := min(max(-excessBytes/max(maxSpaceRatio*liveDiskBytes, 1), 0), 1.0/maxSpaceRatio)
	next.pausedRows = int(pausedShare * float64(sweptRowsPerRow*s.visitedRows))
	// Relocating a file that is mostly live would cost more than the bytes that it frees.
	for ; excessBytes > 0 && len(measured) > 0 && liveFractions[measured[0].Number] <= 1.0/maxSpaceRatio; measured = measured[1:] {
		next.victims[measured[0].Number] = true
		excessBytes -= float64(measured[0].Length) * (1 - liveFractions[measured[0].Number])
	}
	return retained, next, readError
}

// appendTo appends the stored form, which package valuefile documents.
func (s sweep) appendTo(buffer []byte) []byte {
	var mode uint64
	if s.usesLookups {
		mode = 1
	}
	buffer = valuefile.AppendFields(buffer, mode, s.nextBlock.FileNumber, uint64(s.nextBlock.Offset), uint64(s.startBytes), uint64(s.liveBytes),
		uint64(len(s.victims)), uint64(len(s.usages)), uint64(len(s.nextKey)))
	buffer = valuefile.AppendFields(buffer, slices.Sorted(maps.Keys(s.victims))...)
	for _, number := range slices.Sorted(maps.Keys(s.usages)) {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, number), uint64(s.usages[number].liveBytes))
	}
	return append(buffer, s.nextKey...)
}

// cutSweep decodes the result of appendTo at the start of data.
func cutSweep(data []byte) (parsed sweep, rest []byte, isValid bool) {
	var fields [8]uint64
	rest, isValid = valuefile.CutFields(data, fields[:])
	parsed = sweep{
		usesLookups: fields[0] == 1, nextBlock: valuefile.BlockAddress{FileNumber: fields[1], Offset: int64(fields[2])},
		startBytes: int64(fields[3]), liveBytes: int64(fields[4]), victims: map[uint64]bool{}, usages: map[uint64]fileUsage{},
	}
	victimCount, usageCount, keyBytes := fields[5], fields[6], fields[7]
	for ; isValid && victimCount > 0; victimCount-- {
		rest, isValid = valuefile.CutFields(rest, fields[:1])
		parsed.victims[fields[0]] = true
	}
	for ; isValid && usageCount > 0; usageCount-- {
		rest, isValid = valuefile.CutFields(rest, fields[:2])
		// Samples of only the remaining values would not represent the file.
		parsed.usages[fields[0]] = fileUsage{liveBytes: int64(fields[1]), sampleInterval: noSampleInterval}
	}
	if !isValid || keyBytes > uint64(len(rest)) {
		return sweep{}, nil, false
	}
	parsed.nextKey = slices.Clone(rest[:keyBytes])
	return parsed, rest[keyBytes:], true
}
