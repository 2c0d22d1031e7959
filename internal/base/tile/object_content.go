package tile

import "strings"

// PartRecordGroup follows the upload key and a slash in the keys of the records of uploaded parts.
const PartRecordGroup = "parts"

// IsObjectContent reports whether a large object may depend on the key of an internal bucket. It never
// depends on the record of an upload or of a part.
func IsObjectContent(bucket, internalKey string) bool {
	_, rest, _ := strings.Cut(internalKey, UploadKeyEnd)
	return strings.HasSuffix(bucket, PiecesSuffix) && !strings.HasPrefix(rest, "/"+PartRecordGroup)
}
