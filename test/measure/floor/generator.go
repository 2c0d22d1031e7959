//go:build linux

package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	peakRate                 = 300 + 42 + 667
	minTileSize, maxTileSize = 200, 256 << 10
	warmupTime, drainTime    = 1500 * time.Millisecond, 500 * time.Millisecond
)

// operationMixes has the weights of kindPut, kindDelete, kindGet and kindColdGet. One in ten reads of the peak reaches a chunk.
var operationMixes = map[string][4]int{
	"put": {1, 0, 0, 0}, "delete": {0, 1, 0, 0}, "get": {0, 0, 1, 0}, "cold-get": {0, 0, 0, 1}, "peak": {300, 42, 600, 67},
}

// generator is an open-loop client of all nodes.
type generator struct {
	*options
	// The session at an index is with the node at that index, modulo nodeCount.
	sessions []*tls.Conn
	counters chan counters

	mutex     sync.Mutex
	latencies []time.Duration
}

func connectGenerator(o *options) *generator {
	g := &generator{options: o, counters: make(chan counters)}
	for index := range o.nodeCount * clientConnectionCount {
		session := greetNode(dialNode(o.getAddress(index%o.nodeCount)), clientGreeting)
		g.sessions = append(g.sessions, session)
		go g.readResponses(bufio.NewReader(session))
	}
	return g
}

func (g *generator) readResponses(reader io.Reader) {
	for buffer := make([]byte, 2*maxTileSize); ; {
		requireValue(io.ReadFull(reader, buffer[:headerSize]))
		response, bodySize := decodeHeader(buffer)
		requireValue(io.ReadFull(reader, buffer[:bodySize]))
		if response.kind == kindCounters {
			var values counters
			requireValue(binary.Decode(buffer, binary.LittleEndian, &values))
			g.counters <- values
			continue
		}
		g.mutex.Lock()
		g.latencies = append(g.latencies, getTime()-time.Duration(response.id))
		g.mutex.Unlock()
	}
}

func (g *generator) sumCounters() (sums counters) {
	for _, session := range g.sessions[:g.nodeCount] {
		requireValue(session.Write(header{kind: kindCounters}.appendTo(nil, 0)))
		for index, value := range <-g.counters {
			sums[index] += value
		}
	}
	return sums
}

// sendRequests returns the sorted latencies. Every request must have its response drainTime after the last one.
func (g *generator) sendRequests(duration time.Duration) []time.Duration {
	var kinds []messageKind
	for kind, weight := range operationMixes[g.operation] {
		kinds = append(kinds, slices.Repeat([]messageKind{messageKind(kind)}, weight)...)
	}
	buffer, count := make([]byte, 2*maxTileSize), 0
	for next, end := getTime(), getTime()+duration; next < end; count++ {
		next += time.Duration(rand.ExpFloat64() * float64(time.Second) / (g.rate * float64(g.nodeCount)))
		time.Sleep(next - getTime())
		tileSize := min(max(math.Exp(8.095+1.1*rand.NormFloat64()), minTileSize), maxTileSize) // The mean is 6 KB.
		request := header{kind: kinds[rand.IntN(len(kinds))], leader: uint8(rand.IntN(g.nodeCount)), tileSize: uint32(tileSize), id: uint64(next)}
		if g.hasAffinity {
			request.leader = uint8(count % g.nodeCount)
		}
		bodySize := requestHeadSize
		if request.kind == kindPut {
			bodySize += int(request.tileSize)
		}
		requireValue(g.sessions[count%len(g.sessions)].Write(request.appendTo(buffer[:0], bodySize)[:headerSize+bodySize]))
	}
	time.Sleep(drainTime)
	g.mutex.Lock()
	latencies := g.latencies
	g.latencies = nil
	g.mutex.Unlock()
	if len(latencies) != count {
		log.Fatalf("%d of %d requests have a response after %v; lower -rate", len(latencies), count, drainTime)
	}
	slices.Sort(latencies)
	return latencies
}

// measureLoad prints the counters of all nodes for each operation.
func (g *generator) measureLoad() {
	g.sendRequests(warmupTime)
	before := g.sumCounters()
	latencies := g.sendRequests(g.duration)
	for index, after := range g.sumCounters() {
		fmt.Printf("%s=%.2f ", counterNames[index], float64(after-before[index])/float64(len(latencies)))
	}
	fmt.Printf("p50=%v p99=%v\n", latencies[len(latencies)/2].Round(time.Microsecond), latencies[len(latencies)*99/100].Round(time.Microsecond))
}
