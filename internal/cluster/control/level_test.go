package control

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

func newLevel2State(t *testing.T) *state {
	current := newTestState(t, 7, 1, 4)
	current.Settings.Level = clustermap.Level2
	return current
}

func TestLevelChangeNeedsThePinnedIncarnations(t *testing.T) {
	pinned := newLevel2State(t)
	join := func(address string, replaces uint64) *state {
		return mustApply(t, pinned)(planJoin(pinned, &joinRequest{Location: Location{Address: address}, Incarnation: 999, Replaces: replaces}))
	}
	for name, current := range map[string]*state{"node 8": join("new:1", 0), "node 3": join(pinned.Nodes[2].Address, pinned.Nodes[2].Incarnation)} {
		if _, err := planLevelChange(current, pinned, clustermap.Level3); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("after the join of %s the error is %v", name, err)
		}
	}
	added := join("new:1", 0)
	removed := mustApply(t, added)(planNodeChange(added, RemoveNode, 8))
	raised := mustApply(t, removed)(planLevelChange(removed, pinned, clustermap.Level3))
	if !raised.HasLevel(clustermap.Level3) || raised.getDelta(0).Format != clustermap.Level3 || removed.getDelta(0).Format != clustermap.Level2 {
		t.Errorf("level is %d and the format %d, and was %d", raised.Settings.Level, raised.getDelta(0).Format, removed.getDelta(0).Format)
	}
	if changes, err := planLevelChange(raised, raised, clustermap.Level2); err != nil || !changes.isEmpty() {
		t.Errorf("a request for a lower level gave change %+v and error %v", changes, err)
	}
	if checkJoiningLevel(removed, clustermap.Level2) != nil || checkJoiningLevel(raised, clustermap.Level2) == nil || checkJoiningLevel(raised, clustermap.Level3) != nil {
		t.Error("expected that only a program below the level in force is refused")
	}
}

func TestInitialLevelIsTheLowestOfTheBootstrapNodes(t *testing.T) {
	latest := membershipResponse{MaxLevel: clustermap.LatestLevel}
	for _, example := range []struct {
		member          membershipResponse
		limit, expected clustermap.Level
	}{
		{latest, 0, clustermap.LatestLevel},
		{latest, clustermap.Level2, clustermap.Level2},
		{membershipResponse{MaxLevel: clustermap.Level2}, 0, clustermap.Level2},
		{membershipResponse{MaxLevel: clustermap.LatestLevel + 1}, 0, clustermap.LatestLevel},
	} {
		if level := chooseInitialLevel(example.limit, []membershipResponse{latest, example.member}); level != example.expected {
			t.Errorf("%+v: level is %d", example, level)
		}
	}
}

func TestAgentPinsANewLevelAndStopsAtAnUnsupportedOne(t *testing.T) {
	current := newLevel2State(t)
	var failure error
	config := AgentConfig{Scheduler: sched.Real{}, Logger: slog.New(slog.DiscardHandler), Disk: device.NewMemoryDisk().Attach(sched.Real{}), OnFailure: func(err error) { failure = err }}
	identity := Identity{Format: clustermap.Level2, ClusterID: current.ClusterID, NodeID: 1, Incarnation: current.Nodes[0].Incarnation}
	membership := &Membership{config: config, lock: sched.NewSemaphore(config.Scheduler, 1), identity: identity}
	agent := &Agent{config: config, identity: identity, membership: membership, saveSignal: config.Scheduler.NewSignal(), cache: mapCache{disk: config.Disk}}
	agent.installLock, agent.cacheLock = sched.NewSemaphore(config.Scheduler, 1), sched.NewSemaphore(config.Scheduler, 1)
	agent.state.Store(current)

	changes, err := planLevelChange(current, current, clustermap.Level3)
	if err = errors.Join(err, agent.install(changes)); err != nil {
		t.Fatal(err)
	}
	restarted := &Membership{config: config}
	if err := restarted.loadIdentity(); err != nil || restarted.identity.Format != clustermap.Level3 {
		t.Errorf("the stored identity is %+v, with error %v", restarted.identity, err)
	}

	later := agent.state.Load().newDelta()
	later.Format = clustermap.LatestLevel + 1
	if err := agent.install(later); !errors.Is(err, ErrUnsupportedLevel) || !errors.Is(failure, ErrUnsupportedLevel) {
		t.Errorf("a map of a later level gave error %v and failure %v", err, failure)
	}
	identity.Format = clustermap.LatestLevel + 1
	if err := errors.Join(membership.saveIdentity(identity), restarted.loadIdentity()); !errors.Is(err, ErrUnsupportedLevel) {
		t.Errorf("an identity of a later level gave error %v", err)
	}
}
