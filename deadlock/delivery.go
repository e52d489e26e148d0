package deadlock

// HandleMessage processes a message from Environment.SendToShard or Transaction.HandleMessage.
func (d *Detector) HandleMessage(message Message) {
	d.env.local.isCollecting = true
	d.deliverMessage(message)
	for index := 0; index < len(d.env.local.messages); index++ {
		d.deliverMessage(d.env.local.messages[index])
	}
	clear(d.env.local.messages)
	d.env.local = localMessages{messages: d.env.local.messages[:0]}
}

func (d *Detector) deliverMessage(message Message) {
	if d.env.options.ObserveProbe != nil {
		if path, isProbe := message.getProbePath(); isProbe {
			d.env.options.ObserveProbe(path)
		}
	}
	if !d.env.isClosed || message.IsUnpin() {
		d.dispatchBody(message.body)
	}
}

// dispatchBody ignores a lockLoss, which is only sent to coordinators.
func (d *Detector) dispatchBody(body messageBody) {
	switch body := body.(type) {
	case *probe:
		d.chaser.handleProbe(body)
	case *waitLocation:
		d.probes.addLocation(body)
	case *trace:
		d.tracer.handleTrace(body)
	case *jump:
		d.tracer.storeJump(body)
	case *sweepReport:
		d.sweeper.handleReport(body)
	case *sweepOffer:
		d.sweeper.handleOffer(body)
	case *sweepOfferReply:
		d.sweeper.handleOfferReply(body)
	case *sweepRequest:
		d.claims.handleSweepRequest(body)
	case *sweepEnd:
		d.claims.handleSweepEnd(body)
	case *claimRenewal:
		d.claims.renewClaims(body)
	case *plannedGrants:
		d.graph.grantPlannedWaits(body)
	case *candidate:
		d.declarer.handleCandidate(body)
	case *rejection:
		d.declarer.handleRejection(body)
	case *routedProbe:
		d.declarer.handleRoutedProbe(body)
	case *suspectedCycle:
		d.declarer.handleSuspectedCycle(body)
	case *pinReply:
		d.resolver.handlePinReply(body)
	case *shortcut:
		d.resolver.handleShortcut(body)
	case *fenceReply:
		d.resolver.handleFenceReply(body)
	case *pinRequest:
		d.pinner.handlePinRequest(body)
	case *unpin:
		d.pinner.handleUnpin(body)
	case *fenceRequest:
		d.fences.handleFenceRequest(body)
	case *releaseNotice:
		d.fences.handleReleaseNotice(body)
	case *releaseRequest:
		d.env.host.ReleaseVictim(body.VictimRelease)
	}
}
