package eventlog

// RunsFileName is the file beside a node's segments that lists the latest run of each node that it knows, as a JSON array
// of model.NodeRun. Each Start is that run's StreamID.Incarnation, so the file shows a missing last run of any node.
const RunsFileName = "runs.json"

// GetIncarnation returns the StreamID.Incarnation of this run.
func (w *Writer) GetIncarnation() int64 { return w.incarnation }
