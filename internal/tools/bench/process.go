package bench

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// readProcessCounters fails on a system without Linux's /proc, where the report omits the counters.
func readProcessCounters(pid int) (processCounters, error) {
	const (
		clockTick = 10 * time.Millisecond
		// utime is field 14 of /proc/PID/stat, and the command name in parentheses is field 2.
		userTimeIndex = 11
	)
	var counters processCounters
	ioText, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	if err != nil {
		return counters, err
	}
	statText, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return counters, err
	}
	_, writeBytes, _ := strings.Cut(string(ioText), "\nwrite_bytes:")
	if _, err := fmt.Sscan(writeBytes, &counters.writtenBytes); err != nil {
		return counters, err
	}
	fields := strings.Fields(string(statText[strings.LastIndexByte(string(statText), ')')+1:]))
	var userTicks, systemTicks int64
	_, err = fmt.Sscan(strings.Join(fields[min(userTimeIndex, len(fields)):], " "), &userTicks, &systemTicks)
	counters.cpuTime = time.Duration(userTicks+systemTicks) * clockTick
	return counters, err
}
