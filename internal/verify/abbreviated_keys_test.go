package verify

import (
	"fmt"
	"strings"
	"testing"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestAbbreviatedCertificateKeys(t *testing.T) {
	// buildRing applies transformKey to the certificate's keys from firstEdgeIndex on.
	buildRing := func(memberCount, firstEdgeIndex int, transformKey func(string) string) func(*scenario) {
		return func(s *scenario) {
			var members []*testTxn
			for index := range memberCount {
				members = append(members, s.grantLock(s.beginTxn(1), fmt.Sprintf("{%d}%s", index, strings.Repeat("k", 80)), model.Exclusive))
			}
			for index, member := range members {
				s.enqueueWait(member, members[(index+1)%memberCount].grants[0].Key, model.Exclusive)
			}
			r := s.pinCycle(members...).abortVictim()
			for index := firstEdgeIndex; index < memberCount; index++ {
				r.certificate.Edges[index].Key = transformKey(r.certificate.Edges[index].Key)
			}
			r.finishVictim()
		}
	}
	const limit = deadlock.MaxUnabbreviatedMembers
	abbreviateOtherKey := func(key string) string { return model.AbbreviateText(key + "x") }
	runScenarioTests(t, []scenarioTest{
		{name: "cycle above the limit", build: buildRing(limit+1, 1, model.AbbreviateText)},
		{name: "full keys of an earlier release", build: buildRing(limit+1, 1, strings.Clone)},
		{name: "cycle at the limit", violated: []Promise{P2}, build: buildRing(limit, 1, model.AbbreviateText)},
		{name: "edge of the victim", violated: []Promise{P2}, build: buildRing(limit+1, 0, model.AbbreviateText)},
		{name: "hash of another key", violated: []Promise{P2}, build: buildRing(limit+1, limit, abbreviateOtherKey)},
	})
}
