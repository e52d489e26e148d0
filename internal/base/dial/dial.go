// Package dial opens TCP connections so that one dead name server or address record causes only a short delay.
//
// A dead name server delays every lookup by the resolver's timeout, usually 5 s, and net.Dialer gives a dead record a share
// of the whole timeout. Both exceed the time after which callers take a node for failed, so they would never reach it.
package dial

import (
	"context"
	"errors"
	"net"
	"time"
)

// attemptDelay separates the connection attempts to the records of one host, as in RFC 8305.
const attemptDelay = 150 * time.Millisecond

// OpenSocket is dialer.DialContext for address, which has a host and a port.
func OpenSocket(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	records, err := processCache.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialFirst(ctx, records, func(ctx context.Context, record string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(record, port))
	})
}

// WaitUntilResolved returns once the host of address has had records, or its lookup has failed.
// A caller with a short timeout for OpenSocket starts that timeout afterwards.
func WaitUntilResolved(ctx context.Context, address string) error {
	host, _, err := net.SplitHostPort(address)
	if err == nil && !processCache.hasRecords(host) {
		_, err = processCache.resolveHost(ctx, host)
	}
	return err
}

// dialFirst returns the first connection to one of records, or all errors. A failure starts the next attempt at once.
func dialFirst(ctx context.Context, records []string, dialRecord func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	type attempt struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, hasReturned := make(chan attempt), make(chan struct{})
	defer close(hasReturned)
	var failures []error
	for startedCount := 0; len(failures) < len(records); {
		var nextStart <-chan time.Time
		if startedCount < len(records) {
			record := records[startedCount]
			startedCount, nextStart = startedCount+1, time.After(attemptDelay)
			go func() {
				connection, err := dialRecord(ctx, record)
				select {
				case results <- attempt{connection, err}:
				case <-hasReturned:
					if err == nil {
						_ = connection.Close()
					}
				}
			}()
		}
		select {
		case <-nextStart:
		case result := <-results:
			if result.err == nil {
				return result.connection, nil
			}
			failures = append(failures, result.err)
		}
	}
	return nil, errors.Join(failures...)
}
