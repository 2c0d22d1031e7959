package checkpoint

import (
	"testing"
	"time"
)

func TestBacklogDeadline(t *testing.T) {
	for name, testCase := range map[string]struct {
		backlog  Backlog
		expected bool
	}{
		"recent increment":                {Backlog{IsIncrement: true, Lag: MaxDelay - 1, WrittenBytes: maxUncoveredBytes - 1}, false},
		"old increment after a long base": {Backlog{IsIncrement: true, Lag: MaxDelay, UnfundedBaseTime: time.Hour}, true},
		"increment of many bytes":         {Backlog{IsIncrement: true, WrittenBytes: maxUncoveredBytes}, true},
		"full key log of a large chain":   {Backlog{IsIncrement: true, KeyLogSize: dueKeyLogSize, ChainBytes: MaxKeyLogSize}, true},
		"full key log of a small chain":   {Backlog{IsIncrement: true, KeyLogSize: dueKeyLogSize}, false},
		"recent base of many bytes":       {Backlog{Lag: time.Minute, WrittenBytes: 1 << 40, KeyLogSize: MaxKeyLogSize, ChainBytes: 1 << 40}, false},
		"old base":                        {Backlog{Lag: MaxDelay}, true},
		"base soon after a long base":     {Backlog{Lag: 15 * time.Minute, UnfundedBaseTime: time.Minute}, false},
		"base long after a long base":     {Backlog{Lag: 16 * time.Minute, UnfundedBaseTime: time.Minute}, true},
	} {
		if actual := testCase.backlog.IsPastDeadline(); actual != testCase.expected {
			t.Errorf("%s: IsPastDeadline is %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestBaseIsOverdueForMuchGarbageOrManyRuns(t *testing.T) {
	const weight = 100_000
	for name, testCase := range map[string]struct {
		runs     []Run
		expected bool
	}{
		"due base":     {[]Run{{RecordCount: 4 * garbageFactor * weight}}, false},
		"much garbage": {[]Run{{RecordCount: 2 * overdueGarbageFactor * weight}}, true},
		"many runs":    {make([]Run, overdueRunCount), true},
	} {
		if actual := (&Manifest{Runs: testCase.runs}).IsBaseOverdue(weight); actual != testCase.expected {
			t.Errorf("%s: IsBaseOverdue is %v, expected %v", name, actual, testCase.expected)
		}
	}
}
