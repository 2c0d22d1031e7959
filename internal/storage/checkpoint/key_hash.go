package checkpoint

import (
	"bytes"
	"fmt"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

const (
	// indexKind starts the key of an index record, which continues with a tile.RoutingKey.
	indexKind = 'x'
	// unhashedKind is no kind of record. In a stream it replaces indexKind and the hash of a tile's routing key.
	unhashedKind = 0
	// bucketOffset is where the bucket starts in the key of an index record.
	bucketOffset = 1 + 8
)

// appendUnhashedKey appends key without its hash if appendHashedKey can compute that, and otherwise all of key.
func appendUnhashedKey(buffer, key []byte) []byte {
	if len(key) > bucketOffset && key[0] == indexKind {
		if routingKey, isValid := computeRoutingKey(key[bucketOffset:]); isValid && string(routingKey) == string(key[1:]) {
			return append(append(buffer, unhashedKind), key[bucketOffset:]...)
		}
	}
	return append(buffer, key...)
}

// appendHashedKey is the inverse of appendUnhashedKey.
func appendHashedKey(buffer, stored []byte) ([]byte, error) {
	if len(stored) == 0 || stored[0] != unhashedKind {
		return append(buffer, stored...), nil
	}
	routingKey, isValid := computeRoutingKey(stored[1:])
	if !isValid {
		return nil, fmt.Errorf("a checkpoint has a tile's key without a bucket: %w", wire.ErrMalformed)
	}
	return append(append(buffer, indexKind), routingKey...), nil
}

// computeRoutingKey takes a bucket, a zero byte and a tile's key.
func computeRoutingKey(name []byte) (routingKey tile.RoutingKey, isValid bool) {
	bucket, key, isValid := bytes.Cut(name, []byte{0})
	return tile.NewRoutingKey(string(bucket), string(key)), isValid
}
