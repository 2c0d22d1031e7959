package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/authority"
	"stripeseal/internal/transport/rpc"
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
	files    TLSFiles
	node, s3 tls.Certificate
	// nodeChain leads from the certificate of node to its root. s3Chain is the content of S3CertificateFile.
	nodeChain, s3Chain []*x509.Certificate
}

func (c TLSConfigs) getExpiries() map[string]time.Time {
	expiries := map[string]time.Time{}
	for _, loaded := range c.listCertificates() {
		expiries[loaded.Name] = loaded.ExpiresAt
	}
	return expiries
}

func (c TLSConfigs) listCertificates() (certificates []status.Certificate) {
	if c.keyPairs == nil {
		return nil
	}
	addEarliest := func(name string, loaded []*x509.Certificate) {
		if len(loaded) > 0 {
			earliest := slices.MinFunc(loaded, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
			isExpiring := slices.ContainsFunc(loaded, authority.IsExpiring)
			certificates = append(certificates, status.Certificate{Name: name, ExpiresAt: earliest.NotAfter, IsExpiring: isExpiring})
		}
	}
	pairs := c.keyPairs.Load()
	rootIndex := len(pairs.nodeChain) - 1
	addEarliest("node", pairs.nodeChain[:1])
	addEarliest("intermediate", pairs.nodeChain[1:max(rootIndex, 1)])
	addEarliest("ca", pairs.nodeChain[rootIndex:])
	addEarliest("s3", pairs.s3Chain)
	return certificates
}

// LoadTLS reads the TLS files, and fails if other nodes would refuse the node's certificate.
func (c FileConfig) LoadTLS() (TLSConfigs, error) {
	config, err := tlsconfig.LoadClient(c.TLS.CAFile)
	if config == nil {
		return TLSConfigs{}, err
	}
	pairs, err := c.TLS.loadKeyPairs(config.RootCAs, getHost(c.Address))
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

func (f TLSFiles) loadKeyPairs(roots *x509.CertPool, host string) (*keyPairs, error) {
	keyPair, err := f.loadKeyPair()
	if err != nil {
		return nil, fmt.Errorf("load tls.certificate_file and tls.key_file: %w", err)
	}
	pairs := &keyPairs{files: f}
	if err := pairs.setNodeKeyPair(keyPair, roots, host); err != nil {
		return nil, err
	}
	if f.S3CertificateFile != "" {
		if pairs.s3, err = tls.LoadX509KeyPair(f.S3CertificateFile, f.S3KeyFile); err == nil {
			pairs.s3Chain, err = x509.ParseCertificates(slices.Concat(pairs.s3.Certificate...))
		}
		if err != nil {
			return nil, fmt.Errorf("load tls.s3_certificate_file and tls.s3_key_file: %w", err)
		}
	}
	return pairs, nil
}

// loadKeyPair takes the certificate from the key file after an interrupted renewal.
func (f TLSFiles) loadKeyPair() (tls.Certificate, error) {
	keyPair, err := tls.LoadX509KeyPair(f.CertificateFile, f.KeyFile)
	if err != nil {
		if renewed, renewedErr := tls.LoadX509KeyPair(f.KeyFile, f.KeyFile); renewedErr == nil {
			return renewed, nil
		}
	}
	return keyPair, err
}

// setNodeKeyPair fails if other nodes would refuse the certificate.
func (p *keyPairs) setNodeKeyPair(keyPair tls.Certificate, roots *x509.CertPool, host string) error {
	chain, err := verifyNodeCertificate(keyPair, roots, host)
	if err != nil {
		return fmt.Errorf("tls.certificate_file must be valid under tls.ca_file as a client and as the server %s: %w", host, err)
	}
	p.node, p.nodeChain = keyPair, chain
	if p.files.S3CertificateFile == "" {
		p.s3 = keyPair
	}
	return nil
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
