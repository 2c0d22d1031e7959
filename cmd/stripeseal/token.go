package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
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
	if c.Lifetime > clustermap.DefaultMaxTokenLifetime {
		fmt.Fprintf(os.Stderr, "note: a lifetime above %v needs a credential whose --max-token-lifetime permits it\n", clustermap.DefaultMaxTokenLifetime)
	}
	config, err := c.getClientConfig()
	if err != nil {
		return err
	}
	query, err := client.SignToken(config.AccessKey, config.SecretKey, client.TokenOptions{
		Bucket: c.Bucket, Prefix: c.Prefix, IsWholeBucket: c.All, Lifetime: c.Lifetime, Subject: c.Subject,
	})
	if err != nil {
		return err
	}
	fmt.Println(query)
	return nil
}
