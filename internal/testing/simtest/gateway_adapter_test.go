package simtest

import (
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

// This file converts an s3Request to client calls, as the S3 gateway does. The simulated S3 callers use nothing else
// of the product's write ordering.

// s3Request is the content of one PUT or DELETE. Equal values are copies of the same bytes.
type s3Request struct {
	kind history.Kind
	tile client.Tile
	// signedAt is X-Amz-Date, and signature stands for the Authorization header.
	signedAt  time.Time
	signature uint32
	// invocationID is amz-sdk-invocation-id, or empty. attempt is that of amz-sdk-request, from 1.
	invocationID string
	attempt      int
	// ticket is the value of strict-ticket, or with isResolving that of resolve-ticket.
	ticket      string
	isResolving bool
	// bodyDelay is the time between the arrival of the headers and that of the body.
	bodyDelay time.Duration
}

// serveRequest is a gateway's handling of a request that arrives now, on a connection that a proxy keeps open.
func (c *caller) serveRequest(request s3Request) error {
	remote := newRemoteCaller(c.process, time.Millisecond)
	remote.timing.SignedAt, remote.timing.SignatureHash = request.signedAt.Unix(), request.signature
	remote.timing.SignatureAge = c.process.WallTime().Sub(request.signedAt)
	if request.invocationID != "" {
		remote.timing.SignatureHash ^= uint32(xxh3.HashString(fmt.Sprint(request.invocationID, request.attempt)))
		remote.timing.InvocationID = protocol.NewInvocationID([]byte(request.invocationID))
		remote.timing.IsRetry = request.attempt > 1
	}
	ctx := router.WithCaller(background, remote)
	if request.ticket != "" {
		ticket, err := router.ParseTicket(request.ticket)
		c.Require(err)
		ticketRequest := &router.TicketRequest{Ticket: ticket, IsResolving: request.isResolving}
		ctx = router.WithTicket(ctx, ticketRequest)
	}
	sched.Sleep(c.process, request.bodyDelay)
	if request.kind == history.Delete {
		return c.client.DeleteIf(ctx, simcluster.Bucket, request.tile.Key, request.tile.Condition)
	}
	return getError(c.client.Put(ctx, simcluster.Bucket, request.tile))
}

// serveTicketRequest is a gateway's handling of issue-ticket.
func (c *caller) serveTicketRequest(callID, key string) (string, error) {
	return c.client.IssueWriteTicket(background, callID, simcluster.Bucket, []string{key})
}

// isNotApplied reports whether err is the WriteNotApplied of a resolution.
func isNotApplied(err error) bool { return errors.Is(err, router.ErrNotApplied) }
