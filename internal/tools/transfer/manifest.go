package transfer

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"unicode/utf8"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/sourcefile"
)

const (
	// manifestName is the file that describes the other files of its directory, one JSON record on
	// each line. A file's last record applies. See docs/internals/formats.md.
	manifestName    = sourcefile.ReservedPrefix + "manifest"
	manifestVersion = 1
	byteOrderMark   = "\uFEFF"
)

var errContentChanged = errors.New("the file has changed since its export")

// manifestRecord is what a file cannot hold of its tile.
type manifestRecord struct {
	Version int    `json:"version"`
	File    string `json:"file"`
	// Key is set for an escaped file. It is relative to the directory, and empty for its marker.
	Key *string `json:"key,omitempty"`

	ContentType        string            `json:"content_type,omitempty"`
	ContentEncoding    string            `json:"content_encoding,omitempty"`
	ContentDisposition string            `json:"content_disposition,omitempty"`
	ContentLanguage    string            `json:"content_language,omitempty"`
	CacheControl       string            `json:"cache_control,omitempty"`
	Expires            string            `json:"expires,omitempty"`
	Metadata           map[string]string `json:"metadata,omitempty"`
	ChecksumAlgorithm  string            `json:"checksum_algorithm,omitempty"`
	Checksum           []byte            `json:"checksum,omitempty"`
	// MD5 is the digest in the ETag that Checksum belongs to.
	MD5 string `json:"md5,omitempty"`
	// FileMD5 is the digest of the file, which differs from MD5 for a multipart object. Earlier releases omit it.
	FileMD5 string `json:"file_md5,omitempty"`
	// CompletesNoSlide is set for the marker of a slide that was not complete. Earlier releases ignore it.
	CompletesNoSlide bool `json:"completes_no_slide,omitempty"`
	// TileCount, unless 0, is that of a marker's complete slide.
	TileCount int64 `json:"tile_count,omitempty"`
	// ImagePartCount, unless 0, is the exported descriptor of that slide, or the tiles in its named directories.
	ImagePartCount int64 `json:"image_part_count,omitempty"`
}

func newManifestRecord(file exportedFile, info *client.Info, fileMD5 [md5.Size]byte) manifestRecord {
	source := &info.Attributes
	record := manifestRecord{
		Version: manifestVersion, File: file.name, Key: file.relativeKey, FileMD5: hex.EncodeToString(fileMD5[:]),
		ContentType: source.ContentType, ContentEncoding: source.ContentEncoding, ContentDisposition: source.ContentDisposition,
		ContentLanguage: source.ContentLanguage, CacheControl: source.CacheControl, Expires: source.Expires,
		Metadata: source.Metadata, ChecksumAlgorithm: source.ChecksumAlgorithm, Checksum: source.Checksum,
	}
	if len(source.Checksum) > 0 {
		record.MD5 = hex.EncodeToString(info.MD5[:])
	}
	return record
}

// impliedExtensions have the same content type in every release, so their files need no record.
var impliedExtensions = []string{
	"", ".avif", ".dcm", ".dzi", ".jp2", ".jpeg", ".jpg", ".json", ".jxl", ".png", ".tif", ".tiff", ".webp",
	".zarray", ".zattrs", ".zgroup",
}

// isImplied reports whether an import by any release gives the same tile without the record.
func (r manifestRecord) isImplied() bool {
	implied := manifestRecord{
		Version: manifestVersion, File: r.File, FileMD5: r.FileMD5, ContentType: tile.GetContentType(r.File),
	}
	return slices.Contains(impliedExtensions, strings.ToLower(path.Ext(r.File))) && reflect.DeepEqual(r, implied)
}

// verifyContent returns errContentChanged if the record shows that a file with digest and size is not the exported one.
func (r manifestRecord) verifyContent(digest [md5.Size]byte, size int) error {
	expected := r.FileMD5
	// Without FileMD5, only MD5 is left, and that of a multipart object is the digest of its parts' digests.
	if expected == "" && size < client.MinPartSize && r.MD5 != fmt.Sprintf("%x", md5.Sum(digest[:])) {
		expected = r.MD5
	}
	if expected != "" && expected != hex.EncodeToString(digest[:]) {
		return fmt.Errorf("%w: its MD5 is %x, and %s has %q; if it was edited on purpose, remove md5 and file_md5 from its last record",
			errContentChanged, digest, manifestName, expected)
	}
	return nil
}

// getAttributes omits the checksum of a multipart object, whose MD5 is not the digest of its content.
func (r manifestRecord) getAttributes(digest [md5.Size]byte) client.Attributes {
	if r.MD5 != hex.EncodeToString(digest[:]) {
		r.ChecksumAlgorithm, r.Checksum = "", nil
	}
	return client.Attributes{
		ContentType: r.ContentType, ContentEncoding: r.ContentEncoding, ContentDisposition: r.ContentDisposition,
		ContentLanguage: r.ContentLanguage, CacheControl: r.CacheControl, Expires: r.Expires,
		Metadata: r.Metadata, ChecksumAlgorithm: r.ChecksumAlgorithm, Checksum: r.Checksum,
	}
}

// mapTexts returns a copy of the record with convert applied to each text.
func (r manifestRecord) mapTexts(convert func(string) string) manifestRecord {
	for _, text := range []*string{
		&r.File, &r.ContentType, &r.ContentEncoding, &r.ContentDisposition, &r.ContentLanguage, &r.CacheControl, &r.Expires, &r.ChecksumAlgorithm,
	} {
		*text = convert(*text)
	}
	if r.Key != nil {
		r.Key = new(convert(*r.Key))
	}
	if r.Metadata != nil {
		converted := make(map[string]string, len(r.Metadata))
		for name, value := range r.Metadata {
			converted[convert(name)] = convert(value)
		}
		r.Metadata = converted
	}
	return r
}

// escapeText percent-encodes what JSON would replace: a header value need not be valid UTF-8.
func escapeText(text string) string {
	if utf8.ValidString(text) {
		return strings.ReplaceAll(text, "%", "%25")
	}
	return url.PathEscape(text)
}

// manifestWriter appends to the manifests of one export.
type manifestWriter struct {
	mutex sync.Mutex
	// isChecked has the names of recent directories whose manifest is readable, so that each batch does not read it again.
	isChecked map[string]bool
}

// checkManifest returns an error if an import would refuse the existing manifest of directory, with all records added to it.
func (w *manifestWriter) checkManifest(directory *os.Root) error {
	const maxCheckedCount = 1024
	if w.isChecked[directory.Name()] {
		return nil
	}
	file, err := directory.Open(manifestName)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := decodeManifest(file); err != nil {
		return fmt.Errorf("the existing one is damaged, so remove it and export again: %w", err)
	}
	if len(w.isChecked)%maxCheckedCount == 0 {
		w.isChecked = map[string]bool{}
	}
	w.isChecked[directory.Name()] = true
	return nil
}

// appendManifest is writeRecords, followed by a sync that does not hold the mutex.
func (w *manifestWriter) appendManifest(directory *os.Root, records []manifestRecord) error {
	if isChanged, err := w.writeRecords(directory, records); err != nil || !isChanged {
		return err
	}
	return syncPath(directory, manifestName)
}

// writeRecords adds records to the manifest of directory. Implied records are written only to an
// existing manifest, where they replace those of an earlier export.
func (w *manifestWriter) writeRecords(directory *os.Root, records []manifestRecord) (isChanged bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	flags, previousSize := os.O_WRONLY|os.O_APPEND|syscall.O_NONBLOCK, int64(0)
	info, err := directory.Lstat(manifestName)
	isNew := errors.Is(err, os.ErrNotExist)
	switch {
	case isNew:
		flags |= os.O_CREATE | os.O_EXCL
	case err != nil:
		return false, err
	case !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Nlink > 1:
		return false, errors.New("it is a link or a special file")
	default:
		if err := w.checkManifest(directory); err != nil {
			return false, err
		}
		previousSize = info.Size()
	}
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, record := range records {
		if isNew && record.isImplied() {
			continue
		}
		if err := encoder.Encode(record.mapTexts(escapeText)); err != nil {
			return false, err
		}
	}
	if lines.Len() == 0 {
		return false, nil
	}
	file, err := directory.OpenFile(manifestName, flags, 0o666)
	if err != nil {
		return false, err
	}
	_, err = file.Write(lines.Bytes())
	if err != nil {
		_ = file.Truncate(previousSize) // An import refuses a partial record if this fails too.
	}
	return true, errors.Join(err, file.Close())
}

// readManifest returns the records of the manifest at manifestPath by file name.
func readManifest(manifestPath string) (map[string]*manifestRecord, error) {
	file, err := sourcefile.Open(manifestPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return decodeManifest(file)
}

func decodeManifest(file io.Reader) (map[string]*manifestRecord, error) {
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	// The JSON decoder would replace the invalid bytes of a key or a file name.
	if !utf8.Valid(content) {
		return nil, errors.New("it is not encoded as UTF-8")
	}
	records, decoder := map[string]*manifestRecord{}, json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte(byteOrderMark))))
	for number := 1; ; number++ {
		var record manifestRecord
		err := decoder.Decode(&record)
		if errors.Is(err, io.EOF) {
			return records, nil
		}
		if err == nil && record.Version != manifestVersion {
			err = fmt.Errorf("version %d is not supported", record.Version)
		}
		record = record.mapTexts(func(text string) string {
			unescaped, escapeError := url.PathUnescape(text)
			err = errors.Join(err, escapeError)
			return unescaped
		})
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", number, err)
		}
		record.MD5, record.FileMD5 = strings.ToLower(record.MD5), strings.ToLower(record.FileMD5)
		records[record.File] = &record
	}
}
