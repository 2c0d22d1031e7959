package node

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"stripeseal/internal/base/durable"
	"stripeseal/internal/transport/authority"
)

// With join_token_file, all nodes can share one read-only configuration. The key pair is on the SSD, where a renewal
// can replace it.

const tlsDirectoryName = "tls"

// readJoinToken accepts an expired token, whose certificate the node may have renewed since.
func (c FileConfig) readJoinToken() (authority.JoinToken, error) {
	text, err := os.ReadFile(c.JoinTokenFile)
	if err != nil {
		return authority.JoinToken{}, fmt.Errorf("join_token_file: %w", err)
	}
	token, _, err := authority.DecodeJoinToken(string(text))
	if err != nil {
		return token, fmt.Errorf("join_token_file %s: %w", c.JoinTokenFile, err)
	}
	return token, nil
}

// applyJoinToken takes the keys that the file omits from its join_token_file, if it has one.
func (c *FileConfig) applyJoinToken() error {
	switch {
	case c.JoinTokenFile == "":
		return nil
	case !filepath.IsAbs(c.JoinTokenFile):
		return fmt.Errorf("join_token_file %q must be an absolute path", c.JoinTokenFile)
	case c.TLS.CertificateFile != "" || c.TLS.KeyFile != "" || c.TLS.CAFile != "":
		return errors.New("join_token_file replaces tls.certificate_file, tls.key_file and tls.ca_file; remove those")
	}
	token, err := c.readJoinToken()
	if err != nil {
		return err
	}
	c.ClusterID, c.NodeSecret, c.Address = cmp.Or(c.ClusterID, token.ClusterID), cmp.Or(c.NodeSecret, token.NodeSecret), cmp.Or(c.Address, token.Address)
	if len(c.Seeds) == 0 {
		c.Seeds = token.Seeds
	}
	files := GetDefaultTLSFiles(filepath.Join(c.Directory, tlsDirectoryName))
	c.TLS.CertificateFile, c.TLS.KeyFile, c.TLS.CAFile = files.CertificateFile, files.KeyFile, files.CAFile
	return nil
}

// installJoinToken writes the token's key pair to the SSD, unless that has one which is at least as recent.
func (c FileConfig) installJoinToken() error {
	if c.JoinTokenFile == "" {
		return nil
	}
	token, err := c.readJoinToken()
	if err != nil {
		return err
	}
	offered, err := tls.X509KeyPair([]byte(token.Certificate), []byte(token.Key))
	if err != nil {
		return err
	}
	if installed, err := c.TLS.loadKeyPair(); err == nil && !installed.Leaf.NotBefore.Before(offered.Leaf.NotBefore) {
		// A certificate for another address or of another authority is replaced, but not by an expired one.
		if _, err := c.LoadTLS(); err == nil || time.Now().After(offered.Leaf.NotAfter) {
			return nil
		}
	}
	if err := durable.MkdirAll(filepath.Dir(c.TLS.CAFile), 0o700); err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(c.TLS.CAFile, []byte(token.CACertificate), 0o644), token.Save(c.TLS.CertificateFile, c.TLS.KeyFile))
}

// CheckFiles returns an error if the node would refuse its certificates or a drive. It writes nothing.
func (c FileConfig) CheckFiles() error {
	// The first start installs the key pair of a join token.
	if _, err := os.Stat(c.TLS.CAFile); c.JoinTokenFile == "" || err == nil {
		if _, err := c.LoadTLS(); err != nil {
			return err
		}
	}
	return c.CheckEncryption()
}
