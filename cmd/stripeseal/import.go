package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/tools/transfer"
)

const (
	sourceAccessKeyVariable    = "STRIPESEAL_SOURCE_ACCESS_KEY"
	sourceSecretKeyVariable    = "STRIPESEAL_SOURCE_SECRET_KEY"
	sourceSessionTokenVariable = "STRIPESEAL_SOURCE_SESSION_TOKEN"
)

type importCommand struct {
	connectionFlags
	Source      string            `arg:"" name:"source" help:"A directory, or s3://BUCKET[/PREFIX] of another store. A key is the destination's PREFIX/ and the path below the source. From s3://BUCKET/NAME to BUCKET/NAME, the key NAME, NAME.dzi and NAME_files/ are copied too."`
	Destination transfer.Location `arg:"" name:"bucket[/prefix]" help:"Destination. A missing bucket is created, if the credential may do that."`
	Complete    bool              `help:"After a directory is copied without a failure, complete its slides by putting SLIDE/_SUCCESS."`
	sourceFlags `group:"For an s3:// source:"`
}

type sourceFlags struct {
	SourceEndpoints []string           `name:"source-endpoint" placeholder:"URL" help:"Gateways of the source, separated by commas. Its credential is read from STRIPESEAL_SOURCE_ACCESS_KEY, STRIPESEAL_SOURCE_SECRET_KEY and, if set, STRIPESEAL_SOURCE_SESSION_TOKEN."`
	SourceRegion    string             `default:"us-east-1" help:"Region of the source."`
	SourceCA        string             `name:"source-ca" placeholder:"FILE" help:"CA certificates of the source; the default is the system's."`
	SourceRequests  int                `default:"128" help:"GETs of single tiles in flight."`
	SourceTimeout   time.Duration      `default:"1m" help:"How long a request to the source is retried without progress."`
	Partition       transfer.Partition `placeholder:"NUMBER/COUNT" help:"Copy one of COUNT shares, for one process each."`
	PartitionDepth  int                `placeholder:"N" help:"Divide the directories N levels below the source, so that each is listed once. By default slides are divided, and each process lists all keys."`
	OverwriteNewer  bool               `help:"Replace tiles that are newer than the source's."`
	Delete          bool               `help:"After a complete copy, delete the tiles that the source lacks. Implies --overwrite-newer."`
	OpaqueETags     bool               `name:"opaque-etags" help:"Accept content whose MD5 differs from an ETag that looks like one."`
	Follow          bool               `help:"Keep copying the changes of a Stripeseal source until stopped, and report the lag in the destination's status."`
	FollowInterval  time.Duration      `default:"5s" help:"With --follow: the time between two copies. A longer one writes fuller stripes."`
	Copies          []transfer.Copy    `name:"copy" enum:"settings,holds,credentials,purges" placeholder:"WHAT" help:"With --follow: also copy any of ${enum}."`
	AuditBucket     string             `placeholder:"BUCKET" help:"With --follow: copy the source's audit log into this bucket, as JSON lines."`
	DryRun          bool               `help:"Print the keys that would be copied or deleted, and change nothing."`
}

func (c *importCommand) Run(ctx context.Context) error {
	if !c.Follow && (len(c.Copies) > 0 || c.AuditBucket != "") {
		return errors.New("--copy and --audit-bucket need --follow")
	}
	if location, isBucket := strings.CutPrefix(c.Source, "s3://"); isBucket {
		if c.Complete {
			return errors.New("--complete needs a directory as the source")
		}
		return c.importBucket(ctx, location)
	}
	if len(c.SourceEndpoints) > 0 || c.Partition.Count > 0 || c.PartitionDepth != 0 || c.OverwriteNewer || c.Delete || c.OpaqueETags || c.DryRun || c.Follow {
		return fmt.Errorf("the source %q is a directory, but a flag is for a source of the form s3://BUCKET[/PREFIX]", c.Source)
	}
	return c.runTransfer(ctx, progress.Words{Verb: "imported", Noun: "files"}, func(connection *client.Client, observer progress.Observer) (progress.Summary, error) {
		if c.Complete {
			return transfer.ImportSlides(ctx, connection, c.Source, c.Destination, observer)
		}
		return transfer.Import(ctx, connection, c.Source, c.Destination, observer)
	})
}

func (c *importCommand) importBucket(ctx context.Context, location string) (err error) {
	job := transfer.BucketImport{
		Destination: c.Destination, Partition: c.Partition, RequestCount: c.SourceRequests,
		OverwritesNewer: c.OverwriteNewer, Deletes: c.Delete, HasOpaqueETags: c.OpaqueETags,
	}
	job.Partition.Depth = c.PartitionDepth
	job.VisitUnreadable = func(visit func(bucket, key string)) error {
		return c.runRecoveryCommand(func(command *recovery.Command) error { return command.VisitUnreadable(ctx, visit) })
	}
	if err := job.SourceLocation.UnmarshalText([]byte(location)); err != nil {
		return errors.New("the source is invalid; expected s3://BUCKET or s3://BUCKET/PREFIX") // It may have a password.
	}
	if job.Source, err = c.openBucket(job.SourceLocation.Bucket); err != nil {
		return err
	}
	defer job.Source.Close()
	words := progress.Words{Verb: "imported", Noun: "tiles"}
	if c.DryRun {
		words.Verb = "dry run: imported"
		job.OnDryRun = func(action, key string) { fmt.Printf("%s %q\n", action, key) }
	}
	if c.Follow {
		return c.followBucket(ctx, job)
	}
	return c.runTransfer(ctx, words, func(connection *client.Client, observer progress.Observer) (progress.Summary, error) {
		return transfer.ImportBucket(ctx, connection, job, observer)
	})
}

func (c *importCommand) followBucket(ctx context.Context, job transfer.BucketImport) error {
	connection, err := c.dialForTransfer(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	err = transfer.FollowBucket(ctx, connection, transfer.Follow{
		BucketImport: job, Interval: c.FollowInterval, Copies: c.Copies, AuditBucket: c.AuditBucket, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	})
	if err != nil {
		return printableError{err}
	}
	return nil
}

// printableError keeps the exit code of an error whose message may have control characters.
type printableError struct{ error }

func (e printableError) Error() string { return progress.ReplaceControls(e.error.Error()) }
func (e printableError) Unwrap() error { return e.error }

func (f *sourceFlags) openBucket(name string) (_ *s3client.Bucket, err error) {
	config := s3client.Config{
		Endpoints: f.SourceEndpoints, Region: f.SourceRegion, Bucket: name, Timeout: f.SourceTimeout,
		AccessKey: os.Getenv(sourceAccessKeyVariable), SecretKey: os.Getenv(sourceSecretKeyVariable), SessionToken: os.Getenv(sourceSessionTokenVariable),
	}
	if len(config.Endpoints) == 0 || config.AccessKey == "" || config.SecretKey == "" {
		return nil, fmt.Errorf("an s3:// source requires --source-endpoint and the environment variables %s and %s", sourceAccessKeyVariable, sourceSecretKeyVariable)
	}
	if config.TLS, err = tlsconfig.LoadClient(f.SourceCA); err != nil {
		return nil, err
	}
	return s3client.NewBucket(config)
}
