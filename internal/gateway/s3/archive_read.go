package s3

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/viewertoken"
	"stripeseal/internal/transport/protocol"
)

const (
	archiveParameter    = "archive"
	missingParameter    = "missing"
	startAfterParameter = "start-after"
	gzipFormat          = "tar.gz"

	maxKeyListCount = 100_000
	maxKeyListSize  = tile.MaxKeyListSize
	// lookupCount is the number of keys of one HeadBatch.
	lookupCount = 1024
)

var (
	prefixArchiveParameters = []string{TokenParameter, startAfterParameter}
	keyArchiveParameters    = []string{TokenParameter, missingParameter}
)

func (r *request) isArchiveRead() bool {
	return r.Query.Has(archiveParameter) && (r.Method == http.MethodGet || r.Method == http.MethodPost && r.key == "")
}

// archiveAccess is what an archive read may return.
type archiveAccess struct {
	credentials *credentialSource
	getTime     func() time.Time
	accessKey   string
	secretKey   string
	// tokenScope and expiresAt are zero unless the request has a token.
	tokenScope tile.Scope
	expiresAt  time.Time
}

// getCredentialAccess returns an access that only the revocation or the expiry of the credential ends.
func (r *request) getCredentialAccess() archiveAccess {
	return archiveAccess{credentials: &r.server.credentials, getTime: r.server.config.GetTime, accessKey: r.connection.readOrigin.AccessKey, secretKey: r.scope.SecretKey}
}

func (r *request) getArchiveAccess() (archiveAccess, error) {
	access := r.getCredentialAccess()
	text, hasToken := r.Query.Lookup(TokenParameter)
	if !hasToken {
		return access, nil
	}
	token, err := viewertoken.Parse(text)
	access.tokenScope, access.expiresAt = tile.Scope(token.Prefix), token.ExpiresAt
	return access, err
}

// checkValidity is repeated during a stream, which can outlast its credential or token.
func (a archiveAccess) checkValidity() error {
	credential, err := a.credentials.findCredential(a.accessKey)
	if err != nil {
		return err
	}
	if credential.SecretKey != a.secretKey {
		return errUnknownAccessKey
	}
	if credential.IsExpired(a.getTime) {
		return errCredentialExpired
	}
	if !a.expiresAt.IsZero() && a.getTime().After(a.expiresAt) {
		return newTokenError("has expired")
	}
	return nil
}

// getKeyArchive serves POST /BUCKET?archive=tar. It looks up every key before the response starts, so
// that a missing one gets a status, and so that batches can be limited by size.
func (r *request) getKeyArchive() error {
	if format := r.Query.Get(archiveParameter); format != "tar" && format != gzipFormat {
		return newNotImplemented("a POST with a value of %s other than tar and tar.gz", archiveParameter)
	}
	missingText, skipsMissing := r.Query.Lookup(missingParameter)
	if skipsMissing && missingText != "skip" {
		return newBadRequest("InvalidArgument", "the only value of %s is skip", missingParameter)
	}
	access, err := r.getArchiveAccess()
	if err != nil {
		return err
	}
	keys, err := r.readKeyList()
	if err != nil {
		return err
	}
	for _, key := range keys {
		if !access.tokenScope.Contains(key) || !r.scope.Allows(clustermap.VerbRead, r.bucket, key) {
			r.audit.failedKey = key
			return describeKeyError(key, errOutOfScope)
		}
	}
	if len(keys) == 0 {
		if err := r.headBucket(); err != nil {
			return err
		}
	}
	tiles, err := r.lookUpSizes(keys, skipsMissing)
	if err != nil {
		return err
	}
	batches := planArchiveBatches(tiles)
	if err := r.connection.reserveRequestMemory(getPipelineMemory(batches)); err != nil {
		return err
	}
	ctx := r.connection.ctx
	if len(batches) > 1 { // A viewport fits one batch.
		ctx = client.WithBulkReads(ctx)
	}
	return r.sendArchive(ctx, access, skipsMissing, func(yield func(archiveBatch, error) bool) { yieldBatches(batches, yield) })
}

func yieldBatches(batches []archiveBatch, yield func(archiveBatch, error) bool) bool {
	return !slices.ContainsFunc(batches, func(batch archiveBatch) bool { return !yield(batch, nil) })
}

func (r *request) readKeyList() ([]string, error) {
	body, err := r.readBody()
	if err != nil {
		return nil, err
	}
	keys, err := parseKeyList(body)
	if err != nil {
		return nil, err
	}
	const keyOverhead = 64
	return keys, r.connection.reserveRequestMemory(int64(len(body) + keyOverhead*len(keys)))
}

// parseKeyList decodes one element at a time, so that it stops at maxKeyListCount.
func parseKeyList(body []byte) ([]string, error) {
	errMalformed := newBadRequest("InvalidArgument", "the body must be a JSON array of strings in UTF-8")
	if !utf8.Valid(body) || !json.Valid(body) {
		return nil, errMalformed
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil, errMalformed
	}
	var keys []string
	for decoder.More() {
		var key string
		switch err := decoder.Decode(&key); {
		case err != nil:
			return nil, errMalformed
		case key == "":
			return nil, newBadRequest("InvalidArgument", "the key at index %d is empty or null", len(keys))
		case len(keys) == maxKeyListCount:
			return nil, newBadRequest("InvalidArgument", "the array has more than %d keys", maxKeyListCount)
		}
		if err := checkKey(key); err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// lookUpWithWorkMemory is readWithWorkMemory for calls of HeadBatch with up to lookupCount of keys.
func (r *request) lookUpWithWorkMemory(keys []string, lookUp func(context.Context) error) error {
	size := min(len(keys), lookupCount) * infoMemory
	if r.server.workMemory.needsShardProbe(size, workMemoryLimit) {
		if err := r.probeShards(keys); err != nil {
			return err
		}
	}
	return r.readWithWorkMemory(size, reserveTimeout, lookUp)
}

func (r *request) lookUpSizes(keys []string, skipsMissing bool) (tiles []client.TileSize, err error) {
	defer r.connection.releaseWorkMemory()
	err = r.lookUpWithWorkMemory(keys, func(ctx context.Context) (err error) {
		r.audit.failedKey = ""
		tiles, err = r.readSizes(ctx, keys, skipsMissing)
		return err
	})
	return tiles, err
}

func (r *request) readSizes(ctx context.Context, keys []string, skipsMissing bool) ([]client.TileSize, error) {
	tiles := make([]client.TileSize, 0, len(keys))
	for part := range slices.Chunk(keys, lookupCount) {
		for index, result := range r.server.store.HeadBatch(ctx, r.bucket, part) {
			switch {
			case result.Err == nil:
				tiles = append(tiles, client.TileSize{Key: part[index], Size: result.Info.Size, AttributeSize: result.Info.Attributes.EstimateSize()})
			case !skipsMissing || !errors.Is(result.Err, client.ErrNotFound):
				r.audit.failedKey = part[index]
				return nil, describeKeyError(part[index], result.Err)
			}
		}
	}
	return tiles, nil
}

func describeKeyError(key string, err error) error {
	failure := convertError(err)
	return newError(failure.Status, failure.Code, "key %q: %s", key, failure.Message)
}

// getPrefixArchive serves GET /BUCKET/PREFIX?archive=tar and ?archive=keys.
func (r *request) getPrefixArchive() error {
	format := r.Query.Get(archiveParameter)
	if format != "tar" && format != gzipFormat && format != "keys" {
		return newNotImplemented("a value of %s other than tar, tar.gz and keys", archiveParameter)
	}
	access, err := r.getArchiveAccess()
	if err != nil {
		return err
	}
	for _, verb := range []clustermap.Verb{clustermap.VerbList, clustermap.VerbRead} {
		if !access.tokenScope.ContainsPrefix(r.key) || !r.scope.AllowsPrefix(verb, r.bucket, r.key) {
			return errOutOfScope
		}
	}
	const size = client.StoragePageSize + maxPipelineMemory
	options := client.ListOptions{Prefix: r.key, StartAfter: r.Query.Get(startAfterParameter)}
	if err := r.probeListing(&r.server.memory, size, r.server.config.MemoryLimit, r.bucket, options); err != nil {
		return err
	}
	if err := r.connection.reserveRequestMemory(size); err != nil {
		return err
	}
	if format == "keys" {
		return r.writeStoragePage()
	}
	// A tile that is deleted after its page was listed is left out, as a later listing would.
	return r.sendArchive(client.WithBulkReads(r.connection.ctx), access, true, r.planPrefixBatches())
}

func (r *request) planPrefixBatches() iter.Seq2[archiveBatch, error] {
	return func(yield func(archiveBatch, error) bool) {
		for startAfter := r.Query.Get(startAfterParameter); ; {
			page, err := r.listStoragePage(startAfter)
			if err != nil {
				yield(archiveBatch{}, err)
				return
			}
			startAfter = page.NextStartAfter
			if !yieldBatches(planArchiveBatches(slices.Concat(page.Runs...)), yield) || startAfter == "" {
				return
			}
		}
	}
}

// listStoragePage waits long for memory, because the response may have started.
func (r *request) listStoragePage(startAfter string) (page client.StoragePage, err error) {
	const pageMemory = protocol.MaxScanCount * (tile.MaxStoredKeyLength + tile.MaxAttributesSize)
	defer r.connection.releaseWorkMemory()
	err = r.listWithWorkMemory(pageMemory, r.server.config.Timeout, r.bucket, client.ListOptions{Prefix: r.key, StartAfter: startAfter}, func(ctx context.Context) (err error) {
		page, err = r.server.store.ListStorageOrder(ctx, r.bucket, r.key, startAfter)
		return err
	})
	return page, err
}

func (r *request) writeStoragePage() error {
	page, err := r.listStoragePage(r.Query.Get(startAfterParameter))
	if err != nil {
		return err
	}
	type run struct {
		Keys  []string `json:"keys"`
		Sizes []int    `json:"sizes"`
	}
	runs := make([]run, len(page.Runs))
	for index, tiles := range page.Runs {
		for _, listed := range tiles {
			if !utf8.ValidString(listed.Key) {
				return newBadRequest("InvalidArgument", "key %q is not valid UTF-8, so JSON cannot name it", listed.Key)
			}
			runs[index].Keys = append(runs[index].Keys, listed.Key)
			runs[index].Sizes = append(runs[index].Sizes, listed.Size)
		}
	}
	body, err := json.Marshal(struct {
		Runs           []run  `json:"runs"`
		NextStartAfter string `json:"next_start_after,omitempty"`
	}{runs, page.NextStartAfter})
	if err != nil {
		return fmt.Errorf("encode the page: %w", err)
	}
	r.setHeader("Content-Type", "application/json")
	r.exchange.Response.SetBodyRaw(body)
	return nil
}
