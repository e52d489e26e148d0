package admin

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/pki"
)

// healthCacheDuration bounds the work that callers without a certificate can cause on the event loops.
const healthCacheDuration = 50 * time.Millisecond

// readerRoles may use the endpoints that change nothing. A node reads its peers to build its page.
var readerRoles = []pki.Role{pki.RoleOperator, pki.RoleMonitor, pki.RoleNode}

// newServerTLS returns the port's configuration, which accepts readerRoles and, for the health checks,
// callers without a certificate. It returns nil for plaintext.
func newServerTLS(nodeTLS *tls.Config) *tls.Config {
	if nodeTLS == nil {
		return nil
	}
	serverTLS := pki.AllowRoles(nodeTLS, readerRoles...)
	serverTLS.ClientAuth = tls.VerifyClientCertIfGiven
	serverTLS.NextProtos = []string{"h2", "http/1.1"}
	return &tls.Config{
		NextProtos:         serverTLS.NextProtos,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return pki.Refresh(serverTLS), nil },
	}
}

// requireRole refuses a TLS request without an unexpired certificate of an allowed role, and closes its connection.
func requireRole(next http.Handler, allowed ...pki.Role) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS != nil {
			if err := pki.RequireRole(*request.TLS, allowed...); err != nil {
				refuseAccess(writer, err)
				return
			}
		}
		next.ServeHTTP(writer, request)
	}
}

// refuseRevoked covers the connections that were opened before the revocation of their certificate, or the removal of its authority.
func refuseRevoked(nodeTLS *tls.Config, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS != nil {
			if err := pki.CheckTrust(nodeTLS, *request.TLS); err != nil {
				refuseAccess(writer, err)
				return
			}
		}
		next.ServeHTTP(writer, request)
	}
}

func refuseAccess(writer http.ResponseWriter, cause error) {
	writer.Header().Set("Connection", "close")
	http.Error(writer, cause.Error(), http.StatusForbidden)
}

// requireOperator protects an endpoint that changes something.
func requireOperator(next http.Handler) http.Handler { return requireRole(next, pki.RoleOperator) }

// serveHealthCheck is serveResult with one result of check for all requests within healthCacheDuration.
func serveHealthCheck(check func(*http.Request) (string, error)) http.Handler {
	var (
		mutex     sync.Mutex
		checkTime time.Time
		result    string
		err       error
	)
	return serveResult(func(request *http.Request) (string, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(checkTime) >= healthCacheDuration {
			// Other callers share the result, so this caller's disconnection must not cancel it.
			ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
			defer cancel()
			result, err = check(request.WithContext(ctx))
			checkTime = time.Now()
		}
		return result, err
	})
}
