package shard

import (
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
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

// mapVersionOperation raises the least version of the map with which a leader may accept a put.
type mapVersionOperation struct{ version uint64 }

func (o *mapVersionOperation) append(buffer []byte) []byte {
	return wire.AppendUvarint(append(buffer, mapVersionKind), o.version)
}

func (o *mapVersionOperation) loadCells(*cellSet) {}

func (o *mapVersionOperation) apply(c *change) writeResult {
	c.totals.minMapVersion = max(c.totals.minMapVersion, o.version)
	return writeResult{}
}

// fenceBucket serves protocol.MethodFenceBucket.
func (l *leader) fenceBucket(sender caller, request *protocol.FenceBucketRequest) (_ encodable, err error) {
	if err := sender.authorize(clustermap.VerbAdmin, request.Bucket, ""); err != nil {
		return nil, err
	}
	clusterMap := sender.clusterMap
	if clusterMap.Version < request.MapVersion {
		if clusterMap, err = l.refreshMap(); err != nil {
			return nil, err
		}
	}
	if clusterMap.Version < request.MapVersion {
		return nil, protocol.NewError(protocol.StatusInvalid, "map version %d is above the current version %d", request.MapVersion, clusterMap.Version)
	}
	l.proposer.raiseFloor(tile.RoutingKey(request.Bucket), l.proposer.advanceFence())
	return nil, l.proposer.commit(&mapVersionOperation{version: request.MapVersion})
}

func (l *leader) refreshMap() (*clustermap.Map, error) {
	return runWhileLeading(l, func() (*clustermap.Map, error) { return l.service.Maps.RefreshMap(background) })
}

// checkBucket returns nil if a put of key to bucket may be accepted. It refuses only on a current map.
func (l *leader) checkBucket(clusterMap *clustermap.Map, bucket string, key tile.RoutingKey) error {
	if l.checkBucketInMap(clusterMap, bucket, key) == nil {
		return nil
	}
	deadline := l.now() + maxClosedBucketWait
	current, err := l.refreshMap()
	for err == nil && current.Buckets[bucket].ClosedVersion != 0 && l.now() < deadline {
		err = l.sleep(admissionRetryDelay)
		current = l.service.Maps.GetMap()
	}
	if err != nil {
		return err
	}
	return l.checkBucketInMap(current, bucket, key)
}

func (l *leader) checkBucketInMap(clusterMap *clustermap.Map, name string, key tile.RoutingKey) error {
	switch bucket, exists := clusterMap.Buckets[name]; {
	case !exists, clusterMap.Version < l.minMapVersion, clusterMap.FindShard(key).ID != l.id:
		return errWrongShard
	case bucket.ClosedVersion != 0:
		return protocol.NewError(protocol.StatusUnavailable, "bucket %q is being deleted", name)
	}
	return nil
}
