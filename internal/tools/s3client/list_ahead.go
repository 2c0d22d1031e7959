//go:build unix

package s3client

import (
	"bytes"
	"context"
	"io"
	"iter"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Parsing a page takes longer than a fast store needs to produce it. The next page is therefore requested
// with a token that is predicted from the unparsed response. See journal/decisions/bucket-import.md.

const (
	// maxParsedPageCount is the pages that are parsed concurrently.
	maxParsedPageCount = 6
	// maxPageSize exceeds a page of the longest keys, percent-encoded.
	maxPageSize = 16 << 20
)

// pageRead is one request of a listing. Its task owns output and err until done is closed.
type pageRead struct {
	input  s3.ListObjectsV2Input
	output *s3.ListObjectsV2Output
	err    error
	done   chan struct{}
}

// readPages yields at least the page of input, and after it those for which the token was predicted correctly.
func (b *Bucket) readPages(ctx context.Context, input s3.ListObjectsV2Input) iter.Seq[*pageRead] {
	return func(yield func(*pageRead) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		reads, isAbandoned := make(chan *pageRead, maxParsedPageCount), make(chan struct{})
		defer close(isAbandoned)
		go b.startPageReads(ctx, input, reads, isAbandoned)
		token := aws.ToString(input.ContinuationToken)
		for read := range reads {
			<-read.done
			if aws.ToString(read.input.ContinuationToken) != token || !yield(read) || read.err != nil {
				return
			}
			token = aws.ToString(read.output.NextContinuationToken)
		}
	}
}

func (b *Bucket) startPageReads(ctx context.Context, input s3.ListObjectsV2Input, reads chan<- *pageRead, isAbandoned <-chan struct{}) {
	defer close(reads)
	for {
		read, tokens := &pageRead{input: input, done: make(chan struct{})}, make(chan string, 1)
		go func() {
			defer close(read.done)
			read.output, read.err = sendRequest(ctx, b, func(target *endpoint) (*s3.ListObjectsV2Output, error) {
				return target.client.ListObjectsV2(ctx, &read.input, func(options *s3.Options) { options.HTTPClient = b.newPredictingClient(tokens) })
			})
			offerToken(tokens, "")
		}()
		select {
		case reads <- read:
		case <-isAbandoned:
			return
		}
		token := <-tokens
		// A page of one entry is a lookup.
		if token == "" || aws.ToInt32(input.MaxKeys) == 1 {
			return
		}
		input.ContinuationToken = &token
	}
}

func offerToken(tokens chan<- string, token string) {
	select {
	case tokens <- token:
	default:
	}
}

func (b *Bucket) newPredictingClient(tokens chan<- string) s3.HTTPClient {
	return smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
		response, err := b.httpClient.Do(request)
		if err != nil || response.StatusCode != http.StatusOK {
			return response, err
		}
		defer response.Body.Close()
		var body bytes.Buffer
		body.Grow(int(min(max(response.ContentLength, 0), maxPageSize)) + bytes.MinRead)
		if _, err := body.ReadFrom(http.MaxBytesReader(nil, response.Body, maxPageSize)); err != nil {
			return nil, err
		}
		_, rest, _ := bytes.Cut(body.Bytes(), []byte("<NextContinuationToken>"))
		token, _, _ := bytes.Cut(rest, []byte("<"))
		offerToken(tokens, string(token))
		buffered := *response
		buffered.Body = io.NopCloser(&body)
		return &buffered, nil
	})
}
