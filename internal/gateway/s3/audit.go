package s3

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/monitoring/audit"
)

// requestAudit is what the audit log needs to know about a request, besides its target and its error.
type requestAudit struct {
	// caller is unproven until isAuthenticated.
	caller          audit.Caller
	isAuthenticated bool
	// hasRecordedTiles means that the handler records each tile, so that only its failure remains.
	hasRecordedTiles bool
	// hasLargeSource means that the source of a copy is a large object.
	hasLargeSource bool
	// failedKey is the key for which a batch read or a tar upload has been refused, or empty.
	failedKey string
	// arguments is the bucket configuration that the request has sent to the control group, or nil.
	arguments any
}

// startAudit precedes the authentication.
func (r *request) startAudit() {
	if r.source == "" {
		r.source, _, _ = net.SplitHostPort(r.connection.RemoteAddr().String()) // A TCP address has a port.
	}
	r.audit.caller.Protocol, r.audit.caller.Source = audit.ProtocolS3, r.source
	if r.Query.Has(TokenParameter) {
		r.audit.caller.Protocol = audit.ProtocolToken
	} else if sigv4.IsPresigned(r.Query) {
		r.audit.caller.Protocol = audit.ProtocolPresigned
	}
	// A proxy appends its peer. Anything before that is the caller's claim.
	for _, header := range r.Headers {
		if header.Name != "x-forwarded-for" {
			continue
		}
		last := strings.TrimSpace(header.Value[strings.LastIndexByte(header.Value, ',')+1:])
		if address, err := netip.ParseAddr(last); err == nil && address.Zone() == "" {
			r.audit.caller.ForwardedFor = last
		}
	}
}

func (r *request) classifyForAudit(ended outcome) audit.Outcome {
	switch {
	case ended == outcomeOK:
		return audit.OutcomeOK
	case !r.audit.isAuthenticated:
		return audit.OutcomeUnauthenticated
	case ended == outcomeDenied:
		return audit.OutcomeDenied
	case ended == outcomeNotFound:
		return audit.OutcomeNotFound
	case ended == outcomeUnknown:
		return audit.OutcomeUnknown
	}
	return audit.OutcomeFailed
}

// recordAudit records the request. It leaves out what has ended before the authentication, unless as a denial.
func (r *request) recordAudit(ended outcome) {
	isAuthenticated := r.audit.isAuthenticated
	if !isAuthenticated && ended != outcomeDenied || r.Method == http.MethodOptions || r.audit.hasRecordedTiles && ended == outcomeOK {
		return
	}
	// The caller of an interrupted download has a part of the content, whatever the error is.
	if ended != outcomeOK && r.connection.hasStreamed && !r.audit.hasRecordedTiles {
		ended = outcomeUnknown
	}
	recorder := r.server.config.Audit
	event := audit.Event{Caller: r.audit.caller, Outcome: r.classifyForAudit(ended), Bucket: r.bucket}
	switch {
	case r.audit.failedKey != "" && r.Method == http.MethodPut:
		event.Action, event.Slide = audit.ActionWrite, audit.GetSlide(r.audit.failedKey)
	case r.audit.failedKey != "":
		event.Action, event.Slide = audit.ActionRead, audit.GetSlide(r.audit.failedKey)
	case r.isArchiveRead():
		event.Action, event.Slide, event.IsPrefix = audit.ActionRead, r.key, true
		if r.Query.Get(archiveParameter) == "keys" {
			event.Action = audit.ActionList
		}
	case r.Query.Has(extractParameter) && r.Method == http.MethodPut, r.Query.Has(issueTicketParameter) && r.Method == http.MethodPost && r.key == "":
		event.Action, event.Slide, event.IsPrefix = audit.ActionWrite, r.key, true
	case r.key != "":
		event.Action, event.Slide = r.describeTileRequest(ended)
	case r.Method == http.MethodPost:
		event.Action, event.Slide, event.IsPrefix = audit.ActionDelete, r.Query.Get(fencePrefixParameter), true
		if selected := r.findOperation(); selected != nil {
			event.Action = selected.auditAction
		}
	case r.Query.Has(auditLogParameter) && r.isRead() && ended == outcomeDenied:
		event.Action, event.Bucket = audit.ActionRead, tile.AuditBucket
	case r.isRead() && (ended == outcomeDenied || r.operation != nil && slices.Contains(r.operation.parameters, "prefix")):
		event.Action, event.Slide, event.IsPrefix = audit.ActionList, r.Query.Get("prefix"), r.bucket != ""
	case r.isRead():
		return // It reads only the bucket's configuration.
	default:
		r.recordBucketChange(event)
		return
	}
	recorder.Add(&event, 1)
	if r.Method != http.MethodPut {
		return
	}
	if header := r.Headers.Get("x-amz-copy-source"); header != "" {
		if source, err := parseCopySource(header); err == nil {
			event.Action, event.Bucket, event.Slide = audit.ActionRead, source.bucket, audit.GetSlide(source.key)
			if r.Query.Has(uploadIDParameter) || r.audit.hasLargeSource {
				event.Slide = source.key
			}
			recorder.Add(&event, 1)
		}
	}
}

// describeTileRequest names a large object by its key, since it is a slide of its own.
func (r *request) describeTileRequest(ended outcome) (action audit.Action, slide string) {
	switch hasUploadID := r.Query.Has(uploadIDParameter); {
	case hasUploadID && r.Method == http.MethodPost:
		return audit.ActionWrite, r.key
	case hasUploadID, r.Method == http.MethodPost:
		return audit.ActionUpload, r.key
	case r.isRead() && r.connection.hasStreamed:
		return audit.ActionRead, r.key
	case r.isRead():
		return audit.ActionRead, audit.GetSlide(r.key)
	case r.Method == http.MethodDelete:
		return audit.ActionDelete, audit.GetSlide(r.key)
	case ended == outcomeOK && (r.body.size > r.getTileLimit() || r.audit.hasLargeSource):
		return audit.ActionWrite, r.key
	}
	return audit.ActionWrite, audit.GetSlide(r.key)
}

// recordBucketChange records a PUT or DELETE of a bucket or of its configuration, with the requested configuration.
func (r *request) recordBucketChange(event audit.Event) {
	switch {
	case r.Query.Has("lifecycle"):
		event.Action = audit.ActionSetLifecycle
	case r.Query.Has("cors"):
		event.Action = audit.ActionSetCORS
	case r.Query.Has(objectLockParameter):
		event.Action = audit.ActionSetBucket
	case r.operation == nil && len(r.Query) > 0 && r.audit.isAuthenticated:
		return // The gateway does not implement it.
	case r.Method == http.MethodDelete:
		event.Action = audit.ActionDeleteBucket
	default:
		event.Action = audit.ActionCreateBucket
	}
	r.server.config.Audit.AddAct(event, r.audit.arguments)
}

// recordTiles records count tiles of a batch. getTile returns the key of each, and its error.
func (r *request) recordTiles(action audit.Action, count int, getTile func(index int) (key string, err error)) {
	run := r.server.config.Audit.StartRun(r.audit.caller, r.bucket)
	defer run.Finish()
	for index := range count {
		key, err := getTile(index)
		run.Add(action, r.classifyForAudit(classifyError(err)), audit.GetSlide(key))
	}
}

// recordFoundKeys records a lookup by the keys that it has found, or without a name if there are none. A follower and a
// watch look up each purged slide, whose name would otherwise return to the log.
func (r *request) recordFoundKeys(keys []string) {
	r.audit.hasRecordedTiles = len(keys) > 0
	r.recordTiles(audit.ActionList, len(keys), func(index int) (string, error) { return keys[index], nil })
}

// recordLargeObject records a member of an archive.
func (r *request) recordLargeObject(action audit.Action, key string, err error) {
	r.server.config.Audit.Add(&audit.Event{Caller: r.audit.caller, Action: action, Outcome: r.classifyForAudit(classifyError(err)), Bucket: r.bucket, Slide: key}, 1)
}
