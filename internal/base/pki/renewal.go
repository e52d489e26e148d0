package pki

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// ReloadInterval is the least time between two reads of a certificate's files.
const ReloadInterval = time.Second

// reloadTimeout bounds the delay of a handshake or a shutdown by a file whose read blocks.
const reloadTimeout = 2 * time.Second

// identity is one verified version of a key, its certificate and the trusted authorities. It is the
// PrivateKey of its own keyPair, so Refresh finds the files behind any copy of a tls.Config.
type identity struct {
	crypto.Signer
	keyPair               tls.Certificate
	authorities           *x509.CertPool
	authorityCertificates []*x509.Certificate // those of authorities
	// issuers are the intermediate authorities of keyPair, followed by its root.
	issuers []*x509.Certificate
	files   *identityFiles
}

// identityFiles follows <name>.crt, <name>.key, ca.crt and RevokedFileName in directory.
type identityFiles struct {
	directory, name string
	// current is the last valid version, so a missing or partly replaced file changes nothing.
	current atomic.Pointer[identity]
	// failure is why the files' content is not current, or nil.
	failure atomic.Pointer[error]
	// revokedNames keeps its content while RevokedFileName is unreadable.
	revokedNames atomic.Pointer[map[string]bool]
	watchers     sync.Map // has each *connectionWatcher as a key

	reloadMutex sync.Mutex
	reloadTime  time.Time
}

func (f *identityFiles) loadIdentity() (*identity, error) {
	keyPair, err := tls.LoadX509KeyPair(getFilePaths(f.directory, f.name))
	if err != nil {
		return nil, fmt.Errorf("load certificate %q: %w", f.name, err)
	}
	loaded := &identity{Signer: keyPair.PrivateKey.(crypto.Signer), keyPair: keyPair, files: f}
	loaded.keyPair.PrivateKey = loaded
	if loaded.authorityCertificates, err = loadAuthorities(f.directory); err != nil {
		return nil, err
	}
	loaded.authorities = newPool(loaded.authorityCertificates)
	// An expired or foreign certificate gets a clear error here, and only a TLS alert later.
	if loaded.issuers, err = findIssuers(keyPair, loaded.authorities); err == nil && f.current.Load() != nil {
		err = f.current.Load().checkSuccessor(keyPair)
	}
	if err != nil {
		return nil, fmt.Errorf("verify certificate %q in %s: %w", f.name, f.directory, err)
	}
	return loaded, nil
}

func findIssuers(keyPair tls.Certificate, authorities *x509.CertPool) ([]*x509.Certificate, error) {
	intermediates, err := x509.ParseCertificates(slices.Concat(keyPair.Certificate[1:]...))
	if err != nil {
		return nil, err
	}
	chains, err := keyPair.Leaf.Verify(x509.VerifyOptions{
		Roots: authorities, Intermediates: newPool(intermediates), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return nil, err
	}
	return chains[0][min(1, len(chains[0])-1):], nil
}

// checkSuccessor refuses the certificate of another cluster, role or node, with which every handshake would fail.
func (i *identity) checkSuccessor(keyPair tls.Certificate) error {
	subject, next := i.keyPair.Leaf.Subject, keyPair.Leaf
	isOtherNode := slices.Contains(subject.OrganizationalUnit, string(RoleNode)) && next.Subject.CommonName != subject.CommonName
	if isOtherNode || !slices.Equal(next.Subject.OrganizationalUnit, subject.OrganizationalUnit) {
		return fmt.Errorf("subject is %q; expected %q", next.Subject, subject)
	}
	if _, err := findIssuers(keyPair, i.authorities); err != nil {
		return errors.New("its issuer is not in the previously loaded ca.crt")
	}
	return nil
}

// reloadIfDue returns the current version. At most one caller at a time waits for the disk, for up to reloadTimeout.
func (f *identityFiles) reloadIfDue() *identity {
	if !f.reloadMutex.TryLock() {
		return f.current.Load()
	}
	if time.Since(f.reloadTime) < ReloadInterval {
		f.reloadMutex.Unlock()
		return f.current.Load()
	}
	f.reloadTime = time.Now()
	done := make(chan struct{})
	go func() {
		f.failure.Store(new(f.reloadIdentity()))
		f.reloadMutex.Unlock()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(reloadTimeout):
	}
	return f.current.Load()
}

// reloadIdentity replaces current if the files are valid and differ from it.
func (f *identityFiles) reloadIdentity() error {
	defer f.checkOpenConnections()
	revokedNames, revocationErr := loadRevokedNames(f.directory)
	if revocationErr == nil {
		f.revokedNames.Store(&revokedNames)
	}
	loaded, err := f.loadIdentity()
	if err != nil {
		return err
	}
	if current := f.current.Load(); current == nil ||
		!slices.EqualFunc(current.keyPair.Certificate, loaded.keyPair.Certificate, slices.Equal) || !current.authorities.Equal(loaded.authorities) {
		f.current.Store(loaded)
	}
	return revocationErr
}

// findIdentity returns nil unless this package loaded the certificate of config.
func findIdentity(config *tls.Config) *identity {
	if config == nil || len(config.Certificates) != 1 {
		return nil
	}
	found, _ := config.Certificates[0].PrivateKey.(*identity)
	return found
}

// Refresh returns the configuration for a new connection: a copy of config with the renewed content of the
// files from which it was loaded, or config itself if they are unchanged or invalid, or if it has none.
func Refresh(config *tls.Config) *tls.Config {
	previous := findIdentity(config)
	if previous == nil {
		return config
	}
	current := previous.files.reloadIfDue()
	if current == previous {
		return config
	}
	refreshed := config.Clone()
	refreshed.Certificates = []tls.Certificate{current.keyPair}
	if config.RootCAs == previous.authorities {
		refreshed.RootCAs, refreshed.ClientCAs = current.authorities, current.authorities
	}
	return refreshed
}
