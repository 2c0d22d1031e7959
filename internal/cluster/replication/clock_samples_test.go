package replication

import (
	"testing"
	"time"

	"stripeseal/internal/testing/sim"
)

// checkedClocks requires that each sample is a reading of its peer's clock from within its interval.
type checkedClocks struct {
	cluster     *testCluster
	process     *sim.Process
	lastEventAt time.Duration
}

func (c *checkedClocks) RequestSamples()                 { c.lastEventAt = c.process.Now() }
func (c *checkedClocks) GetLastEventTime() time.Duration { return c.lastEventAt }

func (*checkedClocks) NoteQuery(string, time.Duration) {}

func (c *checkedClocks) AddSample(address string, wallTime, sentAt time.Duration) {
	c.cluster.clockSampleCount++
	age := time.Duration(c.process.WallTime().UnixNano()) - wallTime
	if maxAge := c.process.Now() - sentAt; age < 0 || age > maxAge {
		c.cluster.Fatalf("the reading of %s is %v old, expected at most %v", address, age, maxAge)
	}
}

func TestBatchesCarryClockSamplesOnlyAfterEvents(t *testing.T) {
	options := oneCodedGroup
	options.hasLevel3 = true
	runCluster(t, 1, options, func(c *testCluster) {
		c.sleepFor(3 * time.Second)
		before := c.clockSampleCount
		for range 20 {
			c.commitPuts(0, 1, 1000)
			c.sleepFor(5 * time.Millisecond)
		}
		c.sleepFor(3 * time.Second)
		busyCount := c.clockSampleCount - before
		if c.sleepFor(5 * time.Second); busyCount < 20*8 || c.clockSampleCount > before+busyCount {
			t.Errorf("20 puts gave %d samples, and 5 idle seconds %d; expected at least 160, and 0", busyCount, c.clockSampleCount-before-busyCount)
		}
	})
}

// A peer keeps its reading for the next batch, which may reach a later boot with another origin of its monotonic clock.
func TestClockReadingForAnEarlierBootIsIgnored(t *testing.T) {
	options := oneCodedGroup
	options.hasLevel3 = true
	runCluster(t, 1, options, func(c *testCluster) {
		c.commitPuts(0, 1, 1000)
		host := c.nodes[0].host
		follower, before := host.getPeer(2), c.clockSampleCount
		follower.handleClockMessage(&message{kind: kindClockReading, term: host.boots.getCurrent().bootID + 1, hint: uint64(follower.clock.lastQueryTime)})
		if c.clockSampleCount != before {
			t.Error("a reading with another boot ID has added a sample")
		}
	})
}
