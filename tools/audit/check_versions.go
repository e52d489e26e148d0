package main

import "slices"

// versionID is a position in the version chain of a key.
type versionID struct {
	key      string
	sequence int
}

// checkVersions checks strict serializability. The version order of each key is known, so the recording
// is strictly serializable exactly if its dependency and real-time edges form no cycle.
func (c *checker) checkVersions() {
	writers := c.indexWriters()
	order := c.buildRealTimeOrder()
	for readerIndex, reader := range c.attempts {
		for _, call := range reader.Calls {
			for keyIndex, read := range call.Versions {
				key := call.Keys[keyIndex]
				if keyIndex > 0 && isMirrorKey(key) {
					c.checkMirror(reader, key, read, call.Versions[keyIndex-1].getMirrorVersion())
					continue
				}
				c.checkRead(reader, call, key, read, writers)
				if !reader.isCommitted() {
					continue
				}
				// Every writer reads the previous version, so these edges include write-write order.
				if writerIndex, ok := writers[versionID{key, read.Sequence}]; ok {
					order.addEdge(writerIndex, readerIndex)
				}
				if nextWriterIndex, ok := writers[versionID{key, read.Sequence + 1}]; ok {
					order.addEdge(readerIndex, nextWriterIndex)
				}
			}
		}
	}
	c.checkAcyclic("P5 not strictly serializable", order)
}

// indexWriters maps each committed version to the index of its writer.
func (c *checker) indexWriters() map[versionID]int {
	writers := map[versionID]int{}
	for index, a := range c.attempts {
		if !a.isCommitted() {
			continue
		}
		for key, sequence := range a.Writes {
			if otherIndex, ok := writers[versionID{key, sequence}]; ok {
				c.addViolation("P5 lost update", "%q and %q both committed version %d of %q",
					c.attempts[otherIndex].Label, a.Label, sequence, key)
			}
			writers[versionID{key, sequence}] = index
		}
	}
	c.report.Coverage["committed writes"] = len(writers)
	if len(writers) == 0 {
		c.addViolation("incomplete recording", "no write was committed")
	}
	return writers
}

// buildRealTimeOrder orders each commit before the transactions that began after its acknowledgment.
// A chain of one extra vertex per acknowledgment time keeps the edge count linear.
func (c *checker) buildRealTimeOrder() graph {
	var times []timestamp
	for _, a := range c.attempts {
		times = append(times, a.getAcknowledgmentTime())
	}
	slices.Sort(times)
	chainStart := len(c.attempts)
	order := make(graph, chainStart+len(times))
	for index, a := range c.attempts {
		if index > 0 {
			order.addEdge(chainStart+index-1, chainStart+index)
		}
		if !a.isCommitted() {
			continue
		}
		timeIndex, _ := slices.BinarySearch(times, a.getAcknowledgmentTime())
		order.addEdge(index, chainStart+timeIndex)
		if earlierCount, _ := slices.BinarySearch(times, a.getStart()); earlierCount > 0 {
			order.addEdge(chainStart+earlierCount-1, index)
		}
	}
	return order
}

// checkRead requires a committed and current version, even if reader aborted later.
func (c *checker) checkRead(reader *attempt, call *lockCall, key string, read version, writers map[versionID]int) {
	c.report.Coverage["reads"]++
	writerIndex, ok := writers[versionID{key, read.Sequence}]
	if read != (version{}) &&
		(!ok || c.attempts[writerIndex].Label != read.Writer || c.attempts[writerIndex].FinishStart > call.End) {
		c.addViolation("P5 uncommitted read", "%q read version %d of %q by %q, which was not committed",
			reader.Label, read.Sequence, key, read.Writer)
	}
	if nextIndex, ok := writers[versionID{key, read.Sequence + 1}]; ok &&
		c.attempts[nextIndex].getAcknowledgmentTime() < call.Start {
		c.addViolation("P5 stale read", "%q read version %d of %q at %d, after the acknowledged commit of %q",
			reader.Label, read.Sequence, key, call.Start, c.attempts[nextIndex].Label)
	}
}

func (c *checker) checkMirror(reader *attempt, key string, actual, expected version) {
	c.report.Coverage["mirror reads"]++
	if actual != expected {
		c.addViolation("P5 mirror mismatch", "%q read %#v from %q; expected %#v", reader.Label, actual, key, expected)
	}
}

// checkFinalRead requires a final read of every written key after its last writer has ended.
// checkVersions checks the values.
func (c *checker) checkFinalRead() {
	readTimes := map[string]timestamp{}
	for _, s := range c.scenarios {
		for _, a := range s.Attempts {
			if s.Kind == finalReadKind && a.isCommitted() {
				for _, key := range a.Calls[0].Keys {
					readTimes[key] = a.getStart()
				}
			}
		}
	}
	c.report.Coverage["keys in the final read"] = len(readTimes)
	for _, a := range c.attempts {
		for key := range a.Writes {
			if readTimes[key] < a.End {
				c.addViolation("incomplete recording", "%q, written by %q, has no final read", key, a.Label)
			}
		}
	}
}
