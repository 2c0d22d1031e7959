package command

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/tools/upload"
)

// Upload is the command of a scanner.
type Upload struct {
	Directory   string        `arg:"" help:"The scanner's output directory."`
	Destination string        `arg:"" name:"bucket[/prefix]" help:"A key is PREFIX/ and the path below the directory."`
	Endpoints   []string      `name:"endpoint" required:"" placeholder:"URL" help:"S3 gateways or their balancer, separated by commas. The credential is read from STRIPESEAL_ACCESS_KEY and STRIPESEAL_SECRET_KEY."`
	TLSCA       string        `name:"tls-ca" env:"STRIPESEAL_CA_FILE" placeholder:"FILE" help:"CA certificates for https; the default is the system's."`
	Timeout     time.Duration `default:"2m" help:"How long a failed request is retried."`
	Watch       bool          `help:"Keep running, and upload each slide once its marker or its descriptor shows that it is finished."`
	Marker      string        `placeholder:"NAME" help:"Upload only slides that have this file, which the scanner writes last. With a *, it is beside the slide, whose name replaces the *. Without this flag, _SUCCESS or a descriptor shows that a slide is finished."`
	Renamed     bool          `help:"With --watch: the scanner moves or renames each slide into place when it is finished."`
	Sparse      bool          `help:"Accept slides that lack tiles which their descriptor implies, or their .dzi file. With --watch, it needs a marker or --renamed."`
}

// Run uploads the directory.
func (c *Upload) Run(ctx context.Context) (err error) {
	config := s3client.Config{
		Endpoints: c.Endpoints, Region: "us-east-1", Timeout: c.Timeout,
		AccessKey: os.Getenv(AccessKeyVariable), SecretKey: os.Getenv(SecretKeyVariable),
	}
	job := upload.Config{Directory: c.Directory, Marker: c.Marker, Watches: c.Watch, IsRenamed: c.Renamed, IsSparse: c.Sparse}
	if config.AccessKey == "" || config.SecretKey == "" {
		return fmt.Errorf("upload requires the environment variables %s and %s", AccessKeyVariable, SecretKeyVariable)
	}
	if c.Marker != "" && strings.Trim(c.Marker, ".*") == "" || strings.ContainsAny(c.Marker, `/\`) {
		return fmt.Errorf("--marker is %q; expected a file name", c.Marker)
	}
	if config.Bucket, job.Prefix, err = tile.ParseLocation(c.Destination); err != nil {
		return err
	}
	if config.TLS, err = tlsconfig.LoadClient(c.TLSCA); err != nil {
		return err
	}
	if c.Watch {
		if job.HistoryDirectory, err = c.createHistoryDirectory(); err != nil {
			return err
		}
	}
	bucket, err := s3client.NewBucket(config)
	if err != nil {
		return err
	}
	defer bucket.Close()
	return progress.RunTransfer(ctx, progress.Words{Verb: "uploaded", Noun: "files"}, func(observer progress.Observer) (progress.Summary, error) {
		return upload.SendSlides(ctx, bucket, job, observer)
	})
}

// createHistoryDirectory returns one that is the same for each watch of the directory, endpoints and destination.
func (c *Upload) createHistoryDirectory() (string, error) {
	source, err := filepath.Abs(c.Directory)
	if err != nil {
		return "", err
	}
	identity := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", source, slices.Sorted(slices.Values(c.Endpoints)), strings.TrimSuffix(c.Destination, "/")))
	directory, err := os.UserConfigDir()
	if err == nil {
		directory = filepath.Join(directory, "stripeseal", "upload", fmt.Sprintf("%x", identity))
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		// A service may have no home directory.
		directory = filepath.Join(os.TempDir(), fmt.Sprintf("stripeseal-upload-%x", identity))
		fmt.Fprintf(os.Stderr, "%v; the record of the uploads is in %s, and deleted slides are uploaded again if that is lost\n", err, directory)
		err = os.MkdirAll(directory, 0o700)
	}
	return directory, err
}
