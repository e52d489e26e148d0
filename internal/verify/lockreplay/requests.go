package lockreplay

import (
	"strings"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// observeRecordGrant notes a transaction that locks a request record, although the client's result is that of another.
// A grant that may belong to the record's expiry does not count.
func (p *shardPartition) observeRecordGrant(e *event) {
	idempotencyKey, isRecord := model.ParseRequestRecordKey(e.key)
	if !isRecord {
		return
	}
	result, hasResult := p.survey.Clients.FindRequestResult(idempotencyKey)
	if hasResult && result.Txn != e.txn && e.Timestamp < result.LockPoint+model.Timestamp(config.MinRequestRetention) {
		p.duplicates[e.txn] = strings.Clone(idempotencyKey)
	}
}

// checkDuplicateCommit follows a release with writes. It also finds a duplicate whose reply no client has seen.
func (p *shardPartition) checkDuplicateCommit(e *event) {
	if idempotencyKey, isDuplicate := p.duplicates[e.txn]; isDuplicate {
		delete(p.duplicates, e.txn)
		result, _ := p.survey.Clients.FindRequestResult(idempotencyKey)
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P5, []model.TxnID{e.txn, result.Txn},
			"%s locked the record of request %q and committed writes, but the result of that request is that of %s", e.txn, idempotencyKey, result.Txn))
	}
}
