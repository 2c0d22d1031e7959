//go:build linux

// Command floor measures the least CPU time of the store's message patterns, as a lower bound for its own. Each node is
// one process with one event loop. It does TLS, signatures, digests, erasure coding, journal writes and seals. It has no
// HTTP parser, Raft, index on disk or failure handling, and returns arbitrary bytes. See docs/performance.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"syscall"
	"time"
)

type options struct {
	nodeIndex, nodeCount, basePort int
	operation, directory           string
	rate                           float64
	roundPeriod, duration          time.Duration
	hasAffinity                    bool
}

func parseOptions() (o options) {
	flag.IntVar(&o.nodeIndex, "node", -1, "run as the node with this index")
	flag.IntVar(&o.nodeCount, "nodes", 12, "number of nodes")
	flag.IntVar(&o.basePort, "base-port", 23800, "first loopback port")
	flag.StringVar(&o.operation, "operation", "peak", "put, delete, get, cold-get or peak")
	flag.StringVar(&o.directory, "directory", "/dev/shm", "directory of the nodes' temporary files")
	flag.Float64Var(&o.rate, "rate", peakRate, "operations a second for each node")
	flag.DurationVar(&o.roundPeriod, "round-period", 0, "period of aligned proposals and confirmations, or 0 for none")
	flag.DurationVar(&o.duration, "duration", 4*time.Second, "measured time")
	flag.BoolVar(&o.hasAffinity, "affinity", false, "send each request to its leader")
	flag.Parse()
	if _, isKnown := operationMixes[o.operation]; !isKnown || o.nodeCount < fragmentCount || o.nodeCount > maxNodeCount || o.rate <= 0 {
		log.Fatalf("expected a listed -operation, -nodes from %d to %d, and a positive -rate", fragmentCount, maxNodeCount)
	}
	return o
}

func (o *options) getAddress(nodeIndex int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.basePort+nodeIndex)
}

// requireValue ends the process after an error.
func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	o := parseOptions()
	if o.nodeIndex >= 0 {
		newNode(&o).runLoop()
	}
	for index := range o.nodeCount {
		child := exec.Command(os.Args[0], append([]string{fmt.Sprint("-node=", index)}, os.Args[1:]...)...)
		child.Env, child.Stderr = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1"), os.Stderr
		child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		requireSuccess(child.Start())
	}
	connectGenerator(&o).measureLoad()
}
