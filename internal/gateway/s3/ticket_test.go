package s3

import (
	"context"
	"testing"

	"stripeseal/internal/cluster/router"
)

func (*fakeStore) IssueWriteTicket(_ context.Context, callID, _ string, _ []string) (string, error) {
	return router.Ticket{CallID: callID}.Encode(), nil
}

func (*fakeStore) PreparePuts(context.Context, string, []string) {}

func TestMalformedTicketsAreRejected(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("400 InvalidArgument", adminKey, "POST", "/tiles?issue-ticket=short", `["k"]`)
	valid := router.Ticket{CallID: "call"}.Encode()
	for _, name := range ticketParameters {
		for _, ticket := range []string{"", "-", valid[:len(valid)-2], valid + "AAAA"} {
			gateway.checkRequest("400 InvalidArgument", adminKey, "PUT", "/tiles/k?"+name+"="+ticket, "data")
		}
	}
	gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/k", "")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k?strict-ticket="+valid, "data")
}
