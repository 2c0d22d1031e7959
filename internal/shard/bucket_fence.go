package shard

import (
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// A bucket is deleted in four steps, so that no acknowledged put is lost. None depends on a clock.
//
//  1. The control group closes the bucket. A leader with that map accepts no put to it.
//  2. Each shard of that map is fenced: its leader gets the map, rejects the puts that it has checked
//     against an older one, and commits the version, so that its successors need the map too.
//  3. A listing finds no tile.
//  4. The control group deletes the bucket, unless it has been reopened.
//
// A shard that is published after step 1 needs no fence, because a leader accepts puts only with a
// map in which its shard is published.

// maxClosedBucketWait is how long a put waits for the end of its bucket's deletion before it is
// refused.
const maxClosedBucketWait = 1500 * time.Millisecond

// fenceBucket serves rpc.MethodFenceBucket.
func (w *tileWriter) fenceBucket(sender caller, request *protocol.FenceBucketRequest) (codec.Encodable, error) {
	if _, err := w.getFencedMap(sender, request); err != nil {
		return nil, err
	}
	// This stops an abandoned put that takes a new fence after the bucket has been created again.
	if start := tile.NewCatalogKey(request.Bucket, ""); sender.keys.Contains(start) || strings.HasPrefix(string(sender.keys.Start), string(start)) {
		if err := w.orderer.LogPrefixDelete(start); err != nil {
			return nil, err
		}
	}
	w.term.Sequencer.RaiseFloor(tile.RoutingKey(request.Bucket), w.term.Sequencer.AdvanceFence())
	return nil, w.term.Sequencer.Commit(&state.MapVersionOperation{Version: request.MapVersion})
}

// getFencedMap authorizes request, and returns a map of at least its version.
func (w *tileWriter) getFencedMap(sender caller, request *protocol.FenceBucketRequest) (_ *clustermap.Map, err error) {
	if err := sender.authorize(clustermap.VerbAdmin, request.Bucket, ""); err != nil {
		return nil, err
	}
	clusterMap := sender.clusterMap
	if clusterMap.Version < request.MapVersion {
		clusterMap, err = w.term.RefreshMap()
		if err != nil {
			return nil, err
		}
	}
	if clusterMap.Version < request.MapVersion {
		return nil, protocol.NewError(protocol.StatusInvalid, "map version %d is above the current version %d", request.MapVersion, clusterMap.Version)
	}
	return clusterMap, nil
}

// checkBucketExists returns ErrWrongShard, which makes the sender refresh its map, if a current map lacks bucket.
// Without the control group this node may have missed the creation instead, which only the bucket's tiles can show.
func checkBucketExists(term *leadership.Term, clusterMap *clustermap.Map, bucket string) error {
	if !mayBeDeleted(clusterMap, bucket) {
		return nil
	}
	current, err := term.RefreshMap()
	if err == nil {
		if !current.HasBucket(bucket) {
			return codec.ErrWrongShard
		}
		return nil
	}
	term.State.RLock()
	defer term.State.RUnlock()
	if term.State.GetBucketUsage(bucket).TileCount > 0 {
		return nil
	}
	return protocol.NewError(protocol.StatusUnavailable, "shard %d cannot confirm that bucket %q exists: %v", term.ID, bucket, err)
}

// mayBeDeleted is true from the fence of a deletion on. The internal buckets stay accessible for their cleanup.
func mayBeDeleted(clusterMap *clustermap.Map, bucket string) bool {
	return (!clusterMap.HasBucket(bucket) || clusterMap.Buckets[bucket].ClosedVersion != 0) && !tile.IsInternalBucket(bucket)
}

// checkBucket returns nil if a put of key to bucket may be accepted. It refuses only on a current map.
func (w *tileWriter) checkBucket(clusterMap *clustermap.Map, bucket string, key tile.RoutingKey) error {
	bucket = tile.GetOwnerBucket(bucket)
	if w.checkBucketInMap(clusterMap, bucket, key) == nil {
		return nil
	}
	deadline := w.term.Now() + maxClosedBucketWait
	current, err := w.term.RefreshMap()
	for err == nil && current.Buckets[bucket].ClosedVersion != 0 && w.term.Now() < deadline {
		err = w.term.Sleep(sequencer.AdmissionRetryDelay)
		current = w.term.Maps.GetMap()
	}
	if err != nil {
		return err
	}
	return w.checkBucketInMap(current, bucket, key)
}

func (w *tileWriter) checkBucketInMap(clusterMap *clustermap.Map, name string, key tile.RoutingKey) error {
	switch bucket := clusterMap.Buckets[name]; {
	case !clusterMap.HasBucket(name), clusterMap.Version < w.holds.minMapVersion, clusterMap.FindShard(key).ID != w.term.ID:
		return codec.ErrWrongShard
	case bucket.ClosedVersion != 0:
		return protocol.NewError(protocol.StatusUnavailable, "bucket %q is being deleted", name)
	}
	return nil
}
