package md5batch

import (
	"crypto/md5"
	"math"
	"math/rand/v2"
	"testing"
)

func newJobs(sizes []int) (jobs []Job, totalSize int) {
	source := rand.NewChaCha8([32]byte{1})
	for _, size := range sizes {
		job := Job{Data: make([]byte, size), Digest: new([md5.Size]byte)}
		_, _ = source.Read(job.Data)
		jobs, totalSize = append(jobs, job), totalSize+size
	}
	return jobs, totalSize
}

func drawTileSizes(random *rand.Rand, count int) []int {
	sizes := make([]int, count)
	for index := range sizes {
		sizes[index] = min(int(math.Exp(8.1+1.1*random.NormFloat64())), 256<<10)
	}
	return sizes
}

func checkDigests(t *testing.T, sizes []int) {
	t.Helper()
	jobs, _ := newJobs(sizes)
	ComputeDigests(jobs)
	for index, job := range jobs {
		if expected := md5.Sum(job.Data); *job.Digest != expected {
			t.Fatalf("job %d of %d, size %d: digest is %x, expected %x", index, len(jobs), len(job.Data), *job.Digest, expected)
		}
	}
}

func TestDigestsAtEveryPaddingLength(t *testing.T) {
	checkDigests(t, rand.New(rand.NewPCG(1, 1)).Perm(5*md5.BlockSize))
}

func TestDigestsAtEveryJobCount(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for count := range 70 {
		checkDigests(t, drawTileSizes(random, count))
	}
}

func BenchmarkComputeDigests(b *testing.B) {
	jobs, totalSize := newJobs(drawTileSizes(rand.New(rand.NewPCG(3, 3)), 640))
	b.Run("batches of 64", func(b *testing.B) {
		b.SetBytes(int64(totalSize))
		for b.Loop() {
			for start := 0; start < len(jobs); start += 64 {
				ComputeDigests(jobs[start : start+64])
			}
		}
	})
	b.Run("one batch", func(b *testing.B) {
		b.SetBytes(int64(totalSize))
		for b.Loop() {
			ComputeDigests(jobs)
		}
	})
	b.Run("sequential", func(b *testing.B) {
		b.SetBytes(int64(totalSize))
		for b.Loop() {
			for _, job := range jobs {
				*job.Digest = md5.Sum(job.Data)
			}
		}
	})
}
