// Package authority is a cluster's certificate authority. It issues join tokens and renews
// certificates, and no node has its private key.
//
// An authority's directory holds:
//
//	ca.crt          the CA certificate, for clients
//	ca.key          its private key
//	authority.toml  the cluster ID, the node secret and the seeds
package authority

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"stripeseal/internal/base/durable"

	"github.com/BurntSushi/toml"
)

const (
	// DefaultLifetime is the validity of a node's certificate.
	DefaultLifetime = 365 * 24 * time.Hour
	// CertificateFileName is the CA certificate in an authority's directory.
	CertificateFileName = "ca.crt"

	keyFileName     = "ca.key"
	clusterFileName = "authority.toml"
	formatVersion   = 1
	caLifetime      = 20 * DefaultLifetime
	maxClockSkew    = time.Hour
)

// Cluster is what every node needs in order to join.
type Cluster struct {
	FormatVersion int      `toml:"format_version" json:"-"`
	ClusterID     string   `toml:"cluster_id" json:"cluster_id"`
	NodeSecret    string   `toml:"node_secret" json:"node_secret"`
	Seeds         []string `toml:"seeds" json:"seeds"`
	// SharedNames is in the certificate of every join token, as the name of a load balancer must be.
	SharedNames []string `toml:"shared_names,omitempty" json:"-"`
}

// Authority is the content of an authority's directory.
type Authority struct {
	Cluster
	keyPair tls.Certificate
}

// KeyPair is a certificate and its private key in PEM.
type KeyPair struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// Save writes the two files. Only its owner can read the key.
func (p KeyPair) Save(certificatePath, keyPath string) error {
	return errors.Join(durable.WriteFile(certificatePath, []byte(p.Certificate), 0o644),
		durable.WriteFile(keyPath, []byte(p.Key), 0o600))
}

func encodeCertificate(certificate []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}

// createKeyPair generates a key and signs its certificate. A nil issuer makes it self-signed.
func createKeyPair(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := signCertificate(template, lifetime, key.Public(), issuer)
	if err != nil {
		return KeyPair{}, err
	}
	encodedKey, err := encodeKey(key)
	return KeyPair{Certificate: certificate, Key: encodedKey}, err
}

func signCertificate(template *x509.Certificate, lifetime time.Duration, key crypto.PublicKey, issuer *tls.Certificate) (string, error) {
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-maxClockSkew), now.Add(lifetime)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key, issuer.PrivateKey)
	return encodeCertificate(certificate), err
}

func newNodeTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Stripeseal node"},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

// Create writes a new authority. The directory must be missing or empty.
func Create(directory string, cluster Cluster) (*Authority, error) {
	if err := durable.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		return nil, errors.Join(err, fmt.Errorf("%s must be empty to hold a new certificate authority", directory))
	}
	keyPair, err := createKeyPair(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Stripeseal " + cluster.ClusterID},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, caLifetime, nil)
	if err != nil {
		return nil, err
	}
	cluster.FormatVersion = formatVersion
	content, err := toml.Marshal(cluster)
	if err = errors.Join(err, keyPair.Save(filepath.Join(directory, CertificateFileName), filepath.Join(directory, keyFileName))); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(filepath.Join(directory, clusterFileName), content, 0o600); err != nil {
		return nil, err
	}
	return Load(directory)
}

// Load reads an authority. The error matches fs.ErrNotExist if directory holds none.
func Load(directory string) (*Authority, error) {
	var loaded Authority
	path := filepath.Join(directory, clusterFileName)
	_, err := toml.DecodeFile(path, &loaded.Cluster)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s holds no certificate authority (%s: %w); create one with `stripeseal init`", directory, clusterFileName, fs.ErrNotExist)
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case loaded.FormatVersion != formatVersion:
		return nil, fmt.Errorf("%s has format_version %d, but this program supports %d", path, loaded.FormatVersion, formatVersion)
	}
	if loaded.keyPair, err = tls.LoadX509KeyPair(filepath.Join(directory, CertificateFileName), filepath.Join(directory, keyFileName)); err != nil {
		return nil, fmt.Errorf("load the CA's key pair: %w", err)
	}
	return &loaded, nil
}

// IssueCertificate returns a node's key pair, valid as a server for hosts and as a client.
func (a *Authority) IssueCertificate(hosts []string, lifetime time.Duration) (KeyPair, error) {
	if lifetime <= 0 {
		return KeyPair{}, fmt.Errorf("the certificate lifetime %v must be positive", lifetime)
	}
	template := newNodeTemplate()
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, lifetime, &a.keyPair)
}

// NewDialerConfig returns a TLS configuration that nodes accept as that of a node for one day.
func (a *Authority) NewDialerConfig() (*tls.Config, error) {
	keyPair, err := a.IssueCertificate(nil, 24*time.Hour)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair([]byte(keyPair.Certificate), []byte(keyPair.Key))
	return &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: a.getRoots()}, err
}
