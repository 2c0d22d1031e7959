//go:build unix

package s3client

import (
	"archive/tar"
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"
)

// This file has the batch reads of a Stripeseal source. See docs/s3.md.

const (
	// MaxBatchKeyCount keeps the JSON of any keys within the gateway's limit.
	MaxBatchKeyCount   = 2048
	headerRecordPrefix = "SCHILY.xattr.user.s3."
)

// DetectBatchReads must precede concurrent use. It asks for the keys below an unused name under prefix,
// which other stores take for the GET of a missing object.
func (b *Bucket) DetectBatchReads(ctx context.Context, prefix string) {
	response, err := b.sendSigned(ctx, http.MethodGet, "/"+prefix+rand.Text(), "archive=keys", nil)
	if err == nil {
		b.hasBatchReads = response.Header.Get("Content-Type") == "application/json"
		_ = response.Body.Close()
	}
}

// sendSigned returns a response with the status 200. path follows the bucket.
func (b *Bucket) sendSigned(ctx context.Context, method, path, query string, body []byte) (*http.Response, error) {
	return sendRequest(ctx, b, func(target *endpoint) (*http.Response, error) {
		response, err := b.sendAttempt(ctx, target, method, path, query, body)
		if err != nil {
			return nil, err
		}
		if response.StatusCode != http.StatusOK {
			_ = response.Body.Close()
			// No status is retried, because single reads tell which key causes it.
			return nil, fmt.Errorf("the batch read has the status %d", response.StatusCode)
		}
		return response, nil
	})
}

// isMemberName reports whether a batch read can return key with any content.
func isMemberName(key string) bool {
	return utf8.ValidString(key) && !strings.Contains(key, "\x00") && !strings.HasSuffix(key, "/")
}

// readMembers calls visit for each key that exists, with its index. It returns nil only for a complete answer.
func (b *Bucket) readMembers(ctx context.Context, keys []string, visit func(index int, header *tar.Header, content io.Reader) error) error {
	if !b.hasBatchReads {
		return errors.ErrUnsupported
	}
	names := make([]string, 0, len(keys))
	for _, key := range keys {
		if isMemberName(key) {
			names = append(names, key)
		}
	}
	body, err := json.Marshal(names)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		ctx = WithSlide(ctx, names[0], names[len(names)-1])
	}
	response, err := b.sendSigned(ctx, http.MethodPost, "", "archive=tar&missing=skip", body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	stream := &countingReader{source: bufio.NewReaderSize(response.Body, 256<<10)}
	archive := tar.NewReader(stream)
	for index := 0; ; index++ {
		memberEnd := stream.size
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return stream.checkEndMarker(memberEnd)
		}
		if err != nil {
			return err
		}
		for index < len(keys) && keys[index] != header.Name {
			index++
		}
		if index >= len(keys) {
			return fmt.Errorf("the batch read has the unexpected member %q", header.Name)
		}
		if err := visit(index, header, archive); err != nil {
			return err
		}
	}
}

type countingReader struct {
	source io.Reader
	size   int
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.size += count
	return count, err
}

// checkEndMarker is needed because tar.Reader accepts a stream that ends between members. The last member
// was read up to memberEnd.
func (r *countingReader) checkEndMarker(memberEnd int) error {
	const endMarkerSize = 1024
	if r.size-memberEnd < endMarkerSize {
		return io.ErrUnexpectedEOF
	}
	_, err := io.Copy(io.Discard, r.source) // The connection can then be reused.
	return err
}

// readMembersWithRetries is readMembers, but continues after a broken response, from the first key that it has not visited.
func (b *Bucket) readMembersWithRetries(ctx context.Context, keys []string, visit func(index int, header *tar.Header, content io.Reader) error) (err error) {
	start := 0
	for range b.batchRetryCount + 1 {
		offset := start
		err = b.readMembers(ctx, keys[offset:], func(index int, header *tar.Header, content io.Reader) error {
			err := visit(offset+index, header, content)
			if err == nil {
				start = offset + index + 1
			}
			return err
		})
		if err == nil || start == len(keys) || errors.Is(err, errKeyExists) || ctx.Err() != nil {
			break
		}
	}
	return err
}

var errKeyExists = errors.New("a key exists")

// ReadBatch reads the objects of listed into contents, which have their sizes. It returns nil headers for each one that
// it could not read, for any reason, so that a single read finds the cause. isAbsent is as the result of FindAbsent.
// It accepts a later version of up to maxLaterSize bytes unless that is 0, and then replaces the content, Size and ETag.
func (b *Bucket) ReadBatch(ctx context.Context, listed []Entry, contents [][]byte, maxLaterSize int) (results []*Headers, isAbsent []bool) {
	keys, results, isAbsent := make([]string, len(listed)), make([]*Headers, len(listed)), make([]bool, len(listed))
	for index := range listed {
		keys[index], isAbsent[index] = listed[index].Key, isMemberName(listed[index].Key)
		listed[index].waitUntilReadable()
	}
	err := b.readMembersWithRetries(ctx, keys, func(index int, header *tar.Header, content io.Reader) error {
		isAbsent[index] = false
		var headers Headers
		for record, value := range header.PAXRecords {
			if name, isHeader := strings.CutPrefix(record, headerRecordPrefix); isHeader {
				headers.setHeader(name, value)
			}
		}
		if later := &listed[index]; maxLaterSize > 0 && headers.etag != later.ETag && header.Size <= int64(maxLaterSize) && !multipartETagPattern.MatchString(headers.etag) {
			later.Size, later.ETag, contents[index] = int(header.Size), headers.etag, make([]byte, header.Size)
		}
		if header.Size != int64(listed[index].Size) || headers.checkVersion(listed[index]) != nil {
			return nil //nolint:nilerr // The later members are still useful.
		}
		_, err := io.ReadFull(content, contents[index])
		if err == nil {
			results[index] = &headers
		}
		return err
	})
	if err != nil {
		clear(isAbsent)
	}
	return results, isAbsent
}

// FindAbsent reports for each key whether a complete batch read has shown that it does not exist.
// False says nothing.
func (b *Bucket) FindAbsent(ctx context.Context, keys []string) []bool {
	isAbsent := make([]bool, len(keys))
	// The first member ends the read, since its content may be huge.
	if b.readMembersWithRetries(ctx, keys, func(int, *tar.Header, io.Reader) error { return errKeyExists }) == nil {
		for index, key := range keys {
			isAbsent[index] = isMemberName(key)
		}
	}
	return isAbsent
}
