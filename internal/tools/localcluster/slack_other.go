//go:build !linux

package localcluster

import "time"

// runWithTimerSlack only calls start, because the timer slack is a feature of Linux.
func runWithTimerSlack(_ time.Duration, start func() error) error { return start() }
