package operations

import (
	"math"

	"stripeseal/internal/monitoring/status"
)

func collectBackupMetrics(output metricWriter, backups []status.Backup) {
	for _, backup := range backups {
		if !backup.IsFollowing() {
			continue
		}
		labels, lag := []string{"bucket", backup.Bucket, "prefix", backup.Prefix}, math.Inf(1)
		if backup.LagSeconds != nil {
			lag = *backup.LagSeconds
		}
		output.writeGauge("cluster_replication_lag_seconds", "Age of the time up to which a backup is complete; infinite before its first whole copy.", lag, labels...)
		output.writeGauge("cluster_replication_incomplete_slides", "Recorded slides of a backup that are not complete.", float64(len(backup.IncompleteSlides)), labels...)
		output.writeFlag("cluster_replication_configuration_failing", "Whether a backup fails to copy the configuration, the audit log or the purges.", backup.HasOtherError, labels...)
		output.writeFlag("cluster_replication_suspended", "Whether a backup has stopped copying deletes, because its source may have lost data.", backup.Suspension != "", labels...)
	}
}
