package writehistory

import "cmp"

const (
	defaultRecordSize           = 256 << 10
	defaultGenerationWriteCount = 1 << 16
)

// Limits lets tests reach the limits of a History with few writes. Zero values mean the defaults.
type Limits struct {
	// RecordSize is the size from which a record takes no further write.
	RecordSize int
	// GenerationWriteCount is the number of writes that fill a generation.
	GenerationWriteCount int
}

func (l Limits) getRecordSize() int { return cmp.Or(l.RecordSize, defaultRecordSize) }

func (l Limits) getGenerationWriteCount() int {
	return cmp.Or(l.GenerationWriteCount, defaultGenerationWriteCount)
}

// SetLimits precedes Load.
func (h *History) SetLimits(limits Limits) { h.limits = limits }
