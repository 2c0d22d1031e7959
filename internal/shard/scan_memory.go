package shard

import (
	"context"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/transport/protocol"
)

const (
	// scanMemorySize bounds the worst case of the scans that a node serves at a time.
	scanMemorySize = 512 << 20
	// maxScanItemMemory covers an item and its encoding.
	maxScanItemMemory = 2 * (tile.MaxStoredKeyLength + tile.MaxAttributesSize)
	// maxCatalogScanCount bounds the scans of the catalog that a node runs at a time. Every listing of a bucket may
	// start at one shard, and thousands of runnable scans would delay its node's heartbeats.
	maxCatalogScanCount = 8
)

var errScanMemory = protocol.NewError(protocol.StatusOverloaded, "too many listings are running")

// encodedResponse is a response that has been encoded already.
type encodedResponse [][]byte

// Encode implements codec.Encodable.
func (r encodedResponse) Encode() [][]byte { return r }

// scanWithinMemory serves rpc.MethodScan. It reserves memory until the response is encoded.
func (r *tileReader) scanWithinMemory(sender caller, request *protocol.ScanRequest) (codec.Encodable, error) {
	if request.Upload.Kind != 0 {
		return r.answerUploadQuery(sender, request.Bucket, request.Upload)
	}
	size := int64(min(request.Limit*len(request.Selections), protocol.MaxScanCount)) * maxScanItemMemory
	if size <= unmeteredReadBytes {
		return r.scan(sender, request)
	}
	if !r.service.scanMemory.Acquire(context.Background(), size, readAdmissionTimeout) {
		return nil, errScanMemory
	}
	defer r.service.scanMemory.Release(size)
	response, err := r.scan(sender, request)
	if err != nil {
		return nil, err
	}
	return encodedResponse(response.Encode()), nil
}
