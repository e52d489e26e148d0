//go:build !nextversion

package shard

import "github.com/edgechase/edgechase/internal/base/codec"

// nextVersionState has content only in the test build of the next release; see next_version.go.
type nextVersionState struct{}

func (*nextVersionState) appendProposal(batch []byte, _ *environment) []byte { return batch }

func (*nextVersionState) appendSaved(batch []byte, _ *codec.Codec) []byte { return batch }
