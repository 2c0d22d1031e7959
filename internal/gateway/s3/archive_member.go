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
	"stripeseal/internal/base/wire"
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
	members []memberExtent
	records map[string]string
}

// memberExtent is the offsets of a member in a memberBuffer. Its headers precede the content, and its padding follows.
type memberExtent struct {
	start, contentStart, contentEnd, end int
	// largeObject is set if the buffer has only the headers.
	largeObject *client.Info
}

func (b *memberBuffer) reset(expectedSize int) {
	b.Reset()
	b.Grow(expectedSize)
	b.members = b.members[:0]
}

// addMember takes no data for a large object. Its member has no checksumRecord, which would have to precede the content.
func (b *memberBuffer) addMember(info *client.Info, data []byte) error {
	isLarge := len(data) < info.Size
	b.setRecords(info)
	if !isLarge {
		b.records[checksumRecord] = hex.EncodeToString(binary.BigEndian.AppendUint32(nil, wire.Checksum(data)))
	}
	header := tar.Header{
		Typeflag: tar.TypeReg, Name: info.Key, Size: int64(info.Size), Mode: 0o644,
		ModTime: info.ModifiedAt.Truncate(time.Second), PAXRecords: b.records, Format: tar.FormatPAX,
	}
	isDirectory := strings.HasSuffix(info.Key, "/")
	// GNU tar would parse the content of a directory as further members.
	if isDirectory && info.Size > 0 || strings.Contains(info.Key, "\x00") {
		return newBadRequest("InvalidArgument", "tar cannot hold a name with a NUL, or content under a name that ends with a slash")
	}
	if isDirectory {
		header.Typeflag, header.Mode = tar.TypeDir, 0o755
	}
	start := b.Len()
	writer := tar.NewWriter(&b.Buffer)
	if err := writer.WriteHeader(&header); err != nil {
		return err
	}
	contentEnd := b.Len() + len(data)
	b.members = append(b.members, memberExtent{start: start, contentStart: b.Len(), contentEnd: contentEnd, end: contentEnd + getPaddingSize(len(data))})
	if isLarge {
		b.members[len(b.members)-1].largeObject = new(*info)
		return nil
	}
	if _, err := writer.Write(data); err != nil {
		return err
	}
	return writer.Flush()
}

func getPaddingSize(contentSize int) int { return -contentSize & (tarBlockSize - 1) }

// setRecords stores the headers that a GetObject of the tile would return.
func (b *memberBuffer) setRecords(info *client.Info) {
	if b.records == nil {
		b.records = map[string]string{}
	}
	clear(b.records)
	attributes := &info.Attributes
	for _, record := range [...]struct{ name, value string }{
		{headerRecordPrefix + "etag", string(appendPartCount(hex.AppendEncode(nil, info.MD5[:]), info.GetPartCount()))},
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
	hasOmission := false
	for name, value := range attributes.Metadata {
		if httpguts.ValidHeaderFieldName(name) {
			b.records[headerRecordPrefix+metadataPrefix+name] = value
		} else {
			hasOmission = true
		}
	}
	if checksum, partCount := parseStoredChecksum(attributes); checksum.algorithm != nil {
		b.records[headerRecordPrefix+checksum.algorithm.header] = string(appendPartCount(base64.StdEncoding.AppendEncode(nil, attributes.Checksum), partCount))
	} else if attributes.ChecksumAlgorithm != "" || len(attributes.Checksum) > 0 {
		hasOmission = true
	}
	if hasOmission {
		b.records[headerRecordPrefix+exactAttributesHeader] = formatExactAttributes(attributes)
	}
}
