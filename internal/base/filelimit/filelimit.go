// Package filelimit divides the process's limit of open files, so that connections cannot take the
// descriptors that storage needs.
package filelimit

import "syscall"

// Share is a part of the limit, in sixteenths. The remainder is for the journal, the capacity disks
// and authenticated RPC connections.
type Share uint64

// The shares.
const (
	IndexTables   Share = 4
	RPCHandshakes Share = 1
	// S3Connections applies separately to connections with and without an authenticated request. The
	// former have a reserve of half as many.
	S3Connections Share = 2
	// BenchConnections is for a process that runs no node. The remainder lets it read the cluster's status.
	BenchConnections Share = 12
)

// LimitCount returns count, or the share of the current RLIMIT_NOFILE if that is less.
func (s Share) LimitCount(count int) int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(uint64(count), max(limit.Cur/16*uint64(s), 1)))
}
