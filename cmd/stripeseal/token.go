package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/s3"
)

type tokenCommand struct {
	connectionFlags `embed:""`

	Bucket   string        `arg:"" help:"Bucket that the token can read."`
	Prefix   string        `arg:"" optional:"" help:"What the token can read. NAME/ is that directory. NAME adds the key NAME, NAME.dzi and NAME_files/, but no longer name."`
	All      bool          `help:"Let the token read the whole bucket, in place of a prefix."`
	Lifetime time.Duration `default:"1h" help:"Time until the token expires. Gateways refuse a token that outlasts its credential's longest token lifetime."`
	Subject  string        `help:"User of the token, for the audit log."`
}

// Run prints the token as a query parameter. It does not contact the cluster.
func (c *tokenCommand) Run() error {
	if c.All != (c.Prefix == "") {
		return errors.New("give either a prefix that is not empty, or --all for the whole bucket")
	}
	if c.Lifetime <= 0 {
		return fmt.Errorf("--lifetime is %v; it must be positive", c.Lifetime)
	}
	if err := clustermap.ValidateIdentity("subject", c.Subject); err != nil {
		return err
	}
	if c.Lifetime > clustermap.DefaultMaxTokenLifetime {
		fmt.Fprintf(os.Stderr, "note: a lifetime above %v needs a credential whose --max-token-lifetime permits it\n", clustermap.DefaultMaxTokenLifetime)
	}
	config, err := c.getClientConfig()
	if err != nil {
		return err
	}
	token := s3.Token{AccessKey: config.AccessKey, Bucket: c.Bucket, Prefix: c.Prefix, ExpiresAt: time.Now().Add(c.Lifetime), Subject: c.Subject}
	fmt.Printf("%s=%s\n", s3.TokenParameter, token.Sign(config.SecretKey))
	return nil
}
