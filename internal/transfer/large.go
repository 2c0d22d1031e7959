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
			i.addProgress(0, 1, int64(file.size))
			return nil
		case isFileError || isTileError(err) || errors.Is(err, errSizeChanged):
			i.addFailure(file.path, err)
			return nil
		case !isRepeatable(err) || time.Now().After(deadline):
			return fmt.Errorf("upload %q: %w", file.path, err)
		}
		time.Sleep(retryDelay)
	}
}

func (i *importer) putFile(ctx context.Context, file sourceFile) error {
	content, err := openSource(file.path)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = i.store.PutObject(ctx, i.destination.Bucket, client.Object{
		Key: file.key, Content: io.LimitReader(content, int64(file.size)+1), ExpectedSize: file.size,
		Verify: func(info *client.Info) error {
			if info.Size != file.size {
				return errSizeChanged
			}
			info.Attributes = file.getAttributes(func() [md5.Size]byte { return info.MD5 })
			return nil
		},
	})
	return err
}

// downloadLargeObject gives the file its name only once it is complete.
func (e *exporter) downloadLargeObject(ctx context.Context, directory *os.Root, name string, info client.Info) error {
	content := e.store.OpenRange(ctx, e.source.Bucket, info, 0, info.Size)
	defer content.Close()
	return replaceFile(directory, name, content)
}
