package simtest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// staleSurvivorCase is a variant of runStaleSurvivorCase.
type staleSurvivorCase struct {
	// getName is nil for random names of 900 bytes.
	getName func(index int) string
	// isMultipart leaves only the multipart objects in recoveryScenario.allowed.
	isMultipart bool
	// hidesCheckpoints gives the state that version 2.1 can leave: the survivor is behind no checkpoint, although
	// its index names freed segments.
	hidesCheckpoints bool
}

// runWithStaleSurvivor leaves compacted tiles that only an adoption finds.
func runWithStaleSurvivor(t *testing.T, options simcluster.Options, scenario staleSurvivorScenario) {
	runStaleSurvivorCase(t, options, staleSurvivorCase{hidesCheckpoints: true}, scenario)
}

type staleSurvivorScenario func(s *recoveryScenario, others []*simcluster.Machine)

// runStaleSurvivorCase stops a replica of a full cluster whose checkpoint lags, lets the others compact, and erases
// their SSDs. s.allowed has only the compacted tiles.
func runStaleSurvivorCase(t *testing.T, options simcluster.Options, tested staleSurvivorCase, scenario staleSurvivorScenario) {
	if tested.hidesCheckpoints {
		options = hideCheckpoints(options)
	}
	getName, isMultipart := tested.getName, tested.isMultipart
	if getName == nil {
		getName = func(index int) string { return getRandomName(index, 900) }
	}
	const tileSize, batchSize, stagedBatchCount = 1500, 100, 20
	options.NodeCount, options.ShardCount, options.CapacitySize = 7, 1, cmp.Or(options.CapacitySize, 6<<20)
	options.Settings = clustermap.Settings{ReclaimTime: 20 * time.Second, ChunkSize: cmp.Or(options.Settings.ChunkSize, 32<<10)}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		clear(s.allowed)
		// The keys exceed their share of a directory, so some are partial there. The contents of a batch are equal.
		var tiles []client.Tile
		for {
			batch := make([]client.Tile, batchSize)
			for index := range batch {
				batch[index] = client.Tile{Key: "tiles/" + getName(len(tiles)+index), Data: bytes.Repeat([]byte{byte(len(tiles) / batchSize)}, tileSize)}
			}
			if s.client.PutBatch(background, simcluster.Bucket, batch)[0].Err != nil {
				break
			}
			if isMultipart && len(tiles) < 30*batchSize {
				s.putMultipartTile(fmt.Sprint("tiles/multipart-", len(tiles)), batch[0].Data)
			}
			tiles = append(tiles, batch...)
			s.Sleep(100 * time.Millisecond)
		}
		survivor := s.chooseMembers(1, 1)[0]
		survivor.Kill()
		s.Sleep(failoverTime)
		var deletedKeys []string
		for index, written := range tiles {
			if index%5 < 2 {
				deletedKeys = append(deletedKeys, written.Key)
			} else if !isMultipart && index%10 == 2 && index < len(tiles)-stagedBatchCount*batchSize {
				s.allowed[written.Key] = [][]byte{written.Data}
			}
		}
		for _, result := range s.client.DeleteBatch(background, simcluster.Bucket, deletedKeys) {
			s.Require(result.Err)
		}
		// A cluster that stays 85% full compacts only with the cause "pressure".
		pressureDeadline := s.World.Now() + 110*time.Second
		s.WaitForStatus("a compaction", 2*time.Minute, func(current *status.Status) bool {
			return current.CapacityBytesWritten["compaction"] > 0 || current.CapacityBytesWritten["pressure"] > 0 && s.World.Now() > pressureDeadline
		})
		s.Sleep(15 * time.Second)
		others := slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool { return machine == survivor })
		loseSSDs(others)
		startIfStopped(survivor)
		scenario(s, others)
	})
}

func (s *recoveryScenario) putMultipartTile(key string, data []byte) {
	uploadID, err := s.client.CreateUpload(background, simcluster.Bucket, key, client.Attributes{})
	s.Require(err)
	part, err := s.client.UploadPart(background, simcluster.Bucket, uploadID, 1, client.Object{Key: key, Content: bytes.NewReader(data)})
	s.Require(err)
	s.Require(getError(s.client.CompleteUpload(background, simcluster.Bucket, key, uploadID, []client.Part{part}, client.Attributes{}, client.Condition{})))
	s.allowed[key] = [][]byte{data}
}

func (s *recoveryScenario) requireAllReadable() {
	s.T.Helper()
	if unreadable := s.readAll(); len(unreadable) > 0 {
		s.Fatalf("%d of %d kept tiles are unreadable, such as %.20q", len(unreadable), len(s.allowed), unreadable[0])
	}
}

func TestRecoveryFromAStaleSurvivorFindsCompactedTiles(t *testing.T) {
	runWithStaleSurvivor(t, simcluster.Options{}, func(s *recoveryScenario, others []*simcluster.Machine) {
		// The compaction's stripes lack a chunk from now on.
		others[0].Destroy()
		s.requireRecovery(false, "compaction has moved")
		s.requireRecovery(true, "it continues from node")
		s.requireAllReadable()
		// The orphans are freed meanwhile.
		s.Sleep(time.Minute)
		others[1].Destroy()
		s.Sleep(failoverTime)
		s.requireAllReadable()
	})
}

// The partial key of the first tile of each ten is a prefix of the other nine, whose content is equal.
func TestRecoveryBesideAStaleSurvivorKeepsTilesWithAmbiguousPartialKeys(t *testing.T) {
	getName := func(index int) string { return getRandomName(index/10, 30) + getRandomName(index, 870) }
	tested := staleSurvivorCase{getName: getName}
	runStaleSurvivorCase(t, simcluster.Options{}, tested, func(s *recoveryScenario, _ []*simcluster.Machine) {
		s.requireRecovery(true)
		s.Sleep(time.Minute)
		s.requireNoneLost()
	})
}

// The index has no MD5 of the content of a multipart object, or of a piece of a large one.
func TestRecoveryBesideAStaleSurvivorKeepsCompactedMultipartObjects(t *testing.T) {
	tested := staleSurvivorCase{isMultipart: true}
	runStaleSurvivorCase(t, simcluster.Options{}, tested, func(s *recoveryScenario, _ []*simcluster.Machine) {
		s.requireRecovery(true)
		s.requireAllReadable()
	})
}
