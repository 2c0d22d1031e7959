package protocol

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/base64"
	"encoding/json"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
)

// BucketConfiguration is the response to GET /BUCKET?configuration, which a follower copies.
type BucketConfiguration struct {
	Bucket     clustermap.Bucket      `json:"bucket"`
	LegalHolds []clustermap.LegalHold `json:"legal_holds"`
	// CredentialsHash changes with the credentials that the requester may copy, so that it need not read them each time.
	CredentialsHash uint64 `json:"credentials_hash"`
	// SealedCredentials is the result of SealCredentials, if the request has a public key.
	SealedCredentials []byte `json:"sealed_credentials,omitempty"`
}

// AuditKeyPage is the response to GET /BUCKET?audit-log, without a key.
type AuditKeyPage struct {
	Keys    []string `json:"keys"`
	HasMore bool     `json:"has_more"`
}

var credentialKEM = hpke.DHKEM(ecdh.X25519())

// getCredentialInfo binds a ciphertext to the requester's secret key, so that nobody else can forge one.
func getCredentialInfo(secretKey string) []byte {
	return []byte("stripeseal credentials 1 " + secretKey)
}

// CredentialOpener is the key pair of one request.
type CredentialOpener struct{ key hpke.PrivateKey }

// NewCredentialOpener also returns the public key for SealCredentials.
func NewCredentialOpener() (opener CredentialOpener, publicKey string, err error) {
	if opener.key, err = credentialKEM.GenerateKey(); err != nil {
		return opener, "", err
	}
	return opener, base64.RawURLEncoding.EncodeToString(opener.key.PublicKey().Bytes()), nil
}

// SealCredentials encrypts credentials with HPKE (RFC 9180), for the requester that has secretKey.
func SealCredentials(credentials map[string]clustermap.Credential, publicKey, secretKey string) ([]byte, error) {
	encodedKey, _ := base64.RawURLEncoding.DecodeString(publicKey) // A malformed key is too short.
	recipient, err := credentialKEM.NewPublicKey(encodedKey)
	if err != nil {
		return nil, fmt.Errorf("the public key is not one of X25519 in unpadded base64url: %w", err)
	}
	plaintext, _ := json.Marshal(credentials) // The map has been encoded before.
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), getCredentialInfo(secretKey), plaintext)
}

// OpenCredentials reverses SealCredentials.
func (o CredentialOpener) OpenCredentials(sealed []byte, secretKey string) (credentials map[string]clustermap.Credential, err error) {
	plaintext, err := hpke.Open(o.key, hpke.HKDFSHA256(), hpke.AES256GCM(), getCredentialInfo(secretKey), sealed)
	if err != nil {
		return nil, fmt.Errorf("decrypt the source's credentials: %w", err)
	}
	return credentials, json.Unmarshal(plaintext, &credentials)
}
