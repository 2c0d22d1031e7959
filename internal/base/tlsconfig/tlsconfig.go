// Package tlsconfig loads the TLS configuration of a client.
package tlsconfig

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// LoadClient returns a configuration that trusts the certificates in caFile, or nil without one.
func LoadClient(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	content, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("load the CA certificates: %w", err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM(bytes.TrimPrefix(content, []byte("\uFEFF"))) {
		return nil, fmt.Errorf("%s has no PEM certificate", caFile)
	}
	return config, nil
}
