package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/tile"
)

type credentialCommand struct {
	Create credentialCreateCommand `cmd:"" help:"Generate a credential and print its keys."`
	List   credentialListCommand   `cmd:"" help:"List the credentials, without their secret keys."`
	Revoke credentialRevokeCommand `cmd:"" help:"Revoke a credential."`
}

// formatKeys returns the lines of an environment file.
func formatKeys(accessKey, secretKey string) string {
	return fmt.Sprintf("%s=%s\n%s=%s\n", accessKeyVariable, accessKey, secretKeyVariable, secretKey)
}

type credentialCreateCommand struct {
	connectionFlags
	Verbs     []clustermap.Verb `required:"" placeholder:"VERB" help:"Allowed operations: read, list, write, delete, admin, monitor."`
	Bucket    string            `help:"Limit the credential to one bucket."`
	Prefix    string            `help:"Limit the credential to some keys. NAME/ is that directory. NAME adds the key NAME, NAME.dzi and NAME_files/, but no longer name."`
	ReadClass string            `enum:"auto,interactive,bulk" default:"auto" help:"Priority of the credential's reads at the disks: ${enum}. With auto, viewports go first."`
	ReadRate  int64             `placeholder:"TILES" help:"Limit the tiles that the credential reads per second, in the whole cluster."`
}

func (c *credentialCreateCommand) Run(ctx context.Context) error {
	accessKey, secretKey := control.GenerateKeys()
	credential := clustermap.Credential{SecretKey: secretKey, Verbs: c.Verbs, Bucket: c.Bucket, Prefix: c.Prefix, ReadRate: c.ReadRate}
	if c.ReadClass != "auto" {
		credential.ReadClass = clustermap.ReadClass(c.ReadClass)
	}
	if _, err := c.administer(ctx, control.AdminRequest{Action: control.CreateCredential, AccessKey: accessKey, Credential: credential}); err != nil {
		return err
	}
	fmt.Print(formatKeys(accessKey, secretKey))
	return nil
}

// formatScope returns the keys and the key prefixes that a credential's prefix selects.
func formatScope(prefix string) string {
	names, prefixes := tile.Scope(prefix).Expand()
	for _, directory := range prefixes {
		names = append(names, directory+"*")
	}
	return strings.Join(names, " ")
}

type credentialListCommand struct{ connectionFlags }

func (c *credentialListCommand) Run(ctx context.Context) error {
	response, err := c.administer(ctx, control.AdminRequest{Action: control.ListCredentials})
	if err != nil {
		return err
	}
	table := newTable()
	fmt.Fprintln(table, "ACCESS KEY\tVERBS\tBUCKET\tREAD CLASS\tREAD RATE\tPREFIX")
	for _, accessKey := range slices.Sorted(maps.Keys(response.Credentials)) {
		credential := response.Credentials[accessKey]
		var verbs []string
		for _, verb := range credential.Verbs {
			verbs = append(verbs, string(verb))
		}
		rate := "-"
		if credential.ReadRate > 0 {
			rate = fmt.Sprintf("%d/s", credential.ReadRate)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", accessKey, strings.Join(verbs, ","), cmp.Or(credential.Bucket, "*"),
			cmp.Or(credential.ReadClass, "auto"), rate, formatScope(credential.Prefix))
	}
	return table.Flush()
}

type credentialRevokeCommand struct {
	connectionFlags
	AccessKey string `arg:"" help:"Access key of the credential."`
}

func (c *credentialRevokeCommand) Run(ctx context.Context) error {
	if _, err := c.administer(ctx, control.AdminRequest{Action: control.RevokeCredential, AccessKey: c.AccessKey}); err != nil {
		return err
	}
	fmt.Printf("Credential %s is revoked.\n", c.AccessKey)
	return nil
}
