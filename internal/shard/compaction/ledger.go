package compaction

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"stripeseal/internal/base/wire"
)

const (
	// budgetPercent is the capacity-disk bytes that 100 logical bytes earn.
	budgetPercent = 190
	// firstWavePercent is added after a turnover without compaction, so that a first wave of 50%
	// is reclaimed in full at 8+2.
	firstWavePercent = 8
	// firstWaveMargin is for the padding of a wave's last stripes and the checkpoints that free its segments.
	firstWaveMargin = 128 << 10
	// intervalsPerWindow is the resolution of the sliding window.
	intervalsPerWindow = 16
	intervalCount      = intervalsPerWindow + 8
	ledgerVersion      = 1
)

// interval is a run of consecutive seals, and the compaction that followed each of them.
type interval struct {
	logicalBytes    int64
	sealBytes       int64
	compactionBytes int64
	// peakStoredBytes is the largest storedLogicalBytes of its seals.
	peakStoredBytes int64
}

// Ledger is one shard's write budget. The zero value is empty, and assignment copies it.
//
// Its encoding is a version (1 byte), the balance as a signed varint, the number of intervals and
// four varints for each.
type Ledger struct {
	// balance is all that was earned less all that was written.
	balance int64
	// intervals[:count] is the recent history, oldest first.
	intervals [intervalCount]interval
	count     int
}

func computeEarned(logicalBytes int64) int64 { return logicalBytes * budgetPercent / 100 }

// scale returns value*numerator/denominator for 0 <= numerator <= denominator, without overflow.
func scale(value, numerator, denominator int64) int64 {
	high, low := bits.Mul64(uint64(value), uint64(numerator))
	quotient, _ := bits.Div64(high, low, uint64(denominator))
	return int64(quotient)
}

// getWindowSize returns one turnover: the most bytes that were stored in the recent history. The
// current value alone would cancel the credit of the tiles that a wave has just deleted.
func (l *Ledger) getWindowSize(storedLogicalBytes int64) int64 {
	for _, past := range l.intervals[:l.count] {
		storedLogicalBytes = max(storedLogicalBytes, past.peakStoredBytes)
	}
	return storedLogicalBytes
}

// RecordSeal accounts for a seal of logicalBytes of tiles, which wrote writtenBytes to capacity
// disks. storedLogicalBytes is the shard's live sealed bytes, these tiles included.
func (l *Ledger) RecordSeal(logicalBytes, writtenBytes, storedLogicalBytes int64) {
	windowSize := l.getWindowSize(storedLogicalBytes)
	if l.count == 0 || l.intervals[l.count-1].logicalBytes >= windowSize/intervalsPerWindow {
		l.addInterval(windowSize)
	}
	last := &l.intervals[l.count-1]
	last.logicalBytes += logicalBytes
	last.sealBytes += writtenBytes
	last.peakStoredBytes = max(last.peakStoredBytes, storedLogicalBytes)
	l.balance += computeEarned(logicalBytes) - writtenBytes
}

// addInterval drops the intervals older than 1.25 turnovers, and merges two if there is no space.
func (l *Ledger) addInterval(windowSize int64) {
	first := l.count
	for coveredBytes := int64(0); first > 0 && coveredBytes < windowSize+windowSize/4; first-- {
		coveredBytes += l.intervals[first-1].logicalBytes
	}
	l.count = copy(l.intervals[:], l.intervals[first:l.count])
	if l.count == intervalCount {
		sumPair := func(index int) int64 { return l.intervals[index].logicalBytes + l.intervals[index+1].logicalBytes }
		smallest := 0
		for index := range l.count - 1 {
			if sumPair(index) < sumPair(smallest) {
				smallest = index
			}
		}
		older, newer := l.intervals[smallest], &l.intervals[smallest+1]
		newer.logicalBytes += older.logicalBytes
		newer.sealBytes += older.sealBytes
		newer.compactionBytes += older.compactionBytes
		newer.peakStoredBytes = max(newer.peakStoredBytes, older.peakStoredBytes)
		copy(l.intervals[smallest:], l.intervals[smallest+1:])
		l.count--
	}
	clear(l.intervals[l.count:])
	l.count++
}

// RecordCompaction accounts for writtenBytes of compaction within the budget.
func (l *Ledger) RecordCompaction(writtenBytes int64) {
	l.count = max(l.count, 1)
	l.intervals[l.count-1].compactionBytes += writtenBytes
	l.balance -= writtenBytes
}

// RecordRestage accounts for survivors that return to staging, if their later seal is recorded
// like any other. It cancels the credit that they earn then.
func (l *Ledger) RecordRestage(logicalBytes int64) { l.RecordCompaction(computeEarned(logicalBytes)) }

// GetPart returns the ledger of partBytes out of totalBytes of the stored tiles, for a split.
func (l *Ledger) GetPart(partBytes, totalBytes int64) Ledger {
	if totalBytes <= 0 {
		return Ledger{}
	}
	getPart := func(value int64) int64 { return scale(value, min(max(partBytes, 0), totalBytes), totalBytes) }
	part := Ledger{balance: getPart(max(l.balance, 0)) - getPart(max(-l.balance, 0)), count: l.count}
	for index, past := range l.intervals[:l.count] {
		part.intervals[index] = interval{getPart(past.logicalBytes), getPart(past.sealBytes), getPart(past.compactionBytes), getPart(past.peakStoredBytes)}
	}
	return part
}

// GetBudget returns the bytes that compaction may write now. A negative value is debt.
//
// It is the least balance of the windows from one turnover up to the whole history, so that two
// bursts that are just over one turnover apart cannot both spend a full budget.
func (l *Ledger) GetBudget(storedLogicalBytes int64) int64 {
	return l.getWindowBudget(storedLogicalBytes) + l.getFirstWaveAllowance(storedLogicalBytes)
}

// GetBalance returns all that seals have earned and nothing has spent.
func (l *Ledger) GetBalance() int64 { return l.balance }

func (l *Ledger) getWindowBudget(storedLogicalBytes int64) int64 {
	budget, windowBalance := l.balance, int64(0)
	remainingBytes := l.getWindowSize(max(storedLogicalBytes, 0))
	for _, past := range slices.Backward(l.intervals[:l.count]) {
		// The compaction of an interval may have come at its very end.
		windowBalance -= past.compactionBytes
		credit := computeEarned(past.logicalBytes) - past.sealBytes
		if remainingBytes < past.logicalBytes {
			includedBytes := max(remainingBytes, 0)
			includedCredit := computeEarned(includedBytes) - scale(past.sealBytes, includedBytes, max(past.logicalBytes, 1))
			budget = min(budget, windowBalance+includedCredit)
		}
		windowBalance += credit
		remainingBytes -= past.logicalBytes
	}
	return min(budget, windowBalance)
}

// exceedsInLastTurnover reports whether the intervals of the last turnover have written over percent of their logical
// bytes. Unlike getWindowBudget, it ignores earlier ones, which no future turnover includes.
func (l *Ledger) exceedsInLastTurnover(percent, storedLogicalBytes int64) bool {
	var logicalBytes, writtenBytes int64
	windowSize := l.getWindowSize(storedLogicalBytes)
	for index := l.count - 1; index >= 0 && logicalBytes <= windowSize; index-- {
		logicalBytes += l.intervals[index].logicalBytes
		writtenBytes += l.intervals[index].sealBytes + l.intervals[index].compactionBytes
	}
	return writtenBytes > logicalBytes*percent/100
}

// getFirstWaveAllowance returns firstWavePercent of a turnover, less the compaction that preceded
// the newest interval.
func (l *Ledger) getFirstWaveAllowance(storedLogicalBytes int64) int64 {
	var logicalBytes, earlierBytes int64
	for index, past := range l.intervals[:l.count] {
		logicalBytes += past.logicalBytes
		if index < l.count-1 {
			earlierBytes += past.compactionBytes
		}
	}
	return max(min(logicalBytes, l.getWindowSize(storedLogicalBytes))*firstWavePercent/100-earlierBytes, 0)
}

// GetFirstWaveMargin returns the part of GetBudget that compaction must leave, so that a first wave ends
// firstWaveMargin below 2.0. It is 0 unless the shard is small.
func (l *Ledger) GetFirstWaveMargin(storedLogicalBytes int64) int64 {
	unspentBytes := l.getWindowSize(storedLogicalBytes) * (200 - budgetPercent - firstWavePercent) / 100
	return min(max(firstWaveMargin-unspentBytes, 0), l.getFirstWaveAllowance(storedLogicalBytes))
}

// Append appends the encoding of the ledger.
func (l *Ledger) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(binary.AppendVarint(append(buffer, ledgerVersion), l.balance), l.count)
	for _, past := range l.intervals[:l.count] {
		for _, value := range [...]int64{past.logicalBytes, past.sealBytes, past.compactionBytes, past.peakStoredBytes} {
			buffer = wire.AppendUvarint(buffer, value)
		}
	}
	return buffer
}

// ReadLedger reads what Ledger.Append wrote. Another version fails the reader.
func ReadLedger(reader *wire.Reader) Ledger {
	if reader.Byte() != ledgerVersion {
		reader.Fail()
	}
	zigzag := reader.Uvarint()
	ledger := Ledger{balance: int64(zigzag>>1) ^ -int64(zigzag&1), count: reader.Int(intervalCount)}
	for index := range ledger.count {
		ledger.intervals[index] = interval{logicalBytes: readBytes(reader), sealBytes: readBytes(reader), compactionBytes: readBytes(reader), peakStoredBytes: readBytes(reader)}
	}
	return ledger
}

func readBytes(reader *wire.Reader) int64 { return int64(reader.Int(1 << 55)) }
