package shard

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// listRetained serves rpc.MethodListRetained.
func (l *leader) listRetained(sender caller, request *protocol.SelectionSlice) (codec.Encodable, error) {
	const maxSlideCount = 1024
	scan, err := newSelectionScan(sender, request)
	if err != nil {
		return nil, err
	}
	now, _ := l.term.Clock.Read()
	restorableStart := sender.clusterMap.Buckets[request.Bucket].Policy.GetRestorableStart(now.LikelyTime).UnixMilli()
	isRestorable := func(version *tileindex.Record) bool {
		if version.Version.MayFollow(restorableStart) {
			return true
		}
		heldStart, isHeld := sender.clusterMap.LegalHolds.FindKeyRestorableStart(version.Key.GetTileKey().Split())
		return isHeld && version.Version.MayFollow(heldStart)
	}
	response := &protocol.RetainedResponse{}
	addTile := func(version, next *tileindex.Record, writtenAt int64) {
		if version.Version.Kind != tileindex.VersionTile || !isRestorable(version) {
			return
		}
		_, directory := version.Key.GetTileKey().GetLocality().Split()
		added := protocol.NewRetainedSlide(directory, protocol.RetainedChange{
			IsDelete: version.Version.IsDeleteBefore(next), TileCount: 1, Bytes: int64(version.Entry.Info.GetObjectSize()),
			FirstChangeAt: version.Version.ChangedAt, LastChangeAt: version.Version.ChangedAt + version.Version.DateError,
			// A tile is older than its replacement, whatever time it has.
			NewestTileAt: min(max(writtenAt, version.Entry.Info.ModifiedAt), version.Version.ChangedAt-1),
		})
		if last := len(response.Slides) - 1; last >= 0 && response.Slides[last].Directory == directory {
			response.Slides[last].Add(added)
		} else {
			response.Slides = append(response.Slides, added)
		}
	}
	addKey := func(reader *tileindex.Reader, key tile.RoutingKey) {
		versions := slices.Collect(reader.VisitVersions(tile.GetKeyRange(key)))
		// A restored or imported tile is older than its write, which has left the preceding version.
		states, writtenAt := append(slices.Clip(versions), new(tileindex.ReadRecord(reader, key))), int64(0)
		for index, version := range versions {
			addTile(version, states[index+1], writtenAt)
			writtenAt = version.Version.ChangedAt
		}
	}
	err = l.term.ReadInRange(sender.keys, func() error {
		return l.term.Index.Read(scan.keys, func(reader *tileindex.Reader) {
			scan.visitKeys(reader.FindVersionedKey, func(key tile.RoutingKey) bool {
				if len(response.Slides) == maxSlideCount {
					return false
				}
				addKey(reader, key)
				return true
			})
		})
	})
	response.Next = scan.getNext()
	return response, err
}

// findManifest serves rpc.MethodFindManifest. One read covers the live tile and the versions, between which a restore
// moves the manifest.
func (l *leader) findManifest(sender caller, request *protocol.ManifestRequest) (codec.Encodable, error) {
	key := tile.NewRoutingKey(request.Bucket, request.Key)
	// Whoever may free the unused pieces of an upload needs the answer.
	uploadKey := tile.NewUploadKey(request.Key, request.UploadID)
	if err := cmp.Or(sender.checkRouting(request.Bucket, key), sender.authorize(clustermap.VerbList, request.Bucket+tile.PiecesSuffix, uploadKey)); err != nil {
		return nil, err
	}
	response := &protocol.ManifestResponse{}
	return response, l.term.ReadInRange(sender.keys, func() error {
		return l.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
			response.Manifest = findUploadManifest(reader, key, request.UploadID)
		})
	})
}
