package gateway

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/pki"
)

// isReader reports whether the stream with the context ctx has a certificate of pki.RoleReader.
func isReader(ctx context.Context) bool {
	client, _ := peer.FromContext(ctx)
	secured, usesTLS := client.AuthInfo.(credentials.TLSInfo)
	return usesTLS && pki.HasRole(secured.State, pki.RoleReader)
}

// restrictReaders lists what a reader may call, so that a new method is refused by default.
// GetOutcome is not among them, because a lookup aborts a transaction that has not committed.
func restrictReaders(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	service, _, _ := strings.Cut(strings.TrimPrefix(info.FullMethod, "/"), "/")
	isAllowed := service == pb.SnapshotService_ServiceDesc.ServiceName || service == grpc_health_v1.Health_ServiceDesc.ServiceName ||
		info.FullMethod == pb.StoreService_ListLeaders_FullMethodName
	if !isAllowed && isReader(ctx) {
		return nil, status.Errorf(codes.PermissionDenied, "a certificate of role %q may only read snapshots and changes, and not call %s", pki.RoleReader, info.FullMethod)
	}
	return handler(ctx, request)
}
