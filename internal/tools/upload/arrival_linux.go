package upload

import "syscall"

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }
