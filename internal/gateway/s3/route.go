package s3

import (
	"net/http"
	"slices"
	"strings"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/sigv4"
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
	{tileResource, http.MethodGet, archiveParameter, prefixArchiveParameters, "", nil, (*request).getPrefixArchive},
	{bucketResource, http.MethodGet, archiveParameter, prefixArchiveParameters, "", nil, (*request).getPrefixArchive},
	{bucketResource, http.MethodPost, archiveParameter, keyArchiveParameters, "", limitTo(maxKeyListSize), (*request).getKeyArchive},

	{tileResource, http.MethodPost, uploadsParameter, nil, clustermap.VerbWrite, nil, (*request).createUpload},
	{tileResource, http.MethodPut, uploadIDParameter, []string{partNumberParameter}, clustermap.VerbWrite, (*request).getPutLimit, (*request).uploadPart},
	{tileResource, http.MethodPost, uploadIDParameter, nil, clustermap.VerbWrite, limitTo(maxCompleteDocumentSize), (*request).completeUpload},
	{tileResource, http.MethodDelete, uploadIDParameter, nil, clustermap.VerbWrite, nil, (*request).abortUpload},
	{tileResource, http.MethodGet, uploadIDParameter, listPartsParameters, clustermap.VerbWrite, nil, (*request).listParts},
	{bucketResource, http.MethodGet, uploadsParameter, listUploadsParameters, "", nil, (*request).listUploads},

	{tileResource, http.MethodGet, "tagging", nil, clustermap.VerbRead, nil, (*request).getTagging},
	{tileResource, http.MethodGet, "", []string{partNumberParameter}, clustermap.VerbRead, nil, nil},
	{tileResource, http.MethodPut, extractParameter, []string{completeParameter, overwriteParameter}, clustermap.VerbWrite, (*request).getArchiveLimit, (*request).extractArchive},
	{tileResource, http.MethodPut, "", append([]string{completeParameter, slideVersionParameter}, ticketParameters...), clustermap.VerbWrite, (*request).getPutLimit, (*request).putTile},
	{tileResource, http.MethodHead, "", []string{partNumberParameter}, clustermap.VerbRead, nil, nil},
	{tileResource, http.MethodDelete, "", ticketParameters, clustermap.VerbDelete, nil, (*request).deleteTile},

	{bucketResource, http.MethodGet, changesParameter, changesParameters, "", nil, (*request).readChanges},
	{bucketResource, http.MethodGet, configurationParameter, []string{publicKeyParameter}, "", nil, (*request).getConfiguration},
	{bucketResource, http.MethodGet, auditLogParameter, []string{"start-after", "key"}, "", nil, (*request).readAuditLog},
	{bucketResource, http.MethodGet, originsParameter, []string{"prefix"}, "", nil, (*request).listOrigins},
	{bucketResource, http.MethodGet, "location", nil, "", nil, (*request).getLocation},
	{bucketResource, http.MethodGet, "versioning", nil, "", nil, (*request).getVersioning},
	{bucketResource, http.MethodGet, "lifecycle", nil, clustermap.VerbAdmin, nil, (*request).getLifecycle},
	{bucketResource, http.MethodGet, "cors", nil, clustermap.VerbAdmin, nil, (*request).getCORS},
	{bucketResource, http.MethodGet, objectLockParameter, nil, "", nil, (*request).getObjectLock},
	{bucketResource, http.MethodGet, "", listParameters, "", nil, (*request).listTiles},
	{bucketResource, http.MethodHead, "", nil, "", nil, (*request).describeBucket},
	{bucketResource, http.MethodPost, issueTicketParameter, []string{preparePutsParameter}, "", limitTo(maxKeyListSize), (*request).issueTicket},
	{bucketResource, http.MethodPost, compareParameter, nil, "", limitTo(maxKeyListSize), (*request).compareETags},
	{bucketResource, http.MethodPost, slideStatesParameter, nil, "", limitTo(maxKeyListSize), (*request).readSlideStates},
	{bucketResource, http.MethodPost, rangesParameter, nil, "", limitTo(maxRangesSize), (*request).listSlideRanges},
	{bucketResource, http.MethodPost, fencePrefixParameter, nil, "", nil, (*request).fencePrefix},
	{bucketResource, http.MethodPost, "delete", ticketParameters, "", limitTo(maxDeleteDocumentSize), (*request).deleteTiles},
	{bucketResource, http.MethodPut, extractParameter, append([]string{completeParameter, overwriteParameter}, ticketParameters...), clustermap.VerbWrite, (*request).getArchiveLimit, (*request).extractArchive},
	{bucketResource, http.MethodPut, "lifecycle", nil, clustermap.VerbAdmin, limitTo(maxLifecycleDocumentSize), (*request).putLifecycle},
	{bucketResource, http.MethodPut, "cors", nil, clustermap.VerbAdmin, limitTo(maxDocumentSize), (*request).putCORS},
	{bucketResource, http.MethodPut, objectLockParameter, nil, clustermap.VerbAdmin, limitTo(maxDocumentSize), (*request).putObjectLock},
	{bucketResource, http.MethodPut, "", []string{strictTicketParameter}, "", limitTo(maxDocumentSize), (*request).createBucket},
	{bucketResource, http.MethodDelete, "lifecycle", nil, clustermap.VerbAdmin, nil, (*request).deleteLifecycle},
	{bucketResource, http.MethodDelete, "cors", nil, clustermap.VerbAdmin, nil, (*request).deleteCORS},
	{bucketResource, http.MethodDelete, "", nil, clustermap.VerbAdmin, nil, (*request).deleteBucket},

	{serviceResource, http.MethodGet, "", []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, "", nil, (*request).listBuckets},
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
