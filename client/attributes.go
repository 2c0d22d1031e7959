package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// The stored form of Attributes is a sequence of fields, in the order of the struct and with the
// metadata sorted by name. Empty fields are left out. Each field starts with a tag byte:
//
//	0x01+i  header i of getHeaderFields, then a text
//	0x08    checksum: its algorithm as a text, then its length and value
//	0x09    metadata: a text for the name and one for the value
//	0x10+i  checksum of commonChecksums[i], then its value
//	0x20+i  metadata named commonMetadataNames[i], then a text
//	0x40+i  commonHeaders[i]
//
// A text starts with the varint 2*length+isPacked. A packed text has two characters of
// packedAlphabet in each byte, low nibble first. The tables are part of the format, and may only
// be appended to. A manifest, with the tag 0xf0, precedes the fields. Higher tags are reserved.
const (
	tagHeader         = 0x01
	tagChecksum       = 0x08
	tagMetadata       = 0x09
	tagCommonChecksum = 0x10
	tagCommonMetadata = 0x20
	tagCommonHeader   = 0x40

	packedAlphabet = "0123456789.-:+TZ"
)

const (
	fieldContentType = iota
	fieldContentEncoding
	headerFieldCount = 6
)

type commonHeader struct {
	field int
	value string
}

type commonChecksum struct {
	algorithm string
	size      int
}

var (
	commonHeaders = []commonHeader{
		{fieldContentType, "image/jpeg"}, {fieldContentType, "image/png"}, {fieldContentType, "image/webp"},
		{fieldContentType, "image/tiff"}, {fieldContentType, "image/jp2"}, {fieldContentType, "image/jxl"},
		{fieldContentType, "image/avif"}, {fieldContentType, "application/octet-stream"},
		{fieldContentType, "binary/octet-stream"}, {fieldContentType, "application/json"},
		{fieldContentType, "application/xml"}, {fieldContentType, "text/xml"}, {fieldContentType, "text/plain"},
		{fieldContentType, "text/plain; charset=utf-8"}, {fieldContentType, "application/dicom"},
		{fieldContentType, "application/x-protobuf"}, {fieldContentType, "application/vnd.mapbox-vector-tile"},
		{fieldContentEncoding, "gzip"}, {fieldContentEncoding, "br"}, {fieldContentEncoding, "zstd"},
	}
	commonChecksums     = []commonChecksum{{"CRC32", 4}, {"CRC32C", 4}, {"CRC64NVME", 8}, {"SHA1", 20}, {"SHA256", 32}}
	commonMetadataNames = []string{"mtime", "atime", "btime", "mode", "uid", "gid", "md5chksum", "s3cmd-attrs", "mc-attrs"}
)

func (a *Attributes) getHeaderFields() [headerFieldCount]*string {
	return [...]*string{&a.ContentType, &a.ContentEncoding, &a.ContentDisposition, &a.ContentLanguage, &a.CacheControl, &a.Expires}
}

// EstimateSize returns about how many bytes the attributes need in memory, or as headers.
func (a *Attributes) EstimateSize() int {
	const metadataOverhead = 64
	size := len(a.ChecksumAlgorithm) + len(a.Checksum)
	for _, value := range a.getHeaderFields() {
		size += len(*value)
	}
	for name, value := range a.Metadata {
		size += len(name) + len(value) + metadataOverhead
	}
	return size
}

func appendAttributes(buffer []byte, attributes *Attributes) []byte {
	for field, value := range attributes.getHeaderFields() {
		if *value == "" {
			continue
		}
		if index := slices.Index(commonHeaders, commonHeader{field, *value}); index >= 0 {
			buffer = append(buffer, byte(tagCommonHeader+index))
		} else {
			buffer = appendText(append(buffer, byte(tagHeader+field)), *value)
		}
	}
	if algorithm, checksum := attributes.ChecksumAlgorithm, attributes.Checksum; algorithm != "" || len(checksum) > 0 {
		if index := slices.Index(commonChecksums, commonChecksum{algorithm, len(checksum)}); index >= 0 {
			buffer = append(append(buffer, byte(tagCommonChecksum+index)), checksum...)
		} else {
			buffer = wire.AppendBytes(appendText(append(buffer, tagChecksum), algorithm), checksum)
		}
	}
	if len(attributes.Metadata) == 0 {
		return buffer
	}
	for _, name := range slices.Sorted(maps.Keys(attributes.Metadata)) {
		if index := slices.Index(commonMetadataNames, name); index >= 0 {
			buffer = append(buffer, byte(tagCommonMetadata+index))
		} else {
			buffer = appendText(append(buffer, tagMetadata), name)
		}
		buffer = appendText(buffer, attributes.Metadata[name])
	}
	return buffer
}

// EncodeAttributes returns the stored form of attributes. Gateways and imports use it.
func EncodeAttributes(attributes *Attributes) []byte { return appendAttributes(nil, attributes) }

// DecodeAttributes is the inverse of EncodeAttributes.
func DecodeAttributes(encoded []byte) (Attributes, error) { return decodeAttributes(encoded) }

func appendText(buffer []byte, text string) []byte {
	if strings.Trim(text, packedAlphabet) != "" {
		return append(wire.AppendUvarint(buffer, 2*len(text)), text...)
	}
	buffer = wire.AppendUvarint(buffer, 2*len(text)+1)
	for index := range len(text) {
		if nibble := byte(strings.IndexByte(packedAlphabet, text[index])); index%2 == 0 {
			buffer = append(buffer, nibble)
		} else {
			buffer[len(buffer)-1] |= nibble << 4
		}
	}
	return buffer
}

func readText(reader *wire.Reader) string {
	header := reader.Int(4*reader.Len() + 1)
	length := header / 2
	if header%2 == 0 {
		return string(reader.Raw(length))
	}
	var text strings.Builder
	text.Grow(length + 1)
	for _, pair := range reader.Raw((length + 1) / 2) {
		text.WriteByte(packedAlphabet[pair&0xf])
		text.WriteByte(packedAlphabet[pair>>4])
	}
	return text.String()[:min(length, text.Len())]
}

// decodeAttributes returns Attributes whose Checksum aliases encoded.
func decodeAttributes(encoded []byte) (Attributes, error) {
	var attributes Attributes
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		switch tag := int(reader.Byte()); {
		case tag >= tagCommonHeader && tag < tagCommonHeader+len(commonHeaders):
			header := commonHeaders[tag-tagCommonHeader]
			*attributes.getHeaderFields()[header.field] = header.value
		case tag >= tagHeader && tag < tagHeader+headerFieldCount:
			*attributes.getHeaderFields()[tag-tagHeader] = readText(reader)
		case tag >= tagCommonChecksum && tag < tagCommonChecksum+len(commonChecksums):
			checksum := commonChecksums[tag-tagCommonChecksum]
			attributes.ChecksumAlgorithm, attributes.Checksum = checksum.algorithm, reader.Raw(checksum.size)
		case tag == tagChecksum:
			attributes.ChecksumAlgorithm, attributes.Checksum = readText(reader), reader.Bytes()
		case tag >= tagCommonMetadata && tag < tagCommonMetadata+len(commonMetadataNames):
			attributes.setMetadata(commonMetadataNames[tag-tagCommonMetadata], readText(reader))
		case tag == tagMetadata:
			attributes.setMetadata(readText(reader), readText(reader))
		default:
			return Attributes{}, newRefusal(ErrUnavailable, fmt.Sprintf("attribute tag %#x needs a newer client", tag))
		}
	}
	if reader.Err() != nil {
		return Attributes{}, newRefusal(ErrUnavailable, "the tile's attributes are truncated")
	}
	return attributes, nil
}

func (a *Attributes) setMetadata(name, value string) {
	if name == tile.FirstWriteName {
		return
	}
	if a.Metadata == nil {
		a.Metadata = map[string]string{}
	}
	a.Metadata[name] = value
}
