package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func TestPlaintextRequestsNeedKnownHost(t *testing.T) {
	cluster := &config.Cluster{Nodes: []config.Node{{AdminAddress: "db1.test:7402"}}}
	handler := RequireKnownHost(func() *config.Cluster { return cluster }, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for target, expected := range map[string]int{
		"http://127.0.0.1:7402":   http.StatusOK,
		"http://[::1]:7402":       http.StatusOK,
		"http://localhost:8000":   http.StatusOK,
		"http://DB1.test:7402":    http.StatusOK,
		"https://other.test:7402": http.StatusOK,
		"http://other.test:7402":  http.StatusMisdirectedRequest,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil))
		require.Equal(t, expected, response.Code, target)
	}
}
