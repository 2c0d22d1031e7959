package s3

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"

	"stripeseal/client"
)

const checksumHeaderPrefix = "x-amz-checksum-"

// checksumAlgorithm is an algorithm of the x-amz-checksum headers.
type checksumAlgorithm struct {
	name    string
	header  string
	newHash func() hash.Hash
	// polynomial is 0 unless the algorithm is a CRC.
	polynomial uint64
}

var (
	castagnoliTable    = crc32.MakeTable(crc32.Castagnoli)
	checksumAlgorithms = []checksumAlgorithm{
		{"CRC32", "x-amz-checksum-crc32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
		{"CRC32C", "x-amz-checksum-crc32c", func() hash.Hash { return crc32.New(castagnoliTable) }, crc32.Castagnoli},
		{"CRC64NVME", "x-amz-checksum-crc64nvme", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
		{"MD5", "x-amz-checksum-md5", md5.New, 0},
		{"SHA1", "x-amz-checksum-sha1", sha1.New, 0},
		{"SHA256", "x-amz-checksum-sha256", sha256.New, 0},
		{"SHA512", "x-amz-checksum-sha512", sha512.New, 0},
	}
)

func (a *checksumAlgorithm) compute(data []byte) []byte {
	checksum := a.newHash()
	checksum.Write(data)
	return checksum.Sum(nil)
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
	if checksum, partCount := parseStoredChecksum(attributes); checksum.algorithm != nil {
		r.scratch = appendPartCount(base64.StdEncoding.AppendEncode(r.scratch[:0], attributes.Checksum), partCount)
		r.exchange.Response.Header.SetBytesV(checksum.algorithm.header, r.scratch)
		r.setHeader("x-amz-checksum-type", checksum.kind)
	}
}
