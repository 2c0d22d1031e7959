//go:build !amd64

package md5batch

func computeInLanes([]Job) bool { return false }
