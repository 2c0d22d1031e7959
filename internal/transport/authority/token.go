package authority

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

const (
	tokenPrefix  = "stripeseal-join-"
	tokenVersion = "1"
	maxSeedCount = 16
)

// JoinToken admits one machine. It is a secret: it has the node secret and the machine's key.
//
// Its text is "stripeseal-join-", the version (1), a dot, and its JSON in unpadded base64url.
type JoinToken struct {
	Cluster
	KeyPair
	Address       string `json:"address"`
	CACertificate string `json:"ca_certificate"`
}

// IssueJoinToken returns the text of a token for the node at address. Its certificate is also
// valid for SharedNames and extraHosts.
func (a *Authority) IssueJoinToken(address string, extraHosts []string, lifetime time.Duration) (string, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	keyPair, err := a.IssueCertificate(slices.Concat([]string{host}, a.SharedNames, extraHosts), lifetime)
	if err != nil {
		return "", err
	}
	cluster := a.Cluster
	cluster.Seeds = cluster.Seeds[:min(len(cluster.Seeds), maxSeedCount)]
	content, err := json.Marshal(JoinToken{Cluster: cluster, KeyPair: keyPair, Address: address, CACertificate: encodeCertificate(a.keyPair.Leaf.Raw)})
	return tokenPrefix + tokenVersion + "." + base64.RawURLEncoding.EncodeToString(content), err
}

// ParseJoinToken is DecodeJoinToken for a token whose certificate has not expired.
func ParseJoinToken(text string) (JoinToken, error) {
	token, expiresAt, err := DecodeJoinToken(text)
	if err == nil && time.Now().After(expiresAt) {
		return JoinToken{}, fmt.Errorf("the join token's certificate expired at %s", expiresAt.Format(time.RFC3339))
	}
	return token, err
}

// DecodeJoinToken ignores white space, and its errors do not quote the text.
func DecodeJoinToken(text string) (token JoinToken, expiresAt time.Time, err error) {
	text, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""), tokenPrefix)
	version, encoded, _ := strings.Cut(text, ".")
	if !hasPrefix {
		return JoinToken{}, expiresAt, fmt.Errorf("a join token starts with %q", tokenPrefix)
	} else if version != tokenVersion {
		return JoinToken{}, expiresAt, fmt.Errorf("the join token has version %.4q, but this program supports %s", version, tokenVersion)
	}
	content, err := base64.RawURLEncoding.DecodeString(encoded)
	err = errors.Join(err, json.Unmarshal(content, &token))
	certificate, keyErr := tls.X509KeyPair([]byte(token.Certificate), []byte(token.Key))
	if err != nil || keyErr != nil {
		return JoinToken{}, expiresAt, errors.New("the join token is truncated or corrupt")
	}
	return token, certificate.Leaf.NotAfter, nil
}
