// Package dashboard serves read-only pages with a cluster's health, contention and deadlocks.
package dashboard

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// maxConcurrentQueries bounds the load of the pages that are not cached, whatever the number of viewers.
	maxConcurrentQueries = 2
	// maxShortTextRunes is the length at which a list abbreviates a key or label.
	maxShortTextRunes = 64

	contentSecurityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; " +
		"base-uri 'none'; form-action 'self'; frame-ancestors 'none'"
)

//go:embed templates static
var assets embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"quoteText": explain.QuoteText, "formatTime": explain.FormatTime, "formatSeconds": explain.FormatSeconds,
	"layOutCycle": layOutCycle, "shortenText": shortenText, "increment": func(index int) int { return index + 1 },
}).ParseFS(assets, "templates/*.html"))

// shortenText is explain.QuoteText without the middle of a long result.
func shortenText(text string) string {
	quoted := []rune(explain.QuoteText(text))
	if len(quoted) <= maxShortTextRunes {
		return string(quoted)
	}
	return string(quoted[:maxShortTextRunes/2]) + "…" + string(quoted[len(quoted)-maxShortTextRunes/2:])
}

// page is a response before it is rendered.
type page struct {
	statusCode   int
	templateName string
	data         any
}

// errorData is the input of the template "error".
type errorData struct {
	Title string
	Error error
}

type site struct {
	getCluster func() *config.Cluster
	queries    *semaphore.Weighted
	health     cache[*healthData]
	lists      cache[*listData]

	clientMutex sync.Mutex
	client      *admin.Client
}

// NewHandler serves the pages from "/". It uses the credentials of client with the node list of getCluster, which
// returns the same pointer until that changes. All links are relative, so a reverse proxy may add a path prefix.
func NewHandler(client *admin.Client, getCluster func() *config.Cluster) http.Handler {
	s := &site{client: client, getCluster: getCluster, queries: semaphore.NewWeighted(maxConcurrentQueries)}
	router := http.NewServeMux()
	router.Handle("GET /{$}", s.servePage(s.buildOverview))
	router.Handle("GET /live", s.servePage(s.buildLiveSections))
	router.Handle("GET /search", s.servePage(s.limitConcurrency(buildSearchPage)))
	router.Handle("GET /deadlock", s.servePage(s.limitConcurrency(buildDeadlockPage)))
	router.Handle("GET /static/{file}", http.FileServerFS(assets))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		router.ServeHTTP(writer, request)
	})
}

// getClient returns a client of the current nodes for one page. Calls of getCluster do not overlap.
func (s *site) getClient() *admin.Client {
	s.clientMutex.Lock()
	defer s.clientMutex.Unlock()
	if cluster := s.getCluster(); cluster != s.client.GetCluster() {
		s.client.Close()
		s.client = s.client.WithCluster(cluster)
	}
	return s.client.WithFailFast()
}

type pageBuilder func(ctx context.Context, client *admin.Client, request *http.Request) page

func (s *site) servePage(buildPage pageBuilder) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		built := buildPage(request.Context(), s.getClient(), request)
		var body bytes.Buffer
		if err := templates.ExecuteTemplate(&body, built.templateName, built.data); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.WriteHeader(built.statusCode)
		_, _ = body.WriteTo(writer)
	}
}

func (s *site) limitConcurrency(buildPage pageBuilder) pageBuilder {
	return func(ctx context.Context, client *admin.Client, request *http.Request) page {
		if err := s.queries.Acquire(ctx, 1); err != nil {
			return page{http.StatusServiceUnavailable, "error", errorData{"Canceled", err}}
		}
		defer s.queries.Release(1)
		return buildPage(ctx, client, request)
	}
}
