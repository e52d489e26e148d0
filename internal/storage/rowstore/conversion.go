package rowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// encodingsFile has an operator's decision for each ambiguous row: a line with one of the two prefixes and the quoted key.
	encodingsFile              = "ENCODINGS"
	plainPrefix, escapedPrefix = "plain ", "escaped "
)

// conversion escapes the values with the marker that releases without value files have stored.
type conversion struct {
	store     *Store
	decisions map[string]bool // the lines of encodingsFile
	// ambiguousRows has the key and both readings of each row without a decision.
	ambiguousRows []string
}

func (s *Store) needsConversion(stored shardMetadata) bool {
	return stored.version == unescapedVersion ||
		stored.version == mixedVersion && (s.options.PredatesValueFiles == nil || s.options.PredatesValueFiles(stored.replica))
}

// convertShards converts each shard atomically. It leaves a damaged one unchanged, and fails if a row is ambiguous.
func (s *Store) convertShards() error {
	content, err := s.directory.readFile(encodingsFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	c := conversion{store: s, decisions: map[string]bool{}}
	for line := range strings.Lines(string(content)) {
		c.decisions[strings.TrimSpace(line)] = true
	}
	for key, value := range s.values.unconverted.Range {
		shard, _ := key.(model.ShardID)
		metadata, _ := value.(shardMetadata)
		if _, err := s.classifyReadError(shard, c.convertShard(shard, metadata)); err != nil {
			return err
		}
	}
	if len(c.ambiguousRows) == 0 {
		return nil
	}
	slices.Sort(c.ambiguousRows)
	return fmt.Errorf("the stored values of these rows have two possible encodings; for each, add to %s "+
		`the line %s"KEY" or %s"KEY" that gives the value that the application wrote: %s`,
		s.directory.getPath(encodingsFile), plainPrefix, escapedPrefix, strings.Join(c.ambiguousRows, "; "))
}

func (c *conversion) convertShard(shard model.ShardID, metadata shardMetadata) error {
	file, err := c.store.createStagedFile(checkpointCategory)
	if err != nil {
		return err
	}
	previousCount := len(c.ambiguousRows)
	err = c.stageRows(file, shard, metadata)
	metadata.version = metadataVersion
	err = errors.Join(err, file.writeMetadata(shard, metadata), file.writer.Close())
	if err != nil || len(c.ambiguousRows) > previousCount {
		return errors.Join(err, c.store.pebbleOptions.FS.Remove(file.path))
	}
	if err = c.store.database.Ingest(context.Background(), []string{file.path}); err == nil {
		c.store.values.unconverted.Delete(shard)
	}
	return err
}

func (c *conversion) stageRows(file *stagedFile, shard model.ShardID, metadata shardMetadata) (err error) {
	rows, _ := c.store.database.NewIter(&pebble.IterOptions{ // It has no failure.
		LowerBound: makeKey(shard, chunk.RowSpace, nil), UpperBound: makeKey(shard, chunk.RecordSpace, nil),
	})
	reader := &valuefile.Reader{OpenFile: c.store.values.makeOpener(shard, diskio.RowReads)}
	for rows.First(); err == nil && rows.Valid(); rows.Next() {
		var stored []byte
		if stored, err = rows.ValueAndErr(); !valuefile.HasMarker(stored) {
			continue
		}
		isEncoded := false
		switch key := rows.Key()[keyPrefixBytes:]; {
		case metadata.version == unescapedVersion:
		case valuefile.MayBeEscaped(stored):
			isEncoded = c.lookUpDecision(key, stored)
		default:
			isEncoded, err = reader.VerifyPointer(key, stored, metadata.valueFiles)
		}
		if err == nil && !isEncoded {
			err = file.writer.Set(rows.Key(), valuefile.EscapeValue(stored))
		}
	}
	return cmp.Or(err, rows.Close())
}

// lookUpDecision records key as ambiguous unless it has exactly one decision.
func (c *conversion) lookUpDecision(key, stored []byte) (isEscaped bool) {
	quoted := fmt.Sprintf("%+q", key)
	if c.decisions[plainPrefix+quoted] == c.decisions[escapedPrefix+quoted] {
		c.ambiguousRows = append(c.ambiguousRows, fmt.Sprintf("%s means %+q, and %s means %+q",
			plainPrefix+quoted, stored, escapedPrefix+quoted, valuefile.UnescapeValue(stored)))
	}
	return c.decisions[escapedPrefix+quoted]
}
