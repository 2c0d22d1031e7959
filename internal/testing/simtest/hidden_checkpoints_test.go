package simtest

import (
	"context"
	"encoding/json"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// hideCheckpoints returns options in which no node finds a checkpoint from before the first recovery. That is the
// state of a cluster that has just been raised from feature level 1.
func hideCheckpoints(options simcluster.Options) simcluster.Options {
	configure := options.Configure
	options.Configure = func(config *node.Config) {
		if configure != nil {
			configure(config)
		}
		config.Transport = checkpointHider{config.Transport}
	}
	return options
}

type checkpointHider struct{ rpc.Transport }

func (h checkpointHider) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := h.Transport.Call(ctx, address, method, timeout, body...)
	if err != nil || method != rpc.MethodListChunks {
		return response, err
	}
	var listing chunkstore.Listing
	if err := json.Unmarshal(response, &listing); err != nil {
		return nil, err
	}
	reader := wire.NewReader(listing.EncodedIDs)
	for listing.EncodedIDs = nil; reader.Len() > 0; {
		if id := chunkstore.ReadChunkID(reader); !checkpoint.IsPart(id.Segment) || clustermap.GetGeneration(id.Segment.Term) > 0 {
			listing.EncodedIDs = id.Append(listing.EncodedIDs)
		}
	}
	return json.Marshal(listing)
}
