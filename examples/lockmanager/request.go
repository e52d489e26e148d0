package lockmanager

import (
	"slices"

	"github.com/edgechase/edgechase/deadlock"
)

// request is a wait or a grant.
type request struct {
	id    deadlock.WaitID
	key   string
	mode  deadlock.Mode
	since deadlock.Timestamp
}

func (r *request) conflictsWith(other *request) bool {
	return r.key == other.key && r.id.Txn != other.id.Txn && max(r.mode, other.mode) == deadlock.Exclusive
}

// requestLists keeps an ordered list of requests for each key that has any.
type requestLists map[string][]*request

func (l requestLists) findRequest(key string, txn deadlock.TxnID) *request {
	if index := slices.IndexFunc(l[key], func(listed *request) bool { return listed.id.Txn == txn }); index >= 0 {
		return l[key][index]
	}
	return nil
}

func (l requestLists) removeRequest(key string, txn deadlock.TxnID) {
	l[key] = slices.DeleteFunc(l[key], func(listed *request) bool { return listed.id.Txn == txn })
	if len(l[key]) == 0 {
		delete(l, key)
	}
}
