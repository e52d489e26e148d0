package dial

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowNameServerDelaysOnlyTheFirstLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan []string, 2)
		answers <- []string{"192.0.2.1"}
		answers <- []string{"192.0.2.2"}
		cache := hostCache{lookUpHost: func(context.Context, string) ([]string, error) {
			time.Sleep(5 * time.Second)
			return <-answers, nil
		}}
		resolveWithin := func(timeout time.Duration) ([]string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return cache.resolveHost(ctx, "db1")
		}
		_, err := resolveWithin(time.Second)
		require.ErrorContains(t, err, "no name server has answered for db1")
		for _, expected := range []string{"192.0.2.1", "192.0.2.2"} {
			time.Sleep(6 * time.Second)
			records, err := resolveWithin(2 * refreshTimeout)
			require.NoError(t, err)
			require.Equal(t, []string{expected}, records)
		}
		close(answers)
		time.Sleep(6 * time.Second)
	})
}

func TestRecordsOutlastAFailedLookupButNotARemovedName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failure error
		cache := hostCache{lookUpHost: func(context.Context, string) ([]string, error) {
			if failure != nil {
				return nil, failure
			}
			return []string{"192.0.2.1"}, nil
		}}
		for _, failure = range []error{nil, &net.DNSError{IsTemporary: true}} {
			records, err := cache.resolveHost(t.Context(), "db1")
			require.NoError(t, err)
			require.Equal(t, []string{"192.0.2.1"}, records)
		}
		failure = &net.DNSError{IsNotFound: true}
		_, err := cache.resolveHost(t.Context(), "db1")
		require.ErrorIs(t, err, failure)
		require.False(t, cache.hasRecords("db1"))
	})
}

func TestDeadRecordCostsOneAttemptDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		working, _ := net.Pipe()
		dialRecord := func(ctx context.Context, record string) (net.Conn, error) {
			switch record {
			case "working":
				return working, nil
			case "silent":
				<-ctx.Done()
			}
			return nil, errors.New(record + " record")
		}
		startTime := time.Now()
		connection, err := dialFirst(t.Context(), []string{"silent", "refusing", "working"}, dialRecord)
		require.NoError(t, err)
		require.Same(t, working, connection)
		require.Equal(t, attemptDelay, time.Since(startTime))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = dialFirst(ctx, []string{"silent", "refusing"}, dialRecord)
		require.EqualError(t, err, "refusing record\nsilent record")
	})
}
