// Package viewertoken encodes the tokens that let a viewer read one prefix.
package viewertoken

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"math"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

// Parameter is the query parameter that carries a Token.
const Parameter = "stripeseal-token"

const (
	// A token without a subject has version 1.
	tokenVersion, subjectTokenVersion = 1, 2
	// tokenKeyPrefix separates the token key from every other key derived from a secret key.
	tokenKeyPrefix = "stripeseal token:"
)

// Token permits GetObject, HeadObject and archive reads of the keys that Prefix selects as a
// tile.Scope, as far as its credential does.
// docs/s3.md has its format.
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

// Parse decodes text without verifying it.
func Parse(text string) (Token, error) {
	buffer, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(buffer)
	version := reader.Byte()
	if err == nil && version > subjectTokenVersion {
		return Token{}, errors.New("has an unsupported version")
	}
	// The limit keeps the expiry from overflowing into the zero time, which would mean none.
	token := Token{ExpiresAt: time.Unix(int64(reader.Int(math.MaxInt64/2)), 0), AccessKey: reader.Text(), Bucket: reader.Text(), Prefix: reader.Text()}
	if version == subjectTokenVersion {
		token.Subject = reader.Text()
	}
	if err != nil || reader.Err() != nil || clustermap.ValidateIdentity("subject", token.Subject) != nil {
		return Token{}, errors.New("is malformed")
	}
	return token, nil
}
