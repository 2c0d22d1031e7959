//go:build unix

package s3client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
)

const pageSize = 1000

// Entry is one version of an object, or a common prefix.
type Entry struct {
	Key            string
	IsCommonPrefix bool
	Size           int
	// ETag has no quotes.
	ETag       string
	ModifiedAt time.Time

	// readableAt is by the local clock. See waitUntilReadable.
	readableAt time.Time
}

// CompareTime compares ModifiedAt with other. Many stores list only whole seconds.
func (e *Entry) CompareTime(other time.Time) int {
	if e.ModifiedAt.Nanosecond() == 0 {
		other = other.Truncate(time.Second)
	}
	return e.ModifiedAt.Compare(other)
}

// waitUntilReadable delays the read of a version from the second of its listing. Its attributes could
// otherwise change after the read with no new ETag or time, and no later listing would show it.
func (e *Entry) waitUntilReadable() { time.Sleep(time.Until(e.readableAt)) }

// SortEntries sorts by key.
func SortEntries(entries []Entry) {
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
}

// ListPages yields a whole listing, or ends with an error. Each page is sorted, but not every store
// keeps byte order between pages.
func (b *Bucket) ListPages(ctx context.Context, prefix, delimiter string) iter.Seq2[[]Entry, error] {
	return b.listPages(ctx, prefix, delimiter, pageSize)
}

// FindEntry returns the first entry whose key starts with prefix, or nil.
func (b *Bucket) FindEntry(ctx context.Context, prefix string) (*Entry, error) {
	for entries, err := range b.listPages(ctx, prefix, "", 1) {
		if err != nil {
			return nil, err
		}
		if len(entries) > 0 {
			return &entries[0], nil
		}
	}
	return nil, nil
}

// FindKey returns the entry of key, or nil. It does not rely on the order of the listing.
func (b *Bucket) FindKey(ctx context.Context, key string) (*Entry, error) {
	for entries, err := range b.ListPages(ctx, key, "") {
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Key == key }); index >= 0 {
			return &entries[index], nil
		}
	}
	return nil, nil
}

// LookUpKey returns the entry of key, or nil. Unlike FindKey, it needs only the permission to read key, and does not
// list the longer keys if key is absent.
func (b *Bucket) LookUpKey(ctx context.Context, key string) (*Entry, error) {
	if isAbsent, err := b.IsAbsent(ctx, key); err != nil {
		return nil, fmt.Errorf("look up %q in the source: %w", key, err)
	} else if isAbsent {
		return nil, nil
	}
	// Only a listing can have the milliseconds of the modification time.
	if entry, err := b.FindKey(ctx, key); entry != nil || err != nil && !IsDenied(err) {
		return entry, err
	}
	output, err := sendRequest(ctx, b, func(target *endpoint) (*s3.HeadObjectOutput, error) {
		return target.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.config.Bucket, Key: &key})
	})
	if err != nil {
		return nil, fmt.Errorf("look up %q in the source: %w", key, err)
	}
	object := types.Object{Key: &key, Size: output.ContentLength, ETag: output.ETag, LastModified: output.LastModified}
	entry, err := convertObject(object, getResponseTime(output.ResultMetadata))
	return &entry, err
}

func (b *Bucket) listPages(ctx context.Context, prefix, delimiter string, limit int32) iter.Seq2[[]Entry, error] {
	return func(yield func([]Entry, error) bool) {
		input := s3.ListObjectsV2Input{Bucket: &b.config.Bucket, Prefix: &prefix, MaxKeys: &limit, EncodingType: types.EncodingTypeUrl}
		if delimiter != "" {
			input.Delimiter = &delimiter
		}
		for {
			for read := range b.readPages(ctx, input) {
				entries, err := convertPage(read)
				if err != nil {
					yield(nil, fmt.Errorf("list the source bucket %q: %w", b.config.Bucket, err))
					return
				}
				if !yield(entries, nil) || !*read.output.IsTruncated {
					return
				}
				input.ContinuationToken = read.output.NextContinuationToken
			}
		}
	}
}

// convertPage rejects what could make a partial listing pass for a whole one. The library takes an empty
// body, or any XML document, for an empty last page.
func convertPage(read *pageRead) ([]Entry, error) {
	if read.err != nil {
		return nil, read.err
	}
	input, output := &read.input, read.output
	switch token := aws.ToString(output.NextContinuationToken); {
	case output.IsTruncated == nil:
		return nil, errors.New("the response is not a listing: it lacks IsTruncated")
	case *output.IsTruncated && (token == "" || token == aws.ToString(input.ContinuationToken)):
		return nil, errors.New("the listing is truncated, and has no new continuation token")
	}
	entries := make([]Entry, 0, len(output.Contents)+len(output.CommonPrefixes))
	listedAt := getResponseTime(output.ResultMetadata)
	for _, object := range output.Contents {
		entry, err := convertObject(object, listedAt)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	for _, common := range output.CommonPrefixes {
		entries = append(entries, Entry{Key: aws.ToString(common.Prefix), IsCommonPrefix: true})
	}
	for index := range entries {
		key := entries[index].Key
		var err error
		if output.EncodingType == types.EncodingTypeUrl {
			key, err = url.QueryUnescape(key)
		}
		if err != nil || key == "" || !strings.HasPrefix(key, *input.Prefix) {
			return nil, fmt.Errorf("the key %q is malformed, or lacks the prefix %q", entries[index].Key, *input.Prefix)
		}
		entries[index].Key = key
	}
	SortEntries(entries)
	return entries, nil
}

func getResponseTime(metadata middleware.Metadata) time.Time {
	if date, hasDate := awsmiddleware.GetServerTime(metadata); hasDate {
		return date
	}
	return time.Now()
}

func convertObject(object types.Object, listedAt time.Time) (Entry, error) {
	if aws.ToInt64(object.Size) < 0 || object.LastModified == nil {
		return Entry{}, fmt.Errorf("the entry %q has a negative Size, or no LastModified", aws.ToString(object.Key))
	}
	// The store has milliseconds since 1970.
	modifiedAt := time.UnixMilli(max(object.LastModified.UnixMilli(), 0)).UTC()
	entry := Entry{Key: aws.ToString(object.Key), Size: int(aws.ToInt64(object.Size)), ETag: trimETag(aws.ToString(object.ETag)), ModifiedAt: modifiedAt}
	if entry.CompareTime(listedAt) >= 0 {
		entry.readableAt = time.Now().Add(time.Second)
	}
	return entry, nil
}

func trimETag(text string) string { return strings.Trim(strings.TrimPrefix(text, "W/"), `"`) }
