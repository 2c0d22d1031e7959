package control

import (
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// NodeCounters is the traffic of a node's devices in one incarnation: the SSD first, and then the
// capacity disks.
type NodeCounters struct {
	Node        clustermap.NodeID `json:"node"`
	Incarnation uint64            `json:"incarnation"`
	Devices     []device.Counters `json:"devices"`
}

// CounterRecord is the highest counters that a node has reported. It never decreases, whether the
// node is down, restarts with older counters or is wiped.
type CounterRecord struct {
	NodeCounters
	// Retired is the sum of all earlier incarnations.
	Retired []device.Counters `json:"retired,omitempty"`
	// Since is the time of the first report. Only a program of feature level 2 reads it, in place of Baselines.
	Since time.Time `json:"since"`
	// Baselines is indexed like the result of GetTotals.
	Baselines []DeviceBaseline `json:"baselines,omitempty"`
}

// DeviceBaseline is the totals of a device when they were first recorded. Its mean rate is measured from there.
type DeviceBaseline struct {
	Time         time.Time `json:"time"`
	WrittenBytes int64     `json:"written_bytes,omitempty"`
	ReadBytes    int64     `json:"read_bytes,omitempty"`
}

func combineCounters(a, b []device.Counters, combine func(a, b int64) int64) []device.Counters {
	combined := make([]device.Counters, max(len(a), len(b)))
	copy(combined, a)
	for index := range b {
		for cause := range device.CauseCount {
			combined[index].Written[cause] = combine(combined[index].Written[cause], b[index].Written[cause])
			combined[index].Read[cause] = combine(combined[index].Read[cause], b[index].Read[cause])
		}
	}
	return combined
}

// GetTotals returns the traffic of each device over all incarnations.
func (r CounterRecord) GetTotals() []device.Counters {
	return combineCounters(r.Retired, r.Devices, func(a, b int64) int64 { return a + b })
}

// Merge returns the record after a report of the node's current incarnation.
func (r CounterRecord) Merge(report NodeCounters, now time.Time) CounterRecord {
	if r.Node == 0 {
		r.Since = now.UTC()
	} else if r.Incarnation != report.Incarnation {
		r.Retired, r.Devices = r.GetTotals(), nil
	}
	r.addBaselines(len(report.Devices), now)
	report.Devices = combineCounters(r.Devices, report.Devices, func(a, b int64) int64 { return max(a, b) })
	r.NodeCounters = report
	return r
}

// addBaselines extends Baselines to deviceCount. The totals of a new device are zero.
func (r *CounterRecord) addBaselines(deviceCount int, now time.Time) {
	for index := len(r.Baselines); index < deviceCount; index++ {
		baseline := DeviceBaseline{Time: now.UTC()}
		if totals := r.GetTotals(); index < len(totals) {
			for cause := range device.CauseCount {
				baseline.WrittenBytes += totals[index].Written[cause]
				baseline.ReadBytes += totals[index].Read[cause]
			}
		}
		r.Baselines = append(slices.Clip(r.Baselines), baseline)
	}
}

func (r CounterRecord) sumBytes() (total int64) {
	for _, counters := range slices.Concat(r.Retired, r.Devices) {
		total += counters.SumBytes()
	}
	return total
}

// counterTable has the record of the node with ID n at index n-1. A zero record means no report.
type counterTable []CounterRecord

func (t counterTable) get(id clustermap.NodeID) CounterRecord {
	if int(id) > len(t) {
		return CounterRecord{}
	}
	return t[id-1]
}

func (t *counterTable) set(record CounterRecord) {
	for len(*t) < int(record.Node) {
		*t = append(*t, CounterRecord{})
	}
	(*t)[record.Node-1] = record
}
