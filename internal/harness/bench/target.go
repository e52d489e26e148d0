package bench

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// target is a store under load. Its errors carry the outcome codes of package client.
type target interface {
	// newTxnFactory serves one event loop, on which post runs callbacks.
	newTxnFactory(post func(func())) (txnFactory, error)
	addToSummary(summary *Summary)
	// close ends all calls once the run's context has ended. It may be called repeatedly.
	close()
}

type txnFactory func(handler client.ResultHandler) targetTxn

// targetTxn has the methods and the contract of client.AsyncTxn.
type targetTxn interface {
	Begin(options client.TxnOptions)
	Lock(keys []string, mode model.Mode, limit lockLimit)
	Commit(writes []client.Write)
	Rollback()
	Cancel()
	ID() string
	Age() uint64
}

// lockLimit bounds the wait of a lock call. The zero value is unbounded.
type lockLimit struct {
	timeout time.Duration
	noWait  bool
}

func openTarget(ctx context.Context, options *Options) (target, error) {
	switch {
	case options.Cluster != nil:
		return connectCluster(ctx, options.Cluster, options)
	case options.External != nil:
		return externalTarget{ctx, options.External}, nil
	default:
		return connectPostgres(ctx, options.Postgres)
	}
}

type clusterTarget struct {
	client     *client.Client
	runContext context.Context
	options    *Options
}

func connectCluster(ctx context.Context, cluster *config.Cluster, options *Options) (target, error) {
	tlsConfig, err := interruptible.RunOperation(ctx, func() (*tls.Config, error) { return pki.LoadClientTLS(cluster, pki.RoleClient) })
	if err != nil {
		return nil, err
	}
	connected, err := client.Connect(ctx, client.Options{
		Addresses: cluster.ListClientAddresses(), ClusterID: cluster.ClusterID, TLS: tlsConfig,
		MaxNodes: int(options.MaxNodes), DisableShardAffinity: options.DisableShardAffinity,
		KeepConnections: true, NodeTimeout: cluster.Timers.Unavailable,
	})
	if err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	return clusterTarget{connected, ctx, options}, nil
}

func (t clusterTarget) newTxnFactory(post func(func())) (txnFactory, error) {
	pipeline, err := t.client.NewPipeline(post)
	if err != nil {
		return nil, err
	}
	pipeline.BorrowValues()
	return func(handler client.ResultHandler) targetTxn {
		txn := clusterTxn{pipeline.NewTxn(handler)}
		if !t.options.Idempotent {
			return txn
		}
		return &idempotentTxn{
			clusterTxn: txn, runContext: t.runContext, store: t.client, post: post, handler: handler, duplicateShare: t.options.DuplicateShare,
		}
	}, nil
}

func (clusterTarget) addToSummary(summary *Summary) { summary.Target = "edgechase" }

func (t clusterTarget) close() { t.client.Close() }

type clusterTxn struct{ *client.AsyncTxn }

func (t clusterTxn) Lock(keys []string, mode model.Mode, limit lockLimit) {
	option := client.WithLockTimeout(limit.timeout)
	if limit.noWait {
		option = client.WithNoWait()
	}
	t.AsyncTxn.Lock(keys, client.LockMode(mode), option)
}

func (t clusterTxn) addToHistory(attempt *history.Attempt) {
	attempt.ResumeNode = model.NodeID(t.GetResumeNode())
}
