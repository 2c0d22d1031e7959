package s3

import (
	"net/http"
	"slices"
	"strings"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/monitoring/audit"
)

type resourceKind int

const (
	serviceResource resourceKind = iota
	bucketResource
	tileResource
)

// operation is one S3 operation.
type operation struct {
	resource resourceKind
	method   string
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	// parameters are the further query parameters that the operation understands.
	parameters []string
	// verb is checked against the bucket and the key. If it is empty, any credential for the
	// bucket passes, and handle makes its own checks.
	verb clustermap.Verb
	// getBodyLimit returns the limit of the decoded body. If it is nil, the body is not read.
	getBodyLimit func(*request) int64
	// handle is nil for GetObject and HeadObject, which connection.startRead answers.
	handle func(*request) error
	// auditAction is that of a denied request. TestOperationsAreAuditedAndMetered checks it, and the handler's memory.
	// No operation needs a quota class, because a shard's leader checks each write.
	auditAction audit.Action
}

var (
	listParameters = []string{"prefix", "delimiter", "encoding-type", "max-keys", "marker", "list-type", "start-after", "continuation-token", "fetch-owner"}
	// ignoredParameters belong to signatures, or are hints of SDKs.
	ignoredParameters = []string{"x-id", "AWSAccessKeyId", "Signature", "Expires", "content-type", "content-md5"}
	// unsupportedReadParameters are the subresources of a tile that have a value.
	unsupportedReadParameters = []string{"versionId", "partNumber", "uploadId", "annotationName"}
)

// operations is searched in order, so the entries with a subresource precede their defaults.
var operations = []operation{
	// The archive reads are first, because a token permits any request that has their subresource.
	{tileResource, http.MethodGet, archiveParameter, prefixArchiveParameters, "", nil, (*request).getPrefixArchive, audit.ActionRead},
	{bucketResource, http.MethodGet, archiveParameter, prefixArchiveParameters, "", nil, (*request).getPrefixArchive, audit.ActionRead},
	{bucketResource, http.MethodPost, archiveParameter, keyArchiveParameters, "", limitTo(maxKeyListSize), (*request).getKeyArchive, audit.ActionRead},

	{tileResource, http.MethodPost, uploadsParameter, nil, clustermap.VerbWrite, nil, (*request).createUpload, audit.ActionUpload},
	{tileResource, http.MethodPut, uploadIDParameter, []string{partNumberParameter}, clustermap.VerbWrite, (*request).getPutLimit, (*request).uploadPart, audit.ActionUpload},
	{tileResource, http.MethodPost, uploadIDParameter, nil, clustermap.VerbWrite, limitTo(maxCompleteDocumentSize), (*request).completeUpload, audit.ActionWrite},
	{tileResource, http.MethodDelete, uploadIDParameter, nil, clustermap.VerbWrite, nil, (*request).abortUpload, audit.ActionUpload},
	{tileResource, http.MethodGet, uploadIDParameter, listPartsParameters, clustermap.VerbWrite, nil, (*request).listParts, audit.ActionUpload},
	{bucketResource, http.MethodGet, uploadsParameter, listUploadsParameters, "", nil, (*request).listUploads, audit.ActionList},

	{tileResource, http.MethodGet, "tagging", nil, clustermap.VerbRead, nil, (*request).getTagging, audit.ActionRead},
	{tileResource, http.MethodGet, "", []string{partNumberParameter}, clustermap.VerbRead, nil, nil, audit.ActionRead},
	{tileResource, http.MethodPut, extractParameter, []string{completeParameter, overwriteParameter}, clustermap.VerbWrite, (*request).getArchiveLimit, (*request).extractArchive, audit.ActionWrite},
	{tileResource, http.MethodPut, "", append([]string{completeParameter, slideVersionParameter}, ticketParameters...), clustermap.VerbWrite, (*request).getPutLimit, (*request).putTile, audit.ActionWrite},
	{tileResource, http.MethodHead, "", []string{partNumberParameter}, clustermap.VerbRead, nil, nil, audit.ActionRead},
	{tileResource, http.MethodDelete, "", ticketParameters, clustermap.VerbDelete, nil, (*request).deleteTile, audit.ActionDelete},

	{bucketResource, http.MethodGet, changesParameter, changesParameters, "", nil, (*request).readChanges, audit.ActionList},
	{bucketResource, http.MethodGet, configurationParameter, []string{publicKeyParameter}, "", nil, (*request).getConfiguration, audit.ActionList},
	{bucketResource, http.MethodGet, auditLogParameter, []string{"start-after", "key"}, "", nil, (*request).readAuditLog, audit.ActionRead},
	{bucketResource, http.MethodGet, originsParameter, []string{"prefix"}, "", nil, (*request).listOrigins, audit.ActionList},
	{bucketResource, http.MethodGet, "location", nil, "", nil, (*request).getLocation, audit.ActionList},
	{bucketResource, http.MethodGet, "versioning", nil, "", nil, (*request).getVersioning, audit.ActionList},
	{bucketResource, http.MethodGet, "lifecycle", nil, clustermap.VerbAdmin, nil, (*request).getLifecycle, audit.ActionList},
	{bucketResource, http.MethodGet, "cors", nil, clustermap.VerbAdmin, nil, (*request).getCORS, audit.ActionList},
	{bucketResource, http.MethodGet, objectLockParameter, nil, "", nil, (*request).getObjectLock, audit.ActionList},
	{bucketResource, http.MethodGet, "", listParameters, "", nil, (*request).listTiles, audit.ActionList},
	{bucketResource, http.MethodHead, "", nil, "", nil, (*request).describeBucket, audit.ActionList},
	{bucketResource, http.MethodPost, issueTicketParameter, []string{preparePutsParameter}, "", limitTo(maxKeyListSize), (*request).issueTicket, audit.ActionWrite},
	{bucketResource, http.MethodPost, compareParameter, nil, "", limitTo(maxKeyListSize), (*request).compareETags, audit.ActionList},
	{bucketResource, http.MethodPost, slideStatesParameter, nil, "", limitTo(maxKeyListSize), (*request).readSlideStates, audit.ActionList},
	{bucketResource, http.MethodPost, rangesParameter, nil, "", limitTo(maxRangesSize), (*request).listSlideRanges, audit.ActionList},
	{bucketResource, http.MethodPost, fencePrefixParameter, nil, "", nil, (*request).fencePrefix, audit.ActionDelete},
	{bucketResource, http.MethodPost, "delete", ticketParameters, "", limitTo(maxDeleteDocumentSize), (*request).deleteTiles, audit.ActionDelete},
	{bucketResource, http.MethodPut, extractParameter, append([]string{completeParameter, overwriteParameter}, ticketParameters...), clustermap.VerbWrite, (*request).getArchiveLimit, (*request).extractArchive, audit.ActionWrite},
	{bucketResource, http.MethodPut, "lifecycle", nil, clustermap.VerbAdmin, limitTo(maxLifecycleDocumentSize), (*request).putLifecycle, audit.ActionSetLifecycle},
	{bucketResource, http.MethodPut, "cors", nil, clustermap.VerbAdmin, limitTo(maxDocumentSize), (*request).putCORS, audit.ActionSetCORS},
	{bucketResource, http.MethodPut, objectLockParameter, nil, clustermap.VerbAdmin, limitTo(maxDocumentSize), (*request).putObjectLock, audit.ActionSetBucket},
	{bucketResource, http.MethodPut, "", []string{strictTicketParameter}, "", limitTo(maxDocumentSize), (*request).createBucket, audit.ActionCreateBucket},
	{bucketResource, http.MethodDelete, "lifecycle", nil, clustermap.VerbAdmin, nil, (*request).deleteLifecycle, audit.ActionSetLifecycle},
	{bucketResource, http.MethodDelete, "cors", nil, clustermap.VerbAdmin, nil, (*request).deleteCORS, audit.ActionSetCORS},
	{bucketResource, http.MethodDelete, "", nil, clustermap.VerbAdmin, nil, (*request).deleteBucket, audit.ActionDeleteBucket},

	{serviceResource, http.MethodGet, "", []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, "", nil, (*request).listBuckets, audit.ActionList},
}

// subresources names every query parameter that selects an operation.
var subresources = listSubresources()

func listSubresources() (names []string) {
	for _, candidate := range operations {
		if candidate.subresource != "" {
			names = append(names, candidate.subresource)
		}
	}
	return names
}

const maxDocumentSize = 64 << 10

func limitTo(size int64) func(*request) int64 { return func(*request) int64 { return size } }

// findOperation returns the operation that the request selects, or nil.
func (r *request) findOperation() *operation {
	resource := tileResource
	if r.key == "" {
		resource = bucketResource
	}
	if r.Path == "/" && r.bucket == "" {
		resource = serviceResource
	}
	for index := range operations {
		candidate := &operations[index]
		if candidate.resource == resource && candidate.method == r.Method && (candidate.subresource == "" || r.Query.Has(candidate.subresource)) {
			return candidate
		}
	}
	return nil
}

// route sets r.operation.
func (r *request) route() error {
	if r.operation = r.findOperation(); r.operation != nil {
		return r.checkParameters()
	}
	if r.Method == http.MethodPost {
		return newNotImplemented("this POST operation")
	}
	return errMethodNotAllowed
}

func (r *request) checkParameters() error {
	for _, parameter := range r.Query {
		if !r.isParameterSupported(parameter) {
			return newNotImplemented("%s with the query parameter %q", r.Method, parameter.Name)
		}
	}
	return nil
}

func (r *request) isParameterSupported(parameter sigv4.Field) bool {
	name := parameter.Name
	if name == r.operation.subresource || slices.Contains(r.operation.parameters, name) || slices.Contains(ignoredParameters, name) ||
		isHeaderParameter(name) || name == "versionId" && parameter.Value == "null" {
		return true
	}
	// Viewers and caches add parameters of their own to reads. A subresource has no value.
	return r.operation.resource == tileResource && r.isRead() && parameter.Value != "" && !slices.Contains(unsupportedReadParameters, name)
}

// unsupportedHeaders maps the name prefixes of the headers that request an unsupported feature to
// the values that request nothing beyond the default behavior.
var unsupportedHeaders = []struct {
	prefix        string
	defaultValues []string
}{
	{"x-amz-acl", []string{"private", "bucket-owner-full-control"}},
	{"x-amz-bucket-object-lock-enabled", []string{"false", "False"}},
	{"x-amz-copy-source-server-side-encryption", nil},
	{"x-amz-expected-bucket-owner", nil},
	{"x-amz-grant-", nil},
	{"x-amz-if-match-", nil},
	{"x-amz-mfa", nil},
	{"x-amz-object-lock-", nil},
	{"x-amz-object-ownership", []string{"BucketOwnerEnforced"}},
	{"x-amz-server-side-encryption", nil},
	{"x-amz-source-expected-bucket-owner", nil},
	{"x-amz-storage-class", []string{"STANDARD"}},
	{"x-amz-tagging", nil},
	{"x-amz-website-redirect-location", nil},
	{"x-amz-write-offset-bytes", nil},
}

func (r *request) checkHeaders() error {
	for _, header := range r.Headers {
		if !strings.HasPrefix(header.Name, "x-amz-") || header.Value == "" || header.Name == "x-amz-tagging-directive" {
			continue
		}
		for _, unsupported := range unsupportedHeaders {
			if strings.HasPrefix(header.Name, unsupported.prefix) && !slices.Contains(unsupported.defaultValues, header.Value) {
				return newNotImplemented("the feature that the header %s requests", header.Name)
			}
		}
	}
	return nil
}
