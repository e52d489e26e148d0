package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

const (
	// silenceTimeout is how long a fail-fast call waits for any sign that its node runs. A node that
	// has given one gets requestTimeout, so a slow query is not mistaken for an unreachable node.
	silenceTimeout = 500 * time.Millisecond
	// failFastHeader asks for that sign, and makes a forwarding node apply silenceTimeout.
	failFastHeader = "Edgechase-Fail-Fast"
)

var (
	errSilence = noResponseError(fmt.Sprintf("no response for %v", silenceTimeout))
	errTimeout = noResponseError(fmt.Sprintf("no response for %v", requestTimeout))
)

// noResponseError is the error of a call that its node did not answer.
type noResponseError string

func (e noResponseError) Error() string { return string(e) }

// WithFailFast returns a client for one report, which shares the connections of c. It stops calling a node after
// silenceTimeout, and then fails each later call to that node at once, so that the report waits only once.
func (c *Client) WithFailFast() *Client {
	if c.silentNodes != nil {
		return c
	}
	derived := *c
	derived.silentNodes = new(sync.Map)
	return &derived
}

// silenceTimer cancels a context with errSilence. The zero value is disabled.
type silenceTimer struct{ timer *time.Timer }

// startSilenceTimer requires a ctx that its caller cancels.
func startSilenceTimer(ctx context.Context, isEnabled bool) (context.Context, silenceTimer) {
	if !isEnabled {
		return ctx, silenceTimer{}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, silenceTimer{time.AfterFunc(silenceTimeout, func() { cancel(errSilence) })}
}

func (t silenceTimer) stop() {
	if t.timer != nil {
		t.timer.Stop()
	}
}

func (t silenceTimer) restart() {
	if t.timer != nil && t.timer.Stop() {
		t.timer.Reset(silenceTimeout)
	}
}

// traceRequest gives each round trip of a new connection its own silenceTimeout.
func (t silenceTimer) traceRequest(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone:          func(string, string, error) { t.restart() },
		GotConn:              func(httptrace.GotConnInfo) { t.restart() },
		GotFirstResponseByte: t.stop,
	})
}

// acknowledgeRequest sends an interim response to a fail-fast client.
func acknowledgeRequest(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get(failFastHeader) != "" {
		writer.WriteHeader(http.StatusProcessing)
	}
}
