package control

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

func mustEncode(t testing.TB, value any) []byte {
	t.Helper()
	encoded, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

// buildHistory returns consecutive versions that change every kind of record.
func buildHistory(t testing.TB) []*state {
	history := []*state{newTestState(t, 12, 3, 96)}
	for _, plan := range []func(*state) (*delta, error){
		func(current *state) (*delta, error) {
			return planBucketChange(current, &protocol.BucketRequest{Action: protocol.BucketCreate, Name: "slides"}, time.Unix(1e9, 0))
		},
		func(current *state) (*delta, error) { return planNodeChange(current, RemoveNode, 2) },
		func(current *state) (*delta, error) {
			return planPlacement(current, reportSettled(current), newLoadSurvey(current)), nil
		},
		func(current *state) (*delta, error) {
			return planJoin(current, &joinRequest{Location: Location{Address: "new:1"}, Incarnation: 7})
		},
	} {
		current := history[len(history)-1]
		history = append(history, mustApply(t, current)(plan(current)))
	}
	return history
}

func TestDeltaFromAnyVersionGivesTheSameState(t *testing.T) {
	history := buildHistory(t)
	expected := history[len(history)-1]
	for _, old := range append(history, &state{}) {
		var decoded *delta
		err := json.Unmarshal(mustEncode(t, expected.getDelta(old.Version)), &decoded)
		if updated := mustApply(t, old)(decoded, err); !reflect.DeepEqual(updated, expected) {
			t.Errorf("the delta from version %d gives a different state", old.Version)
		}
	}
	if _, err := history[0].apply(expected.getDelta(3)); !errors.Is(err, errDeltaGap) {
		t.Errorf("a delta with a gap gave %v", err)
	}
	foreign, newer := *expected.getDelta(1), *expected.getDelta(1)
	foreign.ClusterID, newer.Format = "other", clustermap.LatestLevel+1
	for message, changes := range map[string]*delta{"cluster other": &foreign, "level 5 is required": &newer} {
		if _, err := history[0].apply(changes); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("error is %v, expected %q", err, message)
		}
	}
}

func TestMapsFitTheirLimits(t *testing.T) {
	current := newTestState(t, 600, 20, 4800)
	changeSize := len(mustEncode(t, setNodeState(t, current, 9, clustermap.NodeDown).getDelta(current.Version)))
	t.Logf("600 nodes: the map has %d bytes, and the change of one node %d", len(mustEncode(t, current.getDelta(0))), changeSize)
	if changeSize > 512 {
		t.Errorf("the change of one node has %d bytes, expected at most 512", changeSize)
	}
	if size := len(mustEncode(t, command{Delta: newTestState(t, maxNodeCount, 20, maxShardCount).getDelta(0)})); size > replication.MaxCommandSize {
		t.Errorf("the largest initial map has %d bytes, above the limit of %d", size, replication.MaxCommandSize)
	}
}

func TestMapCacheLoadsEverySavedVersion(t *testing.T) {
	disk := device.NewMemoryDisk().Attach(sched.Real{})
	writer := &mapCache{disk: disk}
	for _, expected := range buildHistory(t) {
		writtenBefore := disk.GetCounters().Written[device.CauseMetadata]
		if err := writer.save(expected); err != nil {
			t.Fatal(err)
		}
		if written := disk.GetCounters().Written[device.CauseMetadata] - writtenBefore; expected.Version == 3 && written != device.BlockSize {
			t.Errorf("the change of one node wrote %d bytes, expected one block", written)
		}
		if loaded, err := (&mapCache{disk: disk}).load(); err != nil || !reflect.DeepEqual(loaded, expected) {
			t.Errorf("version %d loads as a different state; error %v", expected.Version, err)
		}
	}
}

func TestDelayedJoinCannotDisplaceALaterIncarnation(t *testing.T) {
	current := newTestState(t, 5, 1, 5)
	location := Location{Address: formatAddress(2)}
	first := &joinRequest{Location: location, Incarnation: 1, Replaces: current.GetNode(3).Incarnation}
	current = mustApply(t, current)(planJoin(current, first))
	current = mustApply(t, current)(planJoin(current, &joinRequest{Location: location, Incarnation: 2, Replaces: 1}))
	if len(current.Nodes) != 5 || current.GetNode(3).Incarnation != 2 {
		t.Fatalf("nodes are %+v, expected incarnation 2 under ID 3", current.Nodes)
	}
	for _, delayed := range []*joinRequest{first, {Location: location, Incarnation: 1}} {
		if changes, err := planJoin(current, delayed); err != nil || !changes.isEmpty() {
			t.Errorf("delayed request %+v gave %+v, %v", delayed, changes, err)
		}
	}
}

func TestPlanNodeState(t *testing.T) {
	const up, down, lost, removed = clustermap.NodeUp, clustermap.NodeDown, clustermap.NodeLost, clustermap.NodeRemoved
	own, stale := &heartbeat{NodeCounters: NodeCounters{Incarnation: 1}}, &heartbeat{NodeCounters: NodeCounters{Incarnation: 2}}
	for _, test := range []struct {
		before   clustermap.NodeState
		last     *heartbeat
		silence  time.Duration
		expected clustermap.NodeState
	}{
		{up, own, 2 * time.Second, up}, {up, own, 3 * time.Second, down}, {up, nil, 3 * time.Second, down},
		{down, nil, 0, down}, {down, own, 0, up}, {down, stale, 0, down}, {down, own, 11 * time.Minute, lost},
		{lost, nil, 5 * time.Second, lost}, {lost, own, 0, up}, {removed, own, 0, removed}, {removed, nil, time.Hour, removed},
	} {
		node := clustermap.Node{State: test.before, Incarnation: 1}
		if actual := planNodeState(node, test.last, test.silence, DefaultSettings).State; actual != test.expected {
			t.Errorf("%+v gave %s", test, actual)
		}
	}
}

func TestInvalidAdminRequestsAreRefused(t *testing.T) {
	current := newTestState(t, 5, 1, 5)
	credential := clustermap.Credential{SecretKey: testSecretKey, Verbs: allVerbs}
	for message, request := range map[string]AdminRequest{
		"no node with ID 6":    {Action: DrainNode, Node: 6},
		"no node with ID 0":    {Action: UndrainNode},
		"below the minimum":    {Action: RemoveNode, Node: 1},
		"already exists":       {Action: CreateCredential, AccessKey: testAccessKey, Credential: credential},
		"access key does not":  {Action: CreateCredential, AccessKey: "a/b", Credential: credential},
		"must be one or more":  {Action: CreateCredential, AccessKey: "KEY", Credential: clustermap.Credential{SecretKey: testSecretKey, Verbs: []clustermap.Verb{"scan"}}},
		"last cluster-wide":    {Action: RevokeCredential, AccessKey: testAccessKey},
		"OTHER does not exist": {Action: RevokeCredential, AccessKey: "OTHER"},
		"is unknown":           {Action: "restart"},
	} {
		if _, err := planAdminChange(current, &request, time.Time{}); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("error is %v, expected %q", err, message)
		}
	}
}

func TestCounterRecordNeverDecreases(t *testing.T) {
	var record CounterRecord
	for _, step := range []struct{ incarnation, written, expected int64 }{{1, 100, 100}, {1, 90, 100}, {1, 120, 120}, {2, 5, 125}, {3, 0, 125}, {3, 1, 126}} {
		var counters device.Counters
		counters.Written[device.CauseSeal] = step.written
		record = record.Merge(NodeCounters{Node: 1, Incarnation: uint64(step.incarnation), Devices: []device.Counters{counters}}, time.Time{})
		if total := record.GetTotals()[0].Written[device.CauseSeal]; total != step.expected {
			t.Errorf("total after %+v is %d", step, total)
		}
	}
}

func FuzzApplyDelta(f *testing.F) {
	initial := newTestState(f, 5, 1, 2)
	f.Add(mustEncode(f, setNodeState(f, initial, 1, clustermap.NodeDown).getDelta(0)))
	f.Add([]byte(`{"format":1,"cluster_id":"test","version":2,"nodes":[{"id":0}],"shards":[{"id":9}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded *delta
		if json.Unmarshal(encoded, &decoded) != nil {
			return
		}
		if next, err := initial.apply(decoded); err == nil && next.Version < initial.Version {
			t.Errorf("the version fell to %d", next.Version)
		}
	})
}
