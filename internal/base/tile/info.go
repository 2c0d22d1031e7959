package tile

import (
	"crypto/md5"

	"stripeseal/internal/base/wire"
)

// Info is what the index stores about a tile, apart from its location.
type Info struct {
	Size int
	// Checksum is the CRC32C of the content. The writer computes it and the reader verifies it.
	Checksum uint32
	MD5      [md5.Size]byte
	// ModifiedAt is in Unix milliseconds, from the cluster time (package clock).
	ModifiedAt int64
	// Attributes is the encoded content headers and user metadata. Shards do not parse it.
	Attributes []byte
}

// Append appends the encoding of the Info.
func (i *Info) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, i.Size)
	buffer = wire.AppendUint32(buffer, i.Checksum)
	buffer = append(buffer, i.MD5[:]...)
	buffer = wire.AppendUvarint(buffer, i.ModifiedAt)
	return wire.AppendBytes(buffer, i.Attributes)
}

// ReadInfo reads what Info.Append wrote. Attributes aliases the reader's buffer.
func ReadInfo(reader *wire.Reader) Info {
	info := Info{Size: reader.Int(MaxSize), Checksum: reader.Uint32()}
	copy(info.MD5[:], reader.Raw(md5.Size))
	info.ModifiedAt = int64(reader.Uvarint())
	info.Attributes = reader.Raw(reader.Int(MaxAttributesSize))
	return info
}

// LostMD5 is the MD5 of an unreadable tile whose own was lost with its listing table.
var LostMD5 [md5.Size]byte
