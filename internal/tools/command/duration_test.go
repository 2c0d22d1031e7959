package command

import (
	"testing"
	"time"
)

func TestParseDuration(t *testing.T) {
	const day = 24 * time.Hour
	for text, expected := range map[string]time.Duration{"0": 0, "1h30m": 90 * time.Minute, "30d": 30 * day, "1y": 366 * day, "10y": 3653 * day, "99999d": 99999 * day} {
		if actual, err := ParseDuration(text); err != nil || actual != expected {
			t.Errorf("%q parses as %v with the error %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "30", "d", "1.5d", "-1d", "1d12h", "300y", "100000d"} {
		if actual, err := ParseDuration(text); err == nil {
			t.Errorf("%q parses as %v, expected an error", text, actual)
		}
	}
}
