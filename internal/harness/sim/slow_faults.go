package sim

import "time"

// starveNode lets target run for a tenth of the time, as a small CPU quota does.
func (f *faultInjector) starveNode(target *node) ([]*node, func()) {
	return []*node{target}, f.repeatFault(90*time.Millisecond, 10*time.Millisecond, func() func() {
		_, heal := f.pauseNode(target)
		return heal
	})
}

// makeCPUUneven also raises the node's load, because a random run has too few clients for that. Its leaders then leave, and return afterwards.
func (f *faultInjector) makeCPUUneven(target *node) ([]*node, func()) {
	target.stolenPercent, target.otherThreadLoad = f.random.drawInt(0, 65), float64(f.random.drawInt(120, 300))/100
	return []*node{target}, func() { target.stolenPercent, target.otherThreadLoad = 0, 0 }
}

func (f *faultInjector) makeNodeFlap(target *node) ([]*node, func()) {
	const meanTime = 700 * time.Millisecond
	return []*node{target}, f.repeatFault(meanTime, meanTime, func() func() { return f.network.partitionNodes(target) })
}

// repeatFault alternates between inject and the function that it returns, until stop.
func (f *faultInjector) repeatFault(meanFaultTime, meanHealthyTime time.Duration, inject func() (heal func())) (stop func()) {
	var heal func() // nil between the faults
	var toggleFault func()
	isStopped := false
	toggleFault = func() {
		meanTime := meanHealthyTime
		switch {
		case heal != nil:
			heal()
			heal = nil
		case isStopped:
			return
		default:
			heal, meanTime = inject(), meanFaultTime
		}
		f.schedule(meanTime/2+f.random.drawDuration(meanTime), toggleFault)
	}
	toggleFault()
	return func() {
		isStopped = true
		toggleFault()
	}
}
