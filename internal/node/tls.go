package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"stripeseal/internal/authority"
	"stripeseal/internal/rpc"
)

// TLSFiles names PEM files. The zero value disables TLS.
type TLSFiles struct {
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
	// CAFile verifies the certificates of nodes.
	CAFile string `toml:"ca_file,omitempty"`
	// S3CertificateFile and S3KeyFile, if set, replace the node's key pair on the S3 port.
	S3CertificateFile string `toml:"s3_certificate_file,omitempty"`
	S3KeyFile         string `toml:"s3_key_file,omitempty"`
}

// GetDefaultTLSFiles returns the files of a node's key pair and its authority in directory.
func GetDefaultTLSFiles(directory string) TLSFiles {
	return TLSFiles{
		CertificateFile: filepath.Join(directory, "node.crt"), KeyFile: filepath.Join(directory, "node.key"),
		CAFile: filepath.Join(directory, authority.CertificateFileName),
	}
}

// TLSConfigs is the content of TLSFiles. Its fields are nil if TLS is disabled.
type TLSConfigs struct {
	// RPC makes a node present its certificate and verify its peer's. Clients need none.
	RPC *tls.Config
	// S3 does not ask for a certificate, because a browser would prompt for one.
	S3 *tls.Config
	// keyPairs is what RPC and S3 present in the next handshake.
	keyPairs *atomic.Pointer[keyPairs]
}

type keyPairs struct {
	node, s3 tls.Certificate
	expiries map[string]time.Time
}

func (c TLSConfigs) getExpiries() map[string]time.Time {
	if c.keyPairs == nil {
		return nil
	}
	return c.keyPairs.Load().expiries
}

// LoadClientTLS returns a configuration that trusts the certificates in caFile, or nil without one.
func LoadClientTLS(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	content, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("load the CA certificates: %w", err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", caFile)
	}
	return config, nil
}

// LoadTLS reads the TLS files, and fails if other nodes would refuse the node's certificate.
func (c FileConfig) LoadTLS() (TLSConfigs, error) {
	config, err := LoadClientTLS(c.TLS.CAFile)
	if config == nil {
		return TLSConfigs{}, err
	}
	pairs, err := c.loadKeyPairs(config.RootCAs)
	if err != nil {
		return TLSConfigs{}, err
	}
	current := &atomic.Pointer[keyPairs]{}
	current.Store(pairs)
	config.ClientCAs, config.ClientAuth = config.RootCAs, tls.VerifyClientCertIfGiven
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &current.Load().node, nil }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &current.Load().node, nil }
	s3Config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &current.Load().s3, nil }}
	return TLSConfigs{RPC: config, S3: s3Config, keyPairs: current}, nil
}

func (c FileConfig) loadKeyPairs(roots *x509.CertPool) (*keyPairs, error) {
	keyPair, err := tls.LoadX509KeyPair(c.TLS.CertificateFile, c.TLS.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("load tls.certificate_file and tls.key_file: %w", err)
	}
	chain, err := verifyNodeCertificate(keyPair, roots, getHost(c.Address))
	if err != nil {
		return nil, fmt.Errorf("tls.certificate_file must be valid under tls.ca_file as a client and as the server %s: %w", getHost(c.Address), err)
	}
	pairs := &keyPairs{node: keyPair, s3: keyPair, expiries: map[string]time.Time{"node": keyPair.Leaf.NotAfter, "ca": chain[len(chain)-1].NotAfter}}
	if c.TLS.S3CertificateFile != "" {
		if pairs.s3, err = tls.LoadX509KeyPair(c.TLS.S3CertificateFile, c.TLS.S3KeyFile); err != nil {
			return nil, fmt.Errorf("load tls.s3_certificate_file and tls.s3_key_file: %w", err)
		}
		pairs.expiries["s3"] = pairs.s3.Leaf.NotAfter
	}
	return pairs, nil
}

// OpenEndpoint returns a transport that calls other nodes with this node's permissions.
func (c FileConfig) OpenEndpoint() (*rpc.Endpoint, error) {
	tlsConfigs, err := c.LoadTLS()
	if err != nil {
		return nil, err
	}
	return rpc.NewEndpoint(rpc.Config{NodeSecret: c.NodeSecret, TLS: tlsConfigs.RPC})
}

// verifyNodeCertificate returns a chain from the certificate of keyPair to one of roots.
func verifyNodeCertificate(keyPair tls.Certificate, roots *x509.CertPool, host string) ([]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), DNSName: host}
	for _, encoded := range keyPair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := keyPair.Leaf.Verify(options)
	if err != nil {
		return nil, err
	}
	options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	_, err = keyPair.Leaf.Verify(options)
	return chains[0], err
}
