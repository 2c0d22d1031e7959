package journal

import (
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// The first measuredEntryCount log indexes of each meterPeriod get no commit window.
	measuredEntryCount = 64
	meterPeriod        = 2048
	// Five or more writers that wait only for their own commits exceed one of these rates.
	maxSlowPayloadsPerSecond = 1500
	maxSlowBytesPerSecond    = 3 << 20
)

// streamMeter measures how fast the payloads of one shard arrive without a commit window, while no
// other shard writes. The measurement follows the log index, so all voters make it at the same time.
type streamMeter struct {
	shard     clustermap.ShardID
	startTime time.Duration
	// count and size describe the payloads of the running measurement.
	count, size int
	// isSlow means that the writers are limited by something else than their commits.
	isSlow bool
}

// addPayload reports whether the payload is measured, and so must not wait.
func (m *streamMeter) addPayload(payload *Payload, now time.Duration) bool {
	if payload.ID.Shard != m.shard {
		*m = streamMeter{shard: payload.ID.Shard}
		return false
	}
	if payload.ID.Index%meterPeriod < measuredEntryCount {
		if m.count == 0 {
			m.startTime, m.size = now, 0
		}
		m.count++
		m.size += wire.SumLengths(payload.Parts)
		return true
	}
	if m.count > 0 {
		seconds := (now - m.startTime).Seconds()
		m.isSlow = m.count >= measuredEntryCount/2 && float64(m.count) < maxSlowPayloadsPerSecond*seconds && float64(m.size) < maxSlowBytesPerSecond*seconds
		m.count = 0
	}
	return false
}
