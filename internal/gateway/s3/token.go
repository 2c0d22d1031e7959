package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"math"
	"net/http"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

// TokenParameter is the query parameter that carries a Token.
const TokenParameter = "stripeseal-token"

const (
	// A token without a subject has version 1.
	tokenVersion, subjectTokenVersion = 1, 2
	// tokenKeyPrefix separates the token key from every other key derived from a secret key.
	tokenKeyPrefix = "stripeseal token:"
)

// Token permits GetObject, HeadObject and archive reads of the keys that Prefix selects as a
// tile.Scope, as far as its credential does.
//
// Its text is the unpadded base64url encoding of a version byte, the expiry in Unix seconds as a
// uvarint, the length-prefixed access key, bucket, prefix and (in version 2) subject, and an HMAC-SHA256 of these bytes.
type Token struct {
	AccessKey string
	Bucket    string
	Prefix    string
	ExpiresAt time.Time
	// Subject names the token's user in the audit log. It may be empty.
	Subject string
}

// Sign returns the text of the token. secretKey belongs to t.AccessKey.
func (t Token) Sign(secretKey string) string {
	buffer := wire.AppendUvarint([]byte{tokenVersion}, t.ExpiresAt.Unix())
	buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, t.AccessKey), t.Bucket), t.Prefix)
	if t.Subject != "" {
		buffer = wire.AppendBytes(buffer, t.Subject)
		buffer[0] = subjectTokenVersion
	}
	mac := hmac.New(sha256.New, []byte(tokenKeyPrefix+secretKey))
	mac.Write(buffer)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(buffer))
}

func newTokenError(reason string) error {
	return newError(http.StatusForbidden, "AccessDenied", "the token %s", reason)
}

// parseToken decodes text without verifying it.
func parseToken(text string) (Token, error) {
	buffer, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(buffer)
	version := reader.Byte()
	if err == nil && version > subjectTokenVersion {
		return Token{}, newTokenError("has an unsupported version")
	}
	// The limit keeps the expiry from overflowing into the zero time, which would mean none.
	token := Token{ExpiresAt: time.Unix(int64(reader.Int(math.MaxInt64/2)), 0), AccessKey: reader.Text(), Bucket: reader.Text(), Prefix: reader.Text()}
	if version == subjectTokenVersion {
		token.Subject = reader.Text()
	}
	if err != nil || reader.Err() != nil || clustermap.ValidateIdentity("subject", token.Subject) != nil {
		return Token{}, newTokenError("is malformed")
	}
	return token, nil
}

// authenticateToken verifies the token and that it covers the request.
func (r *request) authenticateToken(text string) error {
	token, err := parseToken(text)
	if err != nil {
		return err
	}
	r.connection.readOrigin.AccessKey, r.audit.caller.AccessKey = token.AccessKey, token.AccessKey
	if r.scope, err = r.server.credentials.findCredential(token.AccessKey); err != nil {
		return err
	}
	if !hmac.Equal([]byte(text), []byte(token.Sign(r.scope.SecretKey))) {
		return newTokenError("has an invalid signature")
	}
	r.audit.isAuthenticated, r.audit.caller.Subject, r.audit.caller.AuthenticatedOwner = true, token.Subject, r.scope.Owner
	if err := r.checkExpiry(token.ExpiresAt); err != nil {
		return err
	}
	selected := r.findOperation()
	isTileRead := selected != nil && selected.handle == nil
	if r.bucket != token.Bucket || !r.isArchiveRead() && (!isTileRead || !tile.Scope(token.Prefix).Contains(r.key)) {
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
