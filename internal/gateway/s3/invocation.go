package s3

import (
	"context"
	"crypto/md5"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"stripeseal/client"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
)

// This file identifies the attempts of one call, so that only the first has an effect.

// describingHeaderPrefixes select the headers that say what a write stores. They are equal in all attempts of a call.
var describingHeaderPrefixes = []string{
	"cache-control", "content-disposition", "content-encoding", "content-language", "content-md5", "content-type", "expires",
	"if-", "x-amz-checksum-", "x-amz-content-sha256", "x-amz-copy-source", "x-amz-meta",
}

// identifyWrite follows authorize. The AWS SDKs send a random ID with each call, and number its attempts.
func (r *request) identifyWrite() error {
	if r.isRead() {
		return nil
	}
	r.connection.writeOptions = router.WriteOptions{Caller: &r.connection.callerStream, Ticket: r.ticket, IsCreateOnly: r.scope.IsCreateOnly()}
	r.connection.writeOptions.ReadsSource = r.Headers.Has("x-amz-copy-source")
	current := &r.connection.arrival
	sdkID, attempt := r.Headers.Get("amz-sdk-invocation-id"), r.Headers.Get("amz-sdk-request")
	isUploadStep := r.Query.Has(uploadsParameter) || r.Query.Has(uploadIDParameter) && r.Method != http.MethodPost
	profile := findRetryProfile(r.Headers.Get("user-agent"), sdkID, attempt, isUploadStep)
	// A leader of version 3.0 ignores a digest, but finds the ID.
	if profile == &rcloneCommitProfile && !r.server.credentials.maps.GetMap().HasLevel(clustermap.Level4) {
		profile = nil
	}
	current.isUnnumbered = sdkID != "" && strings.Contains(r.Headers.Get("user-agent"), crtProduct)
	current.isRetry = current.isUnnumbered || sdkID != "" && !hasAttemptField(attempt, "attempt=1")
	if sdkID != "" && profile == nil {
		current.invocationID = r.deriveInvocationID(sdkID, "")
		current.signatureHash ^= uint32(xxh3.HashStringSeed(attempt, current.invocationID.GetShortID()))
		return nil
	}
	// Without an ID, two calls in one second can have the same bytes. Behind a proxy, the second is more likely a copy.
	isProxied := !r.exchange.Request.Header.IsHTTP11() || r.Headers.Has("via") || r.Headers.Has("x-forwarded-for")
	current.isSignatureUnique = isProxied && current.signedAt != 0
	switch {
	case r.ticket != nil:
		return nil
	case (profile == nil || profile == &libraryProfile) && !r.authorization.ExpiresAt.IsZero():
		profile = newPresignedProfile(r.authorization.HashSignature())
	case profile == nil:
		return nil
	}
	// These clients keep their connections open, so only a proxy asks for a close.
	isProxied = isProxied || r.exchange.Request.ConnectionClose()
	if profile.maxAttemptCount > 0 {
		// An ID for each attempt tells only its copies from all other requests.
		if sdkID != "" {
			current.isSignatureUnique, current.signatureHash = current.signedAt != 0, current.signatureHash^uint32(xxh3.HashString(sdkID))
		}
		sdkID, current.isRetry = profile.product, current.isRetry && profile == &rcloneCommitProfile
	} else {
		current.fallbackID = r.deriveInvocationID(sdkID, "")
	}
	hasLowerCase := profile.hasLowerCaseNames(r.exchange.Request.Header.RawHeaders())
	isProxyResetting := r.Headers.Has(resettingProxyHeader)
	response := profile.newResponse(isProxied || profile.isUnknown && hasLowerCase, isProxyResetting)
	response.socket, response.hasProxy = &r.connection.socket, isProxied
	hasOwnConnection := isProxyResetting || !isProxied && !hasLowerCase
	response.mayBeHeld = hasOwnConnection && !profile.needsFailure && (isProxyResetting || r.server.loadBalancers.hasProbed(response.socket))
	r.connection.lastResponse.Store(r.server.responses.add(response))
	var ignoredParameter string
	if profile == &rcloneCommitProfile {
		ignoredParameter, response.endsAtUnknownOutcome = uploadIDParameter, true
	}
	current.digest = protocol.RequestDigest{
		Hash: r.deriveInvocationID(sdkID, ignoredParameter).GetShortID(), MaxAttemptCount: profile.maxAttemptCount,
		HasUnknownClient: profile.isUnknown, IsFromCommand: profile.isCommand && hasOwnConnection,
		Response: protocol.ResponseID{Node: uint32(r.server.config.GetNodeID()), Number: response.number},
	}
	return nil
}

// identifyContent lets the digest of a put depend on its content, which its headers may not describe.
func (r *request) identifyContent(digest *[md5.Size]byte) {
	if current := &r.connection.arrival; current.digest.IsSet() {
		current.digest = current.digest.DeriveStepDigest(xxh3.Hash(digest[:]))
	}
}

// deriveInvocationID limits an SDK's ID to one credential and one request, so that no other write can pass for its retry.
func (r *request) deriveInvocationID(sdkID, ignoredParameter string) protocol.InvocationID {
	// A sum does not depend on the order of the fields.
	var fieldHash uint64
	for _, header := range r.Headers {
		if slices.ContainsFunc(describingHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(header.Name, prefix) }) {
			fieldHash += xxh3.HashStringSeed(header.Value, xxh3.HashString(header.Name))
		}
	}
	for _, parameter := range r.Query {
		if !strings.HasPrefix(parameter.Name, "X-Amz-") && parameter.Name != ignoredParameter {
			fieldHash += xxh3.HashStringSeed(parameter.Value, ^xxh3.HashString(parameter.Name))
		}
	}
	description := make([]byte, 0, 256)
	for _, field := range [...]string{r.authorization.AccessKey, sdkID, r.Method, r.bucket, r.key} {
		description = wire.AppendBytes(description, field)
	}
	return protocol.NewInvocationID(wire.AppendUint64(description, fieldHash))
}

// startStep returns the context for the next write of a tar upload, which has tiles unless it is a large entry. An
// unsigned archive has no digest in its headers, so the step depends on the content.
func (e *extraction) startStep(tiles []client.Tile) context.Context {
	current := e.request.connection
	e.lastStep++
	if current.writeOptions.GetInvocationID().IsSet() || current.writeOptions.GetDigest().IsSet() {
		for _, tile := range tiles {
			e.lastStep = xxh3.HashSeed(tile.Data, xxh3.HashStringSeed(tile.Key, e.lastStep))
		}
	}
	return router.WithStep(current.ctx, e.lastStep)
}

var errCopyReplaced = newError(http.StatusInternalServerError, "InternalError", "an earlier attempt has made the copy, but its target has changed since")

// mayFollowEarlierAttempt reports whether err says that the call has had no effect, which only the write history can confirm.
func (r *request) mayFollowEarlierAttempt(err error) bool {
	return err != nil && convertError(err).Status < http.StatusInternalServerError && router.GetWriteOptions(r.connection.ctx).IsCopyDetectable()
}

// findEarlierCopy returns the result of an earlier attempt of a CopyObject, or else cause, for which this one has failed.
func (r *request) findEarlierCopy(source copySource, cause error) (client.Info, error) {
	ctx, store := r.connection.ctx, r.server.store
	stored, err := store.Head(ctx, r.bucket, r.key)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return stored, err
	}
	// A change of attributes is logged without an MD5.
	var digest, anyDigest [md5.Size]byte
	if source.bucket != r.bucket || source.key != r.key {
		digest = stored.MD5
	}
	copiedAt, err := store.FindEarlierAttempt(ctx, r.bucket, r.key, digest)
	if err == nil && copiedAt.IsZero() && digest != anyDigest {
		copiedAt, err = store.FindEarlierAttempt(ctx, r.bucket, r.key, anyDigest)
	}
	switch {
	case err != nil:
		return stored, err
	case copiedAt.IsZero():
		return stored, cause
	case !copiedAt.Equal(stored.ModifiedAt):
		return stored, errCopyReplaced
	}
	return stored, nil
}

// findEarlierPart is findEarlierCopy for UploadPartCopy.
func (r *request) findEarlierPart(number int, cause error) (client.Part, error) {
	copiedAt, record, err := r.server.store.FindEarlierPart(r.connection.ctx, r.bucket, r.key, r.getUploadID(), number)
	switch {
	case err != nil:
		return client.Part{}, err
	case copiedAt.IsZero():
		return client.Part{}, cause
	case !copiedAt.Equal(record.ModifiedAt):
		return client.Part{}, errCopyReplaced
	}
	return client.Part{MD5: record.MD5, ModifiedAt: copiedAt, Checksum: record.Attributes.Checksum}, nil
}

// findEarlierCompletion describes the object that an earlier attempt has made of parts, or returns cause.
func (r *request) findEarlierCompletion(parts []completedPart, cause error) (client.Info, error) {
	digest, isValid := combineETags(parts)
	if !isValid {
		return client.Info{}, cause
	}
	completedAt, err := r.server.store.FindEarlierAttempt(r.connection.ctx, r.bucket, r.key, digest)
	if err == nil && completedAt.IsZero() {
		err = cause
	}
	return client.Info{MD5: digest, ModifiedAt: completedAt}, err
}
