package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// recordedCluster is a cluster with sealed, staged and deleted tiles, and the record of them.
type recordedCluster struct {
	*localcluster.Cluster
	t         *testing.T
	directory string
	client    *client.Client
	// contents has nil for a deleted tile.
	contents    map[string][]byte
	stagedBytes int64
}

func startRecordedCluster(t *testing.T, nodeCount int) *recordedCluster {
	c := &recordedCluster{t: t, directory: t.TempDir(), contents: map[string][]byte{}}
	c.Cluster = clustertest.Start(t, localcluster.Options{Directory: c.directory, NodeCount: nodeCount, ShardCount: 3, ChunkSize: 64 << 10, IsVolatile: true})
	var err error
	c.client, err = client.Dial(t.Context(), c.GetClientConfig())
	requireNoError(t, err)
	t.Cleanup(func() { c.client.Close() })
	requireNoError(t, c.client.CreateBucket(t.Context(), "slides"))
	clustertest.WaitForHealth(t, c.Cluster, status.HealthOK, time.Minute)
	for slide := range 12 {
		var tiles []client.Tile
		for index := range 100 {
			key := fmt.Sprintf("slide-%d/%d", slide, index)
			c.contents[key] = bytes.Repeat([]byte(key), 500)
			tiles = append(tiles, client.Tile{Key: key, Data: c.contents[key]})
		}
		for _, result := range c.client.PutBatch(t.Context(), "slides", tiles) {
			requireNoError(t, result.Err)
		}
		requireNoError(t, c.client.Delete(t.Context(), "slides", tiles[0].Key))
		c.contents[tiles[0].Key] = nil
	}
	// The last changes reach the standbys within a tick, and the seals end.
	waitUntil(t, "the staged bytes are constant", func() bool {
		previous := c.stagedBytes
		time.Sleep(2 * time.Second)
		c.stagedBytes = clustertest.WaitForHealth(t, c.Cluster, status.HealthOK, time.Minute).StagedBytes
		return c.stagedBytes == previous
	})
	return c
}

// killNodes kills the first count nodes, which are members of the control group and of shard 1.
func (c *recordedCluster) killNodes(count int, damage func(stateDirectory string)) {
	for index := range count {
		requireNoError(c.t, c.KillNode(index))
		damage(node.GetStateDirectory(c.Nodes[index].Directory))
	}
}

func (c *recordedCluster) startNodes(count int) {
	for index := range count {
		requireSuccess(c.t, "cluster", "start-node", "--dir", c.directory, strconv.Itoa(index))
	}
}

// verifyTiles requires right answers, and errors for exactly the listed tiles. It returns their size.
func (c *recordedCluster) verifyTiles() (lostBytes int64) {
	t := c.t
	var recovered *status.Status
	waitUntil(t, "no problem but lost tiles", func() bool {
		current, err := c.GetStatus(t.Context())
		recovered = current
		return err == nil && current.IsOKExceptForLostTiles()
	})
	var unreadable []string
	keys := slices.Sorted(maps.Keys(c.contents))
	for index, result := range c.client.GetBatch(t.Context(), "slides", keys) {
		key, expected, data, err := keys[index], c.contents[keys[index]], result.Data, result.Err
		switch isNotFound := errors.Is(err, client.ErrNotFound); {
		case err != nil && !isNotFound && expected != nil:
			unreadable, lostBytes = append(unreadable, key), lostBytes+int64(len(expected))
		case isNotFound != (expected == nil) || !bytes.Equal(data, expected):
			t.Fatalf("tile %s has %d bytes and error %v, expected %d bytes", key, len(data), err, len(expected))
		}
	}
	listing := requireSuccess(t, "unreadable", "--dir", c.directory, "--tiles")
	isUnlisted := func(key string) bool { return !strings.Contains(listing, strconv.Quote(key)) }
	if strings.Count(listing, `"slide-`) != len(unreadable) || slices.ContainsFunc(unreadable, isUnlisted) {
		t.Fatalf("the unreadable tiles are %q, but the listing is:\n%s", unreadable, listing)
	}
	if len(unreadable) > 0 && recovered.Health == status.HealthOK {
		t.Fatalf("the health is ok, although the tiles %q are unreadable", unreadable)
	}
	for _, key := range unreadable {
		_, err := c.client.Put(t.Context(), "slides", client.Tile{Key: key, Data: c.contents[key]})
		requireNoError(t, err)
	}
	requireSubstring(t, requireSuccess(t, "unreadable", "--dir", c.directory), "No tile is known to be unreadable")
	clustertest.WaitForHealth(t, c.Cluster, status.HealthOK, time.Minute)
	requireSuccess(t, "credential", "list", "--dir", c.directory)
	return lostBytes
}

// stageOnFirstThreeNodes puts a tile of which the last two of five nodes get the index entry, but not the content.
// Whether they have whole copies of the other staged tiles depends on the timing of those puts.
func (c *recordedCluster) stageOnFirstThreeNodes() {
	const key = "slide-0/last"
	requireNoError(c.t, errors.Join(c.KillNode(3), c.KillNode(4)))
	_, err := c.client.Put(c.t.Context(), "slides", client.Tile{Key: key, Data: []byte(key)})
	requireNoError(c.t, err)
	c.contents[key], c.stagedBytes = []byte(key), c.stagedBytes+int64(len(key))
	for _, index := range []string{"3", "4"} {
		requireSuccess(c.t, "cluster", "start-node", "--dir", c.directory, index)
	}
	clustertest.WaitForHealth(c.t, c.Cluster, status.HealthOK, time.Minute)
}

func TestRecoverFromThreeLostSSDs(t *testing.T) {
	c := startRecordedCluster(t, 5)
	c.stageOnFirstThreeNodes()
	requireSubstring(t, requireSuccess(t, "recover", "--dir", c.directory, "--yes"), "Every group has a quorum")
	c.killNodes(3, func(state string) { requireNoError(t, os.RemoveAll(state)) })
	requireSubstring(t, requireSuccess(t, "recover", "--dir", c.directory), "Nothing has been changed")
	output := requireSuccess(t, "recover", "--dir", c.directory, "--yes")
	if lostBytes := c.verifyTiles(); lostBytes == 0 || lostBytes > c.stagedBytes {
		t.Fatalf("%d bytes are lost, expected some of the %d staged bytes", lostBytes, c.stagedBytes)
	}
	for _, expected := range []string{"Recovered groups: 4", "CAN RETURN", `"slide-`} {
		requireSubstring(t, output, expected)
	}
}

func TestRecoverFromSetAsideState(t *testing.T) {
	c := startRecordedCluster(t, 7)
	c.killNodes(5, func(state string) { requireNoError(t, os.Remove(filepath.Join(state, "journal.manifest"))) })
	c.startNodes(5)
	requireSubstring(t, requireSuccess(t, "recover", "--dir", c.directory, "--yes"), "set-aside-1")
	if lostBytes := c.verifyTiles(); lostBytes > 0 {
		t.Fatalf("%d bytes are lost, although the set-aside journals have every fragment", lostBytes)
	}
}

func TestOldMembersReturnAfterARecovery(t *testing.T) {
	c := startRecordedCluster(t, 8)
	c.killNodes(3, func(string) {})
	requireSubstring(t, requireSuccess(t, "recover", "--dir", c.directory, "--yes", "--abandon-node", "1,2,3"), "fenced permanently")
	for slide := range 12 {
		key := fmt.Sprintf("slide-%d/1", slide)
		requireNoError(t, c.client.Delete(t.Context(), "slides", key))
		c.contents[key] = nil
	}
	c.startNodes(3)
	if lostBytes := c.verifyTiles(); lostBytes > c.stagedBytes {
		t.Fatalf("%d bytes are lost, but only %d were staged", lostBytes, c.stagedBytes)
	}
}

func TestAllNodesMoveToNewAddresses(t *testing.T) {
	c := startRecordedCluster(t, 5)
	requireNoError(t, c.Down())
	var err error
	c.Options.BasePort, err = localcluster.FindFreePorts(2 * len(c.Nodes))
	requireNoError(t, err)
	content, err := json.Marshal(c.Cluster)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(c.directory, "cluster.json"), content, 0o600))
	previousAddress := c.Nodes[0].Address
	requireSuccess(t, "cluster", "up", "--dir", c.directory, "--detach")
	c.Cluster = loadCluster(t, c.directory)
	if c.Nodes[0].Address == previousAddress {
		t.Fatalf("node 1 still has the address %s", previousAddress)
	}
	c.client.Close()
	c.client, err = client.Dial(t.Context(), c.GetClientConfig())
	requireNoError(t, err)
	if lostBytes := c.verifyTiles(); lostBytes > 0 {
		t.Fatalf("%d bytes are unreadable at the new addresses", lostBytes)
	}
}

func TestRecoverStartsNoRemovedNode(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := clustertest.Start(t, localcluster.Options{Directory: directory, NodeCount: 6})
	runCommand := func(arguments ...string) string {
		output, err := exec.Command(cluster.Options.Executable, append(arguments, "--dir", directory)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v returned %v:\n%s", arguments, err, output)
		}
		return string(output)
	}
	runCommand("node", "remove", "--force", "6")
	waitUntil(t, "the removed node has exited", func() bool { return !cluster.IsRunning(5) })
	requireNoError(t, cluster.Down())
	if output := runCommand("recover", "--yes"); strings.Count(output, "Started node") != 5 {
		t.Errorf("recover has not started exactly five nodes:\n%s", output)
	}
}
