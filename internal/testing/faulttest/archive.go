package faulttest

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/faulttest/history"
)

const archiveRequestInterval = 20 * time.Millisecond

// readArchive returns the members of a response that HTTP reports as complete. It must then have the end marker.
func (c *s3Connection) readArchive(ctx context.Context, method, target string, body []byte) (members []client.Tile, err error) {
	_, content, err := c.sendRequest(ctx, method, target, client.Condition{}, body)
	if err != nil {
		return nil, err
	}
	if !bytes.HasSuffix(content, make([]byte, 1024)) {
		return nil, errors.New("the archive has no end marker")
	}
	for archive := tar.NewReader(bytes.NewReader(content)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return members, nil
		}
		if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(archive)
		if err != nil {
			return nil, err
		}
		members = append(members, client.Tile{Key: header.Name, Data: data})
	}
}

// matchMembers returns a result for each key. A key without a member is not found.
func matchMembers(keys []string, members []client.Tile) (results []client.Result, err error) {
	results = make([]client.Result, len(keys))
	for index, key := range keys {
		if len(members) > 0 && members[0].Key == key {
			results[index].Data, members = members[0].Data, members[1:]
		} else {
			results[index].Err = client.ErrNotFound
		}
	}
	if len(members) > 0 {
		return nil, fmt.Errorf("the member %q is out of order or was not requested", members[0].Key)
	}
	return results, nil
}

// getArchive records a batch read through the gateway as one get for each key. query must have
// missing=skip unless there is one key, because a 404 does not describe the others.
func (c *caller) getArchive(keys []string, query string) {
	body, _ := json.Marshal(keys) // Strings always have an encoding.
	read := func(ctx context.Context) []client.Result {
		var results []client.Result
		members, err := c.s3.readArchive(ctx, http.MethodPost, "/"+c.bucket+"?"+query, body)
		if err == nil && len(members) < len(keys) && !strings.Contains(query, "missing=skip") {
			err = errors.New("the archive lacks a key")
		}
		if err == nil {
			results, err = matchMembers(keys, members)
		}
		if err != nil {
			return slices.Repeat([]client.Result{{Err: err}}, len(keys))
		}
		return results
	}
	c.callBatch(history.Operation{Kind: history.Get, API: "s3_archive", Gateway: c.gateway}, keys, read,
		func(_ int, result client.Result) ([]byte, bool) { return result.Data, result.Err == nil })
}

// scanArchive records the archive of a prefix as a listing of one page, and returns its keys in storage order.
func (c *caller) scanArchive(prefix string) (keys []string, outcome history.Outcome) {
	operation := history.Operation{Kind: history.List, Key: prefix, API: "s3_archive", Gateway: c.gateway}
	var members []client.Tile
	var err error
	c.timeCall(&operation, c.timeout, func(ctx context.Context) {
		members, err = c.s3.readArchive(ctx, http.MethodGet, "/"+c.bucket+"/"+prefix+"?archive=tar", nil)
	})
	if err == nil {
		operation.Page = &history.Page{}
		for _, member := range members {
			operation.Page.Entries = append(operation.Page.Entries, history.Entry{Key: member.Key, Value: history.ConvertMD5(md5.Sum(member.Data)), Size: len(member.Data)})
		}
		slices.SortFunc(operation.Page.Entries, func(a, b history.Entry) int { return strings.Compare(a.Key, b.Key) })
	}
	return getKeys(members), c.record(operation, err)
}

// runArchiveStep scans contended keys or a slide, and reads the result again by key list.
func (c *caller) runArchiveStep() {
	c.changeGateway()
	prefix := c.getContendedPrefix()
	if c.random.IntN(8) == 0 {
		prefix = fmt.Sprintf("slides/scanner-%d/slide-%d-", c.random.IntN(2), c.random.IntN(10))
	}
	keys, outcome := c.scanArchive(prefix)
	if isFailure(outcome) {
		return
	}
	_, key := c.chooseContendedKey()
	if !slices.Contains(keys, key) {
		keys = append(keys, key)
	}
	c.getArchive(keys, "archive=tar&missing=skip")
	c.getArchive([]string{key}, "archive=tar")
}
