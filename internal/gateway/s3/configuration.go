package s3

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
)

// This file serves what a second site copies besides tiles. See docs/internals/second-site.md.

const (
	configurationParameter = "configuration"
	publicKeyParameter     = "public-key"
	auditLogParameter      = "audit-log"
	auditKeyPageSize       = 1000
	// configurationMemory exceeds the JSON of all holds and credentials.
	configurationMemory = 12 << 20
)

var (
	errNoSecretsGrant = newError(http.StatusForbidden, "AccessDenied", "copying credentials needs the verb secrets for the whole bucket")
	errSignedByURL    = newError(http.StatusForbidden, "AccessDenied", "this request must be signed in its headers")
)

func (r *request) getConfiguration() error {
	publicKey, hasPublicKey := r.Query.Lookup(publicKeyParameter)
	switch {
	case r.isSignedByURL(): // Version 2 would not sign the public key.
		return errSignedByURL
	case !r.scope.Allows(clustermap.VerbBackup, r.bucket, "") && !r.scope.Allows(clustermap.VerbAdmin, r.bucket, ""):
		return errOutOfScope
	case hasPublicKey && !r.scope.Allows(clustermap.VerbSecrets, r.bucket, ""):
		return errNoSecretsGrant
	}
	current := r.server.credentials.refreshMap()
	if current == nil {
		return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "the control group is unreachable")
	}
	bucket, exists := current.Buckets[r.bucket]
	if !exists {
		return client.ErrNoSuchBucket
	}
	if err := errors.Join(r.getCredentialAccess().checkValidity(), r.connection.reserveRequestMemory(configurationMemory)); err != nil {
		return err
	}
	configuration := protocol.BucketConfiguration{Bucket: bucket}
	configuration.LegalHolds = slices.DeleteFunc(slices.Clone(current.LegalHolds.List()), func(hold clustermap.LegalHold) bool { return hold.Bucket != r.bucket })
	credentials := maps.Clone(current.Credentials)
	maps.DeleteFunc(credentials, func(_ string, credential clustermap.Credential) bool {
		return !credential.MayBeCopied(r.bucket) || r.scope.Bucket != "" && credential.Bucket == ""
	})
	// A credential never changes.
	configuration.CredentialsHash = xxh3.HashString(strings.Join(slices.Sorted(maps.Keys(credentials)), " "))
	if hasPublicKey {
		var err error
		if configuration.SealedCredentials, err = protocol.SealCredentials(credentials, publicKey, r.scope.SecretKey); err != nil {
			return newBadRequest("InvalidArgument", "%v", err)
		}
		r.server.config.Audit.AddAct(audit.Event{Caller: r.audit.caller, Action: audit.ActionCopyCredentials, Outcome: audit.OutcomeOK, Bucket: r.bucket}, nil)
	}
	return r.writeJSON(configuration)
}

// readAuditLog returns the keys of the stored batches, or with the parameter key one batch.
func (r *request) readAuditLog() error {
	if r.isSignedByURL() {
		return errSignedByURL
	} else if !r.scope.MayReadAuditLog() {
		return errOutOfScope
	}
	if key, hasKey := r.Query.Lookup("key"); hasKey {
		batch, _, err := r.server.store.Get(r.connection.ctx, tile.AuditBucket, key)
		if errors.Is(err, client.ErrLost) {
			err = client.ErrNotFound
		}
		if err != nil {
			return err
		}
		r.server.config.Audit.Add(&audit.Event{Caller: r.audit.caller, Action: audit.ActionRead, Outcome: audit.OutcomeOK, Bucket: tile.AuditBucket}, 1)
		return r.writeBody("application/octet-stream", batch)
	}
	listed, err := r.listPage(tile.AuditBucket, client.ListOptions{StartAfter: r.Query.Get("start-after"), Limit: auditKeyPageSize})
	if err != nil {
		return err
	}
	page := protocol.AuditKeyPage{Keys: make([]string, len(listed.Tiles)), HasMore: listed.NextStartAfter != ""}
	for index, info := range listed.Tiles {
		page.Keys[index] = info.Key
	}
	return r.writeJSON(page)
}
