package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/tools/command"
)

type credentialCommand struct {
	Create credentialCreateCommand `cmd:"" help:"Generate a credential and print its keys."`
	List   credentialListCommand   `cmd:"" help:"List the credentials, without their secret keys."`
	Revoke credentialRevokeCommand `cmd:"" help:"Revoke a credential."`
}

// formatKeys returns the lines of an environment file.
func formatKeys(accessKey, secretKey string) string {
	return fmt.Sprintf("%s=%s\n%s=%s\n", command.AccessKeyVariable, accessKey, command.SecretKeyVariable, secretKey)
}

type credentialCreateCommand struct {
	connectionFlags
	Verbs     []clustermap.Verb `required:"" placeholder:"VERB" help:"Allowed operations: read, list, write, create (write without overwriting), delete, import (keep modification times), admin, monitor, audit, backup (read settings and holds), secrets (copy credentials to a second site)."`
	Bucket    *string           `help:"Limit the credential to one bucket."`
	Prefix    *string           `help:"Limit the credential to some keys. NAME/ is that directory. NAME adds the key NAME, NAME.dzi and NAME_files/, but no longer name."`
	ReadClass string            `enum:"auto,interactive,bulk" default:"auto" help:"Priority of the credential's reads at the disks: ${enum}. With auto, viewports go first."`
	ReadRate  int64             `placeholder:"TILES" help:"Limit the tiles that the credential reads per second, in the whole cluster."`

	Owner            string         `help:"Person or program that uses the credential, for the audit log."`
	Expires          *string        `placeholder:"TIME" help:"When the credential expires: a duration from now such as 720h, a date (UTC) or an RFC 3339 time."`
	MaxTokenLifetime *time.Duration `placeholder:"DURATION" help:"Longest lifetime of the credential's tokens and presigned URLs. The default is 168h."`
}

// setValidity copies the owner and the time limits to credential.
func (c *credentialCreateCommand) setValidity(credential *clustermap.Credential, now time.Time) (err error) {
	credential.Owner = c.Owner
	if c.MaxTokenLifetime != nil {
		if *c.MaxTokenLifetime <= 0 {
			return fmt.Errorf("--max-token-lifetime %v must be positive", *c.MaxTokenLifetime)
		}
		credential.MaxTokenLifetime = *c.MaxTokenLifetime
	}
	if c.Expires == nil {
		return nil
	}
	credential.ExpiresAt, err = parseTime("--expires", *c.Expires, now.Add)
	if err == nil && !credential.ExpiresAt.After(now) {
		return fmt.Errorf("--expires %s is not in the future", *c.Expires)
	}
	return err
}

// setLimit refuses an empty value, which an unset shell variable gives, and which would limit nothing.
func setLimit(limit *string, flag string, value *string) error {
	if value == nil {
		return nil
	}
	if *limit = *value; *value == "" {
		return fmt.Errorf("%s is empty; leave it out for a credential without that limit", flag)
	}
	return nil
}

func (c *credentialCreateCommand) Run(ctx context.Context) error {
	accessKey, secretKey := control.GenerateKeys()
	credential := clustermap.Credential{SecretKey: secretKey, Verbs: c.Verbs, ReadRate: c.ReadRate}
	if err := cmp.Or(setLimit(&credential.Bucket, "--bucket", c.Bucket), setLimit(&credential.Prefix, "--prefix", c.Prefix)); err != nil {
		return err
	}
	if c.ReadClass != "auto" {
		credential.ReadClass = clustermap.ReadClass(c.ReadClass)
	}
	if err := c.setValidity(&credential, time.Now()); err != nil {
		return err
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
	for index, name := range names {
		names[index] = formatText(name)
	}
	return strings.Join(names, " ")
}

// formatValidity returns the columns of the owner, the expiry and the longest token lifetime.
func formatValidity(credential clustermap.Credential) string {
	expiry, lifetime := "never", "unlimited"
	if !credential.ExpiresAt.IsZero() {
		expiry = credential.ExpiresAt.UTC().Format(time.RFC3339)
	}
	if credential.IsExpired(time.Now) {
		expiry += " (expired)"
	}
	if credential.MaxTokenLifetime > 0 {
		lifetime = credential.MaxTokenLifetime.String()
	}
	return formatText(credential.Owner) + "\t" + expiry + "\t" + lifetime
}

type credentialListCommand struct{ connectionFlags }

func (c *credentialListCommand) Run(ctx context.Context) error {
	response, err := c.administer(ctx, control.AdminRequest{Action: control.ListCredentials})
	if err != nil {
		return err
	}
	table := newTable()
	fmt.Fprintln(table, "ACCESS KEY\tVERBS\tBUCKET\tREAD CLASS\tREAD RATE\tOWNER\tEXPIRES\tTOKEN LIFETIME\tPREFIX")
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
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", accessKey, strings.Join(verbs, ","), cmp.Or(credential.Bucket, "*"),
			cmp.Or(credential.ReadClass, "auto"), rate, formatValidity(credential), formatScope(credential.Prefix))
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
