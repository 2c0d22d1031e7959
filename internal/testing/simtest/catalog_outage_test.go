package simtest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// catalogCase is a shard that shares no node with the shard of the catalog. Only the first of its slides has a tile.
type catalogCase struct {
	*trial
	slides                         []string
	shardMachines, catalogMachines []*simcluster.Machine
}

func runCatalogCase(t *testing.T, scenario func(c catalogCase)) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 15, ShardCount: 3}, func(r *trial) {
		current := r.Machines[0].Node.Agent.GetMap()
		listMachines := func(shard *clustermap.Shard) (machines []*simcluster.Machine) {
			for _, id := range shard.Nodes {
				machines = append(machines, r.Machines[slices.Index(r.GetAddresses(), current.GetNode(id).Address)])
			}
			return machines
		}
		catalog := current.FindShard(tile.NewCatalogKey(simcluster.Bucket, ""))
		other := current.GetShard(catalog.ID%3 + 1)
		c := catalogCase{trial: r, shardMachines: listMachines(other), catalogMachines: listMachines(catalog)}
		for index := 0; len(c.slides) < 2; index++ {
			if slide := fmt.Sprintf("slide-%d/", index); other.Range.Contains(tile.NewRoutingKey(simcluster.Bucket, slide+"0")) {
				c.slides = append(c.slides, slide)
			}
		}
		r.Require(c.putTile(c.slides[0]+"0", 100))
		scenario(c)
	})
}

func (c catalogCase) putTile(key string, size int) error {
	return getError(c.observer.client.Put(background, simcluster.Bucket, c.newTile(key, size)))
}

func TestLeaderCutOffFromTheCatalogAcceptsNewSlides(t *testing.T) {
	runCatalogCase(t, func(c catalogCase) {
		c.Network.Partition(listAddresses(c.shardMachines[:1]), listAddresses(c.catalogMachines))
		c.Require(c.putTile(c.slides[1]+"0", 100))
		page, err := c.observer.client.List(background, simcluster.Bucket, client.ListOptions{})
		if err != nil || len(page.Tiles) != 2 {
			c.Fatalf("the listing has %d tiles and the error %v, expected 2 tiles", len(page.Tiles), err)
		}
	})
}

func TestCatalogOutageDoesNotDelayPutsToExistingSlides(t *testing.T) {
	runCatalogCase(t, func(c catalogCase) {
		for _, machine := range c.catalogMachines[:clustermap.QuorumSize] {
			machine.Kill()
		}
		// The leader detects the outage by the timeout of its first calls, which is 2 s.
		detectedAt, end := c.World.Now()+2*time.Second, c.World.Now()+12*time.Second
		for index := range 32 {
			c.Main.Go(func() {
				for c.World.Now() < end {
					if err := c.putTile(fmt.Sprint(c.slides[1], index), 48<<10); !errors.Is(err, client.ErrRefused) {
						c.Fatalf("a put to a new slide returned %v, expected a refusal", err)
					}
				}
			})
		}
		for index := 0; c.World.Now() < end; index++ {
			c.Sleep(100 * time.Millisecond)
			startedAt := c.World.Now()
			err := c.putTile(fmt.Sprint(c.slides[0], index), 48<<10)
			if elapsed := c.World.Now() - startedAt; err != nil || c.World.Now() > max(startedAt, detectedAt)+200*time.Millisecond {
				c.Fatalf("put %d to an existing slide returned %v after %v", index, err, elapsed)
			}
		}
	})
}
