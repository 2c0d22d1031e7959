package node

import (
	"math"
	"sync"

	"github.com/prometheus/procfs"
)

// minOwnShare of a machine's busy time makes the process its main load. The kernel's work for the network is not the process's.
const minOwnShare = 0.3

// machineMeter has the kernel's totals for all processors at the last measurement.
type machineMeter struct {
	mutex    sync.Mutex
	previous procfs.CPUStat
}

// measureMachine implements Config.MeasureMachine. Without /proc it returns zeros.
func (m *machineMeter) measureMachine(coreCount float64) (busyShare, stolenShare float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	totals, err := files.Stat()
	if err != nil {
		return 0, 0
	}
	return m.updateTotals(totals.CPUTotal, len(totals.CPU), coreCount)
}

// updateTotals returns zeros if nodes share the machine, because a move of load between them would gain nothing.
func (m *machineMeter) updateTotals(current procfs.CPUStat, processorCount int, coreCount float64) (busyShare, stolenShare float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sumWork := func(times procfs.CPUStat) float64 {
		return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
	}
	work, stolen := sumWork(current)-sumWork(m.previous), max(current.Steal-m.previous.Steal, 0)
	total := work + stolen + max(current.Idle+current.Iowait-m.previous.Idle-m.previous.Iowait, 0)
	if m.previous = current; work <= 0 || coreCount < minOwnShare*float64(processorCount)*work/total {
		return 0, 0
	}
	return math.Round(100*(work+stolen)/total) / 100, math.Round(100*stolen/(work+stolen)) / 100
}
