package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/durable"
	"stripeseal/internal/node"
	"stripeseal/internal/transport/authority"
)

type certificateFlags struct {
	Names    []string      `name:"name" placeholder:"HOST" help:"Further host names or IP addresses for the certificate, such as a load balancer's."`
	Lifetime time.Duration `default:"8760h" help:"Validity of the certificate."`
}

type joinTokenCommand struct {
	Authority string `required:"" type:"path" placeholder:"DIR" help:"Directory that init created."`
	Address   string `arg:"" help:"HOST:PORT at which other nodes reach the machine."`
	certificateFlags
}

func (c *joinTokenCommand) Run() error {
	issuer, err := authority.Load(c.Authority)
	if err = errors.Join(err, node.CheckAddress("address", c.Address)); err != nil {
		return err
	}
	token, err := issuer.IssueJoinToken(c.Address, c.Names, c.Lifetime)
	if err == nil {
		fmt.Println(token)
	}
	return err
}

type joinCommand struct {
	configFlag
	Directory     string        `type:"path" default:"/var/lib/stripeseal" help:"Directory on the SSD."`
	CapacityDisks []string      `name:"capacity-disk" type:"path" placeholder:"PATH" help:"A file or a raw block device for each capacity disk."`
	DiskSize      bytesize.Size `placeholder:"SIZE" help:"Size with which a missing capacity disk file is created."`
	MayFormat     bool          `help:"Let the node format the capacity disks that have no label and no chunks."`
	Rack          string        `help:"Replicas and chunks are spread over racks."`
	S3Port        string        `name:"s3-port" default:"7401" help:"Port of the S3 gateway."`

	IsEncryptionRequired bool `name:"require-encryption" help:"Let the node use only drives that are on dm-crypt."`
}

func (c *joinCommand) Help() string {
	return "The token is read from standard input. If FILE exists, join only replaces the node's certificate and key."
}

func (c *joinCommand) Run() error {
	const maxTokenSize = 1 << 20
	text, err := io.ReadAll(io.LimitReader(os.Stdin, maxTokenSize))
	if err != nil {
		return err
	}
	token, err := authority.ParseJoinToken(string(text))
	if err != nil {
		return fmt.Errorf("standard input: %w", err)
	}
	config, err := node.LoadConfig(c.Config)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return c.createConfig(token)
	case err != nil:
		return err
	case config.ClusterID != token.ClusterID || config.Address != token.Address || config.TLS.CAFile == "":
		return fmt.Errorf("the token is for %s in cluster %q, so %s must have that address, that cluster_id and [tls]", token.Address, token.ClusterID, c.Config)
	}
	if err := token.Save(config.TLS.CertificateFile, config.TLS.KeyFile); err != nil {
		return err
	}
	fmt.Printf("Replaced %s. A running node uses it within a few seconds.\n", config.TLS.CertificateFile)
	return nil
}

func (c *joinCommand) createConfig(token authority.JoinToken) error {
	configDirectory := filepath.Dir(c.Config)
	host, _, _ := net.SplitHostPort(token.Address) // Validate checks the address.
	config := node.GetDefaultConfig()
	config.ClusterID, config.NodeSecret, config.Seeds, config.Address = token.ClusterID, token.NodeSecret, token.Seeds, token.Address
	config.S3Address, config.Directory, config.Rack = net.JoinHostPort(host, c.S3Port), c.Directory, c.Rack
	config.TLS, config.IsEncryptionRequired = node.GetDefaultTLSFiles(configDirectory), c.IsEncryptionRequired
	if len(c.CapacityDisks) == 0 {
		return errors.New("a new configuration needs at least one --capacity-disk")
	}
	for _, path := range c.CapacityDisks {
		if _, err := os.Stat(path); err != nil && (c.DiskSize == 0 || !c.MayFormat) {
			return fmt.Errorf("--capacity-disk: %w; to create the file, pass --disk-size and --may-format", err)
		}
		config.CapacityDisks = append(config.CapacityDisks, node.DiskFileConfig{Path: path, Size: c.DiskSize, MayFormat: c.MayFormat})
	}
	if err := errors.Join(config.Validate(), config.CheckEncryption(), durable.MkdirAll(configDirectory, 0o700)); err != nil {
		return err
	}
	if err := errors.Join(token.Save(config.TLS.CertificateFile, config.TLS.KeyFile),
		durable.WriteFile(config.TLS.CAFile, []byte(token.CACertificate), 0o644)); err != nil {
		return err
	}
	if err := config.Save(c.Config); err != nil {
		return err
	}
	fmt.Printf("Wrote %s for %s. The node joins when it starts.\n", c.Config, config.Address)
	return nil
}
