package peercall

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// frameMarker takes the place of an engine frame's timestamp, which never has this value.
	frameMarker = "\xff\xff\xff\xff\xff\xff\xff\xff"
	// headerBytes follow the marker: the frameKind and the call ID.
	headerBytes = 1 + 8
	// acknowledgmentDelay is the duration of a handler after which the caller learns that it is running.
	acknowledgmentDelay = 50 * time.Millisecond
)

type frameKind byte

const (
	kindRequest frameKind = iota + 1
	kindAcknowledgment
	kindResponse
)

// Handler answers a request. It runs on its own goroutine.
type Handler func(ctx context.Context, request []byte) (response []byte)

// SendFunc sends a copy of frame to peer without blocking. The frame may be lost.
type SendFunc func(peer model.NodeID, frame []byte)

// Endpoint is one node's end of all calls. Before Start and after Stop, it discards all frames.
type Endpoint struct {
	// mutex is held for reading during a send, so that none follows Stop.
	mutex   sync.RWMutex
	send    SendFunc
	handler Handler

	// lastCallID starts at random, so that a response to an earlier process matches no call.
	lastCallID atomic.Uint64
	calls      sync.Map // call ID to *pendingCall
}

type pendingCall struct {
	responses      chan []byte
	onAcknowledged func()
}

// Start begins to serve calls.
func (e *Endpoint) Start(send SendFunc, handler Handler) {
	e.lastCallID.Store(rand.Uint64())
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.send, e.handler = send, handler
}

// Stop waits for the sends in progress, but not for handlers.
func (e *Endpoint) Stop() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.send, e.handler = nil, nil
}

// Call sends request once, and waits until peer responds or ctx ends. It calls
// onAcknowledged, which must not block, if peer reports that its handler is running.
func (e *Endpoint) Call(ctx context.Context, peer model.NodeID, request []byte, onAcknowledged func()) ([]byte, error) {
	callID, call := e.lastCallID.Add(1), &pendingCall{make(chan []byte, 1), onAcknowledged}
	e.calls.Store(callID, call)
	defer e.calls.Delete(callID)
	e.sendFrame(peer, kindRequest, callID, request)
	select {
	case response := <-call.responses:
		return response, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// ConsumeFrame reports whether frame belongs to a call. It neither blocks nor keeps frame.
func (e *Endpoint) ConsumeFrame(peer model.NodeID, frame []byte) bool {
	if len(frame) < len(frameMarker)+headerBytes || string(frame[:len(frameMarker)]) != frameMarker {
		return false
	}
	frame = frame[len(frameMarker):]
	callID, payload := binary.LittleEndian.Uint64(frame[1:]), bytes.Clone(frame[headerBytes:])
	switch frameKind(frame[0]) {
	case kindRequest:
		go e.serveRequest(peer, callID, payload)
	case kindAcknowledgment:
		if call, isPending := e.calls.Load(callID); isPending {
			call.(*pendingCall).onAcknowledged()
		}
	case kindResponse:
		if call, isPending := e.calls.LoadAndDelete(callID); isPending {
			call.(*pendingCall).responses <- payload
		}
	}
	return true
}

func (e *Endpoint) serveRequest(peer model.NodeID, callID uint64, request []byte) {
	e.mutex.RLock()
	handler := e.handler
	e.mutex.RUnlock()
	if handler != nil {
		defer time.AfterFunc(acknowledgmentDelay, func() { e.sendFrame(peer, kindAcknowledgment, callID, nil) }).Stop()
		e.sendFrame(peer, kindResponse, callID, handler(context.Background(), request))
	}
}

func (e *Endpoint) sendFrame(peer model.NodeID, kind frameKind, callID uint64, payload []byte) {
	header := binary.LittleEndian.AppendUint64(append([]byte(frameMarker), byte(kind)), callID)
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if e.send != nil {
		e.send(peer, append(header, payload...))
	}
}
