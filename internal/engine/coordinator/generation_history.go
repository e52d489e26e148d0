package coordinator

import "github.com/edgechase/edgechase/internal/base/model"

// generationHistory has the generations that this coordinator has used. Two resumes with one generation would be the
// same model.Owner, so the shards would obey the release of one while the commit request of the other is in flight (P5).
type generationHistory struct{ txnHistory[uint8] }

func (h *generationHistory) addGeneration(id model.TxnID, generation uint8) {
	h.setValue(id, generation)
}

// getGeneration returns the last generation of id, or 0.
func (h *generationHistory) getGeneration(id model.TxnID) uint8 {
	generation, _ := h.findValue(id)
	return generation
}
