package s3

import (
	"crypto/hmac"
	"net/http"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/viewertoken"
)

// TokenParameter is the query parameter that carries a token.
const TokenParameter = viewertoken.Parameter

func newTokenError(reason string) error {
	return newError(http.StatusForbidden, "AccessDenied", "the token %s", reason)
}

// authenticateToken verifies the token and that it covers the request.
func (r *request) authenticateToken(text string) error {
	granted, err := viewertoken.Parse(text)
	if err != nil {
		return newTokenError(err.Error())
	}
	r.connection.readOrigin.AccessKey, r.audit.caller.AccessKey = granted.AccessKey, granted.AccessKey
	if r.scope, err = r.server.credentials.findCredential(granted.AccessKey); err != nil {
		return err
	}
	if !hmac.Equal([]byte(text), []byte(granted.Sign(r.scope.SecretKey))) {
		return newTokenError("has an invalid signature")
	}
	r.audit.isAuthenticated, r.audit.caller.Subject, r.audit.caller.AuthenticatedOwner = true, granted.Subject, r.scope.Owner
	if err := r.checkExpiry(granted.ExpiresAt); err != nil {
		return err
	}
	selected := r.findOperation()
	isTileRead := selected != nil && selected.handle == nil
	if r.bucket != granted.Bucket || !r.isArchiveRead() && (!isTileRead || !tile.Scope(granted.Prefix).Contains(r.key)) {
		return newTokenError("permits only reads of the tiles under its prefix")
	}
	for _, parameter := range r.Query {
		if strings.HasPrefix(parameter.Name, overridePrefix) {
			return newTokenError("does not permit overriding response headers")
		}
	}
	if r.isArchiveRead() {
		return nil // Its handler checks each key or the prefix, with archiveAccess.
	}
	return r.checkScope(clustermap.VerbRead, r.bucket, r.key)
}
