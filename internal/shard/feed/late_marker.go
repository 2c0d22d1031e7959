package feed

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// The leader of a part ends only an earlier completion of its image. So a marker that may be abandoned first asks those
// leaders whether their parts have changed since its caller may have given up.

// LatePartRequest is that of rpc.MethodCheckLateMarker.
type LatePartRequest struct {
	// Part is a named directory, or the key of a descriptor. The receiver must have its keys from Start to End.
	Part   tile.RoutingKey      `cbor:"1,keyasint"`
	Start  tile.RoutingKey      `cbor:"2,keyasint"`
	End    tile.RoutingKey      `cbor:"3,keyasint"`
	Marker sequencer.LateMarker `cbor:"4,keyasint"`
}

// CheckImageParts returns sequencer.ErrDelayed if marker would complete a later change of the descriptor or of a named
// directory of slide. For a marker that is only delayed on its way to this leader, it returns sequencer.ErrStaleFence
// instead, so that a caller who still waits sends it again.
func (s *SpanningSlides) CheckImageParts(slide tile.RoutingKey, marker *sequencer.WritePrecondition, isUpload bool) error {
	term := s.slides.term
	refusal := sequencer.ErrDelayed
	if deadline := marker.Timing.Deadline; !marker.MayBeAbandoned() && deadline != 0 && marker.Fence.Term == term.Number &&
		term.Now()-deadline > tileindex.ImagePartMargin*time.Millisecond {
		late := *marker
		late.Timing.IsLate, marker, refusal = true, &late, sequencer.ErrStaleFence
	}
	if !marker.MayBeAbandoned() || !term.Maps.GetMap().HasLevel(clustermap.Level4) {
		return nil
	}
	names, err := s.listImageParts(slide)
	if err == nil {
		err = sequencer.VisitInParallel(term.Scheduler, names, maxParallelCallCount, func(name tile.RoutingKey) error {
			keys := tile.GetKeyRange(name)
			if name.GetLocality() == name {
				keys = tileindex.GetLocalityRange(name)
			}
			return runWithMap(term, func(clusterMap *clustermap.Map) error {
				for _, target := range s.slides.listParts(clusterMap, keys) {
					request := &LatePartRequest{Part: name, Start: target.keys.Start, End: target.keys.End, Marker: marker.DescribeLateMarker(term.Now(), isUpload)}
					if _, err := callShard[struct{}](term, target.shard, rpc.MethodCheckLateMarker, request); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	if protocol.GetStatus(err) == protocol.StatusDelayed {
		return refusal
	} else if err != nil {
		return newPartsError(err)
	}
	return nil
}

// listImageParts returns the values of LatePartRequest.Part.
func (s *SpanningSlides) listImageParts(slide tile.RoutingKey) (names []tile.RoutingKey, err error) {
	bucket, directory := slide.Split()
	if descriptor, isDeepZoom := tile.GetDescriptorKey(directory); isDeepZoom {
		return []tile.RoutingKey{tile.NewRoutingKey(bucket, descriptor)}, nil
	}
	request := protocol.CatalogRequest{Bucket: bucket, Prefix: directory, Limit: protocol.MaxScanCount}
	for hasMore := tile.IsZarrDirectory(directory); hasMore && err == nil; {
		var response protocol.CatalogResponse
		err = runWithMap(s.slides.term, func(clusterMap *clustermap.Map) error {
			shard := clusterMap.FindShard(tile.NewCatalogKey(bucket, max(request.Prefix, request.From))).ID
			reader, err := s.slides.term.Router.Call(context.Background(), shard, rpc.MethodScanCatalog, callTimeout, request.Encode()...)
			if err != nil {
				return err
			}
			response.Decode(reader)
			return reader.Err()
		})
		for _, locality := range response.Prefixes {
			if slices.Contains(tile.ListOuterImages(locality), directory) {
				names = append(names, tile.NewRoutingKey(bucket, locality))
			}
		}
		hasMore, request.From = response.HasMore, response.From
	}
	return names, err
}
