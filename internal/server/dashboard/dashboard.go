// Package dashboard serves a read-only page with a cluster's health, hot rows and recent deadlocks.
package dashboard

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// cacheDuration bounds the load on the cluster, whatever the number of viewers.
	cacheDuration = 5 * time.Second
	rowLimit      = 8
	deadlockLimit = 6

	contentSecurityPolicy = "default-src 'none'; style-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

//go:embed page.html dashboard.css
var assets embed.FS

var pageTemplate = template.Must(template.New("page.html").Funcs(template.FuncMap{
	"quoteText": explain.QuoteText, "formatTime": explain.FormatTime, "formatSeconds": explain.FormatSeconds,
	"formatTxns": explain.FormatTxns, "layOutCycle": layOutCycle,
}).ParseFS(assets, "page.html"))

// pageData is the input of pageTemplate.
type pageData struct {
	Time            time.Time
	Status          *explain.Status
	Contention      *explain.Contention
	ContentionError error
	Deadlocks       []*explain.Deadlock
	DeadlockError   error
}

type pageCache struct {
	getClient func() *admin.Client

	mutex      sync.Mutex
	page       []byte
	renderTime time.Time
}

// NewHandler serves the page at "/". getClient returns a client of the cluster's current nodes.
func NewHandler(getClient func() *admin.Client) http.Handler {
	router := http.NewServeMux()
	router.Handle("GET /{$}", &pageCache{getClient: getClient})
	router.Handle("GET /dashboard.css", http.FileServerFS(assets))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		router.ServeHTTP(writer, request)
	})
}

func (c *pageCache) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Other viewers share the result, so this viewer's disconnection must not cancel it.
	page, err := c.getPage(context.WithoutCancel(request.Context()))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = writer.Write(page)
}

func (c *pageCache) getPage(ctx context.Context) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.renderTime) >= cacheDuration {
		client := c.getClient()
		defer client.Close()
		var page bytes.Buffer
		if err := pageTemplate.Execute(&page, collectPageData(ctx, client)); err != nil {
			return nil, err
		}
		c.page, c.renderTime = page.Bytes(), time.Now()
	}
	return c.page, nil
}

// collectPageData runs its queries in parallel, so that an unresponsive node costs one timeout.
func collectPageData(ctx context.Context, client *admin.Client) *pageData {
	data := &pageData{Time: time.Now()}
	var queries sync.WaitGroup
	queries.Go(func() { data.Status = explain.GetStatus(ctx, client) })
	queries.Go(func() { data.Contention = explain.GetContention(ctx, client, rowLimit) })
	search := explain.NewSearch(ctx, client, 0)
	for deadlock := range search.ListDeadlocks(ctx, admin.CertificateFilter{End: explain.MaxTimestamp}) {
		data.Deadlocks = append(data.Deadlocks, deadlock)
		if len(data.Deadlocks) == deadlockLimit {
			break
		}
	}

	queries.Wait()
	data.ContentionError, data.DeadlockError = data.Contention.Err(), search.Err()
	return data
}
