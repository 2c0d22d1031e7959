package md5batch

import (
	"testing"

	"golang.org/x/sys/cpu"
)

func disableAVX512(t testing.TB) {
	usesAVX512 = false
	t.Cleanup(func() { usesAVX512 = cpu.X86.HasAVX512F })
}

func TestDigestsWithAVX2(t *testing.T) {
	disableAVX512(t)
	TestDigestsAtEveryPaddingLength(t)
	TestDigestsAtEveryJobCount(t)
}

func BenchmarkComputeDigestsWithAVX2(b *testing.B) {
	disableAVX512(b)
	BenchmarkComputeDigests(b)
}
