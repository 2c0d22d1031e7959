package router

import (
	"errors"
	"slices"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func (c *testCluster) issueTicket(t *testing.T) Ticket {
	ticket, err := ParseTicket(c.router.NewTicket(t.Context(), "call", "", []*clustermap.Shard{c.cachedMap.GetShard(1)}).Encode())
	if err != nil {
		t.Error(err)
	}
	return ticket
}

func (c *testCluster) sendWithTicket(t *testing.T, current TicketRequest, method rpc.Method) error {
	ctx := WithTicket(t.Context(), &current)
	write := Write{Shard: 1, Method: method, Timeout: DefaultTimeout, Encode: encodeDelete}
	_, err := c.router.WriteMutations(ctx, write, []protocol.Mutation{{Kind: protocol.MutationDelete, Key: "key"}})
	return err
}

func TestResolutionNeedsTwoFinalRefusals(t *testing.T) {
	const ok, invalid, expired = protocol.StatusOK, protocol.StatusInvalid, protocol.StatusFenceExpired
	for _, test := range []struct {
		script   []protocol.Status
		expected error
	}{
		{[]protocol.Status{ok}, nil},
		{[]protocol.Status{invalid, protocol.StatusInterrupted, ok}, nil},
		{[]protocol.Status{invalid}, ErrNotApplied},
		{[]protocol.Status{expired}, ErrUnknownOutcome},
		{[]protocol.Status{invalid, expired}, ErrUnknownOutcome},
		{[]protocol.Status{invalid, protocol.StatusNotLeader}, ErrUnknownOutcome},
	} {
		runCluster(t, 1, func(c *testCluster) {
			c.script = test.script
			if err := c.sendWithTicket(t, TicketRequest{Ticket: c.issueTicket(t), IsResolving: true}, rpc.MethodWrite); !errors.Is(err, test.expected) {
				t.Errorf("script %v: error is %v, expected %v", test.script, err, test.expected)
			}
		})
	}
}

func TestProbesCoverTheFencesOfTheirWrite(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		ticket := c.issueTicket(t)
		c.script = []protocol.Status{protocol.StatusStaleFence, protocol.StatusInvalid}
		_ = c.sendWithTicket(t, TicketRequest{Ticket: ticket}, rpc.MethodWriteDirect)
		err := c.sendWithTicket(t, TicketRequest{Ticket: ticket, IsResolving: true}, rpc.MethodWriteDirect)
		if describeOutcome(err) != describeStatus(protocol.StatusCannotSeal) || len(c.writes) != 4 {
			t.Errorf("error is %v after %d writes, expected the fallback to staging after 4", err, len(c.writes))
			return
		}
		first, last, probes := c.writes[0], c.writes[1], c.writes[2:]
		if first.Fence.IsBefore(probes[0].Fence) || probes[1].Fence.IsBefore(last.Fence) {
			t.Errorf("the fences of the probes do not cover those of the attempts: %v", c.writes)
		}
		for _, probe := range probes {
			if probe.ID != first.ID || probe.Mutations[0].Key != "" {
				t.Errorf("probe is %v, expected the ID %v and an empty key", probe, first.ID)
			}
		}
	})
}

func TestOutdatedTicketSendsNoValidWrite(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		ticket := c.issueTicket(t)
		c.fence.Term++
		c.script = []protocol.Status{protocol.StatusStaleFence, protocol.StatusInvalid}
		err := c.sendWithTicket(t, TicketRequest{Ticket: ticket}, rpc.MethodWrite)
		if !errors.Is(err, errTicketOutdated) || c.writes[len(c.writes)-1].Mutations[0].Key != "" {
			t.Errorf("in a new term, error is %v after the writes %v", err, c.writes)
		}
		c.writes, c.cachedMap.Shards[0].Range.End = nil, "middle"
		for isResolving, expected := range map[bool]error{false: errTicketOutdated, true: ErrNotApplied} {
			err := c.sendWithTicket(t, TicketRequest{Ticket: ticket, IsResolving: isResolving}, rpc.MethodWrite)
			if !errors.Is(err, expected) || len(c.writes) == 0 || slices.ContainsFunc(c.writes, func(sent protocol.WriteRequest) bool { return sent.Mutations[0].Key != "" }) {
				t.Errorf("after a split, error is %v after %d writes, expected %v and only probes", err, len(c.writes), expected)
			}
		}
	})
}
