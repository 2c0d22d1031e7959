package rpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall reports the CPU time of both ends of one loopback connection.
func BenchmarkCall(b *testing.B) {
	for _, load := range []struct{ responseSize, callerCount int }{{6000, 1}, {6000, 16}, {6000, 256}, {64, 256}, {4 << 20, 4}} {
		b.Run(fmt.Sprintf("size=%d/callers=%d", load.responseSize, load.callerCount), func(b *testing.B) {
			server, caller := startNode(b, Config{}), startNode(b, Config{})
			request, response := [][]byte{make([]byte, 64)}, [][]byte{make([]byte, load.responseSize)}
			server.Handle(methodCustom, func(Request) ([][]byte, error) { return response, nil })
			b.SetBytes(int64(load.responseSize))
			b.ReportAllocs()
			b.ResetTimer()
			startTime := getProcessCPUTime(b)
			var callCount atomic.Int64
			var group sync.WaitGroup
			for range load.callerCount {
				group.Go(func() {
					for callCount.Add(1) <= int64(b.N) {
						if _, err := caller.Call(context.Background(), server.GetAddress(), methodCustom, testTimeout, request...); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64(getProcessCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
