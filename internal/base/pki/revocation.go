package pki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// RevokedFileName is the optional file in the certificate directory with one revoked common name per line.
// A name also covers the renewals of its certificate, of which an operator may have no copy.
const RevokedFileName = "revoked.txt"

const byteOrderMark = "\ufeff"

func loadRevokedNames(directory string) (map[string]bool, error) {
	content, err := os.ReadFile(filepath.Join(directory, RevokedFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load revoked names: %w", err)
	}
	names := map[string]bool{}
	for line := range strings.Lines(string(content)) {
		names[strings.TrimSpace(strings.TrimPrefix(line, byteOrderMark))] = true
	}
	return names, nil
}

func checkRevocation(config *tls.Config, state tls.ConnectionState) error {
	loaded := findIdentity(config)
	if loaded == nil || len(state.PeerCertificates) == 0 {
		return nil
	}
	if name := state.PeerCertificates[0].Subject.CommonName; (*loaded.files.revokedNames.Load())[name] {
		return fmt.Errorf("certificate %q is revoked in %s", name, RevokedFileName)
	}
	return nil
}
