package main

import (
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/transport/rpc"
)

func TestNodeWithoutCredentialsRejectsNone(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	member := cluster.Nodes[0]
	requireNoError(t, errors.Join(cluster.Down(), os.RemoveAll(member.Directory), cluster.StartNode(0)))
	// The gateway starts after the RPC endpoint.
	waitUntil(t, "the empty node is live", func() bool {
		response, err := http.Get(member.S3Endpoint + "/_stripeseal/live")
		return err == nil && response.Body.Close() == nil
	})
	endpoint, err := rpc.NewEndpoint(rpc.Config{AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey})
	requireNoError(t, err)
	defer endpoint.Close()
	if _, err := endpoint.Call(t.Context(), member.Address, rpc.MethodPing, time.Minute); !errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("a node that has not joined answered a client with %v, expected ErrNotSent", err)
	}
}
