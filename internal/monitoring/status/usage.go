package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/shard"
	"stripeseal/internal/transport/rpc"
)

// The usage of buckets is summed up a tree of nodes, so that no process receives more than usageFanOut
// tables of buckets. See journal/decisions/bucket-usage.md.
const (
	usageFanOut  = 32
	usageTimeout = 1500 * time.Millisecond
	// maxListedBucketCount limits the text and the page. The JSON and the metrics have all buckets.
	maxListedBucketCount = 20
	quotaWarningRatio    = 0.8
)

var errUsageUnknown = errors.New("the node does not lead the shard's range, or has not counted it yet")

// Bucket is the usage of one bucket.
type Bucket struct {
	Name string `json:"name"`
	shard.BucketUsage
	Quota clustermap.Quota `json:"quota,omitzero"`
	// QuotaBytes is Bytes with the open uploads, the retained tiles, and the deleted large objects that are not freed yet.
	QuotaBytes int64 `json:"quota_used_bytes"`
	// Policy is only for the text and the page.
	Policy clustermap.DeletionPolicy `json:"-"`
}

// usageTarget is a node, and the ranges of the shards that it has reported to lead.
type usageTarget struct {
	Node   clustermap.NodeID                 `json:"node"`
	Shards map[clustermap.ShardID]tile.Range `json:"shards"`
}

// usageCollector sums the usage of nodes.
type usageCollector struct {
	scheduler  sched.Scheduler
	transport  rpc.Transport
	clusterMap *clustermap.Map
}

// addTargets adds the usage of targets to sum.
func (c usageCollector) addTargets(ctx context.Context, sum shard.UsageByBucket, targets []usageTarget) error {
	groups := slices.Collect(slices.Chunk(targets, len(targets)/usageFanOut+1))
	parts, failures := make([]shard.UsageByBucket, len(groups)), make([]error, len(groups))
	sched.RunParallel(c.scheduler, len(groups), func(index int) {
		failures[index] = errUsageUnknown
		if node := c.clusterMap.GetNode(groups[index][0].Node); node != nil {
			parts[index], failures[index] = rpc.CallJSON[shard.UsageByBucket](ctx, c.transport, node.Address, rpc.MethodSumUsage, usageTimeout, groups[index])
		}
	})
	for _, part := range parts {
		for bucket, usage := range part {
			sum.Add(bucket, usage)
		}
	}
	return errors.Join(failures...)
}

// UsageSource is a node's part in the sum.
type UsageSource struct {
	Scheduler sched.Scheduler
	Transport rpc.Transport
	Maps      clustermap.Source
	Audit     *audit.Recorder
	// AuthorizeAdmin is that of control.Agent, and AddUsage that of shard.Service.
	AuthorizeAdmin func(accessKey, bucket string) error
	AddUsage       func(sum shard.UsageByBucket, id clustermap.ShardID, keys tile.Range) bool
}

// Serve adds the handler that Collect needs for the usage of buckets.
func (s UsageSource) Serve(server rpc.Server) {
	rpc.HandleJSONFrom(server, rpc.MethodSumUsage, control.AuditDenials(s.Audit, audit.ActionReadStatus, s.sumUsage))
}

func (s UsageSource) sumUsage(accessKey string, targets []usageTarget) (shard.UsageByBucket, error) {
	if err := s.AuthorizeAdmin(accessKey, ""); err != nil || len(targets) == 0 {
		return nil, err
	}
	sum := shard.UsageByBucket{}
	for id, keys := range targets[0].Shards {
		if !s.AddUsage(sum, id, keys) {
			return nil, errUsageUnknown
		}
	}
	return sum, usageCollector{s.Scheduler, s.Transport, s.Maps.GetMap()}.addTargets(context.Background(), sum, targets[1:])
}

// listUsageTargets needs a report of every shard.
func (v *view) listUsageTargets() (targets []usageTarget) {
	shardsByNode := map[clustermap.NodeID]map[clustermap.ShardID]tile.Range{}
	for _, group := range v.clusterMap.Shards {
		leader := v.shards[group.ID].leader
		if shardsByNode[leader] == nil {
			shardsByNode[leader] = map[clustermap.ShardID]tile.Range{}
		}
		shardsByNode[leader][group.ID] = group.Range
	}
	for _, node := range slices.Sorted(maps.Keys(shardsByNode)) {
		targets = append(targets, usageTarget{Node: node, Shards: shardsByNode[node]})
	}
	return targets
}

// addUsage sets Buckets, AuditLogBytes and UploadBytes, if every shard's usage is known.
func (c *collector) addUsage(ctx context.Context, summary *Status, observed *view) {
	if !summary.HasTileTotals {
		return
	}
	sum := shard.UsageByBucket{}
	if (usageCollector{c.scheduler, c.transport, observed.clusterMap}).addTargets(ctx, sum, observed.listUsageTargets()) != nil {
		return
	}
	summary.AuditLogBytes = new(sum[tile.AuditBucket].Bytes)
	if uploads := sum[shard.UploadUsageName]; uploads.TileCount == int64(summary.ShardCount) {
		summary.UploadBytes = new(max(uploads.Bytes, 0))
	}
	summary.Buckets = make([]Bucket, 0, len(observed.clusterMap.Buckets))
	for _, name := range slices.Sorted(maps.Keys(observed.clusterMap.Buckets)) {
		settings := observed.clusterMap.Buckets[name]
		bucket := Bucket{Name: name, BucketUsage: sum[name], Quota: settings.Quota, QuotaBytes: sum.GetQuotaBytes(name), Policy: settings.Policy}
		summary.Buckets = append(summary.Buckets, bucket)
		if ratio := bucket.GetQuotaRatio(); ratio >= quotaWarningRatio {
			summary.addWarning("bucket %q uses %d%% of its quota of %v; puts are refused from 100%%", name, int(100*ratio), bucket.Quota)
		}
	}
}

// GetQuotaRatio returns the used share of the quota, or 0 without one.
func (b Bucket) GetQuotaRatio() float64 {
	return b.Quota.GetUsedRatio(b.QuotaBytes, b.GetQuotaTileCount())
}

// FormatQuota returns the used share and the limits of the quota, or a dash without one.
func (b Bucket) FormatQuota() string {
	if !b.Quota.IsSet() {
		return "-"
	}
	return fmt.Sprintf("%d%% of %v", int(100*b.GetQuotaRatio()), b.Quota)
}

// FormatProtection returns the settings that refuse deletes or keep their space in use, or a dash without any.
func (b Bucket) FormatProtection() string {
	var parts []string
	if b.Policy.UndeletePeriod > 0 {
		parts = append(parts, fmt.Sprint("undelete period ", b.Policy.UndeletePeriod))
	}
	if b.Policy.Retention > 0 {
		parts = append(parts, fmt.Sprint("retention ", b.Policy.Retention))
	}
	if b.Policy.IsLocked {
		parts = append(parts, "locked")
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

// ListLargestBuckets returns the first of Buckets by QuotaBytes, which is all that they keep on the disks.
func (s *Status) ListLargestBuckets() []Bucket {
	buckets := slices.Clone(s.Buckets)
	slices.SortStableFunc(buckets, func(a, b Bucket) int { return cmp.Compare(b.QuotaBytes, a.QuotaBytes) })
	return buckets[:min(len(buckets), maxListedBucketCount)]
}

// FormatBucketNote says which buckets ListLargestBuckets leaves out, or is empty.
func (s *Status) FormatBucketNote() string {
	switch {
	case s.Buckets == nil:
		return "unknown until every shard has a leader that has counted its tiles"
	case len(s.Buckets) > maxListedBucketCount:
		return fmt.Sprintf("the largest %d of %d; status --json has all", maxListedBucketCount, len(s.Buckets))
	}
	return ""
}

func (s *Status) printBuckets(table io.Writer) {
	if len(s.Buckets) > 0 {
		fmt.Fprintln(table, "\nBUCKET\tTILES\tBYTES\tRETAINED TILES\tTOTAL BYTES\tQUOTA\tPROTECTION")
	}
	for _, bucket := range s.ListLargestBuckets() {
		fmt.Fprintf(table, "%s\t%s\t%v\t%s\t%v\t%s\t%s\n", bucket.Name, humanize.Comma(bucket.TileCount), bytesize.Size(bucket.Bytes),
			humanize.Comma(bucket.RetainedCount), bytesize.Size(bucket.QuotaBytes), bucket.FormatQuota(), bucket.FormatProtection())
	}
	if note := s.FormatBucketNote(); note != "" {
		fmt.Fprintf(table, "Buckets: %s\n", note)
	}
}
