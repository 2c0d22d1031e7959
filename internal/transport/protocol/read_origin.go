package protocol

import (
	"context"

	"stripeseal/internal/base/wire"
)

const (
	readOriginVersion = 1

	originFlagBulk      = 1
	originFlagRefusable = 2
)

// ReadOrigin says for whom a read is, so that the leader can queue it fairly. It follows the keys of
// a ReadRequest.
type ReadOrigin struct {
	// AccessKey is the credential of a gateway's caller. The leader accepts it only from a node.
	AccessKey string
	// IsBulk puts the read behind viewports, whatever its keys are.
	IsBulk bool
	// IsRefusable asks for StatusRateLimited beyond the credential's rate, in place of StatusOverloaded.
	IsRefusable bool
}

// Append appends the encoding of the origin.
func (o ReadOrigin) Append(buffer []byte) []byte {
	var flags byte
	if o.IsBulk {
		flags |= originFlagBulk
	}
	if o.IsRefusable {
		flags |= originFlagRefusable
	}
	return wire.AppendBytes(append(buffer, readOriginVersion, flags), o.AccessKey)
}

// DecodeReadOrigin reads what ReadOrigin.Append wrote. It returns the zero value at the end of the request.
func DecodeReadOrigin(reader *wire.Reader) ReadOrigin {
	if reader.Len() == 0 {
		return ReadOrigin{}
	}
	if reader.Byte() != readOriginVersion {
		reader.Fail()
	}
	flags := reader.Byte()
	return ReadOrigin{AccessKey: reader.Text(), IsBulk: flags&originFlagBulk != 0, IsRefusable: flags&originFlagRefusable != 0}
}

type readOriginKey struct{}

// WithReadOrigin returns a context whose reads have the value that origin has when they start.
func WithReadOrigin(ctx context.Context, origin *ReadOrigin) context.Context {
	return context.WithValue(ctx, readOriginKey{}, origin)
}

// GetReadOrigin returns the origin of WithReadOrigin, or the zero value.
func GetReadOrigin(ctx context.Context) ReadOrigin {
	if origin, isSet := ctx.Value(readOriginKey{}).(*ReadOrigin); isSet {
		return *origin
	}
	return ReadOrigin{}
}
