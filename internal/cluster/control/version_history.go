package control

import (
	"sort"
	"sync"
	"time"

	"stripeseal/internal/transport/protocol"
)

// versionHistoryDuration exceeds the age of any signature that a gateway accepts.
const versionHistoryDuration = 20 * time.Minute

// versionHistory has the monotonic times at which a node got its recent maps.
type versionHistory struct {
	mutex   sync.Mutex
	entries []versionTime
}

type versionTime struct {
	version uint64
	at      time.Duration
}

func (h *versionHistory) addVersion(version uint64, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.entries = append(h.entries[max(h.countBefore(now-versionHistoryDuration)-1, 0):], versionTime{version, now})
}

func (h *versionHistory) countBefore(at time.Duration) int {
	return sort.Search(len(h.entries), func(index int) bool { return h.entries[index].at >= at })
}

// GetVersionAt returns a version that the map had reached before the monotonic time at.
func (a *Agent) GetVersionAt(at time.Duration) uint64 {
	a.versions.mutex.Lock()
	defer a.versions.mutex.Unlock()
	if count := a.versions.countBefore(at); count > 0 {
		return a.versions.entries[count-1].version
	}
	return protocol.FirstMapVersion
}
