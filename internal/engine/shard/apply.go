package shard

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// The handlers of each command kind. A feature sets its own in FEATURE_handlers.go.
var (
	// appliers change the state and the rows, on every replica.
	appliers [math.MaxUint8 + 1]commandApplier
	// finishers continue the work that waited for a command, in the table that proposed it.
	finishers [math.MaxUint8 + 1]commandFinisher
)

// isBodyBorrowed has the frequent kinds, whose appliers copy what they keep. All others may retain their bodies.
var isBodyBorrowed = [math.MaxUint8 + 1]bool{
	stored.Commit: true, stored.Prepare: true, stored.CommitPrepared: true, stored.ForgetDecision: true, stored.EndTokens: true, stored.AdvanceClock: true,
}

type (
	commandApplier  func(r *replica, kind stored.Kind, txn model.TxnID, body []byte) error
	commandFinisher func(t *table, kind stored.Kind, txn model.TxnID)
)

func setApplier(apply commandApplier, kinds ...stored.Kind) {
	for _, kind := range kinds {
		if appliers[kind] != nil {
			panic(fmt.Sprintf("two commands have kind %d", kind))
		}
		appliers[kind] = apply
	}
}

func setFinisher(finish commandFinisher, kinds ...stored.Kind) {
	for _, kind := range kinds {
		finishers[kind] = finish
	}
}

// Apply implements replication.StateMachine.
func (r *replica) Apply(index uint64, data []byte) {
	prefetch.LoadObject(r)
	r.prefetchEntry(data)
	r.appliedIndex, r.entryBound = index, stored.FindClockBound(data)
	// A table opens after its stored.Open command, so every later entry is one of its own proposals.
	author := r.table
	err := stored.VisitCommands(data, func(kind stored.Kind, txn model.TxnID, body []byte) error {
		if !isBodyBorrowed[kind] {
			body = bytes.Clone(body)
		}
		err := r.applyCommand(kind, txn, body)
		if finish := finishers[kind]; author != nil && finish != nil {
			finish(author, kind, txn)
		}
		return err
	})
	if err != nil {
		panic(fmt.Errorf("shard %d, entry %d: %w", r.id, index, err))
	}
	if author != nil {
		author.proposer.finishEntry(data)
		author.votes.runWaiters()
		author.replier.resumeDurableReads()
	}
	r.feedSource.HandleApply()
	if len(r.state.recentCommits) >= maxRecentCommits {
		r.storeRecentCommits()
	}
}

func (r *replica) applyCommand(kind stored.Kind, txn model.TxnID, body []byte) error {
	apply := appliers[kind]
	if apply == nil {
		return errors.New("unknown kind")
	}
	return apply(r, kind, txn, body)
}
