package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/shard"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const segmentIDFormat = "%d-%d-%d"

type inspectCommand struct {
	Journal inspectJournalCommand `cmd:"" help:"List and verify the frames of a node's journal."`
	Disk    inspectDiskCommand    `cmd:"" help:"List the label and the chunks of a capacity disk."`
	Segment inspectSegmentCommand `cmd:"" help:"Show a segment of a running cluster: its chunks and, on request, its tiles."`
}

func newTable() *tabwriter.Writer { return tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0) }

func describeCheck(isIntact bool) string {
	if isIntact {
		return "ok"
	}
	return "corrupt"
}

type inspectJournalCommand struct {
	Directory string `arg:"" type:"existingdir" help:"The directory of a node's configuration."`
}

func (c *inspectJournalCommand) Run() error {
	stateDirectory := node.GetStateDirectory(c.Directory)
	if _, err := os.Stat(stateDirectory); err != nil {
		return fmt.Errorf("%s is not the directory of a node: %w", c.Directory, err)
	}
	disk, err := device.OpenDirectory(stateDirectory, device.Options{})
	if err != nil {
		return err
	}
	frames, err := journal.ListFrames(sched.Real{}, disk)
	if err != nil {
		return fmt.Errorf("read the journal in %s: %w", stateDirectory, err)
	}
	table := newTable()
	fmt.Fprintln(table, "EXTENT\tGENERATION\tOFFSET\tSIZE\tPADDING\tKIND\tSEQUENCE\tRECORDS\tPAYLOADS\tCHECKSUMS")
	var size, paddingSize int64
	for _, frame := range frames {
		kind := "log"
		if frame.IsMove {
			kind = "move"
		} else if frame.IsLogReleased {
			kind = "released"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%d\t%d\t%d\t%s\n", frame.Extent, frame.Generation, frame.Offset, frame.Size, frame.PaddingSize, kind,
			frame.FirstSequence, frame.RecordCount, len(frame.Payloads)+frame.CorruptPayloadCount, describeCheck(frame.HasValidMetadata && frame.CorruptPayloadCount == 0))
		size, paddingSize = size+frame.Size, paddingSize+frame.PaddingSize
	}
	fmt.Fprintf(table, "\n%d frames in %v, of which %v padding\n", len(frames), bytesize.Size(size), bytesize.Size(paddingSize))
	return table.Flush()
}

type inspectDiskCommand struct {
	Path   string `arg:"" type:"existingfile" help:"The path of a capacity disk."`
	Verify bool   `help:"Read every chunk, and fail if one does not match its checksum."`
}

func (c *inspectDiskCommand) Run() error {
	disk, err := device.OpenDirectory(filepath.Dir(c.Path), device.Options{})
	if err != nil {
		return err
	}
	file, err := disk.Open(filepath.Base(c.Path))
	if err != nil {
		return err
	}
	defer file.Close()
	label, headers, badOffsets, err := chunkstore.ListChunksAndBadSectors(file)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Path, err)
	}
	table := newTable()
	fmt.Fprintf(table, "Disk %016x of node %d in cluster %s: version %d, %v, %d chunks\n\n",
		label.DiskID, label.NodeID, label.ClusterID, label.Version, bytesize.Size(label.UnitCount*label.UnitSize), len(headers))
	fmt.Fprintln(table, "SEGMENT\tPOSITION\tOFFSET\tSIZE\tCHECKSUM")
	corruptCount := 0
	for _, header := range headers {
		check := "not read"
		if c.Verify {
			isIntact := header.IsIntact(file, &label)
			if check = describeCheck(isIntact); !isIntact {
				corruptCount++
			}
		}
		id := header.ID.Segment
		if checkpoint.IsPart(id) {
			check += " (index checkpoint)"
		}
		fmt.Fprintf(table, segmentIDFormat+"\t%d\t%d\t%d\t%s\n", id.Shard, id.Term, id.Sequence, header.ID.Position, header.Offset, header.Length, check)
	}
	if corruptCount > 0 {
		err = fmt.Errorf("%d of %d chunks are corrupt", corruptCount, len(headers))
	}
	if len(badOffsets) > 0 {
		err = errors.Join(err, fmt.Errorf("the sectors at offsets %v cannot be read, and may have chunk headers", badOffsets))
	}
	if c.Verify && device.IsBlockDevice(file) {
		fmt.Fprintln(table, "\nNot verified: chunks with a destroyed header, which look like freed space on a raw device. The node's scrub finds them.")
	} else if c.Verify {
		err = errors.Join(err, checkUnidentifiedData(file, &label))
	}
	return errors.Join(table.Flush(), err)
}

func checkUnidentifiedData(file device.File, label *chunkstore.Label) error {
	offsets, err := chunkstore.FindUnidentifiedData(file, label)
	if err == nil && len(offsets) > 0 {
		return fmt.Errorf("the data at offsets %v has no valid chunk header: the header is corrupt, or a write was interrupted", offsets)
	}
	return err
}

type inspectSegmentCommand struct {
	configFlag
	Segment string `arg:"" help:"SHARD-TERM-SEQUENCE, as 'inspect disk' prints it."`
	Tiles   bool   `help:"Also list the keys in the segment's directory, including deleted tiles."`
}

// fixedMap is the clustermap.Source of a command that ends within seconds.
type fixedMap struct{ *clustermap.Map }

func (m fixedMap) GetMap() *clustermap.Map                             { return m.Map }
func (m fixedMap) RefreshMap(context.Context) (*clustermap.Map, error) { return m.Map, nil }

func (c *inspectSegmentCommand) Run(ctx context.Context) error {
	var id chunkstore.SegmentID
	if _, err := fmt.Sscanf(c.Segment+"\n", segmentIDFormat+"\n", &id.Shard, &id.Term, &id.Sequence); err != nil {
		return fmt.Errorf("segment %q must be SHARD-TERM-SEQUENCE", c.Segment)
	}
	config, endpoint, err := openNodeEndpoint(c.Config)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	response, err := rpc.CallJSON[protocol.MapResponse](ctx, endpoint, config.Address, rpc.MethodGetMap, router.DefaultTimeout, protocol.GetMapRequest{})
	if err != nil {
		return fmt.Errorf("get the cluster map from %s: %w", config.Address, err)
	} else if response.Map == nil || id.Shard == clustermap.ControlShard || response.Map.GetShard(id.Shard) == nil {
		return fmt.Errorf("the cluster has no shard %d", id.Shard)
	}
	maps, chunks := fixedMap{response.Map}, chunkstore.NewClient(sched.Real{}, endpoint)
	layout, err := shard.FetchLayout(ctx, router.New(sched.Real{}, endpoint, maps), id)
	if err != nil {
		return err
	}
	if err := printChunks(layout, response.Map, chunks); err != nil || !c.Tiles {
		return err
	}
	if checkpoint.IsPart(id) {
		_, err := fmt.Println("\nThe segment is a part of an index checkpoint, and has no tiles.")
		return err
	}
	tiles, err := stripe.New(stripe.Config{Scheduler: sched.Real{}, Maps: maps, Chunks: chunks}).ReadDirectory(layout, device.CauseScrub)
	if err != nil {
		return fmt.Errorf("read the segment's directory: %w", err)
	}
	table := newTable()
	fmt.Fprintln(table, "\nOFFSET\tSIZE\tBUCKET\tKEY")
	for _, entry := range tiles {
		if entry.IsKeyPartial {
			fmt.Fprintf(table, "%d\t%d\t-\trouting key starts with %q\n", entry.Offset, entry.Size, entry.Key)
			continue
		}
		bucket, key := entry.Key.Split()
		fmt.Fprintf(table, "%d\t%d\t%s\t%q\n", entry.Offset, entry.Size, bucket, key)
	}
	return table.Flush()
}

func printChunks(layout *segment.Layout, clusterMap *clustermap.Map, chunks chunkstore.Client) error {
	table := newTable()
	fmt.Fprintf(table, "%d data and %d parity chunks of %d bytes: %d bytes of tiles, %d of directory, %d of padding\n\n", layout.DataCount, layout.ParityCount,
		layout.ChunkDataSize, layout.TileBytes, layout.DirectorySize, layout.DataCount*layout.ChunkDataSize-layout.GetDirectoryOffset()-layout.DirectorySize)
	fmt.Fprintln(table, "POSITION\tNODE\tADDRESS\tCHECKSUM")
	for position, chunk := range layout.Chunks {
		holder := clusterMap.GetNode(chunk.Node)
		if holder == nil {
			return fmt.Errorf("node %d has joined since the cluster map was read; run the command again", chunk.Node)
		}
		data, err := chunks.ReadVerified(holder.Address, layout.GetChunkID(position), chunkstore.PriorityBackground, device.CauseScrub)
		check := describeCheck(wire.Checksum(data) == chunk.Checksum)
		if err != nil {
			check = err.Error()
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\n", position, holder.ID, holder.Address, check)
	}
	return table.Flush()
}
