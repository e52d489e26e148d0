package gateway

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// restoreService implements pb.RestoreServiceServer.
type restoreService struct {
	pb.UnimplementedRestoreServiceServer
	options *Options
	// lifetime replaces the context of a call. The driver keeps the rows of a canceled call, so they must stay charged to the requestBudget.
	lifetime context.Context
}

// RestoreShard takes one step of a restore.
func (s *restoreService) RestoreShard(_ context.Context, request *pb.RestoreShardRequest) (*pb.RestoreShardResponse, error) {
	if err := s.checkRequest(request); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	shard, response := model.ShardID(request.Shard), &pb.RestoreShardResponse{ShardCount: uint32(s.options.ShardCount)}
	state := model.RestoreState{
		Run: request.State.GetRun(), Source: request.State.GetSource(), Phase: model.RestorePhase(request.State.GetPhase()),
	}
	if err := callDriver(s.lifetime, s.options, func(driver *snapshot.Driver, done func(error)) {
		driver.Restore(shard, wire.RestoreRequest{State: state, Rows: request.Rows, HistoryKey: request.HistoryKey}, func(reply *wire.CallReply) {
			response.HasRows, response.HistoryKey = reply.HasRows, reply.HistoryKey
			response.State = &pb.RestoreState{Run: reply.Restore.Run, Source: reply.Restore.Source, Phase: pb.RestorePhase(reply.Restore.Phase)}
			done(convertFailure(&snapshot.Failure{Shard: shard, Status: reply.Status}))
		})
	}); err != nil {
		return nil, err
	}
	return response, nil
}

func (s *restoreService) checkRequest(request *pb.RestoreShardRequest) error {
	switch phase := request.State.GetPhase(); {
	case int(request.Shard) >= s.options.ShardCount:
		return fmt.Errorf("shard is %d, expected 0 to %d", request.Shard, s.options.ShardCount-1)
	case phase < 0 || phase > pb.RestorePhase_RESTORE_PHASE_CANCELED:
		return fmt.Errorf("state.phase %d is not defined", phase)
	case len(request.Rows) > 0 && phase != pb.RestorePhase_RESTORE_PHASE_LOADING:
		return fmt.Errorf("rows is set, but state.phase is %v", phase)
	case len(request.Rows) > model.MaxTxnWriteBytes:
		return fmt.Errorf("rows has %d bytes; the limit is %d", len(request.Rows), model.MaxTxnWriteBytes)
	case !model.RowList(request.Rows).IsComplete():
		return errors.New("rows ends within a row")
	}
	for key, value := range model.RowList(request.Rows).ListRows {
		if err := model.CheckRestoredRow(key, value); err != nil {
			return err
		}
		if shard := model.FindShard(string(key), s.options.ShardCount); shard != model.ShardID(request.Shard) {
			return fmt.Errorf("key %.64q belongs to shard %d, not to shard %d", key, shard, request.Shard)
		}
	}
	return nil
}
