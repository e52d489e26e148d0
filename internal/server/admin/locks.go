package admin

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/shard"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const locksPath = "/api/v2/locks/list"

// lockPages is the response of locksPath.
type lockPages []shard.LockPage

// Code implements codec.Value.
func (p *lockPages) Code(c *codec.Codec) { codec.Slice(c, (*[]shard.LockPage)(p), codec.Struct) }

// ListLocks returns at least one page for each shard that node serves. Pages are read at different instants.
func (c *Client) ListLocks(ctx context.Context, node model.NodeID) ([]shard.LockPage, error) {
	body, err := postQuery[binaryBody](ctx, c, node, locksPath, struct{}{})
	if err != nil {
		return nil, err
	}
	var pages lockPages
	if err := codec.Unmarshal(body, &pages); err != nil {
		return nil, fmt.Errorf("node %d: decode lock pages: %w", node, err)
	}
	return pages, nil
}

// listLocks returns the encoding of lockPages.
func (s *Server) listLocks(ctx context.Context, _ struct{}) (binaryBody, error) {
	var shards []model.ShardID
	err := s.node.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		shards = append(shards, loopEngine.GetServingShards()...)
	})
	if err != nil {
		return nil, err
	}
	var encoder lockPageEncoder
	for _, id := range shards {
		if err := encoder.appendShard(ctx, s.node, id); err != nil {
			return nil, err
		}
	}
	return append(binary.AppendUvarint(nil, encoder.pageCount), encoder.pages...), nil
}

// lockPageEncoder encodes each page before it reads the next into the same memory.
type lockPageEncoder struct {
	lister    shard.LockLister
	pages     []byte
	pageCount uint64
}

// appendShard reads one page per visit of the event loop. It appends none if the lock table closes meanwhile.
func (e *lockPageEncoder) appendShard(ctx context.Context, node Node, id model.ShardID) error {
	pages, pageCount := e.pages, e.pageCount
	for cursor := math.MaxInt; cursor > 0; pageCount++ {
		var page *shard.LockPage
		err := node.VisitEngine(ctx, uint32(id), func(loopEngine *engine.Engine) {
			page, cursor = e.lister.ReadPage(loopEngine.Shards(), id, cursor)
		})
		if err != nil || page == nil {
			return err
		}
		pages = new(codec.Codec).Append(pages, page)
	}
	e.pages, e.pageCount = pages, pageCount
	return nil
}
