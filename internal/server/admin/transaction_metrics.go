package admin

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func (w metricWriter) writeTransactionMetrics(stats *engine.Stats) {
	for outcome := model.OutcomeCommitted; outcome < model.OutcomeCount; outcome++ {
		w.withLabel("outcome", outcome.String()).writeCounter("transactions_total",
			"Transactions that ended on this coordinator. "+
				"One that its client has moved counts as CANCELED here, and again where it ends.", stats.Outcomes[outcome])
	}
	w.writeGauge("open_transactions", "Transactions open on this coordinator.", float64(stats.OpenTransactions))
	w.writeGauge("delayed_transactions", "Transactions whose first lock waits for admission.", float64(stats.Admission.DelayedTransactions))
	w.writeGauge("prepared_transactions", "Transactions that are prepared on this node's shards, and await a decision.", float64(stats.PreparedTransactions))
	w.writeCounter("lock_waits_total", "Lock requests that had to wait.", stats.WaitCount)
	w.writeGauge("lock_waiters", "Lock requests that are waiting.", float64(stats.Waiters))
	w.writeGauge("oldest_lock_wait_seconds", "Age of the oldest pending lock call on this coordinator.", stats.MaxAges.LockCall.Seconds())
	w.writeGauge("longest_idle_seconds", "Longest time for which a transaction on this coordinator has held locks without a call.", stats.MaxAges.Idle.Seconds())
	w.writeGauge("oldest_admission_delay_seconds", "Age of the oldest call that waits for admission.", stats.MaxAges.Delay.Seconds())
	w.writeValue("admission_delay_seconds_total", "Time that admitted transactions have waited for admission.",
		prometheus.CounterValue, stats.Admission.AdmissionDelay.Seconds())
	w.writeCongestionMetrics(&stats.Admission)
	w.writeHistogram("commit_seconds", "Time from a commit call until its reply on the coordinator, with any outcome.", &stats.CommitLatencies)
}

func (w metricWriter) writeCongestionMetrics(stats *admission.Stats) {
	for resource := range wire.MarkCauseCount {
		w.withLabel("resource", resource.String()).writeCounter("admission_marks_total", "Transactions that met congestion.", stats.Marks[resource])
	}
	classes := stats.DelayedClasses
	if len(classes) == 0 { // A sum over no series is absent instead of 0, which looks like a failed scrape.
		classes = []admission.DelayedClass{{Name: admission.OverflowClassName}}
	}
	for _, class := range classes {
		w.labels = prometheus.Labels{"class": class.Name, "resource": "", "limiting_node": ""}
		if bottleneck := class.Bottleneck; bottleneck.Node != 0 {
			w.labels["resource"], w.labels["limiting_node"] = bottleneck.Resource.String(), fmt.Sprint(bottleneck.Node)
		}
		w.writeGauge("class_delayed_transactions", "Delayed transactions of each class that has any, with the calls that clients hold, or 0 for the class other. "+
			"The resource (locks, cpu, disk or link) and the node that limit it are empty during a mere burst.", float64(class.DelayedTransactions))
	}
}

func (w metricWriter) writeHistogram(name, help string, histogram *loop.Histogram) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for index, bucketCount := range histogram.Counts {
		count += bucketCount
		if index < len(loop.HistogramBounds) {
			buckets[loop.HistogramBounds[index].Seconds()] = count
		}
	}
	w.output <- prometheus.MustNewConstHistogram(w.describeMetric(name, help), count, histogram.Sum.Seconds(), buckets)
}
