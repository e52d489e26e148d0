package pki

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// ErrExpired is the cause of a refusal that a renewal of the other end's certificate may have ended.
var ErrExpired = errors.New("expired")

// CheckTrust returns an error if the files behind config have revoked the other end's certificate, or no longer have its authority.
func CheckTrust(config *tls.Config, state tls.ConnectionState) error {
	return cmp.Or(checkRevocation(config, state), checkAuthority(config, state))
}

func checkAuthority(config *tls.Config, state tls.ConnectionState) error {
	loaded := findIdentity(config)
	if loaded == nil || len(state.VerifiedChains) == 0 || config.RootCAs != loaded.authorities {
		return nil
	}
	for _, verified := range slices.Concat(state.VerifiedChains...) {
		for _, authority := range loaded.files.current.Load().authorityCertificates {
			// An authority that was signed again with the same key still verifies the chain.
			if slices.Equal(authority.RawSubjectPublicKeyInfo, verified.RawSubjectPublicKeyInfo) {
				return nil
			}
		}
	}
	return fmt.Errorf("the authority of certificate %q is no longer in ca.crt", state.VerifiedChains[0][0].Subject.CommonName)
}

// AfterRefusal runs callback once, on its own goroutine, when a new handshake would refuse the certificate in state,
// unless stop comes first. It ignores a config that this package has not loaded. Refresh and GetStatus reload the files.
func AfterRefusal(config *tls.Config, state tls.ConnectionState, callback func(cause error)) (stop func()) {
	loaded := findIdentity(config)
	if loaded == nil || len(state.VerifiedChains) == 0 {
		return func() {}
	}
	watcher := &connectionWatcher{config: config, state: state, callback: callback}
	loaded.files.watchers.Store(watcher, nil)
	watcher.reportRefusal(CheckTrust(config, state))
	timer := time.AfterFunc(time.Until(GetPeerExpiry(state)), func() { watcher.reportRefusal(makeExpiryError(state)) })
	return func() {
		watcher.once.Do(func() {})
		timer.Stop()
		loaded.files.watchers.Delete(watcher)
	}
}

func makeExpiryError(state tls.ConnectionState) error {
	return fmt.Errorf("certificate %q %w at %s", state.VerifiedChains[0][0].Subject.CommonName, ErrExpired, GetPeerExpiry(state).Format(time.RFC3339))
}

type connectionWatcher struct {
	config   *tls.Config
	state    tls.ConnectionState
	callback func(cause error)
	once     sync.Once
}

func (w *connectionWatcher) reportRefusal(cause error) {
	if cause != nil {
		w.once.Do(func() { go w.callback(cause) })
	}
}

func (f *identityFiles) checkOpenConnections() {
	for key := range f.watchers.Range {
		watcher := key.(*connectionWatcher)
		watcher.reportRefusal(CheckTrust(watcher.config, watcher.state))
	}
}
