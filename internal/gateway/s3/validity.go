package s3

import (
	"io"

	"stripeseal/client"
)

// authorizedWriter fails once access has ended, since a large object can stream for hours.
type authorizedWriter struct {
	access archiveAccess
	writer io.Writer
}

func (w authorizedWriter) Write(buffer []byte) (int, error) {
	if err := w.access.checkValidity(); err != nil {
		return 0, err
	}
	return w.writer.Write(buffer)
}

// authorizedReader fails once access has ended.
type authorizedReader struct {
	access archiveAccess
	reader io.Reader
}

func (r authorizedReader) Read(buffer []byte) (int, error) {
	if err := r.access.checkValidity(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer)
}

// authorizeObject makes the write of source fail if the credential is revoked or expires before its commit.
func (r *request) authorizeObject(source client.Object) client.Object {
	access, verify := r.getCredentialAccess(), source.Verify
	source.Content = authorizedReader{access, source.Content}
	source.Verify = func(info *client.Info) error {
		if err := access.checkValidity(); err != nil || verify == nil {
			return err
		}
		return verify(info)
	}
	return source
}
