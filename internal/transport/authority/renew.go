package authority

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"time"
)

// maxWarningTime is the longest time before its end at which a certificate counts as expiring.
const maxWarningTime = 30 * 24 * time.Hour

// GetLifetime returns the time from the issue of a certificate to its end.
func GetLifetime(certificate *x509.Certificate) time.Duration {
	validity := certificate.NotAfter.Sub(certificate.NotBefore)
	if validity > maxClockSkew {
		return validity - maxClockSkew
	}
	return validity
}

// IsDue reports whether half of the certificate's lifetime has passed.
func IsDue(certificate *x509.Certificate) bool {
	return time.Until(certificate.NotAfter) <= GetLifetime(certificate)/2
}

// IsExpiring reports whether the certificate should have been renewed by now.
func IsExpiring(certificate *x509.Certificate) bool {
	return time.Until(certificate.NotAfter) <= min(GetLifetime(certificate)/4, maxWarningTime)
}

// GenerateKey returns a private key in PEM, and its public key in the form that RenewCertificate takes.
func GenerateKey() (privateKey string, publicKey []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", nil, err
	}
	if publicKey, err = x509.MarshalPKIXPublicKey(key.Public()); err != nil {
		return "", nil, err
	}
	privateKey, err = encodeKey(key)
	return privateKey, publicKey, err
}

func encodeKey(key *ecdsa.PrivateKey) (string, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})), err
}

// RenewCertificate returns a certificate in PEM for publicKey, with the names of current. That must be a
// valid certificate of this authority for host, so no node can obtain further names.
func (a *Authority) RenewCertificate(current *x509.Certificate, host string, publicKey []byte, lifetime time.Duration) (string, error) {
	if _, err := current.Verify(x509.VerifyOptions{Roots: a.getRoots(), DNSName: host}); err != nil {
		return "", fmt.Errorf("its certificate is not a valid one of this authority: %w", err)
	}
	key, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return "", fmt.Errorf("parse its new public key: %w", err)
	}
	template := newNodeTemplate()
	template.DNSNames, template.IPAddresses = current.DNSNames, current.IPAddresses
	return signCertificate(template, lifetime, key, &a.keyPair)
}

func (a *Authority) getRoots() *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AddCert(a.keyPair.Leaf)
	return roots
}
