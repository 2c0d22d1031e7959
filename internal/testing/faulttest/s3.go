package faulttest

import (
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"stripeseal/client"
)

// s3Connection is a tileAPI on one gateway, which reports the errors of package client. It does not
// use http.Transport, which retries requests and closes a timed-out connection asynchronously: the
// promise about delayed writes starts only when the caller has closed its connection.
type s3Connection struct {
	address     string
	credentials aws.Credentials
	signer      *v4.Signer
	connection  net.Conn
	reader      *bufio.Reader
	// isBehindProxy hides from the gateway that the caller has given up. See proxy.go.
	isBehindProxy bool
}

func newS3Connection(target Target, nodeID int) *s3Connection {
	return &s3Connection{
		address: target.S3Addresses[nodeID-1], signer: v4.NewSigner(),
		credentials: aws.Credentials{AccessKeyID: target.Client.AccessKey, SecretAccessKey: target.Client.SecretKey},
	}
}

func (c *s3Connection) Close() {
	if c.connection != nil {
		// A child of this process shares the socket from its fork to its exec, so Close alone may send no FIN.
		if socket, isDirect := c.connection.(*net.TCPConn); isDirect {
			_, _ = socket.CloseRead(), socket.CloseWrite() // They fail only after a reset.
		}
		c.connection.Close()
		c.connection = nil
	}
}

// sendRequest returns the headers and the body of a successful response. ctx must have a deadline.
func (c *s3Connection) sendRequest(ctx context.Context, method, target string, condition client.Condition, body []byte) (http.Header, []byte, error) {
	request, err := http.NewRequest(method, "http://"+c.address+target, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if condition.IfAbsent {
		request.Header.Set("If-None-Match", "*")
	}
	if condition.IfMD5 != nil {
		request.Header.Set("If-Match", fmt.Sprintf(`"%x"`, *condition.IfMD5))
	}
	payloadHash := fmt.Sprintf("%x", sha256.Sum256(body))
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	if err := c.signer.SignHTTP(ctx, c.credentials, request, payloadHash, "s3", "us-east-1", time.Now()); err != nil {
		return nil, nil, err
	}

	if c.connection == nil {
		if c.connection, err = new(net.Dialer).DialContext(ctx, "tcp", c.address); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", client.ErrRefused, err)
		}
		if c.isBehindProxy {
			c.connection = &proxiedConnection{Conn: c.connection}
		}
		c.reader = bufio.NewReader(c.connection)
	}
	deadline, _ := ctx.Deadline()
	header, statusCode, content, err := c.exchange(request, deadline)
	if err != nil {
		c.Close()
		return nil, nil, fmt.Errorf("%w: %w", client.ErrUnknownOutcome, err)
	}
	return header, content, convertStatus(method, statusCode, content)
}

func (c *s3Connection) exchange(request *http.Request, deadline time.Time) (header http.Header, statusCode int, content []byte, err error) {
	if err := c.connection.SetDeadline(deadline); err != nil {
		return nil, 0, nil, err
	}
	if err := request.Write(c.connection); err != nil {
		return nil, 0, nil, err
	}
	response, err := http.ReadResponse(c.reader, request)
	if err != nil {
		return nil, 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	if response.Close {
		c.Close()
	}
	return response.Header, response.StatusCode, content, err
}

func convertStatus(method string, statusCode int, content []byte) error {
	if statusCode == http.StatusOK || statusCode == http.StatusNoContent {
		return nil
	}
	var document struct{ Code, Message string }
	// The response to a HEAD request has no body.
	_ = xml.Unmarshal(content, &document)
	description := fmt.Sprintf("HTTP %d %s %s", statusCode, document.Code, document.Message)
	switch {
	case statusCode == http.StatusNotFound && (document.Code == "NoSuchKey" || method == http.MethodHead):
		return client.ErrNotFound
	case statusCode == http.StatusPreconditionFailed:
		return client.ErrConditionFailed
	case statusCode == http.StatusServiceUnavailable:
		return fmt.Errorf("%w: %s", client.ErrRefused, description)
	case statusCode == http.StatusInternalServerError:
		return fmt.Errorf("%w: %s", client.ErrUnknownOutcome, description)
	default:
		return fmt.Errorf("undocumented response: %s", description)
	}
}

func (c *s3Connection) Put(ctx context.Context, bucket string, tile client.Tile) (client.Info, error) {
	_, _, err := c.sendRequest(ctx, http.MethodPut, "/"+bucket+"/"+tile.Key, tile.Condition, tile.Data)
	return client.Info{}, err
}

func (c *s3Connection) Get(ctx context.Context, bucket, key string) ([]byte, client.Info, error) {
	_, content, err := c.sendRequest(ctx, http.MethodGet, "/"+bucket+"/"+key, client.Condition{}, nil)
	return content, client.Info{}, err
}

func (c *s3Connection) Head(ctx context.Context, bucket, key string) (client.Info, error) {
	header, _, err := c.sendRequest(ctx, http.MethodHead, "/"+bucket+"/"+key, client.Condition{}, nil)
	if err != nil {
		return client.Info{}, err
	}
	size, err := strconv.Atoi(header.Get("Content-Length"))
	if err != nil {
		return client.Info{}, err
	}
	digest, err := parseETag(header.Get("ETag"))
	return client.Info{Key: key, Size: size, MD5: digest}, err
}

func (c *s3Connection) DeleteIf(ctx context.Context, bucket, key string, condition client.Condition) error {
	_, _, err := c.sendRequest(ctx, http.MethodDelete, "/"+bucket+"/"+key, condition, nil)
	return err
}

func (c *s3Connection) List(ctx context.Context, bucket string, options client.ListOptions) (client.ListPage, error) {
	query := url.Values{
		"list-type": {"2"}, "prefix": {options.Prefix}, "delimiter": {options.Delimiter},
		"start-after": {options.StartAfter}, "max-keys": {strconv.Itoa(options.Limit)},
	}
	_, content, err := c.sendRequest(ctx, http.MethodGet, "/"+bucket+"?"+query.Encode(), client.Condition{}, nil)
	if err != nil {
		return client.ListPage{}, err
	}
	var document struct {
		IsTruncated bool
		Contents    []struct {
			Key, ETag string
			Size      int
		}
		CommonPrefixes []string `xml:"CommonPrefixes>Prefix"`
	}
	if err := xml.Unmarshal(content, &document); err != nil {
		return client.ListPage{}, err
	}
	page := client.ListPage{CommonPrefixes: document.CommonPrefixes}
	var lastName string
	for _, entry := range document.Contents {
		digest, err := parseETag(entry.ETag)
		if err != nil {
			return client.ListPage{}, err
		}
		page.Tiles = append(page.Tiles, client.Info{Key: entry.Key, Size: entry.Size, MD5: digest})
		lastName = entry.Key
	}
	for _, commonPrefix := range document.CommonPrefixes {
		lastName = max(lastName, commonPrefix)
	}
	if document.IsTruncated {
		page.NextStartAfter = lastName
	}
	return page, nil
}

func parseETag(etag string) ([md5.Size]byte, error) {
	digest, err := hex.DecodeString(strings.Trim(etag, `"`))
	if err != nil || len(digest) != md5.Size {
		return [md5.Size]byte{}, fmt.Errorf("ETag %q is not an MD5", etag)
	}
	return [md5.Size]byte(digest), nil
}
