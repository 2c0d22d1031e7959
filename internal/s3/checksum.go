package s3

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"

	"stripeseal/client"
	"stripeseal/internal/wire"
)

const checksumHeaderPrefix = "x-amz-checksum-"

// checksumAlgorithm is an algorithm of the x-amz-checksum headers.
type checksumAlgorithm struct {
	name    string
	header  string
	compute func(data []byte) []byte
}

var checksumAlgorithms = []checksumAlgorithm{
	{"CRC32", "x-amz-checksum-crc32", func(data []byte) []byte { return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)) }},
	{"CRC32C", "x-amz-checksum-crc32c", func(data []byte) []byte { return binary.BigEndian.AppendUint32(nil, wire.Checksum(data)) }},
	{"CRC64NVME", "x-amz-checksum-crc64nvme", func(data []byte) []byte { return binary.BigEndian.AppendUint64(nil, crc64nvme.Checksum(data)) }},
	{"MD5", "x-amz-checksum-md5", func(data []byte) []byte { sum := md5.Sum(data); return sum[:] }},
	{"SHA1", "x-amz-checksum-sha1", func(data []byte) []byte { sum := sha1.Sum(data); return sum[:] }},
	{"SHA256", "x-amz-checksum-sha256", func(data []byte) []byte { sum := sha256.Sum256(data); return sum[:] }},
	{"SHA512", "x-amz-checksum-sha512", func(data []byte) []byte { sum := sha512.Sum512(data); return sum[:] }},
}

// findChecksumAlgorithm ignores the case of name. An unknown name is a 501 error.
func findChecksumAlgorithm(name string) (*checksumAlgorithm, error) {
	for index := range checksumAlgorithms {
		if strings.EqualFold(checksumAlgorithms[index].name, name) {
			return &checksumAlgorithms[index], nil
		}
	}
	return nil, newNotImplemented("the checksum algorithm %q", name)
}

// setChecksumHeaders returns the stored checksum, if there is one that S3 defines.
func (r *request) setChecksumHeaders(attributes *client.Attributes) {
	if attributes.ChecksumAlgorithm == "" {
		return
	}
	if algorithm, err := findChecksumAlgorithm(attributes.ChecksumAlgorithm); err == nil {
		r.scratch = base64.StdEncoding.AppendEncode(r.scratch[:0], attributes.Checksum)
		r.exchange.Response.Header.SetBytesV(algorithm.header, r.scratch)
		r.setHeader("x-amz-checksum-type", "FULL_OBJECT")
	}
}
