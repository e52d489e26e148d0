package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/pki"
)

const (
	defaultMaxNodes       = 512
	defaultNodeTimeout    = 5 * time.Second
	defaultOutcomeTimeout = 10 * time.Second
)

// Options configure a Client. Only Addresses is required.
type Options struct {
	// Addresses are the host:port client addresses of any or all of the nodes.
	Addresses []string
	// ClusterID is the cluster_id of cluster.yaml. Nodes of another cluster are not used.
	// If it is empty, the first node that answers sets it.
	ClusterID string
	// TLS is nil for plaintext.
	TLS *tls.Config
	// MaxNodes limits the nodes on which transactions begin. A client starts with up to 8, adds the leaders
	// of the shards that it keeps using, and closes idle connections except one. The default is 512.
	MaxNodes int
	// KeepConnections dials all leaders, a few at a time, before any transaction needs them, and closes no
	// idle connection. That saves a network hop per call in the first seconds of a load. It is off because
	// each connection costs a node CPU time. Turn it on for a few clients whose load starts abruptly.
	// See journal/client-connections.md.
	KeepConnections bool
	// NodeTimeout is a node's silence after which its connection is closed, and the
	// longest time that a new or resuming transaction waits for a usable node. It does not limit
	// lock waits. The default is 5 s.
	NodeTimeout time.Duration
	// OutcomeTimeout limits the lookup of a commit whose reply was lost. The default is 10 s.
	OutcomeTimeout time.Duration
	// DisableShardAffinity begins each transaction on a random node, not on the leader
	// of its first key. That spreads coordinator work evenly, but is off because it adds
	// a network hop to most calls. Turn it on if most transactions begin on one shard.
	// See journal/client-stream.md.
	DisableShardAffinity bool
}

// LoadOptions returns the addresses, ID, client certificate and timeouts of the cluster.yaml at path.
// A machine with only a reader certificate gets a client that can only read snapshots.
func LoadOptions(path string) (Options, error) {
	_, options, err := loadConfig(path)
	return options, err
}

func loadConfig(path string) (*config.Cluster, Options, error) {
	cluster, err := config.Load(path)
	if err != nil {
		return nil, Options{}, err
	}
	tlsConfig, err := pki.LoadClientTLSOr(cluster, pki.RoleClient, pki.RoleReader)
	if err != nil {
		return nil, Options{}, err
	}
	return cluster, Options{
		Addresses: cluster.ListClientAddresses(), ClusterID: cluster.ClusterID, TLS: tlsConfig, NodeTimeout: cluster.Timers.Unavailable,
	}, nil
}

func (o *Options) validate() error {
	if len(o.Addresses) == 0 {
		return errors.New("Options.Addresses is empty")
	}
	for index, address := range o.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("Options.Addresses[%d]: %w", index, err)
		}
	}
	if o.MaxNodes < 0 || o.OutcomeTimeout < 0 {
		return fmt.Errorf("Options.MaxNodes (%d) and OutcomeTimeout (%v) must not be negative", o.MaxNodes, o.OutcomeTimeout)
	}
	if o.NodeTimeout != 0 && o.NodeTimeout < suspectTimeout {
		return fmt.Errorf("Options.NodeTimeout is %v, expected at least %v", o.NodeTimeout, suspectTimeout)
	}
	return nil
}

func (o *Options) setDefaults() {
	o.MaxNodes = cmp.Or(o.MaxNodes, defaultMaxNodes)
	o.NodeTimeout = cmp.Or(o.NodeTimeout, defaultNodeTimeout)
	o.OutcomeTimeout = cmp.Or(o.OutcomeTimeout, defaultOutcomeTimeout)
}

// TxnOptions describe a transaction. The zero value is valid.
type TxnOptions struct {
	// Label names the transaction in deadlock reports. It is UTF-8, at most MaxLabelBytes long.
	Label string
	// Class names the kind of transaction, such as "booking", in at most MaxClassBytes of UTF-8. Congestion delays only
	// the classes that meet it, so use a few fixed names. By default, each call stack of a first lock call is a class.
	Class string
	// Priority selects deadlock victims: the lowest priority, and then the youngest.
	Priority uint8
	// Age is Txn.Age of the previous attempt, or 0. A retry that keeps its age cannot starve among transactions of its priority.
	Age uint64
	// MaxAttempts limits the attempts of RunTransaction. The default is 20. Begin ignores it.
	MaxAttempts int
	// RetryLockLimits makes RunTransaction also retry an attempt that WithLockTimeout or
	// WithNoWait ended. It is off because retries multiply the limit that the caller set.
	// Turn it on if the limit only serves to release the other locks during a long wait.
	// See journal/caller-limits.md.
	RetryLockLimits bool
	// IdleTimeout, if positive, ends the transaction with ErrCanceled when its node gets no
	// call for that long. Lock waits do not count, and calls for held rows do not reach the node.
	IdleTimeout time.Duration
	// DeadlineHint is when the caller will time out. A transaction that congestion would delay beyond it ends with ErrOverloaded,
	// and a busy row goes first to transactions that can still finish. The default is the deadline of the first call's context.
	DeadlineHint time.Time
	// RoutingKey, unless it is empty, makes the transaction begin on the leader of that key instead of its first.
	// Name the busiest row if the first call does not lock it: that halves the time for which it is held.
	RoutingKey string
	// AcceptProvisional lets reads return values whose commit is not yet durable, so that a contended row passes on
	// sooner. If a failure loses such a value, Commit and ValidateAndRollback fail. Set it only if nothing acts on
	// a value before one of them has succeeded. RunTransaction always sets it.
	AcceptProvisional bool
}

func (o *TxnOptions) validate() error {
	if o.IdleTimeout < 0 {
		return &LimitError{fmt.Sprintf("TxnOptions.IdleTimeout is %v, and must not be negative", o.IdleTimeout)}
	}
	return cmp.Or(checkText("label", o.Label, MaxLabelBytes), checkText("class", o.Class, MaxClassBytes))
}

// LockOption limits the waiting time of one call.
type LockOption struct {
	timeout     time.Duration
	noWait      bool
	skipsLocked bool
}

// WithLockTimeout ends the transaction with ErrLockTimeout if the call waits longer
// than timeout. Zero is unbounded, and a negative timeout has already passed.
func WithLockTimeout(timeout time.Duration) LockOption { return LockOption{timeout: timeout} }

// WithNoWait ends the transaction with ErrLockNotAvailable if the call would wait.
func WithNoWait() LockOption { return LockOption{noWait: true} }

func mergeLockOptions(options []LockOption) (merged LockOption) {
	for _, option := range options {
		merged = LockOption{cmp.Or(option.timeout, merged.timeout), option.noWait || merged.noWait, option.skipsLocked || merged.skipsLocked}
	}
	return merged
}

func (o LockOption) isLimited() bool { return o.timeout != 0 || o.noWait }

// checkBlocking refuses WithSkipLocked.
func (o LockOption) checkBlocking() error {
	if o.skipsLocked {
		return &LimitError{"WithSkipLocked applies only to Txn.GetManyForUpdate and Txn.ScanForUpdate"}
	}
	return nil
}

// getMaxWait returns the limit as a duration to which a grace period can be added without overflow.
func (o LockOption) getMaxWait() time.Duration {
	if o.noWait {
		return 0
	}
	return min(max(o.timeout, 0), math.MaxInt64/2)
}

// encodeTimeout converts timeout to a field of a call, in which 0 is unbounded.
func encodeTimeout(timeout time.Duration) (microseconds uint64) {
	if timeout == 0 {
		return 0
	}
	return uint64(max(timeout.Microseconds(), 1))
}
