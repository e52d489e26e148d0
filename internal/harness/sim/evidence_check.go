package sim

import (
	"math"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/proof"
)

// evidenceCheck checks stored certificates against their stored evidence. It skips what damaged rows make unreadable.
type evidenceCheck struct {
	world                          *world
	pendingScanCount, checkedCount int
}

// checkStoredEvidence checks every certificate of the serving replicas, and returns their number.
func (w *world) checkStoredEvidence() int {
	c := &evidenceCheck{world: w}
	for l := range w.listLoops {
		for _, id := range l.engine.GetServingShards() {
			c.pendingScanCount++
			l.engine.Shards().ScanCertificates(id, 0, math.MaxInt64, math.MaxInt32, func(records []storage.Record, _ error) {
				for _, record := range records {
					c.checkCertificate(l.engine.Shards(), record.Value)
				}
				c.pendingScanCount--
			})
		}
	}
	w.runUntil(cleanupTimeout, func() bool { return c.pendingScanCount == 0 })
	return c.checkedCount
}

func (c *evidenceCheck) checkCertificate(shards *shard.Set, encoded []byte) {
	var certificate model.Certificate
	if err := codec.Unmarshal(encoded, &certificate); err != nil {
		c.world.reportViolation(verify.P2, "stored certificate: %v", err)
	}
	id := certificate.ID
	c.pendingScanCount++
	shards.ReadEvidence(id, func(records []storage.Record, readError error) {
		c.pendingScanCount--
		if readError != nil {
			return
		}
		c.checkedCount++
		if len(records) == 0 {
			c.world.reportViolation(verify.P2, "certificate %s is stored without evidence", id)
		} else if err := proof.CheckCertificate(&certificate, records[0].Value).Err(); err != nil {
			c.world.reportViolation(verify.P2, "%v", err)
		}
	})
}
