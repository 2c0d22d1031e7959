package s3

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"
)

const benchmarkTileSize = 6000

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// discardResponse reads a 200 response without allocating.
func discardResponse(reader *bufio.Reader) error {
	line, err := reader.ReadSlice('\n')
	if !bytes.HasPrefix(line, []byte("HTTP/1.1 200")) {
		return fmt.Errorf("status line %q: %w", line, err)
	}
	size := 0
	for err == nil && len(line) > len("\r\n") {
		if text, isSize := bytes.CutPrefix(line, []byte("Content-Length: ")); isSize {
			size, _ = strconv.Atoi(string(bytes.TrimSpace(text)))
		}
		line, err = reader.ReadSlice('\n')
	}
	_, err = reader.Discard(size)
	return err
}

// repeatRequest sends text over 8 connections for each CPU. The CPU time includes the callers.
func repeatRequest(b *testing.B, gateway *testGateway, text string) {
	encoded := []byte(text)
	b.ReportAllocs()
	b.SetParallelism(8)
	b.ResetTimer()
	initialCPUTime := getProcessCPUTime(b)
	b.RunParallel(func(iterations *testing.PB) {
		socket := gateway.dial()
		reader := bufio.NewReaderSize(socket, 16<<10)
		for iterations.Next() {
			_, err := socket.Write(encoded)
			if err == nil {
				err = discardResponse(reader)
			}
			if err != nil {
				b.Error(err)
				return
			}
		}
	})
	b.ReportMetric(float64((getProcessCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
}

func BenchmarkGet(b *testing.B) {
	gateway := startGateway(b, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/slide_files/16/12_34.jpeg", string(generateData(benchmarkTileSize)))
	repeatRequest(b, gateway, gateway.formatHead(adminKey, "GET", "/tiles/slide_files/16/12_34.jpeg"))
}

func BenchmarkPut(b *testing.B) {
	gateway, data := startGateway(b, Config{}), generateData(benchmarkTileSize)
	repeatRequest(b, gateway, gateway.formatHead(adminKey, "PUT", "/tiles/slide_files/16/12_34.jpeg",
		fmt.Sprint("content-length: ", len(data)), fmt.Sprintf("x-amz-content-sha256: %x", sha256.Sum256(data)))+string(data))
}
