package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/testing/simcluster"
)

// drawSlideIndexOptions sets the slide index delay of options, and returns those of its nodes.
func drawSlideIndexOptions(options *simcluster.Options) jobs.SlideIndexOptions {
	random := rand.New(rand.NewPCG(options.Seed, 1))
	options.Settings.SlideIndexDelay = choose(random, time.Millisecond, time.Millisecond, 300*time.Millisecond, 2*time.Second, 0)
	return jobs.SlideIndexOptions{BlockTileCount: choose(random, 6, 16, 0), IsUnbudgeted: true}
}

// indexedSlide is a slide of which one half was sealed directly, and the other a second later from staging.
type indexedSlide struct {
	*trial
	client *client.Client
	keys   []string
	// infos is the answers from before the slide was indexed.
	infos []client.Info
}

const indexedTileCount = 200

func runWithIndexedSlide(t *testing.T, scenario func(s *indexedSlide)) {
	runWithIndexedSlideOf(t, "", scenario)
}

// runWithIndexedSlideOf appends noteSuffix to the metadata of each tile.
func runWithIndexedSlideOf(t *testing.T, noteSuffix string, scenario func(s *indexedSlide)) {
	t.Parallel()
	options := simcluster.Options{Seed: 1, NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 16 << 10}}
	options.Configure = func(config *node.Config) {
		config.SlideIndex = jobs.SlideIndexOptions{BlockTileCount: 32, IsUnbudgeted: true}
	}
	runTrial(t, options, func(r *trial) {
		s := &indexedSlide{trial: r, client: r.observer.client}
		var halves [2][]client.Tile
		for index := range indexedTileCount {
			added := r.newTile(fmt.Sprintf("slide/%03d.jpeg", index), 6000+index)
			added.Attributes.Metadata = map[string]string{"note": fmt.Sprintf("remark-%03d%s", index, noteSuffix)}
			halves[index%2], s.keys = append(halves[index%2], added), append(s.keys, added.Key)
		}
		r.Require(r.observer.uploadTiles(background, halves[0]...))
		r.Sleep(time.Second)
		r.Require(r.observer.putTiles(background, halves[1]...))
		s.infos = s.listInfos(s.client.HeadBatch(background, simcluster.Bucket, s.keys))
		settings := clustermap.Settings{SlideIndexDelay: time.Second}
		r.Require(getError(r.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: settings})))
		r.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool {
			return current.SlideIndexTileCount > indexedTileCount*9/10
		})
		scenario(s)
	})
}

func (s *indexedSlide) listInfos(results []client.Result) (infos []client.Info) {
	for _, result := range results {
		s.Require(result.Err)
		infos = append(infos, result.Info)
	}
	return infos
}

func (s *indexedSlide) requireInfos(call string, infos, expected []client.Info) {
	s.T.Helper()
	if !slices.EqualFunc(infos, expected, func(a, b client.Info) bool {
		return a.Key == b.Key && a.Size == b.Size && a.MD5 == b.MD5 && a.ModifiedAt.Equal(b.ModifiedAt) &&
			reflect.DeepEqual(a.Attributes, b.Attributes)
	}) {
		s.Fatalf("%s describes %d tiles, which differ from the expected %d", call, len(infos), len(expected))
	}
}

func (s *indexedSlide) requireListing(expected []client.Info) {
	s.T.Helper()
	page, err := s.client.List(background, simcluster.Bucket, client.ListOptions{})
	s.Require(err)
	s.requireInfos("List", page.Tiles, expected)
}

func (s *indexedSlide) isOnCapacityDisk(text string) bool {
	for _, machine := range s.Machines {
		for _, disk := range machine.CapacityDisks {
			for _, block := range disk.IterateBlocks() {
				if bytes.Contains(block, []byte(text)) {
					return true
				}
			}
		}
	}
	return false
}

func TestSlideIndexChangesNoAnswer(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		s.requireListing(s.infos)
		s.requireInfos("HeadBatch", s.listInfos(s.client.HeadBatch(background, simcluster.Bucket, s.keys)), s.infos)
		s.requireInfos("GetBatch", s.listInfos(s.client.GetBatch(background, simcluster.Bucket, s.keys)), s.infos)
		err := s.client.DeleteIf(background, simcluster.Bucket, s.keys[0], client.Condition{IfMD5: &s.infos[1].MD5})
		if !errors.Is(err, client.ErrConditionFailed) {
			s.Fatalf("a delete with the MD5 of another tile returned %v", err)
		}
		s.Require(s.client.DeleteIf(background, simcluster.Bucket, s.keys[2], client.Condition{IfMD5: &s.infos[2].MD5}))
		count, err := s.client.DeletePrefix(background, simcluster.Bucket, "slide/", time.Time{})
		if commandCount := s.coverage["deleting blocks of a slide index"]; err != nil || count != indexedTileCount-1 || commandCount != 1 {
			s.Fatalf("the slide's delete counted %d tiles in %d commands with blocks, and returned %v", count, commandCount, err)
		}
		s.requireListing(nil)
	})
}

func TestExpiryDividesABlockByTheTimesOfItsTiles(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		cutoff := s.infos[1].ModifiedAt
		s.Require(getError(s.client.DeletePrefix(background, simcluster.Bucket, "slide/", cutoff)))
		s.requireListing(slices.DeleteFunc(s.infos, func(info client.Info) bool { return info.ModifiedAt.Before(cutoff) }))
	})
}

func TestPurgeErasesPagesAndStaleTrailers(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		s.Require(s.client.Delete(background, simcluster.Bucket, s.keys[10]))
		s.Require(getError(s.client.SetAttributes(background, simcluster.Bucket, s.keys[150], client.Attributes{}, client.Condition{})))
		texts := []string{string(s.infos[10].MD5[:]), "remark-150"}
		if !s.isOnCapacityDisk(texts[0]) || !s.isOnCapacityDisk(texts[1]) {
			s.Fatalf("the search finds nothing before the purge")
		}
		s.Require(getError(s.client.Purge(background, simcluster.Bucket, "slide/")))
		if index := slices.IndexFunc(texts, s.isOnCapacityDisk); index >= 0 {
			s.Fatalf("a capacity disk has %q after the purge", texts[index])
		}
		s.requireInfos("GetBatch", s.listInfos(s.client.GetBatch(background, simcluster.Bucket, s.keys[11:150])), s.infos[11:150])
	})
}
