package chunkstore

import (
	"bytes"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

func TestRebuildKeepsHeaderlessChunksThatTheTableLocates(t *testing.T) {
	for name, test := range map[string]struct {
		level         clustermap.Level
		isBlockDevice bool
		damagedSize   int64
	}{
		"file":            {level: clustermap.LatestLevel, damagedSize: HeaderSize},
		"file at level 1": {level: clustermap.Level1, damagedSize: HeaderSize},
		"block device":    {level: clustermap.LatestLevel, isBlockDevice: true, damagedSize: 20},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, 1, func(n *testNode) {
				if n.level = test.level; test.isBlockDevice {
					n.useBlockDevices()
				}
				n.start()
				n.writeRange(0, 5)
				for number := range 3 {
					n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(number), test.damagedSize)
				}
				for round := range 2 {
					n.restart()
					n.sleep(time.Minute)
					n.writeRange(5+20*round, 25+20*round)
					n.requireMissingCount(makeIDs(0, 5), 3)
					for number := range 3 {
						n.requireReadableStart(number)
					}
				}
				n.requireError(n.client.Free(testAddress, makeIDs(0, 3)), nil)
				n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
				n.requireErased(1)
			})
		})
	}
}

func TestRebuildKeepsSplitChunksThatLackAHeader(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.diskSize = 4 << 20
		n.start()
		n.fragmentDisks()
		var contents [][]byte
		for number := range 2 {
			data, runs := n.writeSplit(number, device.CauseRepair)
			n.capacityDisks[0].CorruptBytes(testFileName, getBlockOffset(runs[0].first), HeaderSize)
			contents = append(contents, data)
		}
		n.writeSplit(2, device.CauseRepair) // This commits the completion records.
		n.restart()
		n.requireNoLeak()
		n.requireMissingCount(makeIDs(0, 3), 2)
		for number, expected := range contents {
			data, err := n.client.Read(testAddress, Extent{Chunk: makeID(number), Length: fullLength}, PriorityInteractive, device.CauseRead)
			if err != nil || !bytes.Equal(data, expected) {
				t.Fatalf("chunk %d gave %d bytes and error %v, expected its data", number, len(data), err)
			}
		}
	})
}
