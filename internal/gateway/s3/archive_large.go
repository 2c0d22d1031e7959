package s3

import (
	"errors"
	"io"

	"stripeseal/client"
	"stripeseal/internal/monitoring/audit"
)

// largeEntry is the content of a tar entry that exceeds a tile.
type largeEntry struct {
	request *request
	content io.Reader
}

// Read implements io.Reader.
func (l largeEntry) Read(buffer []byte) (int, error) {
	l.request.connection.markActive()
	l.request.extendReadDeadline(int64(len(buffer)))
	count, err := l.content.Read(buffer)
	if err != nil && err != io.EOF { // A wrapped io.EOF is a failure.
		return 0, convertReadError(err, "InvalidArchive")
	}
	return count, err
}

// storeLargeEntry first stores the earlier entries, one of which may have the same key. It then has
// the memory of their batch.
func (e *extraction) storeLargeEntry(target client.Tile, size int, content io.Reader) error {
	if err := e.storeBatch(); err != nil {
		return err
	}
	if err := e.upload.Wait(); err != nil {
		return err
	}
	if e.largeEntryRefusal != nil {
		e.addMemberError(e.largeEntryRefusal)
		return nil //nolint:nilerr // The response reports it.
	}
	r := e.request
	source := client.Object{Key: target.Key, Content: largeEntry{r, content}, ExpectedSize: size, Attributes: target.Attributes, Condition: target.Condition}
	info, err := r.server.store.PutObject(e.startStep(nil), r.bucket, r.authorizeObject(source))
	r.recordLargeObject(audit.ActionWrite, target.Key, err)
	switch {
	case err == nil:
		e.storedCount++
		e.storedSize += info.Size
	case r.ticket == nil:
		return err
	default:
		if e.addMemberError(err); errors.Is(err, client.ErrRefused) {
			e.largeEntryRefusal = err
		}
	}
	return nil
}
