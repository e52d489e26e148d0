package pki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// RevokedFileName is the optional file in the certificate directory with one revoked common name per line.
// A name also covers the renewals of its certificate, of which an operator may have no copy.
const RevokedFileName = "revoked.txt"

const byteOrderMark = "\ufeff"

// revocationList follows RevokedFileName.
type revocationList struct {
	mutex sync.Mutex
	names map[string]bool
	// watchers maps each callback of AfterRevocation to its name.
	watchers map[*func()]string
}

// reloadNames keeps the previous names if the file is unreadable.
func (l *revocationList) reloadNames(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, RevokedFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load revoked names: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.names = map[string]bool{}
	for line := range strings.Lines(string(content)) {
		l.names[strings.TrimSpace(strings.TrimPrefix(line, byteOrderMark))] = true
	}
	for callback, name := range l.watchers {
		if l.names[name] {
			delete(l.watchers, callback)
			go (*callback)()
		}
	}
	return nil
}

// CheckRevocation returns an error if the other end has a certificate that the directory of config revokes.
func CheckRevocation(config *tls.Config, state tls.ConnectionState) error {
	loaded := findIdentity(config)
	if loaded == nil || len(state.PeerCertificates) == 0 {
		return nil
	}
	list, name := &loaded.files.revocations, state.PeerCertificates[0].Subject.CommonName
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if list.names[name] {
		return fmt.Errorf("certificate %q is revoked in %s", name, RevokedFileName)
	}
	return nil
}

// AfterRevocation runs callback on its own goroutine once CheckRevocation would fail, unless stop comes first.
// It requires a config from this package and a verified certificate in state. Refresh and GetStatus reload the file.
func AfterRevocation(config *tls.Config, state tls.ConnectionState, callback func()) (stop func()) {
	list, name := &findIdentity(config).files.revocations, state.PeerCertificates[0].Subject.CommonName
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if list.names[name] {
		go callback()
	} else {
		list.watchers[&callback] = name
	}
	return func() {
		list.mutex.Lock()
		defer list.mutex.Unlock()
		delete(list.watchers, &callback)
	}
}
