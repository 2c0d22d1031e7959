//go:build unix

package s3client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// This file reads what a follower copies besides tiles.

// Configuration has Credentials only on request.
type Configuration struct {
	protocol.BucketConfiguration
	Credentials map[string]clustermap.Credential
}

// ReadConfiguration returns a configuration that has every change from before the call.
func (b *Bucket) ReadConfiguration(ctx context.Context, includesCredentials bool) (configuration Configuration, err error) {
	query := url.Values{"configuration": {""}}
	opener, publicKey, err := protocol.NewCredentialOpener()
	if err != nil {
		return configuration, err
	} else if includesCredentials {
		query.Set("public-key", publicKey)
	}
	body, err := b.sendQuery(ctx, http.MethodGet, query, nil)
	if err != nil {
		return configuration, err
	}
	if json.Unmarshal(body, &configuration.BucketConfiguration) != nil || configuration.Bucket.CreatedAt.IsZero() {
		return configuration, errors.New("the response is not the configuration of a bucket")
	}
	if includesCredentials {
		configuration.Credentials, err = opener.OpenCredentials(configuration.SealedCredentials, b.config.SecretKey)
	}
	return configuration, err
}

// ListAuditKeys returns one page of the keys of the source cluster's audit log.
func (b *Bucket) ListAuditKeys(ctx context.Context, startAfter string) (page protocol.AuditKeyPage, err error) {
	body, err := b.sendQuery(ctx, http.MethodGet, url.Values{"audit-log": {""}, "start-after": {startAfter}}, nil)
	if err == nil && (json.Unmarshal(body, &page) != nil || page.Keys == nil || page.HasMore && len(page.Keys) == 0) {
		err = errors.New("the response is not a listing of the audit log")
	}
	return page, err
}

// ReadAuditBatch returns nil for a batch that has expired or is lost.
func (b *Bucket) ReadAuditBatch(ctx context.Context, key string) ([]byte, error) {
	batch, err := b.sendQuery(ctx, http.MethodGet, url.Values{"audit-log": {""}, "key": {key}}, nil)
	if getStatusCode(err) == http.StatusNotFound {
		return nil, nil
	}
	return batch, err
}
