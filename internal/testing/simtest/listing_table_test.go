package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// destroySegments corrupts every chunk of the selected segments on all machines, and empties all caches.
func (s *indexedSlide) destroySegments(isSelected func(chunkstore.SegmentID) bool) (destroyed []chunkstore.SegmentID) {
	s.killAll()
	for _, machine := range s.Machines {
		chunks := scanDisk(machine.CapacityDisks[0])
		for _, chunk := range chunks {
			if id := chunk.ID.Segment; isSelected(id) {
				machine.CapacityDisks[0].CorruptBytes(simcluster.CapacityFileName, chunk.Offset+chunkstore.HeaderSize, int64(chunk.Length))
				destroyed = append(destroyed, id)
			}
		}
	}
	startIfStopped(s.Machines...)
	s.waitUntil(func() error {
		return getError(s.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{ScrubPeriod: time.Minute}}))
	})
	return destroyed
}

func (s *indexedSlide) listUnreadable() (keys []string) {
	command := &recovery.Command{Scheduler: s.Main, Transport: s.Operator, Addresses: s.GetAddresses()}
	s.Require(command.VisitUnreadable(background, func(_, key string) { keys = append(keys, key) }))
	return keys
}

func (s *indexedSlide) waitUntilFreed(segments []chunkstore.SegmentID) {
	s.waitUntil(func() error {
		for _, machine := range s.Machines {
			chunks := scanDisk(machine.CapacityDisks[0])
			if slices.ContainsFunc(chunks, func(chunk chunkstore.FoundChunk) bool { return slices.Contains(segments, chunk.ID.Segment) }) {
				return errors.New("a destroyed segment is not freed")
			}
		}
		return nil
	})
}

func TestLostListingTableIsWrittenAgainFromTheTrailers(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		tables := s.destroySegments(chunkstore.SegmentID.IsListingTable)
		if len(tables) == 0 {
			s.Fatalf("the disks have no listing table")
		}
		s.requireListing(s.infos)
		s.Sleep(time.Minute)
		s.waitUntilFreed(tables)
		s.WaitForStatus("a new slide index", time.Minute, func(current *status.Status) bool {
			return current.Health == status.HealthOK && current.SlideIndexTileCount > indexedTileCount*9/10
		})
		s.requireListing(s.infos)
		s.requireInfos("GetBatch", s.listInfos(s.client.GetBatch(background, simcluster.Bucket, s.keys)), s.infos)
	})
}

func (s *indexedSlide) destroyTablesAndOneSegment() []chunkstore.SegmentID {
	var lostSegment chunkstore.SegmentID
	destroyed := s.destroySegments(func(id chunkstore.SegmentID) bool {
		if lostSegment == (chunkstore.SegmentID{}) && !id.IsListingTable() && !id.IsCheckpointPart() {
			lostSegment = id
		}
		return id == lostSegment || id.IsListingTable()
	})
	s.Sleep(2 * time.Minute)
	return destroyed
}

func TestTilesThatLoseTheirPageAndTheirSegmentAreListedAsUnreadable(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		destroyed := s.destroyTablesAndOneSegment()
		var failedKeys []string
		var intactInfos []client.Info
		for index, result := range s.client.GetBatch(background, simcluster.Bucket, s.keys) {
			switch {
			case errors.Is(result.Err, client.ErrNotFound):
				s.Fatalf("%s is not found", s.keys[index])
			case result.Err != nil:
				failedKeys = append(failedKeys, s.keys[index])
			default:
				intactInfos = append(intactInfos, s.infos[index])
			}
		}
		if listed := s.listUnreadable(); len(failedKeys) == 0 || len(failedKeys) > 10 || !slices.Equal(listed, failedKeys) {
			s.Fatalf("the reads of %q fail, and %q are listed as unreadable", failedKeys, listed)
		}
		// Only a salvage tells a destroyed table from an absent one.
		if _, err := s.client.List(background, simcluster.Bucket, client.ListOptions{}); !strings.Contains(fmt.Sprint(err), "--salvage") {
			s.Fatalf("a listing before the salvage returned %v, expected an error that names it", err)
		}
		s.Require(getError(s.salvageTiles()))
		page, err := s.client.List(background, simcluster.Bucket, client.ListOptions{})
		if err != nil || len(page.Tiles) != indexedTileCount {
			s.Fatalf("a listing has %d of %d tiles, and the error %v", len(page.Tiles), indexedTileCount, err)
		}
		for _, result := range s.client.DeleteBatch(background, simcluster.Bucket, failedKeys) {
			s.Require(result.Err)
		}
		s.waitUntilFreed(destroyed)
		s.WaitUntilHealthy()
		s.requireListing(intactInfos)
	})
}

func TestColdRequestsForIndexedTilesReadFewChunks(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		countReads := func(request func()) (readCount int) {
			s.killAll()
			startIfStopped(s.Machines...)
			s.WaitUntilHealthy()
			s.onStep = func(step simcluster.Step) {
				if step.Method == rpc.MethodReadChunk || step.Method == rpc.MethodReadChunkBulk {
					readCount++
				}
			}
			request()
			s.onStep = nil
			return readCount
		}
		counts := [...]int{
			countReads(func() { s.listInfos(s.client.GetBatch(background, simcluster.Bucket, s.keys[:1])) }),
			countReads(func() { s.listInfos(s.client.HeadBatch(background, simcluster.Bucket, s.keys[:1])) }),
			countReads(func() {
				if _, _, err := s.client.Get(background, simcluster.Bucket, "slide/050.png"); !errors.Is(err, client.ErrNotFound) {
					s.Fatalf("a get of an absent key returned %v", err)
				}
			}),
		}
		if expected := [...]int{1, 1, 0}; counts != expected {
			s.Fatalf("a get, a head and a get of an absent key have read %v chunks, expected %v", counts, expected)
		}
	})
}

func (s *indexedSlide) salvageTiles() (count int, err error) {
	return (&recovery.Command{Scheduler: s.Main, Transport: s.Operator, Addresses: s.GetAddresses()}).SalvageTiles(background)
}

func TestSalvageRecoversTheContentOfTilesWithoutTrailers(t *testing.T) {
	// The attributes do not fit in a trailer.
	runWithIndexedSlideOf(t, strings.Repeat("x", 256), func(s *indexedSlide) {
		originals := s.client.GetBatch(background, simcluster.Bucket, s.keys)
		tables := s.destroySegments(chunkstore.SegmentID.IsListingTable)
		s.Sleep(2 * time.Minute)
		lostKeys := s.listUnreadable()
		if len(lostKeys) < indexedTileCount*9/10 {
			s.Fatalf("only %d of %d tiles are unreadable", len(lostKeys), indexedTileCount)
		}
		s.Machines[4].Kill()
		for _, delay := range []time.Duration{10 * time.Second, time.Minute} {
			s.Sleep(delay)
			if count, err := s.salvageTiles(); count != 0 || err == nil {
				s.Fatalf("a salvage beside a stopped node changed %d tiles, and returned %v", count, err)
			}
		}
		// The salvage must not take a damaged byte for content.
		for _, chunk := range scanDisk(s.Machines[4].CapacityDisks[0]) {
			s.Machines[4].CapacityDisks[0].CorruptBytes(simcluster.CapacityFileName, chunk.Offset+chunkstore.HeaderSize, 1)
		}
		s.Require(getError(s.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{ScrubPeriod: 24 * time.Hour}})))
		startIfStopped(s.Machines...)
		salvagedCount := 0
		s.waitUntil(func() error {
			count, err := s.salvageTiles()
			if salvagedCount += count; err == nil && salvagedCount != len(lostKeys) {
				return fmt.Errorf("%d of %d tiles are salvaged", salvagedCount, len(lostKeys))
			}
			return err
		})
		s.waitUntilFreed(tables)
		s.WaitForStatus("a new slide index", time.Minute, func(current *status.Status) bool {
			return current.Health == status.HealthOK && current.SlideIndexTileCount > indexedTileCount*9/10
		})
		for index, result := range s.client.GetBatch(background, simcluster.Bucket, s.keys) {
			original := originals[index]
			if result.Err != nil || !bytes.Equal(result.Data, original.Data) || result.Info.MD5 != original.Info.MD5 ||
				result.Info.ModifiedAt.Before(original.Info.ModifiedAt) {
				s.Fatalf("%s has the info %+v and the error %v, expected %+v", s.keys[index], result.Info, result.Err, original.Info)
			}
		}
	})
}

func TestSalvageLetsAPutRepairTilesWithoutAnMD5UnderARetention(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		s.Require(s.client.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{Retention: new(1000 * time.Hour)}))
		originals := s.client.GetBatch(background, simcluster.Bucket, s.keys)
		destroyed := s.destroyTablesAndOneSegment()
		lostKeys := s.listUnreadable()
		if count, err := s.salvageTiles(); count != 0 || err != nil || len(lostKeys) == 0 || !slices.Equal(s.listUnreadable(), lostKeys) {
			s.Fatalf("a salvage of the lost tiles %q counted %d, and returned %v", lostKeys, count, err)
		}
		s.Sleep(time.Minute) // The tiles are indexed again.
		for _, key := range lostKeys {
			repair := client.Tile{Key: key, Data: []byte("other size"), Condition: client.Condition{IfMD5: &tile.LostMD5}}
			if _, err := s.client.Put(background, simcluster.Bucket, repair); !errors.Is(err, client.ErrRetention) {
				s.Fatalf("a put of another size to %s returned %v", key, err)
			}
			repair.Data = originals[slices.Index(s.keys, key)].Data
			s.Require(getError(s.client.Put(background, simcluster.Bucket, repair)))
			if _, err := s.client.Put(background, simcluster.Bucket, repair); !errors.Is(err, client.ErrConditionFailed) {
				s.Fatalf("a second repair of %s returned %v", key, err)
			}
		}
		s.waitUntilFreed(destroyed)
		s.WaitUntilHealthy()
	})
}
