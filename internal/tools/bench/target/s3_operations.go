package target

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"slices"

	"stripeseal/client"
	"stripeseal/internal/gateway/sigv4"
)

func (s *S3) newTileRequest(method, key string) sigv4.Request {
	return sigv4.Request{Method: method, Path: s.bucketPath + "/" + key}
}

// CreateBucket implements Target.
func (s *S3) CreateBucket(ctx context.Context) error {
	if err := s.send(ctx, sigv4.Request{Method: "PUT", Path: s.bucketPath}, nil, nil); !errors.Is(err, client.ErrBucketExists) {
		return err
	}
	return nil
}

// PutTiles implements Target with one request after another.
func (s *S3) PutTiles(ctx context.Context, tiles []client.Tile, _ bool, errs []error) {
	for index := range tiles {
		errs[index] = s.send(ctx, s.newTileRequest("PUT", tiles[index].Key), tiles[index].Data, nil)
	}
}

// GetTiles implements Target with one request after another.
func (s *S3) GetTiles(ctx context.Context, keys []string, visit func(int, []byte, error)) {
	for index, key := range keys {
		err := s.send(ctx, s.newTileRequest("GET", key), nil, func(body []byte) error {
			visit(index, body, nil)
			return nil
		})
		if err != nil {
			visit(index, nil, err)
		}
	}
}

// DeleteTiles implements Target, with DeleteObjects for more than one key.
func (s *S3) DeleteTiles(ctx context.Context, keys []string, errs []error) {
	if len(keys) == 1 {
		errs[0] = s.send(ctx, s.newTileRequest("DELETE", keys[0]), nil, nil)
		return
	}
	for start := 0; start < len(keys); start += PageSize {
		end := min(start+PageSize, len(keys))
		err := s.deleteObjects(ctx, keys[start:end])
		for index := start; index < end; index++ {
			errs[index] = err
		}
	}
}

func (s *S3) deleteObjects(ctx context.Context, keys []string) error {
	type object struct{ Key string }
	document := struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Object  []object
	}{Quiet: true}
	for _, key := range keys {
		document.Object = append(document.Object, object{key})
	}
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	digest := md5.Sum(body)
	request := sigv4.Request{
		Method: "POST", Path: s.bucketPath, Query: sigv4.Fields{{Name: "delete"}},
		Headers: sigv4.Fields{{Name: "content-md5", Value: base64.StdEncoding.EncodeToString(digest[:])}},
	}
	return s.send(ctx, request, body, func(body []byte) error {
		var result struct {
			XMLName xml.Name `xml:"DeleteResult"`
			Error   []struct{ Code string }
		}
		if err := xml.Unmarshal(body, &result); err != nil || len(result.Error) == 0 {
			return err
		}
		return fmt.Errorf("%w: DeleteObjects failed for %d keys with %q", errServerFailed, len(result.Error), result.Error[0].Code)
	})
}

// ListPage implements Target with ListObjectsV2.
func (s *S3) ListPage(ctx context.Context, prefix, startAfter string) (tiles []client.Info, isTruncated bool, err error) {
	query := sigv4.Fields{{Name: "list-type", Value: "2"}, {Name: "max-keys", Value: fmt.Sprint(PageSize)}, {Name: "prefix", Value: prefix}}
	if startAfter != "" {
		query = append(query, sigv4.Field{Name: "start-after", Value: startAfter})
	}
	var result struct {
		XMLName     xml.Name `xml:"ListBucketResult"`
		IsTruncated bool
		Contents    []struct {
			Key  string
			Size int
		}
	}
	err = s.send(ctx, sigv4.Request{Method: "GET", Path: s.bucketPath, Query: query}, nil, func(body []byte) error { return xml.Unmarshal(body, &result) })
	tiles = slices.Grow(tiles, len(result.Contents))
	for _, listed := range result.Contents {
		tiles = append(tiles, client.Info{Key: listed.Key, Size: listed.Size})
	}
	return tiles, result.IsTruncated, err
}

// DeletePrefix implements Target as S3 clients do: it lists the first page and deletes it, until
// the listing is complete.
func (s *S3) DeletePrefix(ctx context.Context, prefix string) error {
	for {
		tiles, isTruncated, err := s.ListPage(ctx, prefix, "")
		if err != nil || len(tiles) == 0 {
			return err
		}
		keys := make([]string, len(tiles))
		for index := range tiles {
			keys[index] = tiles[index].Key
		}
		if err := s.deleteObjects(ctx, keys); err != nil || !isTruncated {
			return err
		}
	}
}
