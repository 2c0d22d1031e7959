package shard

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// removedUploadCount is the least number of removals that a node remembers.
const removedUploadCount = 16384

// shardTerm is a term of one shard. The terms of a split's child are numbered independently of its parent's.
type shardTerm struct {
	shard  clustermap.ShardID
	number uint64
}

// removedUploads has the uploads whose objects the replicas of a node have lately replaced or deleted.
type removedUploads struct {
	mutex sync.Mutex
	// The values are the terms in which the replicas led, with the number 0 for a follower.
	current, previous map[[sha256.Size]byte]shardTerm
	rotationCount     int
}

func hashUpload(key tile.RoutingKey, uploadID string) [sha256.Size]byte {
	return sha256.Sum256([]byte(tile.NewUploadKey(string(key), uploadID)))
}

func (r *removedUploads) addRemovals(removals []tile.RemovedManifest, term shardTerm) {
	for _, removed := range removals {
		r.mutex.Lock()
		if r.current == nil || len(r.current) == removedUploadCount {
			r.current, r.previous = map[[sha256.Size]byte]shardTerm{}, r.current
			r.rotationCount += len(r.previous) / removedUploadCount
		}
		r.current[hashUpload(removed.Key, tile.GetUploadID(removed.Manifest))] = term
		r.mutex.Unlock()
	}
}

func (r *removedUploads) findUpload(key tile.RoutingKey, uploadID string) (term shardTerm, isFound bool, rotationCount int) {
	hash := hashUpload(key, uploadID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if term, isFound = r.current[hash]; !isFound {
		term, isFound = r.previous[hash]
	}
	return term, isFound, r.rotationCount
}

// answerUploadQuery serves a rpc.MethodScan that has an UploadQuery.
func (r *tileReader) answerUploadQuery(sender caller, bucket string, query protocol.UploadQuery) (codec.Encodable, error) {
	if query.Key == "" || len(query.Key) > tile.MaxKeyLength || len(query.UploadID) != tile.UploadIDLength || tile.IsInternalBucket(bucket) {
		return nil, codec.ErrMalformedRequest
	}
	key := query.GetRoutingKey(bucket)
	if err := sender.checkAccess(clustermap.VerbWrite, bucket, query.Key, key); err != nil {
		return nil, err
	}
	if query.Kind == protocol.QueryCommit {
		if err := r.service.Objects.FenceCommits(bucket, query.Key); err != nil {
			return nil, err
		}
	}
	var record tileindex.Record
	err := r.term.ReadInRange(sender.keys, func() error {
		return r.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) { record = tileindex.ReadRecord(index, key) })
	})
	if err != nil {
		return nil, err
	}
	manifest, _ := tile.SplitManifest(record.Entry.Info.Attributes)
	answer := protocol.UploadState{IsAnswered: true, KeyExists: record.Exists}
	if query.Kind == protocol.QueryCommit {
		// This waits for the end of an apply whose removal the index has shown.
		err = r.term.ReadInRange(sender.keys, func() error { return nil })
	} else {
		answer.RequiredIndex, answer.CoveredIndex = r.jobs.Checkpointer.AnswerUploadQuery(query.Kind)
	}
	removalTerm, isRemoved, rotationCount := r.service.removedUploads.findUpload(key, query.UploadID)
	isCurrent := tile.GetUploadID(manifest) == query.UploadID
	answer.IsCommitted, answer.IsRemovedInEarlierTerm = isCurrent || isRemoved, !isCurrent && isRemoved && removalTerm != shardTerm{r.term.ID, r.term.Number}
	answer.HistoryID = xxh3.HashString(fmt.Sprint(r.term.ID, r.term.Number, rotationCount))
	return &protocol.ScanResponse{HasLocations: true, Upload: answer}, err
}
