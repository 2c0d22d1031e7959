package status

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/storage/device"
)

// newTable aligns the tab-separated columns of consecutive lines.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// escapeText replaces each character that is not printable by its Go escape sequence.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// String returns the total, and the nonzero causes in parentheses.
func (b BytesByCause) String() string {
	var parts []string
	for cause := range device.CauseCount {
		if count := b[cause.String()]; count != 0 {
			parts = append(parts, fmt.Sprintf("%v %v", cause, bytesize.Size(count)))
		}
	}
	if len(parts) == 0 {
		return "0 B"
	}
	return fmt.Sprintf("%v (%s)", bytesize.Size(b.GetTotal()), strings.Join(parts, ", "))
}

// FormatRatio returns an amplification, or a dash if it is not known yet.
func FormatRatio(ratio float64) string {
	if ratio == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2fx", ratio)
}

// FormatPercent returns part as a percentage of whole, or a dash if whole is 0.
func FormatPercent(part, whole int64) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}

// printHealth returns false if the status has nothing but its health.
func (s *Status) printHealth(table io.Writer) bool {
	fmt.Fprintf(table, "Health:\t%s\n", s.Health)
	for _, problem := range s.Problems {
		fmt.Fprintf(table, "\t%s\n", escapeText(problem))
	}
	for _, warning := range s.Warnings {
		fmt.Fprintf(table, "Warning:\t%s\n", escapeText(warning))
	}
	for _, step := range s.ListNextSteps() {
		fmt.Fprintf(table, "Next step:\t%s\n", escapeText(step))
	}
	return len(s.Nodes) > 0
}

// printRow writes one line of totals, unless they are not known.
func printRow(table io.Writer, isKnown bool, label, format string, arguments ...any) {
	value := "unknown"
	if isKnown {
		value = fmt.Sprintf(format, arguments...)
	}
	fmt.Fprintf(table, "%s:\t%s\n", label, value)
}

func (s *Status) printTraffic(table io.Writer) {
	printRow(table, s.HasLogicalTotals, "Logical bytes written", "%v, of which %v sealed", bytesize.Size(s.LogicalBytesWritten), bytesize.Size(s.LogicalBytesSealed))
	printRow(table, s.HasDeviceTotals, "Capacity bytes written", "%v", s.CapacityBytesWritten)
	printRow(table, s.HasDeviceTotals, "SSD bytes written", "%v", s.SSDBytesWritten)
	fmt.Fprintf(table, "Amplification:\tcapacity disks %s, SSDs %s\n", FormatRatio(s.CapacityAmplification), FormatRatio(s.SSDAmplification))
	printRow(table, s.HasTileTotals, "Dead bytes", "%v (%s of sealed tiles)", bytesize.Size(s.DeadBytes), FormatPercent(s.DeadBytes, s.DeadBytes+s.LiveBytes+s.RetainedBytes-s.StagedBytes))
}

// PrintSummary writes the output of `stripeseal status`.
func (s *Status) PrintSummary(output io.Writer) error {
	table := newTable(output)
	if !s.printHealth(table) {
		return table.Flush()
	}
	fmt.Fprintf(table, "Shards:\t%d, of which %d serve and %d have full redundancy\n", s.ShardCount, s.ServingShardCount, s.RedundantShardCount)
	rackNote := ""
	if s.SurvivesRackLoss {
		rackNote = ", or any one rack"
	}
	fmt.Fprintf(table, "Survivable failures:\t%d%s\n", max(0, s.SurvivableFailures), rackNote)
	for index := range s.Backups {
		s.Backups[index].PrintDetails(table, maxProblemCount)
	}
	if s.LegalHoldCount > 0 {
		printRow(table, true, "Legal holds", "%s; `stripeseal legal-hold list` shows them", humanize.Comma(int64(s.LegalHoldCount)))
	}
	if s.RetainedTileCount == 0 {
		printRow(table, s.HasTileTotals, "Tiles", "%s in %v, of which %v staged", humanize.Comma(s.TileCount), bytesize.Size(s.LiveBytes), bytesize.Size(s.StagedBytes))
	} else {
		printRow(table, s.HasTileTotals, "Tiles", "%s in %v", humanize.Comma(s.TileCount), bytesize.Size(s.LiveBytes))
		printRow(table, s.HasTileTotals, "Retained", "%s deleted or overwritten tiles in %v", humanize.Comma(s.RetainedTileCount), bytesize.Size(s.RetainedBytes))
		printRow(table, s.HasTileTotals, "Staged", "%v of both", bytesize.Size(s.StagedBytes))
	}
	s.printSlideRecords(table)
	printRow(table, s.HasTileTotals, "Segments", "%d in %v, of which %d degraded", s.SegmentCount, bytesize.Size(s.StoredBytes), s.DegradedSegmentCount)
	degradedNote := ""
	if count := s.DegradedCheckpointStripeCount; count > 0 {
		degradedNote = fmt.Sprintf(", with %d degraded stripes", count)
	}
	printRow(table, s.HasTileTotals, "Index checkpoints", "%v, at most %.0f s behind%s",
		bytesize.Size(s.CheckpointBytes), s.CheckpointLagSeconds, degradedNote)
	capacity := s.GetCapacity()
	fmt.Fprintf(table, "Capacity:\t%s of %v\n", FormatPercent(capacity.UsedBytes, capacity.SizeBytes), bytesize.Size(capacity.SizeBytes))
	fmt.Fprintf(table, "Time until full:\t%s (%s)\n", s.FormatTimeUntilFull(), s.Forecast.FormatGrowth())
	s.printTraffic(table)
	if progress := s.FormatRebalance(); progress != "" {
		fmt.Fprintf(table, "Rebalance:\t%s\n", progress)
	}
	fmt.Fprintf(table, "Encryption:\t%s\n", s.FormatEncryption())
	fmt.Fprintf(table, "Feature level:\t%s\n", s.FormatLevel())
	if s.UploadBytes != nil && *s.UploadBytes > 0 {
		fmt.Fprintf(table, "Uploads:\t%v of the tiles' bytes are open uploads and part tables\n", bytesize.Size(*s.UploadBytes))
	}
	if s.AuditLogBytes != nil {
		fmt.Fprintf(table, "Audit log:\t%v\n", bytesize.Size(*s.AuditLogBytes))
	}
	s.printBuckets(table)
	fmt.Fprintln(table, "\nID\tADDRESS\tRACK\tSTATE\tLEADERS\tREPLICAS\tJOURNAL\tCAPACITY\tGET P99\tPUT P99\tCOMMIT P99\tVERSION\tNOTES")
	for index := range s.Nodes {
		node := &s.Nodes[index]
		usedBytes, sizeBytes := node.GetCapacityUsage()
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%v\t%v\t%v\t%s\t%s\n", node.ID, escapeText(node.Address), cmp.Or(escapeText(node.Rack), "-"), node.State, node.LeaderCount, node.ReplicaCount,
			FormatPercent(node.JournalUsedBytes, node.JournalCapacityBytes), FormatPercent(usedBytes, sizeBytes),
			node.Latency.Get, node.Latency.Put, node.Latency.Commit, cmp.Or(escapeText(node.Version), "-"), escapeText(s.FormatNotes(node)))
	}
	return table.Flush()
}

// FormatNotes returns what is notable about node, such as a failed disk or a drain's progress.
func (s *Status) FormatNotes(node *Node) string {
	var notes []string
	if node.IsUnresponsive() {
		notes = append(notes, "no answer")
	}
	if node.IsDemoted() {
		notes = append(notes, string(node.Demotion.Fault))
	}
	if node.hasSlowDisk() {
		notes = append(notes, "slow disk")
	}
	if node.ID == s.ControlLeader {
		notes = append(notes, "control leader")
	}
	if node.Refusal != "" {
		notes = append(notes, "refuses writes")
	}
	if node.hasWornDevice() {
		notes = append(notes, "worn drive")
	}
	if node.ClockErrorSeconds != 0 {
		notes = append(notes, "wrong clock")
	}
	if len(node.SetAside) > 0 {
		notes = append(notes, "set-aside state")
	}
	if node.HoldTime > 0 {
		notes = append(notes, fmt.Sprint("held for ", node.HoldTime.Round(time.Second)))
	}
	if node.IsRebuilding {
		notes = append(notes, "rebuilding slot tables")
	}
	if node.IsDrained {
		notes = append(notes, "drained")
	} else if node.IsDraining {
		notes = append(notes, node.formatDrainProgress())
	}
	for _, drive := range node.Devices {
		if drive.Failure != "" {
			notes = append(notes, fmt.Sprintf("%s failed: %s", drive.Path, drive.Failure))
		} else if count := drive.DrainingChunkCount; count != nil {
			notes = append(notes, fmt.Sprintf("%s draining: %d chunks left", drive.Path, *count))
		}
		if drive.DrainError != "" {
			notes = append(notes, "its drain is paused: "+drive.DrainError)
		}
	}
	return strings.Join(notes, "; ")
}

// PrintWear writes the output of `stripeseal wear`.
func (s *Status) PrintWear(output io.Writer) error {
	table := newTable(output)
	if !s.printHealth(table) {
		return table.Flush()
	}
	s.printTraffic(table)
	printRow(table, s.HasTileTotals, "Reclaim backlog", "%v", bytesize.Size(s.ReclaimBacklogBytes))
	printRow(table, s.HasTileTotals, "Compaction budget left", "%v", bytesize.Size(s.CompactionBudgetBytes))
	printRow(table, s.HasDeviceTotals, "Capacity bytes read", "%v", s.CapacityBytesRead)
	printRow(table, s.HasDeviceTotals, "SSD bytes read", "%v", s.SSDBytesRead)
	fmt.Fprintln(table, "\nNODE\tDRIVE\tRATING USED\tLIFE LEFT\tWEARS OUT\tWRITTEN\tREAD\tENCRYPTION\tPATH")
	for _, drive := range s.ListDrivesByLife() {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%v\t%v\t%s\t%s\n", drive.Node.ID, drive.Name,
			FormatPercent(drive.GetRatedBytes(), drive.EnduranceBytes), drive.FormatLife(), drive.EndDate, drive.BytesWritten, drive.BytesRead,
			cmp.Or(escapeText(string(drive.Encryption)), "-"), escapeText(drive.Path))
	}
	return table.Flush()
}
