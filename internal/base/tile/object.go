package tile

import (
	"encoding/hex"
	"slices"
	"strings"

	"stripeseal/internal/base/wire"
)

// MaxObjectSize is the limit of a large object.
const MaxObjectSize = 1 << 40

// A large object is an empty tile whose attributes start with a manifest. Its content is tiles of an
// internal bucket, which no listing of its own bucket shows. The keys there start with
//
//	the object's key, NUL, the upload ID, 0xff
//
// An object's key is valid UTF-8, so it has no 0xff.
//
// The slash in the name of an internal bucket keeps S3 requests out of it, and the colons a
// BUCKET/PREFIX that is mistaken for a bucket name.
const (
	// UploadsSuffix names the internal bucket that has one record for each open upload.
	UploadsSuffix = "/::uploads"
	// PiecesSuffix names the internal bucket that has the contents of uploads and large objects.
	PiecesSuffix = "/::pieces"

	// AuditBucket holds the audit log. Only nodes write to it.
	AuditBucket = "/::audit"

	// UploadIDLength is the length of an upload ID, in hexadecimal digits.
	UploadIDLength = 32
	// UploadKeySeparator follows the object's key in an upload key.
	UploadKeySeparator = "\x00"
	// UploadKeyEnd is the last byte of an upload key.
	UploadKeyEnd = "\xff"
	// MaxStoredKeyLength is the limit of a key in an internal bucket.
	MaxStoredKeyLength = MaxKeyLength + 96

	manifestTag = 0xf0
)

// IsInAuditLog reports whether k is the key of a tile of AuditBucket.
func (k RoutingKey) IsInAuditLog() bool {
	return strings.HasPrefix(string(k[hashLength:]), AuditBucket+tileSeparator)
}

// GetOwnerBucket returns the bucket that an internal bucket belongs to, and any other one unchanged.
func GetOwnerBucket(bucket string) string {
	if owner, isUploads := strings.CutSuffix(bucket, UploadsSuffix); isUploads {
		return owner
	}
	return strings.TrimSuffix(bucket, PiecesSuffix)
}

// IsInternalBucket reports whether bucket holds the uploads or the pieces of another one.
func IsInternalBucket(bucket string) bool { return len(GetOwnerBucket(bucket)) < len(bucket) }

// GetMaxKeyLength returns the limit of a key in bucket.
func GetMaxKeyLength(bucket string) int {
	if IsInternalBucket(bucket) {
		return MaxStoredKeyLength
	}
	return MaxKeyLength
}

// NewUploadKey returns the start of all keys of an upload.
func NewUploadKey(key, uploadID string) string {
	return key + UploadKeySeparator + uploadID + UploadKeyEnd
}

// ParseUploadKey returns the object's key and the upload ID of a key in an internal bucket.
func ParseUploadKey(internalKey string) (key, uploadID string, isValid bool) {
	end := strings.Index(internalKey, UploadKeyEnd)
	if end <= UploadIDLength+1 || internalKey[end-UploadIDLength-1] != 0 {
		return "", "", false
	}
	return internalKey[:end-UploadIDLength-1], internalKey[end-UploadIDLength : end], true
}

// AppendManifest starts encoded attributes with manifest, of which shards read only the size.
func AppendManifest(buffer, manifest []byte) []byte {
	return wire.AppendBytes(append(buffer, manifestTag), manifest)
}

// SplitManifest returns the manifest of encoded attributes, or nil, and the attributes after it.
func SplitManifest(attributes []byte) (manifest, rest []byte) {
	if len(attributes) == 0 || attributes[0] != manifestTag {
		return nil, attributes
	}
	reader := wire.NewReader(attributes[1:])
	manifest = reader.Bytes()
	if reader.Err() != nil {
		return nil, attributes
	}
	return manifest, reader.Rest()
}

// GetObjectSize returns Size, or the size of a large object. A manifest of version 1 starts with the upload's
// ID, the number of parts, and the offsets at which the pages of parts end.
func (i *Info) GetObjectSize() int {
	manifest, _ := SplitManifest(i.Attributes)
	if manifest == nil {
		return i.Size
	}
	reader, size := wire.NewReader(manifest), i.Size
	reader.Raw(1 + UploadIDLength/2)
	reader.Uvarint()
	for range reader.Count() {
		size = reader.Int(MaxObjectSize)
	}
	return size
}

// GetUploadID returns the ID in a manifest, or "" if it has none.
func GetUploadID(manifest []byte) string {
	if len(manifest) <= UploadIDLength/2 {
		return ""
	}
	return hex.EncodeToString(manifest[1:][:UploadIDLength/2])
}

// ReplaceAttributes returns replacement, preceded by the manifest of current if that has one.
func ReplaceAttributes(current, replacement []byte) []byte {
	manifest, rest := SplitManifest(current)
	if manifest == nil {
		return replacement
	}
	return slices.Concat(current[:len(current)-len(rest)], replacement)
}

// RemovedManifest is the manifest of a tile that has been deleted or overwritten.
type RemovedManifest struct {
	Key      RoutingKey
	Manifest []byte
}
