package client

import (
	"encoding/hex"
	"fmt"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// The tiles of an upload in the pieces bucket are in groups, whose keys are
//
//	upload key, "/", group, "-", index
//
// A group is one attempt to write a part, the pages of one part table, or the part records. Only the
// part records are ever overwritten. See journal/decisions/large-objects.md.
const (
	manifestVersion = 1
	groupIDSize     = 8
	groupEnd        = "-"
	partRecordGroup = tile.PartRecordGroup
	// tablePageSize is the number of parts whose extents fit the attributes of one tile.
	tablePageSize = 512
	// recordField is the metadata name under which an empty tile holds a record. Records thus never
	// count as live bytes.
	recordField = "r"
)

// manifest is stored in the attributes of an object that an upload has created, and in those of the
// upload's record.
type manifest struct {
	uploadID string
	// partCount is 0 unless the upload was a multipart upload.
	partCount int
	// pageEnds is the offset at which the parts of each page of the table end. It is empty if the tile
	// itself has the content, and so are the fields after it.
	pageEnds  []int
	table     string
	pieceSize int
}

func (m *manifest) hasPieces() bool { return m != nil && len(m.pageEnds) > 0 }

func (m *manifest) getSize() int { return m.pageEnds[len(m.pageEnds)-1] }

// appendTo appends nothing for a nil manifest.
func (m *manifest) appendTo(attributes []byte) []byte {
	if m == nil {
		return attributes
	}
	buffer := wire.AppendUvarint(appendID([]byte{manifestVersion}, m.uploadID), m.partCount)
	buffer = wire.AppendUvarint(buffer, len(m.pageEnds))
	for _, end := range m.pageEnds {
		buffer = wire.AppendUvarint(buffer, end)
	}
	if m.hasPieces() {
		buffer = wire.AppendUvarint(appendID(buffer, m.table), m.pieceSize)
	}
	return tile.AppendManifest(attributes, buffer)
}

// decodeManifest returns nil for no bytes.
func decodeManifest(encoded []byte) (*manifest, error) {
	if encoded == nil {
		return nil, nil
	}
	reader := wire.NewReader(encoded)
	if version := reader.Byte(); version != manifestVersion {
		return nil, newRefusal(ErrUnavailable, fmt.Sprintf("manifest version %d needs a newer client", version))
	}
	decoded := &manifest{uploadID: readID(reader, tile.UploadIDLength/2), partCount: reader.Int(MaxPartCount)}
	for range reader.Count() {
		decoded.pageEnds = append(decoded.pageEnds, reader.Int(MaxObjectSize))
	}
	if decoded.hasPieces() {
		decoded.table = readID(reader, groupIDSize)
		decoded.pieceSize = reader.Int(tile.MaxSize)
	}
	if reader.Err() != nil || decoded.hasPieces() && decoded.pieceSize == 0 {
		return nil, newMalformedRecordError("manifest")
	}
	return decoded, nil
}

func newMalformedRecordError(name string) error {
	return newRefusal(ErrUnavailable, "the object's "+name+" is malformed, or needs a newer client")
}

func appendID(buffer []byte, id string) []byte {
	buffer, _ = hex.AppendDecode(buffer, []byte(id)) // Every ID is generated or validated as hexadecimal.
	return buffer
}

func readID(reader *wire.Reader, size int) string { return hex.EncodeToString(reader.Raw(size)) }

// extent is the pieces of one part.
type extent struct {
	group string
	size  int
}

func newExtentAttributes(extents []extent) Attributes {
	buffer := []byte{manifestVersion}
	for _, part := range extents {
		buffer = wire.AppendUvarint(appendID(buffer, part.group), part.size)
	}
	return Attributes{Metadata: map[string]string{recordField: string(buffer)}}
}

// decodeExtents returns at least one extent.
func decodeExtents(attributes *Attributes) ([]extent, error) {
	reader := wire.NewReader([]byte(attributes.Metadata[recordField]))
	version := reader.Byte()
	var extents []extent
	for reader.Len() > 0 {
		extents = append(extents, extent{group: readID(reader, groupIDSize), size: reader.Int(MaxObjectSize)})
	}
	if version != manifestVersion || reader.Err() != nil || len(extents) == 0 {
		return nil, newMalformedRecordError("part table")
	}
	return extents, nil
}

// uploadRef names an upload, whether it is open or not.
type uploadRef struct{ bucket, key, id string }

func (u uploadRef) getRecordBucket() string { return u.bucket + tile.UploadsSuffix }

func (u uploadRef) getRecordKey() string { return tile.NewUploadKey(u.key, u.id) }

func (u uploadRef) getPieceBucket() string { return u.bucket + tile.PiecesSuffix }

func (u uploadRef) getDirectory() string { return u.getRecordKey() + "/" }

func (u uploadRef) getGroupPrefix(group string) string { return u.getDirectory() + group + groupEnd }

func (u uploadRef) getPieceKey(group string, index int) string {
	return fmt.Sprintf("%s%08d", u.getGroupPrefix(group), index)
}
