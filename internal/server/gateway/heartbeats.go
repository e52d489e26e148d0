package gateway

import (
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

const (
	heartbeatInterval = 40 * time.Millisecond
	// minUploadBytesPerHeartbeat exceeds the pings and HTTP/2 control frames that a client sends in heartbeatInterval.
	minUploadBytesPerHeartbeat = 1 << 10
)

// WatchHeartbeats sends a heartbeat every heartbeatInterval until the call ends.
func (*storeService) WatchHeartbeats(_ *pb.WatchHeartbeatsRequest, stream pb.StoreService_WatchHeartbeatsServer) error {
	uploads := &findConnection(stream.Context()).uploads
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		// Each heartbeat is a write, which keeps uploads from reaching its own threshold.
		if pinged := uploads.pingedSession.Load(); pinged != nil && uploads.unansweredBytes.Load() >= minUploadBytesPerHeartbeat {
			pinged.answerPingUrgently()
		}
		if err := stream.Send(new(pb.WatchHeartbeatsResponse)); err != nil {
			return err
		}
		select {
		case <-stream.Context().Done():
			return nil
		case <-ticker.C:
		}
	}
}
