package client

import (
	"cmp"
	"fmt"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/viewertoken"
)

// TokenOptions describe what a viewer token permits.
type TokenOptions struct {
	Bucket string
	// Prefix is a whole name. "NAME/" is that directory. "NAME" adds the key NAME, NAME.dzi and NAME_files/.
	Prefix string
	// IsWholeBucket must be set if and only if Prefix is empty, so that a missing name does not expose the bucket.
	IsWholeBucket bool
	// Lifetime must be positive. Gateways refuse a token that outlasts its credential's longest token lifetime.
	Lifetime time.Duration
	// Subject names the token's user in the audit log. It may be empty, and the token's holder can read it.
	Subject string
}

// SignToken returns a query string that permits reads through any S3 gateway, as far as the credential does.
// It does not contact the cluster.
func SignToken(accessKey, secretKey string, options TokenOptions) (string, error) {
	switch {
	case accessKey == "" || secretKey == "":
		return "", fmt.Errorf("%w: the access key or the secret key is empty", ErrInvalid)
	case options.IsWholeBucket != (options.Prefix == ""):
		return "", fmt.Errorf("%w: a token needs either a Prefix or IsWholeBucket", ErrInvalid)
	case options.Lifetime <= 0:
		return "", fmt.Errorf("%w: the lifetime is %v; it must be positive", ErrInvalid, options.Lifetime)
	}
	if err := clustermap.ValidateIdentity("subject", options.Subject); err != nil {
		return "", fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := cmp.Or(validateBucketName(options.Bucket), validatePrefix(options.Bucket, options.Prefix)); err != nil {
		return "", err
	}
	granted := viewertoken.Token{
		AccessKey: accessKey, Bucket: options.Bucket, Prefix: options.Prefix, ExpiresAt: time.Now().Add(options.Lifetime), Subject: options.Subject,
	}
	return viewertoken.Parameter + "=" + granted.Sign(secretKey), nil
}
