// Package explaintest creates deadlocks, queues and chains on a local cluster, for tests of the operator's commands.
package explaintest

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

const (
	// MarkupLabel has HTML, Graphviz and terminal syntax, and a bidirectional override.
	MarkupLabel = "\"><script>document.title='changed'</script>&lt;\\N\x1b[31m\u009b\u202eé"
	// MarkupKey is on shard 1. It has markup, control characters and invalid UTF-8.
	MarkupKey = "{1}</svg></code><img src=x onerror=alert(1)>\"];\n\t\x00\xff"

	timeout      = time.Minute
	pollInterval = 50 * time.Millisecond
)

// Fixture is a cluster of three nodes and six shards, with a client.
type Fixture struct {
	*localcluster.Cluster
	store *client.Client
}

// StartFixture returns a fixture that stops when the test ends.
func StartFixture(t *testing.T, hasTLS bool) *Fixture {
	cluster := clustertest.StartCluster(t, localcluster.Options{
		NodeCount: 3, ShardCount: 6, TLS: hasTLS, Configure: func(cluster *config.Cluster) { cluster.Limits.EventLoops = 2 },
	})
	options, err := client.LoadOptions(cluster.ConfigPath)
	require.NoError(t, err)
	store, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return &Fixture{cluster, store}
}

// RunCommand runs a command on the cluster, and requires expectedStatus and printable output.
func (f *Fixture) RunCommand(t *testing.T, expectedStatus int, arguments ...string) clustertest.CommandResult {
	t.Helper()
	result := clustertest.RunCommand(t, append(arguments, "--config", f.ConfigPath)...)
	output := result.Stdout + result.Stderr
	require.Equal(t, expectedStatus, result.ExitStatus, "%q: %s", arguments, output)
	isUnprintable := func(character rune) bool { return character != '\n' && !strconv.IsPrint(character) }
	require.True(t, utf8.ValidString(output) && !strings.ContainsFunc(output, isUnprintable), "unprintable output %q", output)
	return result
}

// RunJSON runs a command with --json, requires success, and decodes its output.
func RunJSON[T any](t *testing.T, f *Fixture, arguments ...string) (result T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(f.RunCommand(t, 0, append(arguments, "--json")...).Stdout), &result))
	return result
}

// WaitForOutput repeats a command until its standard output contains expected.
func (f *Fixture) WaitForOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.Contains(collector, clustertest.RunCommand(t, append(arguments, "--config", f.ConfigPath)...).Stdout, expected)
	}, timeout, pollInterval)
}

// MakeDeadlock runs a cycle in which member i has priority i and the class "member<i>", and waits for keys[i], and returns the error of member 0.
func (f *Fixture) MakeDeadlock(t *testing.T, labels, keys []string) (deadlock *client.DeadlockError) {
	t.Helper()
	var members []*client.Txn
	var results []<-chan error
	for index, label := range labels {
		members = append(members,
			f.beginHolder(t, client.TxnOptions{Label: label, Class: fmt.Sprint("member", index), Priority: uint8(index)}, keys[(index+len(keys)-1)%len(keys)]))
	}
	for index, txn := range members {
		results = append(results, startWait(t, txn, keys[index]))
	}
	require.ErrorAs(t, <-results[0], &deadlock)
	for index := len(members) - 1; index > 0; index-- {
		require.NoError(t, <-results[index])
		require.NoError(t, members[index].Commit(t.Context()))
	}
	return deadlock
}

// MakeQueue returns an idle holder of key, of the class "holder", and starts waiterCount requests for it, of the class "waiter".
func (f *Fixture) MakeQueue(t *testing.T, label, key string, waiterCount int) *client.Txn {
	holder := f.beginHolder(t, client.TxnOptions{Label: label, Class: "holder"}, key)
	for range waiterCount {
		startWait(t, f.store.Begin(client.TxnOptions{Class: "waiter"}), key)
	}
	return holder
}

// MakeChain returns depth+1 members. Each but the first waits for its predecessor, and results has that call's error.
func (f *Fixture) MakeChain(t *testing.T, depth int) (members []*client.Txn, results []<-chan error) {
	members, results = make([]*client.Txn, depth+1), make([]<-chan error, depth+1)
	for index := range members {
		members[index] = f.beginHolder(t, client.TxnOptions{Label: fmt.Sprint("link-", index)}, fmt.Sprintf("{%d}link", index))
		if index > 0 {
			results[index] = startWait(t, members[index], fmt.Sprintf("{%d}link", index-1))
		}
	}
	return members, results
}

func (f *Fixture) beginHolder(t *testing.T, options client.TxnOptions, key string) *client.Txn {
	txn := f.store.Begin(options)
	require.NoError(t, <-startWait(t, txn, key))
	return txn
}

func startWait(t *testing.T, txn *client.Txn, key string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- txn.Delete(t.Context(), key, client.WithLockTimeout(timeout)) }()
	return result
}
