package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// Config selects a cluster and a credential.
type Config struct {
	// Addresses is the host:port of one or more nodes. The Client learns the others from them.
	Addresses []string
	AccessKey string
	SecretKey string
	// TLS is required if and only if the nodes use TLS.
	TLS *tls.Config
	// Timeout is how long a request is retried without progress. Zero means 5 seconds.
	Timeout time.Duration
}

// Dial connects to a cluster and fetches its map. ctx applies only to this call.
func Dial(ctx context.Context, config Config) (*Client, error) {
	endpoint, err := rpc.NewEndpoint(rpc.Config{AccessKey: config.AccessKey, SecretKey: config.SecretKey, TLS: config.TLS})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	client, err := DialTransport(ctx, sched.Real{}, endpoint, config)
	if err != nil {
		return nil, errors.Join(err, endpoint.Close())
	}
	client.closeTransport = endpoint.Close
	return client, nil
}

// DialTransport is Dial over the given transport, which supplies the credential.
func DialTransport(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, fmt.Errorf("%w: Config.Addresses is empty", ErrInvalid)
	}
	if config.Timeout < 0 {
		return nil, fmt.Errorf("%w: Config.Timeout %v is negative", ErrInvalid, config.Timeout)
	}
	maps := &remoteMaps{}
	maps.control = &controlCaller{
		scheduler:     scheduler,
		transport:     transport,
		maps:          maps,
		seedAddresses: slices.Clone(config.Addresses),
		timeout:       cmp.Or(config.Timeout, router.DefaultTimeout),
	}
	if _, err := maps.fetchMap(ctx, protocol.GetMapRequest{}); err != nil {
		return nil, convertError(err)
	}
	client := newClient(maps.control)
	client.router.AdaptToLink()
	return client, nil
}
