package compaction

import (
	"testing"

	"stripeseal/internal/base/wire"
)

func TestCreditAndDebtLastOneTurnover(t *testing.T) {
	const segmentBytes, storedBytes = 32 << 30, 1000 * 32 << 30
	const turnoverCredit = storedBytes * 7 / 10
	const firstWaveCredit = storedBytes * 78 / 100
	var ledger Ledger
	seal := func(count int) {
		for range count {
			ledger.RecordSeal(segmentBytes, segmentBytes*12/10, storedBytes)
		}
	}
	requireBudget := func(storedBytes, expected int64) {
		t.Helper()
		if budget := ledger.GetBudget(storedBytes); budget < expected-segmentBytes || budget > expected+segmentBytes {
			t.Fatalf("budget is %d, expected %d", budget, expected)
		}
	}
	requireBudget(0, 0)
	seal(5000)
	requireBudget(storedBytes, firstWaveCredit)
	requireBudget(storedBytes/2, firstWaveCredit)
	ledger.RecordCompaction(2 * turnoverCredit)
	seal(900)
	requireBudget(storedBytes, -turnoverCredit)
	seal(600)
	requireBudget(storedBytes, firstWaveCredit)
}

func FuzzReadLedger(f *testing.F) {
	var ledger Ledger
	for index := range int64(500) {
		ledger.RecordSeal(100, 120, 100*index)
		ledger.RecordCompaction(90)
	}
	encoded := ledger.Append(nil)
	if decoded := ReadLedger(wire.NewReader(encoded)); decoded != ledger {
		f.Fatalf("decoded %+v, expected %+v", decoded, ledger)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := wire.NewReader(input)
		decoded := ReadLedger(reader)
		if reader.Err() == nil && ReadLedger(wire.NewReader(decoded.Append(nil))) != decoded {
			t.Fatal("the ledger changed in a round trip")
		}
		decoded.RecordSeal(100, 120, 1000)
		decoded.GetBudget(1000)
	})
}
