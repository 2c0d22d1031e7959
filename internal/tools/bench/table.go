package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/monitoring/status"
)

// WriteTable prints the report for a person.
func (r *Report) WriteTable(output io.Writer) {
	if r.Preload != nil {
		fmt.Fprintf(output, "preload: %d tiles in %.1f s\n", r.Preload.TileCount, r.Preload.Seconds)
	}
	if r.Run != nil {
		load := "closed loop"
		if r.Config.Rate > 0 {
			load = fmt.Sprintf("open loop at %.0f tiles/s", r.Config.Rate)
		}
		fmt.Fprintf(output, "%s: %s, mode %s, layout %s, seed %d, %.1f s\n\n", r.Config.Workload, load, r.Config.Mode, r.Config.Layout, r.Config.Seed, r.Run.Seconds)
		r.Run.writeTable(output)
		fmt.Fprintf(output, "generator CPU, client included: %.1f us/tile\n", r.GeneratorCPUPerTile)
	}
	if r.Turnovers != nil {
		writeTurnovers(output, r.Turnovers)
	}
	if r.Reclaim != nil && r.Reclaim.Timeline != nil {
		r.Reclaim.writeTable(output)
	}
	if r.Cluster != nil {
		fmt.Fprintln(output)
		r.Cluster.WriteTable(output)
	}
	fmt.Fprintln(output)
	if r.Verification != nil {
		fmt.Fprintf(output, "verified after the run: %d tiles\n", r.Verification.TileCount)
	}
	fmt.Fprintf(output, "wrong answers: %d\n", r.WrongAnswerCount)
	for _, description := range r.WrongAnswers {
		fmt.Fprintf(output, "  %s\n", description)
	}
}

func newTable(output io.Writer, columns ...string) *tabwriter.Writer {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, strings.Join(columns, "\t")+"\t")
	return table
}

func (r *PhaseReport) writeTable(output io.Writer) {
	table := newTable(output, "operation", "tiles", "tiles/s", "MB/s", "p50 ms", "p90 ms", "p99 ms", "p99.9 ms", "max ms", "refused", "errors", "dropped")
	var notes strings.Builder
	var startDelay float64
	for _, name := range operationNames {
		o, isPresent := r.Operations[name]
		if !isPresent {
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%d\t%d\t%d\t\n", name, o.TileCount, o.TilesPerSecond,
			o.BytesPerSecond/1e6, o.P50, o.P90, o.P99, o.P999, o.LongestStall, o.RefusalCount, o.ErrorCount, o.DroppedCount)
		startDelay = max(startDelay, o.StartDelayP99)
		if o.FirstError != "" {
			fmt.Fprintf(&notes, "first %s error: %q\n", name, o.FirstError)
		}
		if o.ConnectionErrorCount > 0 {
			fmt.Fprintf(&notes, "%d of the %s errors are connections that failed without a response\n", o.ConnectionErrorCount, name)
		}
		if o.SkippedCount > 0 {
			fmt.Fprintf(&notes, "%s skipped %d tiles while no complete slide qualified; raise --size or lower --scanners\n", name, o.SkippedCount)
		}
	}
	_ = table.Flush()
	fmt.Fprintf(output, "\n%s", &notes)
	if r.TilesPerSecond > 0 {
		fmt.Fprintf(output, "total: %.0f tiles/s\n", r.TilesPerSecond)
	}
	if r.WorstWindowWriteP99 > 0 {
		fmt.Fprintf(output, "write p99 in the worst 5 s: %.2f ms\n", r.WorstWindowWriteP99)
	}
	fmt.Fprintf(output, "longest stall: %.1f ms\ngenerator start delay, p99: %.2f ms\n", r.LongestStall, startDelay)
}

// WriteTable prints the amplification by device and cause, and the space.
func (r *ClusterReport) WriteTable(output io.Writer) {
	fmt.Fprintf(output, "cluster: %d nodes, %d shards, chunks of %v\n", r.NodeCount, r.ShardCount, bytesize.Size(r.ChunkSize))
	fmt.Fprintf(output, "logical: %v written, %v without the growth of staging\n\n", bytesize.Size(r.WrittenBytes), bytesize.Size(max(0, r.LogicalBytes)))
	table := newTable(output, "device", "cause", "written", "amplification")
	writeDevice := func(name string, counts status.BytesByCause) {
		for _, cause := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(table, "%s\t%s\t%v\t%s\t\n", name, cause, bytesize.Size(max(0, counts[cause])), formatRatio(divide(counts[cause], r.LogicalBytes)))
		}
	}
	writeDevice("capacity", r.CapacityBytesWritten)
	writeDevice("ssd", r.SSDBytesWritten)
	if r.KernelBytesWritten > 0 {
		fmt.Fprintf(table, "all\tcounted by the kernel\t%v\t%s\t\n", bytesize.Size(r.KernelBytesWritten), formatRatio(r.KernelAmplification))
	}
	_ = table.Flush()
	fmt.Fprintf(output, "\ncapacity amplification, repair excluded: %s (%s of the sealed bytes)\n", formatRatio(r.CapacityAmplification), formatRatio(r.CapacityPerSealedByte))
	fmt.Fprintf(output, "SSD amplification: %s (%s of the written bytes)\n", formatRatio(r.SSDAmplification), formatRatio(r.SSDPerWrittenByte))
	fmt.Fprintf(output, "all devices: %s\n", formatRatio(r.TotalAmplification))
	if r.ReadAmplification > 0 {
		fmt.Fprintf(output, "capacity bytes read for each byte served: %s\n", formatRatio(r.ReadAmplification))
	}
	if r.CPUPerTile > 0 {
		fmt.Fprintf(output, "node CPU: %.1f us/tile\n", r.CPUPerTile)
	}
	fmt.Fprintf(output, "space: %s\n", r.Space.format())
	for _, warning := range r.Warnings {
		fmt.Fprintf(output, "warning: %s\n", warning)
	}
}

func (s Space) format() string {
	text := fmt.Sprintf("%v live (%v staged), %v dead (%.1f%%), %v in chunks", bytesize.Size(s.LiveBytes),
		bytesize.Size(s.StagedBytes), bytesize.Size(s.DeadBytes), 100*s.DeadShare, bytesize.Size(s.StoredBytes))
	if s.AllocatedBytes > 0 {
		text += fmt.Sprintf(", %v allocated", bytesize.Size(s.AllocatedBytes))
	}
	return text
}

func writeTurnovers(output io.Writer, turnovers []TurnoverReport) {
	fmt.Fprintln(output)
	table := newTable(output, "turnover", "puts", "deletes", "capacity", "cumulative", "ssd", "kernel, all", "dead", "in chunks")
	for number, row := range turnovers {
		name := fmt.Sprint(number)
		if number == 0 {
			name = "fill"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t", name, row.PutCount, row.DeleteCount)
		if c := row.Turnover; c != nil {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.1f%%\t%v\t", formatRatio(c.CapacityAmplification), formatRatio(row.Cumulative.CapacityAmplification),
				formatRatio(c.SSDAmplification), formatRatio(c.KernelAmplification), 100*c.Space.DeadShare, bytesize.Size(c.Space.StoredBytes))
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush()
}

func (r *ReclaimReport) writeTable(output io.Writer) {
	verdict := "NOT reclaimed"
	if r.IsReclaimed {
		verdict = "reclaimed"
	}
	fmt.Fprintf(output, "\nbefore the wave: %s\nafter the wave: %s\n%s after %.0f s: %s\n",
		r.BeforeWave.format(), r.Timeline[0].format(), verdict, r.Seconds, r.Timeline[len(r.Timeline)-1].format())
}

func formatRatio(ratio float64) string {
	if ratio == 0 {
		return "-"
	}
	return fmt.Sprintf("%.3fx", ratio)
}
