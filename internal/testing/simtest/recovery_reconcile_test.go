package simtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// methodRejector fails the calls of method while isActive is set.
type methodRejector struct {
	rpc.Transport
	method   rpc.Method
	isActive *bool
}

func (r methodRejector) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if *r.isActive && method == r.method {
		return nil, rpc.ErrNotSent
	}
	return r.Transport.Call(ctx, address, method, timeout, body...)
}

// findSlideOutsideCatalog returns the catalog's shard, and a new slide in another shard.
func (s *recoveryScenario) findSlideOutsideCatalog() (clustermap.ShardID, string) {
	current := s.findNewestMap()
	for number := 0; ; number++ {
		slide := fmt.Sprint("new-", number)
		if holder := current.FindShard(tile.NewCatalogKey(simcluster.Bucket, slide)).ID; holder != current.FindShard(tile.NewRoutingKey(simcluster.Bucket, slide+"/000")).ID {
			return holder, slide
		}
	}
}

// A put with a failing condition has added the slide's catalog record, which the restore loses.
func TestPutToAnEmptySlideIsListedAfterACatalogRestore(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 12}, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		holder, slide := s.findSlideOutsideCatalog()
		if _, err := s.client.Put(background, simcluster.Bucket, client.Tile{Key: slide + "/000", Condition: client.Condition{IfMD5: &[16]byte{1}}}); !errors.Is(err, client.ErrNotFound) {
			s.Fatalf("the conditional put returned %v, expected ErrNotFound", err)
		}
		loseSSDs(s.chooseMembers(holder, 5))
		s.requireRecovery(true, "its checkpoint")
		s.putTiles(s.newTiles(slide, 1))
		s.requireListing()
	})
}

func runInterruptedReconciliation(t *testing.T, check func(s *recoveryScenario, slide string)) {
	isRejecting := false
	options := simcluster.Options{NodeCount: 12, Configure: func(config *node.Config) {
		config.Transport = methodRejector{config.Transport, rpc.MethodReconcile, &isRejecting}
	}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		holder, slide := s.findSlideOutsideCatalog()
		s.putTiles(s.newTiles(slide, 1))
		loseSSDs(s.chooseMembers(holder, 5))
		isRejecting = true
		s.requireRefusal("reconcile shard")
		isRejecting = false
		check(s, slide)
		s.requireRecovery(true, "Recovered groups")
		s.requireListing()
		_, err := s.client.Purge(background, simcluster.Bucket, "")
		s.Require(err)
	})
}

func TestListingOmitsNoSlideAfterAnInterruptedRecovery(t *testing.T) {
	runInterruptedReconciliation(t, func(s *recoveryScenario, slide string) {
		if page, err := s.client.List(background, simcluster.Bucket, client.ListOptions{Prefix: "new"}); err == nil && len(page.Tiles) == 0 {
			s.Fatalf("the listing lacks the slide %s", slide)
		}
	})
}

// A child would serve listings from the part of the catalog that its parent has not rebuilt.
func TestRestoredShardSplitsOnlyAfterItsCatalogIsRebuilt(t *testing.T) {
	isRejecting := false
	options := simcluster.Options{NodeCount: 12, ShardCount: 1, Configure: func(config *node.Config) {
		config.SplitTileCount, config.Transport = 2000, methodRejector{config.Transport, rpc.MethodReconcile, &isRejecting}
	}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		loseSSDs(s.chooseMembers(1, 5))
		isRejecting = true
		s.requireRefusal("reconcile shard")
		isRejecting = false
		s.putTiles(s.newTiles("extra", 2000))
		s.Sleep(30 * time.Second)
		if shardCount := len(s.findNewestMap().Shards); shardCount != 1 {
			s.Fatalf("the map has %d shards before the recovery has ended, expected 1", shardCount)
		}
		s.requireRecovery(true, "Recovered groups")
		s.WaitForStatus("a split", time.Minute, func(*status.Status) bool { return len(s.findNewestMap().Shards) > 1 })
		s.requireListing()
	})
}

// The shard keeps its unreferenced chunks, which may have any tile.
func TestPurgeConfirmsNothingAfterAnInterruptedRecovery(t *testing.T) {
	runInterruptedReconciliation(t, func(s *recoveryScenario, _ string) {
		if result, err := s.client.Purge(background, simcluster.Bucket, "new"); err == nil || !strings.Contains(err.Error(), "stripeseal recover") {
			s.Fatalf("the purge returned %+v and %v, expected a refusal", result, err)
		}
	})
}

// The depth orders a shard's catalog changes after those of its ancestors.
func TestShardsKeepTheirDepthInARestoreFromAnAncestor(t *testing.T) {
	isFailing := false
	options := simcluster.Options{NodeCount: 12, ShardCount: 1, Configure: func(config *node.Config) {
		config.SplitTileCount, config.Transport = 700, partRejector{config.Transport, &isFailing}
	}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		isFailing = true
		s.putTiles(s.newTiles("extra", 1000))
		var grandchild clustermap.Shard
		s.WaitForStatus("a grandchild", time.Minute, func(*status.Status) bool {
			return slices.ContainsFunc(s.findNewestMap().Shards, func(record clustermap.Shard) bool {
				grandchild = record
				return record.SplitFrom == 2
			})
		})
		loseSSDs(s.chooseMembers(grandchild.ID, 5))
		s.requireRecovery(true, "the checkpoint of shard 1")
		isFailing = false
		s.waitForCheckpoints()
		finder := checkpoint.Finder{Scheduler: s.Main, Transport: s.Network.Attach(s.Main, "finder:1", ""), Addresses: s.GetAddresses()}
		inventory, err := finder.ListChunks(grandchild.ID)
		s.Require(err)
		if manifest, err := inventory.FindNewest(grandchild.Range); err != nil || manifest.Depth != 2 {
			s.Fatalf("shard %d has the checkpoint %+v and error %v, expected depth 2", grandchild.ID, manifest, err)
		}
	})
}

func TestShardThatHasImportedNothingRefusesItsActivation(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		shards := router.New(s.Main, s.Network.Attach(s.Main, "parent:1", ""), s.Machines[0].Node.Agent)
		step := &state.SplitOperation{Step: state.StepActivate}
		if _, err := shards.Call(background, 1, rpc.MethodSplitStep, time.Second, step.Append(nil)); err == nil {
			s.Fatalf("the activation has succeeded")
		}
	})
}

// The parent's set-aside indexes have finished a split, of which the map's checkpoint has only the reservation.
func TestRecoveryPublishesTheChildOfAFinishedSplit(t *testing.T) {
	isRejecting, isFailing, options := false, false, splittingOptions
	options.Configure = func(config *node.Config) {
		splittingOptions.Configure(config)
		config.Transport = partRejector{activationRejector{config.Transport, &isRejecting, false}, &isFailing}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		isRejecting = true
		s.startSplit()
		s.Sleep(10 * time.Second)
		isRejecting, isFailing = false, true
		s.Sleep(10 * time.Second)
		s.setAllStatesAside()
		isFailing = false
		s.requireRecovery(true, "Recovered groups")
		s.verifyAfterUndo(stagedBytes)
	})
}

// The map's checkpoint lacks even the reservation.
func TestRecoveryUndoesASplitThatTheMapLacks(t *testing.T) {
	isFailing, options := false, splittingOptions
	options.Configure = func(config *node.Config) {
		splittingOptions.Configure(config)
		config.Transport = partRejector{config.Transport, &isFailing}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		isFailing = true
		s.splitShard()
		s.Sleep(time.Second)
		s.setAllStatesAside()
		isFailing = false
		s.requireRecovery(true, "Recovered groups")
		s.verifyAfterUndo(stagedBytes)
	})
}

func (s *recoveryScenario) setAllStatesAside() {
	for _, machine := range s.Machines {
		s.Require(machine.Store.Attach(s.Main).Flush())
	}
	for _, machine := range s.Machines {
		machine.Kill()
		machine.SSD.CorruptBytes("journal.manifest", 0, 2*device.BlockSize)
	}
	startIfStopped(s.Machines...)
	s.Sleep(5 * time.Second)
}

// A node is down while all stripes are freed, and the recovery undoes the deletes. The tiles on its chunks are
// readable, so they are not listed.
func TestHealthReturnsDespiteSurvivingChunksOfFreedStripes(t *testing.T) {
	isFailing, options := false, singleShardOptions
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes, undo := s.waitForCheckpoints().StagedBytes, s.allowUndo()
		isFailing = true
		s.Machines[4].Kill()
		s.Sleep(2 * failoverTime)
		for _, key := range slices.Sorted(maps.Keys(s.allowed)) {
			s.deleteTile(key)
		}
		s.Sleep(checkpoint.BusyDelay)
		loseSSDs(s.Machines)
		undo()
		isFailing = false
		s.requireRecovery(true, "its checkpoint")
		s.verifyAfterUndo(stagedBytes)
	})
}
