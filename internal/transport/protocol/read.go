package protocol

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

const (
	// MaxReadCount limits the keys of one ReadRequest.
	MaxReadCount = 4096
	// MaxReadBytes limits the contents of one ReadResponse.
	MaxReadBytes = 8 << 20
)

// ReadRequest reads tiles of one shard.
type ReadRequest struct {
	Bucket string
	// IsInfoOnly leaves out the contents.
	IsInfoOnly bool
	Keys       []string
	Origin     ReadOrigin
}

// Encode returns the request's slices.
func (r *ReadRequest) Encode() [][]byte {
	buffer := wire.AppendBool(wire.AppendBytes(make([]byte, 0, 128+16*len(r.Keys)), r.Bucket), r.IsInfoOnly)
	buffer = appendKeys(buffer, r.Keys)
	if r.Origin != (ReadOrigin{}) {
		buffer = r.Origin.Append(buffer)
	}
	return [][]byte{buffer}
}

// Decode reads what Encode wrote.
func (r *ReadRequest) Decode(reader *wire.Reader) {
	r.Bucket, r.IsInfoOnly, r.Keys = reader.Text(), reader.Bool(), readKeys(reader, MaxReadCount)
	r.Origin = DecodeReadOrigin(reader)
}

func appendKeys(buffer []byte, keys []string) []byte {
	buffer = wire.AppendUvarint(buffer, len(keys))
	previous := ""
	for _, key := range keys {
		buffer, previous = wire.AppendKey(buffer, previous, key), key
	}
	return buffer
}

func readKeys(reader *wire.Reader, maxCount int) []string {
	keys := make([]string, reader.Int(min(maxCount, reader.Len())))
	previous := ""
	for index := range keys {
		if previous = reader.Key(previous); len(previous) > tile.MaxStoredKeyLength {
			reader.Fail()
			return nil
		}
		keys[index] = previous
	}
	return keys
}

// ReadResult is the result for one key. Info and Data are set only with OutcomeOK.
type ReadResult struct {
	Outcome Outcome
	Info    tile.Info
	Data    []byte
}

// ReadResponse has one result for each key of a ReadRequest.
type ReadResponse struct {
	IsInfoOnly bool
	Results    []ReadResult
}

// Encode returns the response's slices, which alias the results' Data.
func (r *ReadResponse) Encode() [][]byte {
	return r.AppendParts(nil, nil)
}

// AppendParts appends the response's slices to parts. The first of them extends buffer.
func (r *ReadResponse) AppendParts(parts [][]byte, buffer []byte) [][]byte {
	first := len(parts)
	parts, buffer = slices.Grow(parts, 1+len(r.Results)), slices.Grow(buffer, 8+48*len(r.Results))
	parts, buffer = append(parts, nil), wire.AppendUvarint(wire.AppendBool(buffer, r.IsInfoOnly), len(r.Results))
	for index := range r.Results {
		result := &r.Results[index]
		if buffer = append(buffer, byte(result.Outcome)); result.Outcome == OutcomeOK {
			buffer = result.Info.Append(buffer)
			parts = append(parts, result.Data)
		}
	}
	parts[first] = buffer
	return parts
}

// Decode reads what Encode wrote.
func (r *ReadResponse) Decode(reader *wire.Reader) {
	r.IsInfoOnly = reader.Bool()
	r.Results = make([]ReadResult, reader.Int(min(MaxReadCount, reader.Len())))
	for index := range r.Results {
		result := &r.Results[index]
		if result.Outcome = Outcome(reader.Byte()); result.Outcome == OutcomeOK {
			result.Info = tile.ReadInfo(reader)
		}
	}
	for index := range r.Results {
		if result := &r.Results[index]; result.Outcome == OutcomeOK && !r.IsInfoOnly {
			result.Data = reader.Raw(result.Info.Size)
		}
	}
}
