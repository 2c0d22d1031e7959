package control

import (
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/golden"
	"stripeseal/internal/transport/protocol"
)

// TestGoldenFormats sets the fields of feature level 1. Later ones must be omitted while they are zero.
func TestGoldenFormats(t *testing.T) {
	createdAt := time.Unix(1e9, 0).UTC()
	node := clustermap.Node{
		ID: 1, Address: "node:1", S3Endpoint: "http://node:2", Rack: "rack", State: clustermap.NodeUp, IsDraining: true,
		Incarnation: 2, StorageEpoch: 3, FillPercent: 4, IsRebuilding: true,
	}
	shard := clustermap.Shard{ID: 2, Range: tile.Range{Start: "a", End: "b"}, Nodes: []clustermap.NodeID{1}, Parent: 1, BootstrapNodes: []clustermap.NodeIncarnation{{Node: 1, Incarnation: 2}}}
	changes := &delta{
		Format: 1, ClusterID: "cluster", From: 5, Version: 6, Settings: clustermap.Settings{ChunkSize: 2 << 20, RepairDelay: time.Minute, ReclaimTime: time.Hour},
		Nodes:  []nodeRecord{{Node: node, Version: 6, HealthVersion: 5, RingPosition: 7}},
		Shards: []shardRecord{{Shard: shard, Version: 6, Home: 1}},
		Access: &accessRecord{
			Version: 6,
			Buckets: map[string]clustermap.Bucket{"bucket": {
				CreatedAt: createdAt, CORS: "cors", ClosedVersion: 6, Lifecycle: []clustermap.LifecycleRule{{Prefix: "slide/", IsEnabled: true, Age: time.Hour, Date: createdAt}},
			}},
			Credentials: map[string]clustermap.Credential{"KEY": {SecretKey: "secret", Verbs: []clustermap.Verb{clustermap.VerbRead}, Bucket: "bucket", Prefix: "slide/"}},
		},
	}
	golden.Check(t, "command", mustEncode(t, command{Format: 1, Term: 8, Sequence: 9, Delta: changes, RequestID: protocol.RequestID{10}}))
	golden.Check(t, "identity", mustEncode(t, Identity{Format: 1, ClusterID: "cluster", NodeID: 1, Incarnation: 2, NeedsBootstrap: true}))
}

func TestGoldenFollower(t *testing.T) {
	instant := time.Unix(1e9, 0).UTC()
	record := followerRecord{ID: 1, BucketCreatedAt: instant, Recoveries: 2, Follower: clustermap.Follower{
		FollowerName: clustermap.FollowerName{Bucket: "bucket", Prefix: "site/", Partition: 3, PartitionCount: 4},
		Source:       "source/", Owner: "owner", Sequence: 5, SavedAt: instant,
		Progress: clustermap.FollowerProgress{
			Cursor: "cursor", IsComparing: true, CompleteUntil: instant, Deletes: true, Suspension: "suspension",
			DeleteScans: []clustermap.DeleteScan{{Prefix: "study/", Cursor: "scan"}}, TileCount: 6, PeakTileCount: 7, PeakSince: instant,
			IncompleteSlides: []clustermap.IncompleteSlide{{Slide: "slide/", ChangedAt: instant}}, HasUnlistedSlidesUntil: instant, FailedTileCount: 8, Error: "error",
		},
	}}
	golden.Check(t, "follower", mustEncode(t, command{Format: 3, Followers: &followerChange{RemovedIDs: []uint32{9}, Saved: &record}}))
}
