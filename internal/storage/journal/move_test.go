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
