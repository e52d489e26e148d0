package credit

import "time"

const (
	// A queue that windows keep standing varies by up to minJitter. maxJitter bounds the feedback on a full link, whose longer queue varies more.
	minJitter, maxJitter = 30 * time.Millisecond, 80 * time.Millisecond
	// Above maxJitterValueBytes, a few senders' values alone make a queue vary by minJitter.
	maxJitterValueBytes = 128 << 10
	jitterRoundCount    = 32
)

// jitterMeter follows the delay that comes and goes within a round trip, as from the pauses of a busy host. No window
// removes it, but it makes whole rounds late. Only falls count, because a rise may be the start of a queue.
type jitterMeter struct {
	// peakDelay is the highest since the last sample of the previous round. peakFall decays in jitterRoundCount rounds.
	peakDelay, lastDelay, peakFall time.Duration
}

// addSample ignores a fall that isExpected.
func (m *jitterMeter) addSample(delay time.Duration, isExpected bool) {
	if m.lastDelay = delay; delay > m.peakDelay || isExpected {
		m.peakDelay = delay
	}
	m.peakFall = max(m.peakFall, min(m.peakDelay-delay, maxJitter))
}

func (m *jitterMeter) finishRound() {
	m.peakDelay, m.peakFall = m.lastDelay, m.peakFall-m.peakFall/jitterRoundCount
}

func (m *jitterMeter) getAllowance() time.Duration { return max(m.peakFall-minJitter, 0) }
