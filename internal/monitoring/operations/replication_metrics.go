package operations

import (
	"stripeseal/internal/base/admission"
	"stripeseal/internal/cluster/replication"
)

func (w metricWriter) writeReplicationCounts(counts *replication.StagingCounts) {
	for kind := range replication.TrafficKindCount {
		w.writeCounter("replication_messages_total", "Messages to replication peers.", counts.Traffic.Messages[kind], "kind", kind.String())
		w.writeCounter("replication_batches_total", "Batches of those messages, by the kind that caused them.", counts.Traffic.Batches[kind], "kind", kind.String())
	}
	const help = "Cost of the extra work by which the node avoids slow peers."
	for kind := range admission.AvoidanceCount {
		w.writeCounter("avoidance_cost_bytes_total", help, counts.Avoidance.Granted[kind], "kind", kind.String(), "outcome", "granted")
		w.writeCounter("avoidance_cost_bytes_total", help, counts.Avoidance.Denied[kind], "kind", kind.String(), "outcome", "denied")
	}
}
