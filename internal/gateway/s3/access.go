package s3

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/sigv4"
)

const (
	refreshInterval = 100 * time.Millisecond
	refreshTimeout  = 2 * time.Second
)

var (
	errUnknownAccessKey       = newError(http.StatusForbidden, "InvalidAccessKeyId", "the access key does not exist")
	errCredentialExpired      = newError(http.StatusForbidden, "AccessDenied", "the credential has expired")
	errUnsignedKeys           = newError(http.StatusForbidden, "AccessDenied", "a presigned request with keys in its body must sign Content-MD5, x-amz-content-sha256 or x-amz-checksum-sha256")
	errStaleCredentials       = newError(http.StatusServiceUnavailable, "ServiceUnavailable", clustermap.StaleCredentialsMessage)
	errCredentialsUnavailable = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "the access key is not cached and the control group is unreachable")
)

// credentialSource finds credentials in the cluster map.
type credentialSource struct {
	maps      clustermap.Source
	isCurrent func() bool

	// mutex is held during a refresh.
	mutex        sync.Mutex
	refreshedAt  time.Time
	refreshedMap *clustermap.Map
}

// findCredential reports an access key as unknown only after a refresh that started after the call.
func (c *credentialSource) findCredential(accessKey string) (clustermap.Credential, error) {
	if credential, isKnown := c.findCachedCredential(accessKey); isKnown {
		return credential, nil
	}
	refreshed := c.refreshMap()
	if !c.isCurrent() {
		return clustermap.Credential{}, errStaleCredentials
	}
	if refreshed == nil {
		// The lease voters may have renewed the lease during the refresh.
		if credential, isKnown := c.findCachedCredential(accessKey); isKnown {
			return credential, nil
		}
		return clustermap.Credential{}, errCredentialsUnavailable
	}
	credential, isKnown := refreshed.Credentials[accessKey]
	if !isKnown {
		return credential, errUnknownAccessKey
	}
	return credential, nil
}

// findCachedCredential checks the lease first, because a renewal follows the installation of its revocations.
func (c *credentialSource) findCachedCredential(accessKey string) (credential clustermap.Credential, isKnown bool) {
	if !c.isCurrent() {
		return credential, false
	}
	if cached := c.maps.GetMap(); cached != nil {
		credential, isKnown = cached.Credentials[accessKey]
	}
	return credential, isKnown
}

// refreshMap returns a current map, or nil. Concurrent callers share a refresh, and refreshes
// start at least refreshInterval apart.
func (c *credentialSource) refreshMap() *clustermap.Map {
	calledAt := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refreshedAt.After(calledAt) {
		return c.refreshedMap
	}
	time.Sleep(time.Until(c.refreshedAt.Add(refreshInterval)))
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	c.refreshedAt, c.refreshedMap = time.Now(), nil
	if refreshed, err := c.maps.RefreshMap(ctx); err == nil {
		c.refreshedMap = refreshed
	}
	return c.refreshedMap
}

// authenticate verifies the signature or the token, and sets r.scope.
func (r *request) authenticate() (err error) {
	r.startAudit()
	if text, hasToken := r.Query.Lookup(TokenParameter); hasToken {
		r.authorization = sigv4.Authorization{PayloadHash: sigv4.UnsignedPayload}
		return r.authenticateToken(text)
	}
	r.authorization, err = sigv4.ParseAuthorization(&r.Request, time.Now())
	r.audit.caller.AccessKey = r.authorization.AccessKey
	if err != nil {
		// After a 403, the caller would try no other gateway, and an SDK would adopt the wrong clock.
		hasWrongClock := r.server.config.HasWrongClock
		if (errors.Is(err, sigv4.ErrClockSkew) || errors.Is(err, sigv4.ErrExpired)) && hasWrongClock != nil && hasWrongClock() {
			return errWrongClock
		}
		return r.explainMissingSignature(err)
	}
	r.connection.readOrigin.AccessKey = r.authorization.AccessKey
	if r.scope, err = r.server.credentials.findCredential(r.authorization.AccessKey); err != nil {
		return err
	}
	r.Subresources = subresources
	if err = r.connection.verifier.Verify(&r.Request, &r.authorization, r.scope.SecretKey); err != nil {
		return err
	}
	r.audit.isAuthenticated, r.audit.caller.AuthenticatedOwner = true, r.scope.Owner
	if err = r.checkExpiry(r.authorization.ExpiresAt); err != nil {
		return err
	}
	// A presigner moves x-amz headers into the query, where the signature covers them.
	for _, parameter := range r.Query {
		if !isHeaderParameter(parameter.Name) || r.isPlaceholderChecksum(parameter) {
			continue
		}
		if name := strings.ToLower(parameter.Name); !r.Headers.Has(name) {
			r.Headers = append(r.Headers, sigv4.Field{Name: name, Value: parameter.Value})
		}
	}
	return nil
}

// checkExpiry checks r.scope, and the expiry of the request's token or presigned URL unless that is zero.
func (r *request) checkExpiry(expiresAt time.Time) error {
	// The signer's clock may be ahead by this much.
	const signerClockError = time.Minute
	if r.scope.IsExpired(r.server.config.GetTime) {
		return errCredentialExpired
	}
	if expiresAt.IsZero() {
		return nil
	}
	remaining, limit := expiresAt.Sub(r.server.config.GetTime()), r.scope.MaxTokenLifetime
	switch {
	case remaining < 0:
		return newError(http.StatusForbidden, "AccessDenied", "the token or URL has expired")
	case limit > 0 && remaining-limit > min(signerClockError, limit):
		return newError(http.StatusForbidden, "AccessDenied", "the token or URL expires in %v; its credential permits at most %v", remaining.Round(time.Second), limit)
	}
	return nil
}

// restrictCaching keeps the response to a token or a presigned URL out of every cache, whatever the
// tile's own headers are. A max-age would not do: a browser ignores it when the user goes back to a
// page, and it outlasts a revocation.
func (r *request) restrictCaching() {
	if r.isSignedByURL() {
		r.setHeader("Cache-Control", "private, no-store")
		r.exchange.Response.Header.Del("Expires")
	}
}

// isSignedByURL reports whether the request has a token or is presigned.
func (r *request) isSignedByURL() bool {
	return r.Query.Has(TokenParameter) || sigv4.IsPresigned(r.Query)
}

// explainMissingSignature returns err, unless the request is signed in a way that is not supported.
func (r *request) explainMissingSignature(err error) error {
	switch {
	case strings.HasPrefix(r.Headers.Get("authorization"), "AWS "):
		return newNotImplemented("Signature Version 2 in the Authorization header")
	case r.Method == http.MethodPost && strings.HasPrefix(r.Headers.Get("content-type"), "multipart/form-data"):
		return newNotImplemented("an upload by a browser form")
	}
	return err
}

// isPlaceholderChecksum reports the CRC32 of no content, which the JavaScript SDK puts into a
// presigned URL because it does not know the body.
func (r *request) isPlaceholderChecksum(parameter sigv4.Field) bool {
	return parameter == sigv4.Field{Name: "x-amz-checksum-crc32", Value: "AAAAAA=="} && r.Query.Has("x-amz-sdk-checksum-algorithm")
}

func isHeaderParameter(name string) bool {
	const prefix = "x-amz-"
	return len(name) > len(prefix) && strings.EqualFold(name[:len(prefix)], prefix)
}

// authorize checks the verb of the operation. The handlers of listings, copies, archives and batch deletes
// check the further keys that they access.
func (r *request) authorize() error {
	switch {
	case r.authorization.IsVersion2() && slices.Contains(r.operation.parameters, "prefix"):
		return sigv4.ErrUnsignedPrefix
	case r.hasUnsignedKeys():
		return errUnsignedKeys
	case r.operation.subresource == extractParameter:
		// r.key is a prefix, which the names of the members may extend into the scope or out of it.
		if !strings.HasPrefix(r.key, r.scope.Prefix) && !strings.HasPrefix(r.scope.Prefix, r.key) {
			return errOutOfScope
		}
		return r.checkScope(r.operation.verb, r.bucket, r.scope.Prefix)
	case r.operation.verb != "":
		return r.checkScope(r.operation.verb, r.bucket, r.key)
	case r.operation.subresource != auditLogParameter && r.bucket != "" && !r.scope.MaySeeBucket(r.bucket):
		return errOutOfScope
	}
	return nil
}

func (r *request) checkScope(verb clustermap.Verb, bucket, key string) error {
	if !r.scope.Allows(verb, bucket, key) {
		return errOutOfScope
	}
	return nil
}

// hasUnsignedKeys reports whether the holder of a presigned URL could choose the keys to read or delete.
func (r *request) hasUnsignedKeys() bool {
	hasKeysInBody := r.Method == http.MethodPost && slices.Contains([]string{archiveParameter, compareParameter, rangesParameter, slideStatesParameter, "delete"}, r.operation.subresource)
	return hasKeysInBody && sigv4.IsPresigned(r.Query) && !r.authorization.HasSignedDigest(&r.Request)
}
