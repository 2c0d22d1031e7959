package main

import (
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/s3"
)

type tokenCommand struct {
	connectionFlags `embed:""`

	Bucket   string        `arg:"" help:"Bucket that the token can read."`
	Prefix   string        `arg:"" optional:"" help:"What the token can read. NAME/ is that directory. NAME adds the key NAME, NAME.dzi and NAME_files/, but no longer name."`
	All      bool          `help:"Let the token read the whole bucket, in place of a prefix."`
	Lifetime time.Duration `default:"1h" help:"Time until the token expires."`
}

// Run prints the token as a query parameter. It does not contact the cluster.
func (c *tokenCommand) Run() error {
	if c.All != (c.Prefix == "") {
		return errors.New("give either a prefix that is not empty, or --all for the whole bucket")
	}
	if c.Lifetime <= 0 {
		return fmt.Errorf("--lifetime is %v; it must be positive", c.Lifetime)
	}
	config, err := c.getClientConfig()
	if err != nil {
		return err
	}
	token := s3.Token{AccessKey: config.AccessKey, Bucket: c.Bucket, Prefix: c.Prefix, ExpiresAt: time.Now().Add(c.Lifetime)}
	fmt.Printf("%s=%s\n", s3.TokenParameter, token.Sign(config.SecretKey))
	return nil
}
