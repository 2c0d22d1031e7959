package journal

import "testing"

func TestWhichMoveExtentsAreMovedAgain(t *testing.T) {
	j := &extentJournal{capacity: 16 * testExtentSize, usedSize: 12 * testExtentSize}
	for name, test := range map[string]struct {
		writeOffset, payloadSize, liveSize int64
		expected                           bool
	}{
		"closed almost empty by a restart": {4096, 1000, 1000, true},
		"one large payload":                {testExtentSize * 5 / 8, testExtentSize * 9 / 16, testExtentSize * 9 / 16, false},
		"full of descriptors":              {testExtentSize, 1000, 1000, false},
		"half released":                    {testExtentSize, 60000, 30000, true},
	} {
		e := &extent{isMove: true, size: testExtentSize, writeOffset: test.writeOffset, payloadSize: test.payloadSize, liveSize: test.liveSize, liveCount: 1}
		if actual := j.isWorthMoving(e); actual != test.expected {
			t.Errorf("%s: isWorthMoving is %v, expected %v", name, actual, test.expected)
		}
	}
}

// Each move would close the other extent, which is then worth moving.
func TestMoveExtentsThatDoNotFitIntoOneAreNotMovedAgain(t *testing.T) {
	j := &extentJournal{capacity: 16 * testExtentSize, usedSize: 12 * testExtentSize}
	stamped := layout{isStamped: true}
	for writeOffset := int64(stamped.getBlockSize()); writeOffset < testExtentSize; writeOffset += int64(stamped.getBlockSize()) {
		e := &extent{layout: stamped, isMove: true, size: testExtentSize, writeOffset: writeOffset, payloadSize: writeOffset - 100, liveSize: writeOffset - 100, liveCount: 1}
		if j.isWorthMoving(e) && stamped.getMinFileSize(2*writeOffset) > testExtentSize {
			t.Errorf("an extent with %d live bytes is worth moving, but two such do not fit into one", writeOffset)
		}
	}
}
