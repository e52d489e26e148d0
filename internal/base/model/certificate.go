package model

import "github.com/edgechase/edgechase/deadlock"

type (
	// Certificate is the replicated account of one broken cycle.
	Certificate = deadlock.Certificate
	// CertificateEdge is one edge of a Certificate.
	CertificateEdge = deadlock.CertificateEdge
	// CertificateID names a Certificate.
	CertificateID = deadlock.CertificateID
)

// ParseCertificateID parses the output of CertificateID.String.
func ParseCertificateID(text string) (CertificateID, error) { return deadlock.ParseCertificateID(text) }
