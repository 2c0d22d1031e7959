package node

import "testing"

func TestChooseThreadCount(t *testing.T) {
	const limit = 8
	for _, test := range []struct {
		name               string
		current, expected  int
		usedCPU, writeRate float64
	}{
		{"idle", 1, limit, 0.05, 0},
		{"light load", limit, limit, 0.1, 0},
		{"light load after a reduction", 1, 1, 0.1, 0},
		{"cached reads", limit, 2, 1.6, 0},
		{"more cached reads", limit, 3, 3, 0},
		{"a third thread that only adds wakeups", 3, 2, 1.9, 0},
		{"a third thread that is needed", 3, 3, 2.2, 0},
		{"nearly saturated", 2, 2, 1.8, 0},
		{"saturated", 2, 3, 1.9, 0},
		{"saturated near the limit", 6, limit, 5.9, 0},
		{"the peak share", limit, 1, 0.6, 6 << 20},
		{"a busier interval", 1, 1, 0.75, 6 << 20},
		{"one saturated thread", 1, 2, 0.9, 6 << 20},
		{"a burst that has released the reserve", 1, 4, 3, 6 << 20},
		{"several times the peak share", limit, 2, 1.8, 30 << 20},
		{"saturated by writes", 4, 6, 3.9, 30 << 20},
		{"bulk writes", 4, limit, 1.8, 200 << 20},
	} {
		if chosen := chooseThreadCount(test.current, limit, test.usedCPU, test.writeRate, 0); chosen != test.expected {
			t.Errorf("%s: chose %d threads, expected %d", test.name, chosen, test.expected)
		}
	}
	for copyRate, expected := range map[float64]int{20 << 20: 2, 1 << 30: limit} {
		if chosen := chooseThreadCount(2, limit, 1.5, 0, copyRate); chosen != expected {
			t.Errorf("chose %d threads at %v bytes a second of large responses, expected %d", chosen, copyRate, expected)
		}
	}
}
