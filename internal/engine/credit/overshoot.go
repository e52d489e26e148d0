package credit

import "time"

const (
	// overshootDelay is a wait in a link's queue that windows cause only if that link has just lost most of its bandwidth.
	overshootDelay = 40 * time.Millisecond
	// A window with less than minOvershootBytes in flight waits in the queue of others, and its rate is only its demand.
	minOvershootBytes = 4 << 10
)

// overshoot measures what a link delivers while a window keeps a long queue in it. The usual adaptation needs two round
// trips through that queue, and the windows of a fast link hold seconds of a slow one. Probes and pins would wait that long.
type overshoot struct {
	// startTime is that of the first of consecutive late samples, or 0. lastTime is that of the last.
	startTime, lastTime time.Duration
	deliveredBytes      int
	hasShrunkWindow     bool
}

// addSample returns the delivery rate once late samples have arrived for overshootDelay. The samples
// that follow a pause are late too, but arrive together, so their series ends before that.
func (o *overshoot) addSample(sendTime, queueDelay, now time.Duration) (bytesPerSecond float64, isMeasured bool) {
	switch {
	case queueDelay < overshootDelay:
		*o = overshoot{}
	case o.startTime == 0 || sendTime >= o.lastTime: // The link was idle in between.
		o.startTime, o.deliveredBytes = now, 0
	case now-o.startTime >= overshootDelay:
		bytesPerSecond, isMeasured = float64(o.deliveredBytes)/(now-o.startTime).Seconds(), true
	}
	o.lastTime = now
	return bytesPerSecond, isMeasured
}

// endOvershoot shrinks the window to what its link delivers with a queue of half the overshootDelay, once for each series
// of late samples. Large values are too few for that measurement, and a fence can send their fragments without credit.
func (w *Window) endOvershoot(sample Sample, linkDelay time.Duration) {
	now, unloadedDelay := w.context.Now(), time.Duration(w.link.baseline.get())
	queueDelay := linkDelay - 2*unloadedDelay - sample.InputDelay - w.context.GetCPUDelay() - w.link.jitter.getAllowance()
	bytesPerSecond, isMeasured := w.overshoot.addSample(sample.SendTime, queueDelay, now)
	hasLargeValues := w.largestBytes >= minTimedBytes || now < w.fragmentExpiry
	if isMeasured && !w.overshoot.hasShrunkWindow && !hasLargeValues && w.getUsedBytes() >= minOvershootBytes {
		w.overshoot.hasShrunkWindow = true
		w.sizeBytes = max(min(w.sizeBytes, int(bytesPerSecond*(unloadedDelay+overshootDelay/2).Seconds())), minWindowBytes)
	}
}
