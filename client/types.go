package client

import (
	"crypto/md5"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/cluster/router"
)

// Every error of a Client matches one of these with errors.Is, or is the error of the context.
var (
	// ErrNotFound means that the tile does not exist.
	ErrNotFound = errors.New("tile not found")
	// ErrNoSuchBucket means that the bucket does not exist.
	ErrNoSuchBucket = errors.New("bucket not found")
	// ErrBucketExists means that CreateBucket found the bucket.
	ErrBucketExists = errors.New("bucket already exists")
	// ErrBucketNotEmpty means that DeleteBucket found a tile.
	ErrBucketNotEmpty = errors.New("bucket is not empty")
	// ErrConditionFailed means that a write's Condition did not hold. It had no effect.
	ErrConditionFailed = errors.New("condition failed")
	// ErrInvalid means that an argument is malformed or exceeds a limit. It had no effect.
	ErrInvalid = errors.New("invalid argument")
	// ErrTooLarge means that a tile or an object exceeds the cluster's limit. It also matches ErrInvalid.
	ErrTooLarge = errors.New("tile is too large")
	// ErrLargeObject means that Get or GetBatch found a large object. Its Info is returned, for OpenRange.
	// It also matches ErrInvalid.
	ErrLargeObject = errors.New("the object is too large for one response")
	// ErrChanged means that an object was replaced or deleted while it was read. It also matches ErrUnavailable.
	ErrChanged = errors.New("the object was replaced or deleted during the read")
	// ErrNoSuchUpload means that a multipart upload does not exist, or is completed or aborted.
	ErrNoSuchUpload = errors.New("multipart upload not found")
	// ErrPartTooSmall means that a part other than the last is below MinPartSize. It also matches ErrInvalid.
	ErrPartTooSmall = errors.New("part is too small")
	// ErrPartLost means that content of a part is gone, as after a forced recovery. It also matches ErrInvalid.
	ErrPartLost = errors.New("a part must be uploaded again")
	// ErrDenied means that the credential is wrong or its scope excludes the request.
	ErrDenied = errors.New("access denied")
	// ErrRefused means that the cluster cannot serve the request now. A refused write has no
	// effect. The error also matches ErrFull, ErrOverloaded or ErrUnavailable.
	ErrRefused = errors.New("request refused")
	// ErrFull means that the cluster has no space for the write.
	ErrFull = errors.New("cluster is full")
	// ErrOverloaded means that disks or queues are saturated.
	ErrOverloaded = errors.New("cluster is overloaded")
	// ErrRateLimited means that the credential has exceeded its read rate. It also matches ErrOverloaded.
	ErrRateLimited = fmt.Errorf("%w for this credential", ErrOverloaded)
	// ErrUnavailable means that too few nodes are reachable.
	ErrUnavailable = errors.New("too few nodes are reachable")
	// ErrUnknownOutcome means that a write may have been applied. It can never replace the effect
	// of a write that starts after this error.
	ErrUnknownOutcome = router.ErrUnknownOutcome
)

// IsTransient reports whether a later attempt may succeed: err is ErrOverloaded, ErrUnavailable or
// ErrUnknownOutcome. After the last, the failed write may have been applied.
func IsTransient(err error) bool {
	return errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrUnknownOutcome)
}

// Attributes are the content headers and user metadata that are stored with a tile.
type Attributes struct {
	ContentType        string
	ContentEncoding    string
	ContentDisposition string
	ContentLanguage    string
	CacheControl       string
	Expires            string
	// ChecksumAlgorithm names an additional checksum, such as "CRC32", and Checksum is its raw
	// value. They are stored as given.
	ChecksumAlgorithm string
	Checksum          []byte
	Metadata          map[string]string
}

// Info describes a stored tile.
type Info struct {
	Key  string
	Size int
	// MD5 is that of the content, or of the MD5s of its parts if GetPartCount is not 0.
	MD5        [md5.Size]byte
	ModifiedAt time.Time
	Attributes Attributes

	manifest *manifest
}

// IsLarge reports whether the content needs OpenRange or OpenObject.
func (i *Info) IsLarge() bool { return i.manifest.hasPieces() }

// GetPartCount returns the number of parts of the multipart upload that wrote the object, or 0.
func (i *Info) GetPartCount() int {
	if i.manifest == nil {
		return 0
	}
	return i.manifest.partCount
}

// IsFromUpload reports whether the multipart upload uploadID wrote the object.
func (i *Info) IsFromUpload(uploadID string) bool {
	return i.manifest != nil && i.manifest.uploadID == uploadID
}

func (i *Info) setManifest(stored *manifest) {
	i.manifest = stored
	if stored.hasPieces() {
		i.Size = stored.getSize()
	}
}

// Condition is a precondition of a write. The zero value always holds.
type Condition struct {
	// IfAbsent requires that the tile does not exist.
	IfAbsent bool
	// IfMD5 requires that the tile exists and has this MD5.
	IfMD5 *[md5.Size]byte
	// IfSlideVersion, unless empty, requires that the slide of a marker still has this SlideState.Version. Such a marker
	// follows the other tiles of its batch.
	IfSlideVersion string
}

// Tile is one tile to write.
type Tile struct {
	Key string
	// Data must stay unmodified until the call returns, and permanently after ErrUnknownOutcome or
	// an error of the context.
	Data       []byte
	Attributes Attributes
	Condition  Condition
	// MD5 is the MD5 of Data, if the caller has already computed it.
	MD5 *[md5.Size]byte
	// ModifiedAt, unless zero, is stored in place of the time of the write, if it is earlier. Lifecycle
	// rules count from it, so it needs the verb import or admin on the key. A bucket with a retention ignores it.
	ModifiedAt time.Time
	// CompletesNoSlide stores a marker, and makes its slide incomplete. Before feature level 4, the put fails with an
	// error that matches errors.ErrUnsupported.
	CompletesNoSlide bool

	manifest *manifest
}

// Result is the outcome for one key of a batch.
type Result struct {
	Info Info
	// Data is the verified content, for a read.
	Data []byte
	Err  error

	// isUnchanged means that a put has found its content stored already, and has kept that.
	isUnchanged bool
}

// ListOptions selects one page of a listing.
type ListOptions struct {
	Prefix string
	// Delimiter, if not empty, folds the keys that contain it after Prefix into CommonPrefixes.
	Delimiter string
	// StartAfter skips the keys and common prefixes up to and including it.
	StartAfter string
	// Limit is the most tiles and common prefixes together. Zero means 1000.
	Limit int
}

// ListPage is one page of a listing, in byte order.
type ListPage struct {
	Tiles          []Info
	CommonPrefixes []string
	// NextStartAfter is the StartAfter of the next page, or empty after the last page.
	NextStartAfter string
}
