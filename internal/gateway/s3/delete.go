package s3

import (
	"encoding/xml"
	"errors"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
)

const (
	maxDeleteCount        = 1000
	maxDeleteDocumentSize = 2 << 20
	// deleteOutcomeSize is the response to one entry, apart from its key.
	deleteOutcomeSize = 256
)

// deleteTile serves DeleteObject.
func (r *request) deleteTile() error {
	condition, err := r.parseWriteCondition()
	if err != nil {
		return err
	}
	if condition.IfMD5 != nil {
		return r.setNoContent(r.server.store.DeleteIf(r.connection.ctx, r.bucket, r.key, condition))
	}
	return r.setNoContent(r.server.store.Delete(r.connection.ctx, r.bucket, r.key))
}

type deleteEntry struct {
	Key       string
	VersionID string `xml:"VersionId"`
	ETag      *string
	Unknown   unknownElements `xml:",any"`
}

var deleteStructure = xmlStructure{containers: []string{"Delete", "Object"}, leaves: []string{"Key", "VersionId", "ETag"}, repeatable: "Object"}

type deleteOutcome struct {
	Key       keyText
	VersionID string `xml:"VersionId,omitempty"`
	Code      string `xml:",omitempty"`
	Message   string `xml:",omitempty"`
}

// deleteTiles serves DeleteObjects.
func (r *request) deleteTiles() error {
	var document struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Entries []deleteEntry `xml:"Object"`
	}
	body, err := r.readXMLBody()
	if err != nil {
		return err
	}
	if err := deleteStructure.parseDocument(body, &document); err != nil {
		return err
	}
	if len(document.Entries) == 0 || len(document.Entries) > maxDeleteCount {
		return newMalformedXML("the request has %d objects; it must have 1 to %d", len(document.Entries), maxDeleteCount)
	}
	// A refusal must precede the deletes. An escaped key has up to 5 bytes for each byte of the request.
	if err := r.connection.reserveTileMemory(int64(5*len(body) + deleteOutcomeSize*len(document.Entries))); err != nil {
		return err
	}
	var response struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
		Deleted []deleteOutcome
		Errors  []deleteOutcome `xml:"Error"`
	}
	failures := r.deleteEntries(document.Entries)
	r.audit.hasRecordedTiles = true
	r.recordTiles(audit.ActionDelete, len(failures), func(index int) (string, error) { return document.Entries[index].Key, failures[index] })
	for index, err := range failures {
		entry := document.Entries[index]
		outcome := deleteOutcome{Key: newKeyText(entry.Key), VersionID: entry.VersionID}
		switch {
		// An SDK retries only the failure of a whole request, and a second call needs all its attempts.
		case errors.Is(err, client.ErrNoSuchBucket), errors.Is(err, client.ErrUnknownOutcome) && r.connection.arrival.digest.IsSet():
			return err
		case err != nil:
			failure := convertError(err)
			outcome.Code, outcome.Message = failure.Code, failure.Message
			response.Errors = append(response.Errors, outcome)
		case !document.Quiet:
			response.Deleted = append(response.Deleted, outcome)
		}
	}
	return writeXML(r.exchange, response)
}

// deleteEntries returns the error of each entry. The unconditional entries form one batch.
func (r *request) deleteEntries(entries []deleteEntry) []error {
	failures := make([]error, len(entries))
	var keys []string
	var indexes []int
	for index, entry := range entries {
		condition, err := r.checkDeleteEntry(entry)
		switch {
		case err != nil:
			failures[index] = err
		case condition.IfMD5 != nil:
			failures[index] = r.server.store.DeleteIf(router.WithStep(r.connection.ctx, maxDeleteCount+uint64(index)), r.bucket, entry.Key, condition)
		default:
			keys, indexes = append(keys, entry.Key), append(indexes, index)
		}
	}
	for position, result := range r.server.store.DeleteBatch(r.connection.ctx, r.bucket, keys) {
		failures[indexes[position]] = result.Err
	}
	return failures
}

func (r *request) checkDeleteEntry(entry deleteEntry) (client.Condition, error) {
	if err := r.checkScope(clustermap.VerbDelete, r.bucket, entry.Key); err != nil {
		return client.Condition{}, err
	}
	if entry.VersionID != "" && entry.VersionID != "null" {
		return client.Condition{}, newNotImplemented("deleting a version")
	}
	if err := entry.Unknown.check(); err != nil {
		return client.Condition{}, err
	}
	if entry.ETag == nil {
		return client.Condition{}, nil
	}
	return r.checkIfMatch(entry.Key, *entry.ETag)
}
