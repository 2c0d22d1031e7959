package shard

import (
	"context"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// This file serves the catalog records in a shard's range. registry.go keeps them current.

// catalogChange is the request of MethodChangeCatalog.
type catalogChange struct {
	*state.CatalogOperation
	// since is the sender's position in the DeletionLog.
	since codec.DeletionPosition
}

// Decode reads what commitCatalogChange wrote.
func (c *catalogChange) Decode(reader *wire.Reader) {
	if reader.Byte() != state.CatalogKind {
		reader.Fail()
	}
	c.CatalogOperation, c.since = state.ReadCatalogOperation(reader), codec.DeletionPosition(protocol.ReadFence(reader))
}

// changeCatalog serves MethodChangeCatalog.
func (l *leader) changeCatalog(sender caller, request *catalogChange) (codec.Encodable, error) {
	if request.IsRemoval {
		// A second removal would bring a purged name back into the journals.
		var stored []tile.RoutingKey
		err := l.term.ReadInRange(sender.keys, func() error {
			return l.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
				stored = slices.DeleteFunc(slices.Clone(request.Keys), func(key tile.RoutingKey) bool { return sender.keys.Contains(key) && !index.HasKey(key) })
			})
		})
		if request.Keys = stored; err != nil || len(stored) == 0 {
			return nil, err
		}
	}
	// An empty change is committed too, because ProbeShards takes the answer as the proof of a quorum.
	_, _, err := l.term.Sequencer.Submit(request.CatalogOperation, &sequencer.Submission{Keys: request.Keys})
	// A delete logs its prefix before it reads, so it either reads these records or is found here.
	return l.deletions.FindOverlap(request.Keys, request.since, l.term.Number), err
}

// scanCatalog serves rpc.MethodScanCatalog.
func (l *leader) scanCatalog(sender caller, request *protocol.CatalogRequest) (codec.Encodable, error) {
	start := max(request.Prefix, request.From)
	if len(start) > 2*tile.MaxKeyLength {
		return nil, protocol.NewError(protocol.StatusInvalid, "listing starts at a key of %d bytes; the limit is %d", len(start), tile.MaxKeyLength)
	}
	startKey := tile.NewCatalogKey(request.Bucket, start)
	// A prefix delete walks the catalog too. With IsForDelete it fences puts, which the verb list does not permit.
	err := sender.checkPrefixAccess(clustermap.VerbDelete, request.Bucket, request.Prefix, startKey)
	if err != nil && !request.IsForDelete {
		err = sender.checkPrefixAccess(clustermap.VerbList, request.Bucket, request.Prefix, startKey)
	}
	if err == nil {
		err = checkBucketExists(l.term, sender.clusterMap, request.Bucket)
	}
	if err != nil {
		return nil, err
	}
	if err := l.checkCatalogComplete(sender, request.Bucket); err != nil {
		return nil, err
	}
	if request.IsForDelete {
		key := tile.NewCatalogKey(request.Bucket, request.Prefix[:min(len(request.Prefix), tile.MaxStoredKeyLength)])
		if err := l.logPrefixDelete(key); err != nil {
			return nil, err
		}
	}
	response := &protocol.CatalogResponse{}
	return response, l.term.ReadInRange(sender.keys, func() error {
		if !l.service.catalogScans.Acquire(context.Background(), 1, readAdmissionTimeout) {
			return errScanMemory
		}
		defer l.service.catalogScans.Release(1)
		err := l.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
			for _, ancestor := range protocol.ListAncestors(start[:min(len(start), tile.MaxStoredKeyLength+1)]) {
				key := tile.NewCatalogKey(request.Bucket, ancestor)
				if !sender.keys.Contains(key) || index.HasKey(key) {
					response.Ancestors = append(response.Ancestors, ancestor)
				}
			}
		})
		if err != nil {
			return err
		}
		scan := keyScan{base: tile.NewCatalogKey(request.Bucket, ""), prefix: request.Prefix, from: request.From}
		return l.term.Index.List(1, func(source tileindex.Scanner) (err error) {
			response.Cursor, err = scanKeys(source, sender, scan, func(_ *tileindex.Reader, prefix string) (string, bool) {
				if len(response.Prefixes) >= request.Limit {
					return "", true
				}
				response.Prefixes = append(response.Prefixes, prefix)
				return "", false
			})
			return err
		})
	})
}

// checkCatalogComplete fails from a forced recovery until its report, before which the other shards add the
// records that it has lost. The recovery's own sweep of the internal buckets may miss records.
func (l *leader) checkCatalogComplete(sender caller, bucket string) error {
	if tile.IsInternalBucket(bucket) || sender.clusterMap.IsRecoveryReported(l.term.ID, l.term.Number) {
		return nil
	}
	return protocol.NewError(protocol.StatusUnavailable, "the catalog in shard %d may be incomplete until `stripeseal recover --yes` succeeds", l.term.ID)
}

// unregisterRequest is the localities whose catalog records must be removed now if they are empty.
type unregisterRequest struct{ localities []tile.RoutingKey }

// Decode reads what AppendRoutingKeys wrote.
func (r *unregisterRequest) Decode(reader *wire.Reader) { r.localities = codec.ReadRoutingKeys(reader) }

// serveUnregister serves MethodUnregister.
func (l *leader) serveUnregister(sender caller, request *unregisterRequest) (codec.Encodable, error) {
	if slices.ContainsFunc(request.localities, func(locality tile.RoutingKey) bool { return !sender.keys.Contains(locality) }) {
		return nil, codec.ErrWrongShard
	}
	isComplete, err := l.catalog.UnregisterEmpty(request.localities)
	if err == nil && !isComplete {
		return nil, protocol.NewError(protocol.StatusUnavailable, "an empty locality of shard %d is pinned", l.term.ID)
	}
	return nil, err
}

// findDirectory serves rpc.MethodFindDirectory.
func (l *leader) findDirectory(sender caller, request *protocol.CatalogRequest) (codec.Encodable, error) {
	start := tile.NewCatalogKey(request.Bucket, request.Prefix)
	if err := sender.checkPrefixAccess(clustermap.VerbAdmin, request.Bucket, request.Prefix, start); err != nil {
		return nil, err
	}
	response := &protocol.CatalogResponse{}
	return response, l.term.ReadInRange(sender.keys, func() error {
		return l.term.Index.Read(tile.Range{Start: start, End: tile.GetPrefixEnd(start)}, func(index *tileindex.Reader) {
			if index.Seek(start) || l.service.emptied.contains(start) {
				response.Prefixes = []string{request.Prefix}
			}
		})
	})
}
