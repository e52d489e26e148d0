package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	cursorVersion       = 1
	cursorChecksumBytes = 4
)

// The errors of Scope.ParseCursor.
var (
	ErrMalformedCursor = errors.New("cursor is damaged, or is not that of a batch of changes or a snapshot")
	ErrOtherPrefix     = errors.New("cursor belongs to another prefix")
	ErrOtherHistory    = errors.New("cursor belongs to another cluster, or to earlier data of this one")
)

// Scope is what a cursor is valid for.
type Scope struct {
	// History is that of the cluster's data.
	History    uint64
	ShardCount int
	Prefix     string
}

// cursorBody lies between a cursor's version and its checksum.
type cursorBody struct {
	history    uint64
	shardCount int
	prefixHash uint32
	positions  []wire.FeedPosition
}

func (b *cursorBody) Code(c *codec.Codec) {
	codec.Fixed64(c, &b.history)
	codec.Int(c, &b.shardCount)
	codec.Fixed32(c, &b.prefixHash)
	codec.Slice(c, &b.positions, codec.Struct)
}

// MakeStartPositions returns the positions of the first changes that a snapshot lacks.
func MakeStartPositions(starts []wire.FeedStart) (positions []wire.FeedPosition) {
	for _, start := range starts {
		positions = append(positions, wire.FeedPosition{
			Index: start.CutIndex + 1, ScanDistance: start.CutIndex + 1 - start.ScanIndex, Fingerprint: uint32(start.CutBound),
			LossTerm: start.LossTerm, IsBeforeSeal: true,
		})
	}
	return positions
}

func (s Scope) hashPrefix() uint32 { return uint32(xxhash.Sum64String(s.Prefix)) }

// FormatCursor returns the text of positions, which has an element for each of model.ListPrefixShards.
func (s Scope) FormatCursor(positions []wire.FeedPosition) string {
	encoded := new(codec.Codec).Append([]byte{cursorVersion}, &cursorBody{s.History, s.ShardCount, s.hashPrefix(), positions})
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(encoded, uint32(xxhash.Sum64(encoded))))
}

// ParseCursor is the inverse of FormatCursor.
func (s Scope) ParseCursor(text string) ([]wire.FeedPosition, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	end := len(encoded) - cursorChecksumBytes
	if err != nil || end < 1 || binary.LittleEndian.Uint32(encoded[end:]) != uint32(xxhash.Sum64(encoded[:end])) {
		return nil, ErrMalformedCursor
	}
	var body cursorBody
	switch {
	case encoded[0] != cursorVersion:
		return nil, fmt.Errorf("cursor has version %d; this node reads version %d", encoded[0], cursorVersion)
	case codec.Unmarshal(encoded[1:end], &body) != nil:
		return nil, ErrMalformedCursor
	case body.history != s.History || body.shardCount != s.ShardCount:
		return nil, ErrOtherHistory
	case body.prefixHash != s.hashPrefix() || len(body.positions) != len(model.ListPrefixShards(s.Prefix, s.ShardCount)):
		return nil, ErrOtherPrefix
	}
	for _, position := range body.positions {
		if position.ScanDistance >= position.Index {
			return nil, ErrMalformedCursor
		}
	}
	return body.positions, nil
}
