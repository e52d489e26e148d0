package admin

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/config"
)

// RequireKnownHost refuses plaintext requests for a host name that the configuration does not
// list. Otherwise a web page could read keys and labels by rebinding its own name to this port.
func RequireKnownHost(getCluster func() *config.Cluster, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := getHostName(request.Host)
		isKnown := request.TLS != nil || host == "localhost" || net.ParseIP(host) != nil ||
			slices.ContainsFunc(getCluster().Nodes, func(node config.Node) bool { return getHostName(node.AdminAddress) == host })
		if !isKnown {
			http.Error(writer, fmt.Sprintf("host %q is not that of an admin_address", host), http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func getHostName(address string) string { return strings.ToLower((&url.URL{Host: address}).Hostname()) }
