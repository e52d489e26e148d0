package explain

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/server/admin"
)

func (s *Status) addIncompleteRestore(results []nodeResult[admin.NodeReport]) {
	for index := range results {
		s.RestoringShardCount += int(results[index].value.Status.Stats.RestoringShards)
	}
	if s.RestoringShardCount > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(
			"%d shards refuse clients until a restore or import finishes; if that was interrupted, run it again", s.RestoringShardCount))
	}
}
