package admin

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/edgechase/edgechase/internal/base/model"
)

const maxConcurrentInspections = 4

// serveQuery is serveResult for a request whose body is a JSON Query.
func serveQuery[Query, Result any](handle func(context.Context, Query) (Result, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var query Query
		if err := json.NewDecoder(request.Body).Decode(&query); err != nil {
			http.Error(writer, "decode request body: "+err.Error(), http.StatusBadRequest)
			return
		}
		serveResult(func(request *http.Request) (Result, error) { return handle(request.Context(), query) })(writer, request)
	}
}

// serveInspection is serveQuery under the limit of maxConcurrentInspections.
func serveInspection[Query, Result any](s *Server, handle func(context.Context, Query) (Result, error)) http.HandlerFunc {
	return serveQuery(func(ctx context.Context, query Query) (result Result, err error) {
		if err := s.inspections.Acquire(ctx, 1); err != nil {
			return result, err
		}
		defer s.inspections.Release(1)
		return handle(ctx, query)
	})
}

// postQuery calls an endpoint of node that serveQuery serves.
func postQuery[Result any](ctx context.Context, c *Client, node model.NodeID, path string, query any) (result Result, err error) {
	body, err := json.Marshal(query)
	if err == nil {
		err = c.callNode(ctx, node, http.MethodPost, path, body, &result)
	}
	return result, err
}
