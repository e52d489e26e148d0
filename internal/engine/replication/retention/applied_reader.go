package retention

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrNotApplied means that the replica's state machine has not applied an entry.
var ErrNotApplied = errors.New("the entry has not been applied")

// AppliedReader is a Reader for a state machine: it returns only the data of applied proposals. It has the same lifetime.
type AppliedReader struct {
	reader          *Reader
	getAppliedIndex func() uint64
}

// NewAppliedReader is NewReader for the entries through getAppliedIndex.
func (l *Log) NewAppliedReader(getAppliedIndex func() uint64, onRead func()) *AppliedReader {
	return &AppliedReader{reader: l.NewReader(onRead), getAppliedIndex: getAppliedIndex}
}

// HasApplied reports whether the entry at index has been applied.
func (r *AppliedReader) HasApplied(index uint64) bool { return index <= r.getAppliedIndex() }

// HasAppended reports whether the log has reached index, also with an entry that is not committed.
func (r *AppliedReader) HasAppended(index uint64) bool {
	_, memory := r.reader.log.memory.GetEntries()
	return index <= memory.GetLastIndex()
}

// IsOnDisk reports whether the entry at index has left the memory. It may also be gone.
func (r *AppliedReader) IsOnDisk(index uint64) bool {
	_, memory := r.reader.log.memory.GetEntries()
	return index <= memory.Base.Index
}

// ReadData returns the proposal at index, which is positive, or nothing for an entry of Raft itself. The result is valid until the replica's log changes.
func (r *AppliedReader) ReadData(index uint64) ([]byte, error) {
	if !r.HasApplied(index) {
		return nil, ErrNotApplied
	}
	entries, err := r.reader.Read(index - 1)
	if err != nil || entries.Entries[0].Type != raftpb.EntryNormal {
		return nil, err
	}
	return entries.Entries[0].Data, nil
}
