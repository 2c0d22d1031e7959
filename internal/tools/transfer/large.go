package transfer

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"stripeseal/client"
	"stripeseal/internal/tools/sourcefile"
)

var errSizeChanged = errors.New("the size changed during the import")

// uploadLargeFile streams a file that exceeds a tile, and repeats that after a transient refusal.
func (i *importer) uploadLargeFile(ctx context.Context, file sourceFile) error {
	var deadline time.Time
	for {
		err := i.putFile(ctx, file)
		_, isFileError := errors.AsType[*fs.PathError](err)
		if deadline.IsZero() {
			deadline = time.Now().Add(retryTimeout)
		}
		switch {
		case err == nil:
			i.AddProgress(0, 1, int64(file.size))
			return nil
		case isFileError || isTileError(err) || errors.Is(err, errSizeChanged) || errors.Is(err, errContentChanged):
			i.AddFailure(file.path, err)
			return nil
		case !isRepeatable(err) || time.Now().After(deadline):
			return fmt.Errorf("upload %q: %w", file.path, err)
		}
		time.Sleep(retryDelay)
	}
}

func (i *importer) putFile(ctx context.Context, file sourceFile) error {
	content, err := sourcefile.Open(file.path)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = i.store.PutObject(ctx, i.destination.Bucket, client.Object{
		Key: file.key, Content: io.LimitReader(content, int64(file.size)+1), ExpectedSize: file.size, CompletesNoSlide: file.isStaleMarker(), Condition: file.condition,
		Verify: func(info *client.Info) (err error) {
			if info.Size != file.size {
				return errSizeChanged
			}
			info.Attributes, err = file.verifyContent(func() [md5.Size]byte { return info.MD5 })
			return err
		},
	})
	return err
}

// downloadLargeObject gives the file its name only once it is complete, and returns its MD5.
func (e *exporter) downloadLargeObject(ctx context.Context, directory *os.Root, name string, info client.Info) ([md5.Size]byte, error) {
	content := e.store.OpenRange(ctx, e.source.Bucket, info, 0, info.Size)
	defer content.Close()
	if info.GetPartCount() == 0 {
		return info.MD5, replaceFile(directory, name, content)
	}
	digest := md5.New()
	err := replaceFile(directory, name, io.TeeReader(content, digest))
	return [md5.Size]byte(digest.Sum(nil)), err
}
