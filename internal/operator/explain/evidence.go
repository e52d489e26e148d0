package explain

import (
	"context"
	"errors"
	"fmt"

	"github.com/edgechase/edgechase/internal/verify/proof"
)

// CheckDeadlock checks a result of this search against the records that are stored with its certificate.
func (s *Search) CheckDeadlock(ctx context.Context, deadlock *Deadlock) (*proof.Result, error) {
	id := deadlock.certificate.ID
	var readErrors error
	for _, source := range s.sources[id.Shard] {
		evidence, err := s.client.ReadEvidence(ctx, source.node, id)
		if evidence != nil {
			return proof.CheckCertificate(deadlock.certificate, evidence), nil
		}
		readErrors = errors.Join(readErrors, err)
	}
	if readErrors != nil {
		return nil, fmt.Errorf("read the records of certificate %s: %w", id, readErrors)
	}
	return proof.CheckCertificate(deadlock.certificate, nil), nil
}
