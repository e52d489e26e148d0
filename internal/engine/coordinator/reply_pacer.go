package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
)

const (
	// minPacedReplyBytes of values make a reply count in a replyPacer.
	minPacedReplyBytes = 16 << 10
	// minBusyBytes of output show a busy link. The small replies of one loop iteration are less.
	minBusyBytes = 256 << 10
	// A session's link is saturated for saturationMemory after its replies have queued for minSaturatedDelay.
	minSaturatedDelay, saturationMemory = 100 * time.Millisecond, 5 * time.Second
	// Replies may take 1/deadlineDivisor of the time until a deadline, because each later reply of the transaction waits as long.
	deadlineDivisor = 8
	// The measurements halve after rateHorizon of a busy link, and after maxSampledTxnCount transactions of a class.
	rateHorizon, maxSampledTxnCount = 2 * time.Second, 64
	maxPacedClassCount              = 256
	// The measured rate is discarded when a backlog drains in less than 1/staleRateDivisor of its estimated time.
	staleRateDivisor = 2
)

// replyPacer refuses the transactions of one session whose large replies would miss their deadline on the link toward the client.
// Admission cannot: those replies take no credit, their transactions look like those of a slow client, and other clients share the class.
type replyPacer struct {
	// getUnsentBytes returns the size of the session's output. If it is nil, nothing is refused.
	getUnsentBytes func() int
	// unsentBytes is that size at updateTime, with the reply that was then added.
	unsentBytes int
	updateTime  time.Duration
	// The link has carried sentBytes in busyTime, during which it had minBusyBytes.
	sentBytes        int
	busyTime         time.Duration
	saturationExpiry time.Duration
	// backlogBytes of large replies were added since backlogStartTime, before which the output was last seen without one.
	backlogBytes     int
	backlogStartTime time.Duration
	// idleTime is when the link will have carried the expected replies of the accepted transactions.
	idleTime time.Duration
	// lastAcceptTime is when idleTime last advanced.
	lastAcceptTime time.Duration
	// classes has those with large replies. It is nil from saturationMemory after lastReplyTime, unless the link is saturated.
	classes       map[string]*replySize
	lastReplyTime time.Duration
}

// replySize has the large replies of the last txnCount transactions of a class.
type replySize struct{ byteCount, txnCount int }

// PaceRepliesBy refuses transactions with a deadline while getUnsentBytes, the size of the session's output, drains too slowly for them.
func (s *Session) PaceRepliesBy(getUnsentBytes func() int) { s.pacer.getUnsentBytes = getUnsentBytes }

// measureLink does nothing without a recent large reply.
func (p *replyPacer) measureLink(now time.Duration) {
	if p.classes == nil {
		return
	}
	unsentBytes := p.getUnsentBytes()
	if min(unsentBytes, p.unsentBytes) >= minBusyBytes {
		p.sentBytes, p.busyTime = p.sentBytes+max(p.unsentBytes-unsentBytes, 0), p.busyTime+now-p.updateTime
		if p.busyTime > rateHorizon {
			p.sentBytes, p.busyTime = p.sentBytes/2, p.busyTime/2
		}
	}
	if p.unsentBytes, p.updateTime = unsentBytes, now; unsentBytes < minPacedReplyBytes {
		p.endBacklog(now)
	} else if transferTime := p.estimateTransferTime(unsentBytes); min(transferTime, now-p.backlogStartTime) >= minSaturatedDelay {
		p.saturationExpiry = now + transferTime + saturationMemory
	}
	if now >= max(p.saturationExpiry, p.lastReplyTime+saturationMemory) {
		*p = replyPacer{getUnsentBytes: p.getUnsentBytes}
	}
}

// endBacklog corrects the estimates of a link that has become faster, and so is never busy enough for new samples.
// It keeps the rate until saturationExpiry, because socket buffers also take single replies at once on a full link.
func (p *replyPacer) endBacklog(now time.Duration) {
	if now >= p.saturationExpiry && now-p.backlogStartTime < p.estimateTransferTime(p.backlogBytes)/staleRateDivisor {
		p.sentBytes, p.busyTime, p.idleTime = 0, 0, now
	}
	p.backlogBytes, p.saturationExpiry = 0, min(p.saturationExpiry, now+saturationMemory)
}

// estimateTransferTime returns 0 until the link has been busy for long enough to show its rate.
func (p *replyPacer) estimateTransferTime(byteCount int) time.Duration {
	if p.busyTime < minSaturatedDelay || p.sentBytes == 0 {
		return 0
	}
	return time.Duration(min(float64(p.busyTime)*float64(byteCount)/float64(p.sentBytes), float64(time.Minute)))
}

// addReply precedes a reply to txn with valueBytes bytes of values.
func (p *replyPacer) addReply(txn *transaction, valueBytes int, now time.Duration) {
	if valueBytes < minPacedReplyBytes || p.getUnsentBytes == nil {
		return
	}
	p.measureLink(now)
	if p.backlogBytes == 0 {
		p.backlogStartTime = now
	}
	p.backlogBytes += valueBytes
	p.unsentBytes, p.updateTime, p.lastReplyTime = p.unsentBytes+valueBytes, now, now
	className := txn.ticket.GetClassName()
	if p.classes == nil {
		p.classes = map[string]*replySize{}
	}
	if size := p.classes[className]; size != nil {
		size.byteCount += valueBytes
	} else if len(p.classes) < maxPacedClassCount {
		p.classes[className] = &replySize{byteCount: valueBytes, txnCount: 1}
	}
}

// tryAcceptTxn returns 0 for a transaction that may begin, and otherwise the delay for its retry.
func (p *replyPacer) tryAcceptTxn(request admission.Request, now time.Duration) (retryAfter time.Duration) {
	p.measureLink(now)
	size := p.classes[request.ClassName]
	if size == nil {
		return 0
	}
	if request.Deadline != 0 && now < p.saturationExpiry {
		if p.unsentBytes == 0 && p.lastReplyTime >= p.lastAcceptTime { // The link is faster than its estimate, which a stall may have lowered.
			p.idleTime = now
		}
		delay := max(p.idleTime-now, p.estimateTransferTime(p.unsentBytes))
		if delay > max((request.Deadline-now)/deadlineDivisor, minSaturatedDelay) {
			return delay
		}
		p.lastAcceptTime = now
		p.idleTime = max(p.idleTime, now) + p.estimateTransferTime(min(size.byteCount/size.txnCount, model.MaxReadBytes))
	}
	if size.txnCount++; size.txnCount > maxSampledTxnCount {
		size.byteCount, size.txnCount = size.byteCount/2, size.txnCount/2
	}
	return 0
}
