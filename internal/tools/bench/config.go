// Package bench is the load generator. It runs a workload against a target.Target, verifies every
// answer against a model of the acknowledged writes, and reports latency and amplification.
// docs/bench.md is its manual.
package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/tools/bench/dataset"
)

// Mode selects the client calls that carry tiles.
type Mode string

// The modes. Reads and deletes are batched in ModeUpload too.
const (
	ModeSingle Mode = "single"
	ModeBatch  Mode = "batch"
	ModeUpload Mode = "upload"
)

// The peak of the whole fleet, in tiles per second.
const (
	peakPutRate    = 180_000
	peakGetRate    = 400_000
	peakDeleteRate = 25_000
	fleetNodeCount = 600
)

// Config is the parameters of a run. Its tags define the flags of `stripeseal bench`, which are a
// stable interface.
type Config struct {
	Workload string `arg:"" optional:"" default:"peak" enum:"peak,put,get,delete,list,prefix-delete,turnover,reclaim,verify" json:"workload" help:"One of ${enum}."`

	Seed           uint64         `group:"Data" json:"seed" help:"Determines all keys and contents. Concurrent runs need different seeds. Default: random."`
	Layout         dataset.Layout `group:"Data" default:"deepzoom" enum:"deepzoom,zarr,dicomweb,flat,uuid,single-frame,iiif" json:"layout" help:"Key layout: ${enum}."`
	SlideTileCount int            `group:"Data" name:"slide-tiles" default:"30000" json:"slide_tiles" help:"Tiles in each slide."`
	Size           bytesize.Size  `group:"Data" default:"2GiB" json:"size" help:"Logical bytes of the preload, rounded up to whole slides."`
	TileSize       bytesize.Size  `group:"Data" json:"tile_size" help:"Size of every tile. Default: log-normal, mean 6 KB, 200 B to 256 KiB."`
	PreloadMode    Mode           `group:"Data" default:"upload" enum:"single,batch,upload" json:"preload_mode" help:"The --mode of the preload."`
	IsPreloaded    bool           `group:"Data" name:"preloaded" json:"preloaded" help:"Skip the preload: an earlier run with the same data flags wrote it and deleted nothing."`
	Verify         string         `group:"Data" default:"sample" enum:"none,sample,all" json:"verify" help:"Tiles, deleted ones included, to read after the run: ${enum}."`

	Mode            Mode          `group:"Load" default:"single" enum:"single,batch,upload" json:"mode" help:"Go client calls: single, batch, or upload (direct seal, with batched reads and deletes)."`
	BatchTileCount  int           `group:"Load" name:"batch-tiles" default:"64" json:"batch_tiles" help:"Tiles in each batch."`
	UploadTileCount int           `group:"Load" name:"upload-tiles" json:"upload_tiles" help:"Tiles in each upload. Default: 32 MB, at most 32768 tiles."`
	Duration        time.Duration `group:"Load" default:"30s" json:"duration_ns" help:"Time limit of peak, put, get, delete, list and prefix-delete."`
	Ramp            time.Duration `group:"Load" json:"ramp_ns" help:"Open loop: the first part of --duration, in which the rate rises from zero. It is measured too."`
	Rate            float64       `group:"Load" xor:"rate" json:"rate" help:"Open loop at this many tile operations per second. Default: closed loop."`
	PeakMultiple    float64       `group:"Load" xor:"rate" json:"peak_multiple" help:"Open loop at this multiple of the peak share of each node."`
	NodeCount       int           `group:"Load" name:"nodes" json:"nodes" help:"Node count for --peak-multiple. Default: the nodes of the cluster."`
	MaxInFlight     int           `group:"Load" json:"max_in_flight" help:"Open loop: requests in flight for each operation; more are dropped. Default: 4096, at most 262144 tiles."`
	Concurrency     int           `group:"Load" json:"concurrency" help:"Closed loop: requests in flight. Default: 256 single, 64 batch, 16 upload."`
	ScannerCount    int           `group:"Load" name:"scanners" default:"8" json:"scanners" help:"Slides that are written at the same time."`
	ViewerCount     int           `group:"Load" name:"viewers" default:"64" json:"viewers" help:"Viewers that pan and zoom."`
	ScanCount       int           `group:"Load" name:"scans" default:"4" json:"scans" help:"Whole-slide scans at the same time."`
	SamplerCount    int           `group:"Load" name:"samplers" json:"samplers" help:"peak and get: also keep this many requests for random tiles in flight."`
	BulkScanCount   int           `group:"Load" name:"bulk-scans" json:"bulk_scans" help:"peak and get: also run this many closed-loop scans, with 16 requests in flight each."`
	ScanShare       float64       `group:"Load" default:"0.5" json:"scan_share" help:"peak: the share of reads that are scans; the rest are viewports."`
	Distribution    string        `group:"Load" default:"zipf" enum:"zipf,uniform" json:"distribution" help:"Popularity of slides for viewers, and of tiles in get: ${enum}."`
	Expiry          string        `group:"Load" default:"keys" enum:"keys,prefix,pages" json:"expiry" help:"How a study is deleted: ${enum}."`

	PutTileCount  int64         `group:"Workloads" name:"put-tiles" json:"put_tiles" help:"put: stop after this many tiles."`
	Burst         time.Duration `group:"Workloads" default:"1s" json:"burst_ns" help:"put: time between idle gaps."`
	IdleGap       time.Duration `group:"Workloads" json:"idle_gap_ns" help:"put: idle time after each burst."`
	Access        string        `group:"Workloads" default:"tiles" enum:"tiles,viewports,scans,samples" json:"access" help:"get: ${enum}."`
	IsCold        bool          `group:"Workloads" name:"cold" json:"cold" help:"get: do not read every tile once before measuring."`
	Wave          string        `group:"Workloads" default:"none" enum:"none,random,studies" json:"wave" help:"peak: an expiry wave at half of --duration: ${enum}. reclaim: random unless studies."`
	WaveMinShare  float64       `group:"Workloads" name:"wave-min" default:"0.4" json:"wave_min" help:"Least share of the tiles that a wave deletes."`
	WaveMaxShare  float64       `group:"Workloads" name:"wave-max" default:"0.7" json:"wave_max" help:"Greatest share of the tiles that a wave deletes."`
	WaveRate      float64       `group:"Workloads" json:"wave_rate" help:"Deletes per second in a wave. Default: closed loop, 4 requests of 256 tiles in flight."`
	Pattern       string        `group:"Workloads" default:"studies" enum:"studies,waves,uniform,overwrites" json:"pattern" help:"turnover: the delete pattern: ${enum}."`
	TurnoverCount int           `group:"Workloads" name:"turnovers" default:"5" json:"turnovers" help:"turnover: how many times --size is written and deleted."`
	SettleTime    time.Duration `group:"Workloads" name:"settle" json:"settle_ns" help:"Idle time for seals and compaction, before the cluster's counters are read after a run or turnover."`
	ReclaimShare  float64       `group:"Workloads" default:"0.1" json:"reclaim_share" help:"reclaim: the dead share at which the space counts as returned."`
	ReclaimLimit  time.Duration `group:"Workloads" name:"reclaim-timeout" default:"15m" json:"reclaim_timeout_ns" help:"reclaim: how long to wait."`
}

func (c *Config) checkValues() error {
	var problems []error
	require := func(isValid bool, flag string, value any, expected string) {
		if !isValid {
			problems = append(problems, fmt.Errorf("--%s is %v; expected %s", flag, value, expected))
		}
	}
	requireRange := func(flag string, value, minimum, maximum float64) {
		require(value >= minimum && value <= maximum, flag, value, fmt.Sprintf("%.0f to %.0f", minimum, maximum))
	}
	const maxCount = 1_000_000
	requireRange("batch-tiles", float64(c.BatchTileCount), 1, maxCount)
	requireRange("upload-tiles", float64(c.UploadTileCount), 0, maxCount)
	requireRange("rate", c.Rate, 0, 1e8)
	requireRange("wave-rate", c.WaveRate, 0, 1e8)
	requireRange("peak-multiple", c.PeakMultiple, 0, 1000)
	requireRange("nodes", float64(c.NodeCount), 0, maxCount)
	requireRange("max-in-flight", float64(c.MaxInFlight), 0, maxCount)
	requireRange("concurrency", float64(c.Concurrency), 0, maxCount)
	requireRange("scanners", float64(c.ScannerCount), 1, maxCount)
	requireRange("viewers", float64(c.ViewerCount), 1, maxCount)
	requireRange("scans", float64(c.ScanCount), 1, maxCount)
	requireRange("samplers", float64(c.SamplerCount), 0, maxCount)
	requireRange("bulk-scans", float64(c.BulkScanCount), 0, maxCount/bulkScanConcurrency)
	require(!c.HasBulkReaders() || c.Workload == "peak" || c.Workload == "get", "samplers or --bulk-scans", "set", "the workload peak or get")
	requireRange("turnovers", float64(c.TurnoverCount), 1, maxCount)
	requireRange("scan-share", c.ScanShare, 0, 1)
	requireRange("reclaim-share", c.ReclaimShare, 0, 1)
	requireRange("wave-max", c.WaveMaxShare, 0, 1)
	require(c.WaveMinShare > 0 && c.WaveMinShare <= c.WaveMaxShare, "wave-min", c.WaveMinShare, "more than 0 and at most --wave-max")
	require(c.Size > 0, "size", c.Size, "a positive size")
	require(c.PutTileCount >= 0, "put-tiles", c.PutTileCount, "0 or more")
	require(c.Duration > 0, "duration", c.Duration, "a positive duration")
	require(c.Ramp >= 0 && c.Ramp <= c.Duration, "ramp", c.Ramp, "from 0 to --duration")
	require(c.Burst > 0, "burst", c.Burst, "a positive duration")
	require(c.IdleGap >= 0, "idle-gap", c.IdleGap, "0 or more")
	require(c.SettleTime >= 0, "settle", c.SettleTime, "0 or more")
	require(!c.IsPreloaded || c.Seed != 0, "seed", c.Seed, "the seed of the earlier run, because of --preloaded")
	needsPrefix := c.Workload == "list" || c.Workload == "prefix-delete" || c.Expiry != "keys"
	require(!needsPrefix || c.Layout != dataset.LayoutFlat, "layout", c.Layout, "a layout with a prefix for each slide")
	return errors.Join(problems...)
}

// HasBulkReaders reports whether samplers or closed-loop scans accompany the workload.
func (c *Config) HasBulkReaders() bool { return c.SamplerCount > 0 || c.BulkScanCount > 0 }

// getPeakShare returns the tile operations per second of one node at peak, for the workload.
func (c *Config) getPeakShare() float64 {
	fleetRate := peakPutRate + peakGetRate + peakDeleteRate
	switch c.Workload {
	case "put":
		fleetRate = peakPutRate
	case "turnover":
		fleetRate = 2 * peakPutRate
		if c.Pattern == "overwrites" || c.Pattern == "waves" {
			fleetRate = peakPutRate
		}
	case "get", "list", "verify":
		fleetRate = peakGetRate
	case "delete", "prefix-delete":
		fleetRate = peakDeleteRate
	}
	return float64(fleetRate) / fleetNodeCount
}

func (m Mode) getDefaultConcurrency() int {
	return map[Mode]int{ModeSingle: 256, ModeBatch: 64, ModeUpload: 16}[m]
}

// GetDefaultConfig returns the Config of `stripeseal bench` without flags.
func GetDefaultConfig() Config {
	var config Config
	if _, err := kong.Must(&config).Parse(nil); err != nil {
		panic(fmt.Sprintf("a default in the tags of Config is invalid: %v", err))
	}
	return config
}
