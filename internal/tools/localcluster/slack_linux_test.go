package localcluster

import (
	"os/exec"
	"testing"
	"time"
)

func TestChildInheritsTheTimerSlack(t *testing.T) {
	var output []byte
	err := runWithTimerSlack(3*time.Millisecond, func() (err error) {
		output, err = exec.Command("cat", "/proc/self/timerslack_ns").Output()
		return err
	})
	if err != nil || string(output) != "3000000\n" {
		t.Errorf("the child's timer slack is %q with error %v, expected 3000000 ns", output, err)
	}
}
