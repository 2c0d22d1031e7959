package s3

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"math"
	"net/http"
	"path"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
)

const (
	extractParameter = "extract"
	// archiveBatchSize is the memory of the tiles of one Upload call, excluding the last tile.
	archiveBatchSize = 32 << 20
	// entryOverhead bounds the memory of a tile apart from its key, attributes and data.
	entryOverhead = 512
	// The key and the attributes of a tile are in memory in two forms, for each copy of its data.
	headerCopyCount = 2
)

// getArchiveLimit limits an archive that has a digest, because it is verified in memory before
// any tile is stored.
func (r *request) getArchiveLimit() int64 {
	if r.hasDigest() {
		return archiveBatchSize
	}
	return math.MaxInt64
}

// overwriteParameter makes a tar upload act as if its credential had the verb create in place of write.
const overwriteParameter = "overwrite"

// extraction is the state of one tar upload.
type extraction struct {
	request    *request
	attributes client.Attributes
	// slides is nil unless the request completes them.
	slides tile.SlideSet

	fileCount int
	batch     []client.Tile
	batchSize int
	// upload is the previous batch, which owns the fields after it until it ends.
	upload      errgroup.Group
	storedCount int
	storedSize  int
	lastStep    uint64
	// memberErrors is used only with a ticket. The upload then continues after a failed tile.
	memberErrors []memberError
	// largeEntryRefusal is also given to the later large entries, which would each wait for their own timeout.
	largeEntryRefusal error
}

// extractArchive stores each regular file of a tar body under the request's key, which is a prefix.
func (r *request) extractArchive() error {
	if r.Query.Get(extractParameter) != "tar" {
		return newNotImplemented("%s with a value other than tar", extractParameter)
	}
	for _, name := range []string{"if-match", "if-none-match", "if-unmodified-since", "x-amz-copy-source", "content-encoding"} {
		if removeAWSChunked(r.Headers.Get(name)) != "" {
			return newNotImplemented("the header %s on a tar upload", name)
		}
	}
	if value, isPresent := r.Query.Lookup(overwriteParameter); isPresent {
		if value != "false" {
			return newBadRequest("InvalidArgument", "%s is %.40q, expected false", overwriteParameter, value)
		}
		r.connection.writeOptions.IsCreateOnly = true
	}
	attributes, err := r.parseAttributes()
	if err != nil {
		return err
	}
	stream, err := r.openArchive(&attributes)
	if err != nil {
		return err
	}
	r.audit.hasRecordedTiles = true
	state := &extraction{request: r, attributes: attributes}
	if err := state.parseCompletion(); err != nil {
		return err
	}
	err = state.storeEntries(stream)
	if err = cmp.Or(state.upload.Wait(), err); err == nil {
		err = state.completeSlides()
	}
	if err != nil {
		// The rest of the body may take long to arrive, and needs no batch.
		state.batch = nil
		r.connection.releaseMemory()
		r.discardRefusedBody(err)
		return state.describeFailure(err)
	}
	return writeXML(r.exchange, struct {
		XMLName   xml.Name `xml:"ExtractResult"`
		TileCount int
		Size      int
		Errors    []memberError `xml:"Error"`
	}{TileCount: state.storedCount, Size: state.storedSize, Errors: state.memberErrors})
}

// openArchive returns the tar stream, and reserves the memory of one batch.
func (r *request) openArchive(attributes *client.Attributes) (io.Reader, error) {
	if !r.hasDigest() {
		stream := cmp.Or(r.exchange.RequestBodyStream(), io.Reader(http.NoBody))
		return stream, r.connection.reserveRequestMemory(r.getMaxBatchMemory())
	}
	body, err := r.readBody()
	if err != nil {
		return nil, err
	}
	return bytes.NewReader(body), r.connection.reserveRequestMemory(r.getBatchMemory(body, attributes))
}

var errNoEndMarker = errors.New("the tar stream is empty or truncated: it ends before its end marker of two zero blocks")

// archiveStream fails at the end of its input. tar.Reader would take that for the end marker if
// it falls between two entries.
type archiveStream struct{ input io.Reader }

func (s archiveStream) Read(buffer []byte) (int, error) {
	size, err := s.input.Read(buffer)
	if errors.Is(err, io.EOF) && size > 0 {
		return size, nil
	}
	if errors.Is(err, io.EOF) {
		return 0, errNoEndMarker
	}
	return size, err
}

// paddingChecker accepts only zeros. A second archive after the end marker would otherwise be dropped.
type paddingChecker struct{}

func (paddingChecker) Write(buffer []byte) (int, error) {
	if len(bytes.TrimLeft(buffer, "\x00")) > 0 {
		return 0, errors.New("the tar stream has data after its end marker")
	}
	return len(buffer), nil
}

// finishArchive stores the last batch. rest is the stream after the end marker.
func (e *extraction) finishArchive(rest io.Reader) error {
	if _, err := io.Copy(paddingChecker{}, rest); err != nil {
		return convertReadError(err, "InvalidArchive")
	}
	e.request.connection.hasUnreadBody.Store(false)
	if e.fileCount == 0 {
		return newBadRequest("InvalidArchive", "the archive has no regular file")
	}
	return e.storeBatch()
}

func (e *extraction) storeEntries(stream io.Reader) error {
	archive := tar.NewReader(archiveStream{stream})
	for {
		e.request.extendReadDeadline(0)
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return e.finishArchive(stream)
		}
		if err != nil {
			return convertReadError(err, "InvalidArchive")
		}
		if header.Typeflag == tar.TypeDir || header.Typeflag == tar.TypeXGlobalHeader {
			continue
		}
		if err := e.addEntry(header, archive); err != nil {
			return err
		}
		if e.batchSize >= archiveBatchSize {
			if err := e.storeBatch(); err != nil {
				return err
			}
		}
	}
}

func (e *extraction) addEntry(header *tar.Header, content io.Reader) error {
	name := path.Clean(header.Name)
	target := client.Tile{Key: e.request.key + name, Attributes: e.attributes}
	switch limit := int64(e.request.server.store.GetMaxObjectSize()); {
	case header.Typeflag != tar.TypeReg && header.Typeflag != tar.TypeGNUSparse:
		return newNotImplemented("the entry %.200q is not a regular file; its type %q", name, header.Typeflag)
	case path.IsAbs(name) || name == "." || strings.HasPrefix(name+"/", "../"):
		return newBadRequest("InvalidArchive", "the entry %.200q is not a relative path inside the archive", name)
	case !utf8.ValidString(name):
		return newBadRequest("InvalidArchive", "the name of the entry %.200q is not valid UTF-8", name)
	case header.Size > limit:
		return newBadRequest("EntityTooLarge", "the entry %.200q has %d bytes; the limit is %d", name, header.Size, limit)
	}
	if err := checkKey(target.Key); err != nil {
		return err
	}
	if err := e.request.checkScope(clustermap.VerbWrite, e.request.bucket, target.Key); err != nil {
		e.request.audit.failedKey = target.Key
		return describeKeyError(target.Key, err)
	}
	if text, isPresent := header.PAXRecords[tile.IfMatchRecord]; isPresent {
		digest, partCount, isValid := parseETag(text)
		if !isValid || partCount > 0 {
			return newBadRequest("InvalidArchive", "%s of the entry %.200q is %.80q, expected an MD5 in hex", tile.IfMatchRecord, name, text)
		}
		target.Condition.IfMD5 = &digest
	}
	target.Condition.IfSlideVersion = header.PAXRecords[tile.IfSlideVersionRecord]
	target.Attributes.ContentType = tile.GetContentType(name)
	e.fileCount++
	if isMarker, err := e.addSlide(target.Key, header.Size); isMarker || err != nil {
		return err
	}
	if header.Size > e.request.getTileLimit() {
		return e.storeLargeEntry(target, int(header.Size), content)
	}
	if header.Size > unreservedSize {
		e.request.extendReadDeadline(header.Size)
	}
	target.Data = make([]byte, header.Size)
	if _, err := io.ReadFull(content, target.Data); err != nil {
		return convertReadError(err, "InvalidArchive")
	}
	e.batchSize += getEntryMemory(target.Key, &target.Attributes, len(target.Data))
	e.batch = append(e.batch, target)
	return nil
}

// storeBatch starts to store the batch once the previous one is stored. The next one is read
// meanwhile, unless other requests need that memory.
func (e *extraction) storeBatch() error {
	defer e.request.connection.markActive()
	if err := e.upload.Wait(); err != nil {
		return err
	}
	// The client may retain the batch, so the next one is a new slice.
	batch, size := e.batch, int64(e.batchSize)
	server, current := e.request.server, e.request.connection
	e.batch, e.batchSize = nil, 0
	if !server.memory.acquire(current, size, server.config.MemoryLimit, 0) {
		return e.storeTiles(batch)
	}
	e.upload.Go(func() error {
		defer server.memory.release(current, size)
		return server.runRecovering(func() error { return e.storeTiles(batch) })
	})
	return nil
}

func (e *extraction) storeTiles(batch []client.Tile) error {
	// An upload can outlast its credential.
	if err := e.request.getCredentialAccess().checkValidity(); err != nil {
		return err
	}
	results := e.request.server.store.Upload(e.startStep(batch), e.request.bucket, batch)
	e.request.recordTiles(audit.ActionWrite, len(batch), func(index int) (string, error) { return batch[index].Key, results[index].Err })
	var failure error
	for index, result := range results {
		switch {
		case result.Err == nil:
			e.storedCount++
			e.storedSize += len(batch[index].Data)
		case e.request.ticket != nil:
			e.addMemberError(result.Err)
		case failure == nil || errors.Is(result.Err, client.ErrUnknownOutcome):
			failure = result.Err
		}
	}
	return failure
}

// describeFailure adds the number of stored tiles to err. 503 means that a request had no effect,
// so a refusal after a stored tile becomes 500.
func (e *extraction) describeFailure(err error) error {
	failure := convertError(err)
	for index := range e.memberErrors {
		if member := &e.memberErrors[index]; member.Status == http.StatusInternalServerError {
			failure = &member.apiError
		}
	}
	status, code, message := failure.Status, failure.Code, failure.Message
	if status == http.StatusServiceUnavailable && e.storedCount > 0 {
		status, code = http.StatusInternalServerError, "InternalError"
		message = "the archive is stored in part: " + strings.ReplaceAll(message, client.ErrRefused.Error()+": ", "")
	}
	return newError(status, code, "%s (%d tiles of the archive were stored)", message, e.storedCount)
}
