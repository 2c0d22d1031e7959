package shard

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// If the response to a slice of a prefix delete is lost, the delete must continue after the slice's end, or it could
// delete a key for the second time. The slice's result therefore has its response, except for the count.

// errUnknownSliceEnd makes the outcome of the call unknown to a sender that has lost a response.
var errUnknownSliceEnd = protocol.NewError(protocol.StatusFenceExpired,
	"a response of the prefix delete was lost, and without feature level 3 a restarted leader cannot continue after it")

// cryptSliceEnd encrypts or decrypts encoded. A response names a key, which must not outlast a purge in the result log.
// That log has only a hash of the random id, so the key is readable only with a repeated request.
func cryptSliceEnd(id protocol.RequestID, encoded []byte) []byte {
	block, _ := aes.NewCipher(id[:]) // Fails only for another key length.
	result := make([]byte, len(encoded))
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(result, encoded)
	return result
}

// encodeSliceEnd returns the state.WriteOperation.SliceEnd of the request with id.
func encodeSliceEnd(id protocol.RequestID, response codec.Encodable) []byte {
	return cryptSliceEnd(id, slices.Concat(response.Encode()...))
}

// decodeSliceEnd passes the argument of encodeSliceEnd to decode.
func decodeSliceEnd(id protocol.RequestID, result state.WriteResult, decode func(*wire.Reader)) error {
	reader := wire.NewReader(cryptSliceEnd(id, result.SliceEnd))
	if decode(reader); reader.Err() != nil {
		return errUnknownSliceEnd
	}
	return nil
}
