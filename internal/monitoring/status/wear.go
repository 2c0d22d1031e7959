package status

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

const (
	// wornRatio is the share of a drive's rating from which a warning names it, as the alert StripesealDriveWorn does.
	wornRatio   = 0.8
	daysPerYear = 365.25
	// maxLifeDays bounds the projections that are printed.
	maxLifeDays = 1000 * daysPerYear
)

// GetRatedBytes returns the traffic that counts against EnduranceBytes: writes for an SSD, and reads
// plus writes for a hard disk, whose workload rating covers both.
func (d *Device) GetRatedBytes() int64 {
	return d.Kind.sumRatedBytes(d.BytesWritten.GetTotal(), d.BytesRead.GetTotal())
}

func (k DeviceKind) sumRatedBytes(writtenBytes, readBytes int64) int64 {
	if k == DeviceSSD {
		return writtenBytes
	}
	return writtenBytes + readBytes
}

// GetWearRatio returns the used share of the rating, or 0 without one.
func (d *Device) GetWearRatio() float64 {
	if d.EnduranceBytes == 0 {
		return 0
	}
	return float64(d.GetRatedBytes()) / float64(d.EnduranceBytes)
}

// IsWorn reports whether the drive is due for replacement.
func (d *Device) IsWorn() bool { return d.GetWearRatio() > wornRatio }

// projectLifeDays returns ProjectedLifeDays at the mean rate from baseline to now.
func (d *Device) projectLifeDays(baseline control.DeviceBaseline, now time.Time) float64 {
	ratedBytes, age := d.GetRatedBytes(), now.Sub(baseline.Time)
	addedBytes := ratedBytes - d.Kind.sumRatedBytes(baseline.WrittenBytes, baseline.ReadBytes)
	if addedBytes <= 0 || age <= 0 || ratedBytes >= d.EnduranceBytes {
		return 0
	}
	return age.Hours() / 24 * float64(d.EnduranceBytes-ratedBytes) / float64(addedBytes)
}

// getLifeDays returns 0 past the rating, and infinity without a projection.
func (d *Device) getLifeDays() float64 {
	if d.ProjectedLifeDays <= 0 && d.GetWearRatio() < 1 {
		return math.Inf(1)
	}
	return d.ProjectedLifeDays
}

// FormatLife returns the time until the drive reaches its rating, or a dash if that is not known.
func (d *Device) FormatLife() string {
	switch days := d.getLifeDays(); {
	case math.IsInf(days, 1):
		return "-"
	case days == 0:
		return "none"
	}
	return formatDays(d.getLifeDays())
}

func formatDays(days float64) string {
	switch {
	case days >= maxLifeDays:
		return "over 1000 years"
	case days >= daysPerYear:
		return fmt.Sprintf("%.1f years", days/daysPerYear)
	case days < 0.1:
		return "under 0.1 days"
	default:
		return fmt.Sprintf("%.1f days", days)
	}
}

// Drive is a Device with its position in the cluster.
type Drive struct {
	*Device
	Node *Node
	// Name is "ssd", or "capacity" and the disk's index.
	Name string
	// EndDate is the day in UTC on which the drive will reach its rating, "exceeded", or a dash.
	EndDate string
}

// IsRemoved reports whether only the counters of the drive remain.
func (d Drive) IsRemoved() bool {
	isListed := d.Kind == DeviceSSD || d.SizeBytes > 0 || d.Failure != "" || d.Node.IsRebuilding
	return d.Node.State == clustermap.NodeRemoved || d.Node.IsReachable && !isListed
}

// ListDrivesByLife returns all drives. Those past their rating come first, then those with a
// projection by the time left, and then the others by the share used and by their traffic.
func (s *Status) ListDrivesByLife() (drives []Drive) {
	for nodeIndex := range s.Nodes {
		node := &s.Nodes[nodeIndex]
		for index := range node.Devices {
			drive := Drive{Device: &node.Devices[index], Node: node, Name: string(node.Devices[index].Kind), EndDate: "-"}
			if drive.Kind == DeviceCapacity {
				drive.Name = fmt.Sprintf("%s %d", drive.Kind, index-1)
			}
			if days := drive.getLifeDays(); days == 0 {
				drive.EndDate = "exceeded"
			} else if days < maxLifeDays {
				// A time.Duration holds only 292 years.
				drive.EndDate = time.Unix(s.CountersTime.Unix()+int64(days*24*3600), 0).UTC().Format(time.DateOnly)
			}
			drives = append(drives, drive)
		}
	}
	slices.SortStableFunc(drives, func(a, b Drive) int {
		return cmp.Or(cmp.Compare(a.getLifeDays(), b.getLifeDays()), cmp.Compare(b.GetWearRatio(), a.GetWearRatio()), cmp.Compare(b.GetRatedBytes(), a.GetRatedBytes()))
	})
	return drives
}

func (s *Status) addWearWarnings() {
	worn := slices.DeleteFunc(s.ListDrivesByLife(), func(drive Drive) bool { return !drive.IsWorn() })
	for _, drive := range worn[:min(len(worn), maxNamedCount)] {
		s.addWarning("%s device %s of node %d (%s) has used %s of its rating; life left: %s",
			drive.Kind, drive.Path, drive.Node.ID, drive.Node.Address, FormatPercent(drive.GetRatedBytes(), drive.EnduranceBytes), drive.FormatLife())
	}
	if len(worn) > maxNamedCount {
		s.addWarning("%d drives in all have used over %.0f%% of their rating", len(worn), 100*wornRatio)
	}
}
