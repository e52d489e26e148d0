package admin

import "time"

// writeTLSMetrics omits the certificates whose expiry is the zero time.
func (w metricWriter) writeTLSMetrics(status *NodeStatus, scraperExpiry time.Time) {
	if status.TLS == nil {
		return
	}
	w.writeFlag("tls_reload_failed", "1 while the certificate files are invalid and earlier ones are in use. Only with TLS.",
		status.TLS.ReloadError != "")
	for certificate, expiry := range map[string]time.Time{
		"node": status.TLS.Expiry, "authority": status.TLS.AuthorityExpiry, "client": status.ClientExpiry, "scraper": scraperExpiry,
	} {
		if !expiry.IsZero() {
			w.withLabel("certificate", certificate).writeGauge("tls_certificate_expiry_timestamp_seconds",
				"Unix time at which the certificate expires; for clients, the earliest of those connected. Only with TLS.", float64(expiry.Unix()))
		}
	}
}
