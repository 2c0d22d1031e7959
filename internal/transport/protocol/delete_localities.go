package protocol

import "stripeseal/internal/base/wire"

// MaxDeletedLocalityCount limits the locality prefixes of a DeleteLocalitiesRequest.
const MaxDeletedLocalityCount = 1024

// DeleteLocalitiesRequest is a DeletePrefixRequest for many small localities that start in one shard.
type DeleteLocalitiesRequest struct {
	ID               RequestID
	Fence            Fence
	Bucket           string
	Prefix           string
	LocalityPrefixes []string
	ModifiedBefore   int64
}

// Encode returns the request's slices.
func (r *DeleteLocalitiesRequest) Encode() [][]byte {
	buffer := wire.AppendBytes(r.Fence.Append(append([]byte(nil), r.ID[:]...)), r.Bucket)
	buffer = appendKeys(wire.AppendBytes(buffer, r.Prefix), r.LocalityPrefixes)
	return [][]byte{wire.AppendUvarint(buffer, r.ModifiedBefore)}
}

// Decode reads what Encode wrote.
func (r *DeleteLocalitiesRequest) Decode(reader *wire.Reader) {
	copy(r.ID[:], reader.Raw(len(r.ID)))
	r.Fence, r.Bucket, r.Prefix = ReadFence(reader), reader.Text(), reader.Text()
	r.LocalityPrefixes = readKeys(reader, MaxDeletedLocalityCount)
	r.ModifiedBefore = int64(reader.Uvarint())
}

// DeleteLocalitiesResponse covers the first VisitedCount localities. The sender repeats the others.
type DeleteLocalitiesResponse struct {
	DeletedCount int
	VisitedCount int
	// Skipped is the indexes of the visited localities that need a DeletePrefixRequest of their own.
	Skipped []int
	// OldestKeptAt is as in DeletePrefixResponse, for the other visited localities.
	OldestKeptAt int64
}

// Encode returns the response's slices.
func (r *DeleteLocalitiesResponse) Encode() [][]byte {
	buffer := wire.AppendUvarint(wire.AppendUvarint(nil, r.DeletedCount), r.VisitedCount)
	buffer = wire.AppendUvarint(buffer, len(r.Skipped))
	for _, index := range r.Skipped {
		buffer = wire.AppendUvarint(buffer, index)
	}
	return [][]byte{wire.AppendUvarint(buffer, r.OldestKeptAt)}
}

// Decode reads what Encode wrote.
func (r *DeleteLocalitiesResponse) Decode(reader *wire.Reader) {
	r.DeletedCount, r.VisitedCount = reader.Int(MaxMutationCount), reader.Int(MaxDeletedLocalityCount)
	r.Skipped = make([]int, reader.Int(r.VisitedCount))
	for position := range r.Skipped {
		r.Skipped[position] = reader.Int(r.VisitedCount - 1)
	}
	r.OldestKeptAt = int64(reader.Uvarint())
}
