package s3

import (
	"archive/tar"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"stripeseal/client"
	"stripeseal/internal/wire"
)

const (
	tarBlockSize = 512
	// memberOverhead is the two headers, the PAX records and the padding of a typical member.
	memberOverhead = 4 * tarBlockSize

	// GNU tar warns about PAX records other than extended attributes. checksumRecord sorts first, so
	// a reader finds it at a fixed offset.
	checksumRecord     = "SCHILY.xattr.user.crc32c"
	headerRecordPrefix = "SCHILY.xattr.user.s3."
)

// memberBuffer is consecutive tar members, each with a PAX header.
type memberBuffer struct {
	bytes.Buffer
	// lastOffset is where the last member starts.
	lastOffset int
	records    map[string]string
}

func (b *memberBuffer) reset(expectedSize int) {
	b.Reset()
	b.Grow(expectedSize)
}

func (b *memberBuffer) addMember(info *client.Info, data []byte) error {
	b.setRecords(info, data)
	header := tar.Header{
		Typeflag: tar.TypeReg, Name: info.Key, Size: int64(len(data)), Mode: 0o644,
		ModTime: info.ModifiedAt.Truncate(time.Second), PAXRecords: b.records, Format: tar.FormatPAX,
	}
	isDirectory := strings.HasSuffix(info.Key, "/")
	// GNU tar would parse the content of a directory as further members.
	if isDirectory && len(data) > 0 || strings.Contains(info.Key, "\x00") {
		return newBadRequest("InvalidArgument", "tar cannot hold a name with a NUL, or content under a name that ends with a slash")
	}
	if isDirectory {
		header.Typeflag, header.Mode = tar.TypeDir, 0o755
	}
	b.lastOffset = b.Len()
	writer := tar.NewWriter(&b.Buffer)
	if err := writer.WriteHeader(&header); err != nil {
		return err
	}
	if _, err := writer.Write(data); err != nil {
		return err
	}
	return writer.Flush()
}

// setRecords stores the headers that a GetObject of the tile would return.
func (b *memberBuffer) setRecords(info *client.Info, data []byte) {
	if b.records == nil {
		b.records = map[string]string{}
	}
	clear(b.records)
	b.records[checksumRecord] = hex.EncodeToString(binary.BigEndian.AppendUint32(nil, wire.Checksum(data)))
	attributes := &info.Attributes
	for _, record := range [...]struct{ name, value string }{
		{headerRecordPrefix + "etag", hex.EncodeToString(info.MD5[:])},
		{headerRecordPrefix + "content-type", attributes.ContentType},
		{headerRecordPrefix + "content-encoding", attributes.ContentEncoding},
		{headerRecordPrefix + "content-disposition", attributes.ContentDisposition},
		{headerRecordPrefix + "content-language", attributes.ContentLanguage},
		{headerRecordPrefix + "cache-control", attributes.CacheControl},
		{headerRecordPrefix + "expires", attributes.Expires},
	} {
		if record.value != "" {
			b.records[record.name] = record.value
		}
	}
	for name, value := range attributes.Metadata {
		if httpguts.ValidHeaderFieldName(name) {
			b.records[headerRecordPrefix+metadataPrefix+name] = value
		}
	}
	if attributes.ChecksumAlgorithm == "" {
		return
	}
	if algorithm, err := findChecksumAlgorithm(attributes.ChecksumAlgorithm); err == nil {
		b.records[headerRecordPrefix+algorithm.header] = base64.StdEncoding.EncodeToString(attributes.Checksum)
	}
}
