package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simnet"
)

// Gateways with different MIME tables give the members of one archive different content types.
func TestCopiesOfAnUploadWithATicketHaveTheSameRequestIDs(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
		tiles := make([]Tile, 9000)
		for index := range tiles {
			tiles[index].Key = fmt.Sprintf("slide/%060d", index)
		}
		text, err := client.IssueWriteTicket(t.Context(), "call", testBucket, []string{tiles[0].Key})
		if err != nil {
			t.Fatal(err)
		}
		ticket, err := router.ParseTicket(text)
		if err != nil {
			t.Fatal(err)
		}
		ctx := router.WithTicket(t.Context(), &router.TicketRequest{Ticket: ticket})
		var expected []int
		for _, contentType := range []string{"", "image/jpeg", "image/jp2", strings.Repeat("x", router.MaxDerivedContentTypeSize)} {
			for index := range len(tiles) / 2 {
				tiles[index].Attributes.ContentType = contentType
			}
			if err := client.Upload(ctx, testBucket, tiles)[0].Err; err != nil {
				t.Fatal(err)
			}
			if expected == nil {
				expected = slices.Clone(cluster.writeCounts)
			}
			if len(expected) < 2 || !slices.Equal(cluster.writeCounts, expected) {
				t.Fatalf("with the content type %q, the applied writes have %v tiles, expected only the first copy's %v", contentType, cluster.writeCounts, expected)
			}
		}
	})
}
