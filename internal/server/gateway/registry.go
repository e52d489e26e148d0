package gateway

import (
	"cmp"
	"sync"
)

// binding names a client connection and an event loop.
type binding struct {
	clientAddress string
	loopIndex     int
}

// registry tracks the open sessions and spreads them over the event loops.
type registry struct {
	mutex         sync.Mutex
	sessions      map[*session]binding
	bindingCounts map[binding]int
	loopCounts    []int
	isDraining    bool
}

func newRegistry(loopCount int) *registry {
	return &registry{sessions: map[*session]binding{}, bindingCounts: map[binding]int{}, loopCounts: make([]int, loopCount)}
}

// add registers the session that open creates on the least used loop.
func (r *registry) add(clientAddress string, open func(loopIndex int) *session) *session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	chosen := r.chooseBinding(clientAddress)
	session := open(chosen.loopIndex)
	r.sessions[session] = chosen
	r.bindingCounts[chosen]++
	r.loopCounts[chosen.loopIndex]++
	if r.isDraining {
		session.loop.Post(func() { session.transactions.RefuseNewTxns() })
		session.announceDrain()
	}
	return session
}

// chooseBinding prefers the loop with the fewest sessions of this connection, so
// that one client can reach every loop, and then the loop with the fewest in all.
func (r *registry) chooseBinding(clientAddress string) binding {
	best := binding{clientAddress: clientAddress}
	for loopIndex, loopCount := range r.loopCounts {
		candidate := binding{clientAddress, loopIndex}
		if cmp.Or(r.bindingCounts[candidate]-r.bindingCounts[best], loopCount-r.loopCounts[best.loopIndex]) < 0 {
			best = candidate
		}
	}
	return best
}

// findSession returns nil unless connection has a session with id.
func (r *registry) findSession(connection *watchedConnection, id uint64) *session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for session := range r.sessions {
		if session.id == id && session.outbox.connection == connection {
			return session
		}
	}
	return nil
}

func (r *registry) remove(session *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	removed := r.sessions[session]
	delete(r.sessions, session)
	r.loopCounts[removed.loopIndex]--
	r.bindingCounts[removed]--
	if r.bindingCounts[removed] == 0 {
		delete(r.bindingCounts, removed)
	}
}

// startDrain announces the drain to all current and future sessions.
func (r *registry) startDrain() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDraining = true
	for session := range r.sessions {
		session.announceDrain()
	}
}

func (r *registry) listSessions(loopIndex int) (sessions []*session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for session, bound := range r.sessions {
		if bound.loopIndex == loopIndex {
			sessions = append(sessions, session)
		}
	}
	return sessions
}
