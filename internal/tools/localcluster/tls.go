package localcluster

import (
	"path/filepath"

	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/node"
	"stripeseal/internal/transport/authority"
)

// getTLSFiles returns the files that all nodes share, or the zero value without Options.UsesTLS.
func (c *Cluster) getTLSFiles() node.TLSFiles {
	if !c.Options.UsesTLS {
		return node.TLSFiles{}
	}
	return node.GetDefaultTLSFiles(filepath.Join(c.Options.Directory, "tls"))
}

func (c *Cluster) createCertificates() error {
	if !c.Options.UsesTLS {
		return nil
	}
	files := c.getTLSFiles()
	issuer, err := authority.Create(filepath.Dir(files.CAFile), authority.Cluster{ClusterID: c.ClusterID, NodeSecret: c.NodeSecret, Seeds: c.getAddresses()})
	if err != nil {
		return err
	}
	keyPair, err := issuer.IssueCertificate([]string{"127.0.0.1", "localhost"}, 10*authority.DefaultLifetime)
	if err != nil {
		return err
	}
	if err := keyPair.Save(files.CertificateFile, files.KeyFile); err != nil {
		return err
	}
	c.tlsConfig, err = tlsconfig.LoadClient(files.CAFile)
	return err
}
