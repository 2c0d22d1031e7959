package scale

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

const testBucket = "slides"

// deployment is node processes that a test runs as an operator would: by configuration files and commands.
type deployment struct {
	*testing.T
	directory   string
	diskSize    bytesize.Size
	configs     []node.FileConfig
	processes   []*exec.Cmd
	environment []string
	client      *client.Client
	// tileCount is the number of acknowledged tiles.
	tileCount atomic.Int64
}

// startDeployment starts throttled nodes with two capacity disks each. Adjacent nodes share a rack.
func startDeployment(t *testing.T, nodeCount, rackSize int) *deployment {
	return startCustomDeployment(t, nodeCount, rackSize, 1<<30)
}

func startCustomDeployment(t *testing.T, nodeCount, rackSize int, diskSize bytesize.Size, initFlags ...string) *deployment {
	d := &deployment{T: t, directory: t.TempDir(), diskSize: diskSize, processes: make([]*exec.Cmd, nodeCount)}
	basePort, err := localcluster.FindFreePorts(nodeCount)
	d.require(err)
	var addresses []string
	for index := range nodeCount {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", basePort+index))
	}
	accessKey, secretKey := control.GenerateKeys()
	d.environment = []string{"STRIPESEAL_ADDRESS=" + strings.Join(addresses, ","), "STRIPESEAL_ACCESS_KEY=" + accessKey, "STRIPESEAL_SECRET_KEY=" + secretKey}
	for index, address := range addresses {
		d.configs = append(d.configs, node.FileConfig{
			NodeSecret: secretKey, Seeds: addresses, Address: address, Rack: fmt.Sprint("rack-", index/rackSize), Directory: d.getPath(index, "ssd"),
			JournalSize: 64 << 20, CacheSize: 1 << 20, MemTableSize: 4 << 20, HeapHeadroom: 16 << 20, CPUCount: 2, IsThrottled: true, IsVolatile: true,
			CapacityDisks: []node.DiskFileConfig{d.newDisk(index, "a"), d.newDisk(index, "b")},
		})
		d.startNode(index)
		t.Cleanup(func() { d.killNode(index) })
	}
	arguments := []string{"init", "--config", d.getPath(0, "node.toml"), "--shards", fmt.Sprint(nodeCount), "--chunk-size", "128KiB", "--repair-delay", "1m"}
	d.runCommand(append(arguments, initFlags...)...)
	d.client, err = client.Dial(t.Context(), client.Config{Addresses: addresses, AccessKey: accessKey, SecretKey: secretKey})
	d.require(err)
	t.Cleanup(func() { d.client.Close() })
	d.require(d.client.CreateBucket(t.Context(), testBucket))
	return d
}

func (d *deployment) require(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *deployment) getPath(index int, name string) string {
	return filepath.Join(d.directory, fmt.Sprint("node-", index), name)
}

func (d *deployment) newDisk(index int, name string) node.DiskFileConfig {
	return node.DiskFileConfig{Path: d.getPath(index, name+"/chunks"), Size: d.diskSize, MayFormat: true}
}

func (d *deployment) startNode(index int) {
	d.require(os.MkdirAll(d.getPath(index, ""), 0o700))
	d.require(d.configs[index].Save(d.getPath(index, "node.toml")))
	d.processes[index] = exec.Command(clustertest.GetExecutable(d), "node", "--config", d.getPath(index, "node.toml"))
	d.processes[index].Stderr = d.Output()
	d.require(d.processes[index].Start())
}

func (d *deployment) killNode(index int) {
	if process := d.processes[index]; process.ProcessState == nil {
		d.require(process.Process.Kill())
		_ = process.Wait() // It reports the signal.
	}
}

func (d *deployment) runCommand(arguments ...string) string {
	d.Helper()
	command := exec.CommandContext(d.Context(), clustertest.GetExecutable(d), arguments...)
	command.Env, command.Stderr = d.environment, d.Output()
	output, err := command.Output()
	if err != nil {
		d.Fatalf("%v: %v", arguments, err)
	}
	return string(output)
}

func (d *deployment) waitForStatus(description string, condition func(*status.Status) bool) *status.Status {
	d.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		current := &status.Status{}
		d.require(json.Unmarshal([]byte(d.runCommand("status", "--json")), current))
		if len(current.Nodes) > 0 && condition(current) {
			return current
		} else if time.Now().After(deadline) {
			d.Fatalf("timed out waiting for %s:\n%s", description, d.runCommand("status"))
		}
	}
}

func (d *deployment) waitUntilHealthy() *status.Status {
	d.Helper()
	return d.waitForStatus("health ok", func(current *status.Status) bool { return current.Health == status.HealthOK })
}

func newNumberedTile(number int64) client.Tile {
	data := make([]byte, 6000)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8), byte(number >> 16)}).Read(data) // It never fails.
	return client.Tile{Key: fmt.Sprintf("slide-%d_files/17/%d_0.jpeg", number/1000, number%1000), Data: data}
}

// putBatches adds tiles with put, which is Client.Upload or Client.PutBatch. A batch fills one
// small stripe, so that little data makes many chunks.
func (d *deployment) putBatches(batchCount, batchSize int, put func(context.Context, string, []client.Tile) []client.Result) {
	sched.RunLimited(sched.Real{}, batchCount, 16, func(batch int) {
		tiles := make([]client.Tile, batchSize)
		for index := range tiles {
			tiles[index] = newNumberedTile(d.tileCount.Load() + int64(batch*batchSize+index))
		}
		for _, result := range put(d.Context(), testBucket, tiles) {
			if result.Err != nil {
				d.Errorf("put: %v", result.Err)
				return
			}
		}
	})
	d.tileCount.Add(int64(batchCount * batchSize))
}

func (d *deployment) verifyTiles(first, end int64) {
	var keys []string
	for number := first; number < end; number++ {
		keys = append(keys, newNumberedTile(number).Key)
	}
	for index, result := range d.client.GetBatch(d.Context(), testBucket, keys) {
		if result.Err != nil || !bytes.Equal(result.Data, newNumberedTile(first+int64(index)).Data) {
			d.Errorf("%s has %d wrong bytes, or error %v", keys[index], len(result.Data), result.Err)
			return
		}
	}
}

func (d *deployment) verifyAllTiles() {
	for first, end := int64(0), d.tileCount.Load(); first < end; first += 1000 {
		d.verifyTiles(first, min(first+1000, end))
	}
}

// startLoad puts and reads tiles until stop is called. Any failed request fails the test.
func (d *deployment) startLoad() (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for ; !isStopped.Load() && !d.Failed(); time.Sleep(20 * time.Millisecond) {
			d.putBatches(1, 10, d.client.PutBatch)
			number := rand.Int64N(d.tileCount.Load())
			d.verifyTiles(number, number+1)
		}
	})
	stop = func() {
		isStopped.Store(true)
		group.Wait()
	}
	d.Cleanup(stop)
	return stop
}
