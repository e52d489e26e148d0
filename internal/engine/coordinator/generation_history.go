package coordinator

import "github.com/edgechase/edgechase/internal/base/model"

// minGenerationHistory is the number of most recently resumed transactions that a generationHistory always has.
const minGenerationHistory = 1 << 15

// generationHistory has the generations that this coordinator has used. Two resumes with one generation would be the
// same model.Owner, so the shards would obey the release of one while the commit request of the other is in flight (P5).
type generationHistory struct {
	current, previous map[model.TxnID]uint8
}

func (h *generationHistory) addGeneration(id model.TxnID, generation uint8) {
	if h.current == nil || len(h.current) >= minGenerationHistory {
		h.current, h.previous = map[model.TxnID]uint8{}, h.current
	}
	h.current[id] = generation
}

// getGeneration returns the last generation of id, or 0.
func (h *generationHistory) getGeneration(id model.TxnID) uint8 {
	return max(h.current[id], h.previous[id])
}
