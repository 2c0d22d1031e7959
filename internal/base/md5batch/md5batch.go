// Package md5batch computes the MD5 of many messages at once. MD5 is sequential within a message,
// so each lane of a vector register takes a message of its own. See journal/decisions/write-path.md.
package md5batch

import "crypto/md5"

// Job is one message and the destination of its digest.
type Job struct {
	Data   []byte
	Digest *[md5.Size]byte
}

// ComputeDigests sets the digests of jobs.
func ComputeDigests(jobs []Job) {
	if computeInLanes(jobs) {
		return
	}
	for _, job := range jobs {
		*job.Digest = md5.Sum(job.Data)
	}
}
