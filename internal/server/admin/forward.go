package admin

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/model"
)

// targetNodeHeader names the node that should answer a request to the API. The default is the node that receives it.
const targetNodeHeader = "Edgechase-Node"

// forwardToTarget serves a request for another node over the peer links, and passes the others to local.
// The target trusts this node, so the caller's role must have been checked before.
func (s *Server) forwardToTarget(local http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		text := request.Header.Get(targetNodeHeader)
		parsed, err := strconv.ParseUint(text, 10, 32)
		target := model.NodeID(parsed)
		if text == "" || err == nil && target == s.node.GetID() {
			acknowledgeRequest(writer, request)
			local.ServeHTTP(writer, request)
		} else if _, isFound := s.node.GetCluster().FindNode(target); err != nil || !isFound {
			http.Error(writer, fmt.Sprintf("node %.20q is not in the configuration of node %d", text, s.node.GetID()), http.StatusNotFound)
		} else if err := s.forwardRequest(writer, request, target); err != nil {
			http.Error(writer, fmt.Sprintf("%v, asked through node %d", err, s.node.GetID()), http.StatusGatewayTimeout)
		}
	}
}

// forwardRequest writes nothing if it returns an error.
func (s *Server) forwardRequest(writer http.ResponseWriter, request *http.Request, target model.NodeID) error {
	var encoded bytes.Buffer
	if err := request.Write(&encoded); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	ctx, silence := startSilenceTimer(ctx, request.Header.Get(failFastHeader) != "")
	defer silence.stop()
	answer, err := s.node.CallPeer(ctx, target, encoded.Bytes(), silence.stop)
	if err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(answer)), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	maps.Copy(writer.Header(), response.Header)
	writer.WriteHeader(response.StatusCode)
	_, _ = io.Copy(writer, response.Body)
	return nil
}

// ServePeerCall answers a request that another node has authorized and forwarded.
func (s *Server) ServePeerCall(ctx context.Context, encoded []byte) []byte {
	writer := &bufferedResponse{response: http.Response{StatusCode: http.StatusOK, Header: http.Header{}}}
	if request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(encoded))); err != nil {
		http.Error(writer, "decode forwarded request: "+err.Error(), http.StatusBadRequest)
	} else {
		s.peerRouter.ServeHTTP(writer, request.WithContext(ctx))
	}
	writer.response.ContentLength, writer.response.Body = int64(writer.Len()), io.NopCloser(&writer.Buffer)
	var answer bytes.Buffer
	_ = writer.response.Write(&answer) // Neither buffer can fail.
	return answer.Bytes()
}

// bufferedResponse implements http.ResponseWriter in memory.
type bufferedResponse struct {
	bytes.Buffer
	response http.Response
}

func (b *bufferedResponse) Header() http.Header { return b.response.Header }

func (b *bufferedResponse) WriteHeader(statusCode int) { b.response.StatusCode = statusCode }
