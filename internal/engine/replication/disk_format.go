package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// diskFormatVersion is the first byte of an encoded logState or checkpoint.
const diskFormatVersion = 1

// logState is a shard's state in storage.Log.
type logState struct {
	// hardState.Commit is written only with other changes and with membership entries.
	hardState raftpb.HardState
	// newestMembership is the newest committed membership that this node has received.
	// It may be ahead of the log. The node has a replica if and only if it is a member.
	newestMembership membership
}

func (s *logState) Code(c *codec.Codec) {
	codec.Int(c, &s.hardState.Term)
	codec.Int(c, &s.hardState.Vote)
	codec.Int(c, &s.hardState.Commit)
	s.newestMembership.Code(c)
}

// checkpoint is the metadata of the rows in storage.Store, and of a snapshot.
type checkpoint struct {
	applied      position
	membership   membership
	machineState []byte
}

func (p *checkpoint) Code(c *codec.Codec) {
	p.applied.Code(c)
	p.membership.Code(c)
	codec.Bytes(c, &p.machineState)
}

func encodeVersioned(value codec.Value) []byte {
	return new(codec.Codec).Append([]byte{diskFormatVersion}, value)
}

// decodeVersioned leaves value unchanged if data is empty.
func decodeVersioned(data []byte, value codec.Value) error {
	if len(data) == 0 {
		return nil
	}
	if data[0] != diskFormatVersion {
		return fmt.Errorf("format version is %d, expected %d", data[0], diskFormatVersion)
	}
	return codec.Unmarshal(data[1:], value)
}
