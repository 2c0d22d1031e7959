package simtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/faulttest/history"
)

const (
	holdSeedCount = 8
	// A key gets no more writes after maxUncertainCount that may have been applied, which bounds the search.
	maxUncertainCount = 8
	// The tiles of every second case expire after holdExpiryAge.
	holdExpiryAge = 500 * time.Millisecond
)

type holdStepKind string

const (
	stepPut     holdStepKind = "put"
	stepDelete  holdStepKind = "delete"
	stepRead    holdStepKind = "read"
	stepDenied  holdStepKind = "denied write"
	stepSet     holdStepKind = "set"
	stepRelease holdStepKind = "release"
)

// holdStep is what a call means for one key.
type holdStep struct {
	kind        holdStepKind
	value       history.Value
	isUncertain bool
}

type heldRegister struct {
	value  history.Value
	isHeld bool
}

// apply returns the states that can follow.
func (s holdStep) apply(state heldRegister) (next []any) {
	isProtected := state.isHeld && state.value != history.Absent
	switch s.kind {
	case stepSet, stepRelease:
		next = append(next, heldRegister{state.value, s.kind == stepSet})
	case stepRead:
		if state.value == s.value {
			next = append(next, state)
		}
	case stepDenied:
		if isProtected {
			next = append(next, state)
		}
	case stepPut, stepDelete:
		if !isProtected || state.value == s.value {
			next = append(next, heldRegister{s.value, state.isHeld})
		}
	}
	if s.isUncertain {
		next = append(next, state)
	}
	return next
}

// newHoldModel returns the model of one key. If mayExpire, a tile that is not held can vanish at any time.
func newHoldModel(mayExpire bool) porcupine.Model {
	return (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{heldRegister{}} },
		Step: func(state, input, _ any) []any {
			next := input.(holdStep).apply(state.(heldRegister))
			if mayExpire && !state.(heldRegister).isHeld {
				next = append(next, input.(holdStep).apply(heldRegister{})...)
			}
			return next
		},
	}).ToModel()
}

// holdWorkload holds and releases one case after another, while clients write to the latest ones.
type holdWorkload struct {
	*workload
	cases           []string
	steps           map[string][]porcupine.Operation
	uncertainCounts map[string]int
	lastTiles       map[string]client.Tile
}

func listCaseKeys(name string) []string { return []string{name + ".dzi", name + "/a/1", name + "/b/1"} }

func (w *holdWorkload) addStep(key string, step holdStep, calledAt, returnedAt time.Duration) {
	w.steps[key] = append(w.steps[key], porcupine.Operation{Input: step, Call: int64(calledAt), Return: int64(returnedAt)})
	w.coverage["legal hold: "+string(step.kind)]++
}

func (w *holdWorkload) recordWrite(key string, step holdStep, calledAt time.Duration, err error) {
	switch outcome := classifyError(err); {
	case errors.Is(err, client.ErrLegalHold):
		w.addStep(key, holdStep{kind: stepDenied}, calledAt, w.World.Now())
	case outcome == history.OK:
		w.addStep(key, step, calledAt, w.World.Now())
	case outcome == history.Unknown:
		step.isUncertain = true
		w.uncertainCounts[key]++
		w.addStep(key, step, calledAt, math.MaxInt64)
	case outcome != history.Refused:
		w.Fatalf("a write of %s returned %v", key, err)
	}
}

func (w *holdWorkload) readKey(ctx context.Context, sender *caller, key string) error {
	calledAt := sender.beginCall()
	data, _, err := sender.client.Get(ctx, heldBucket, key)
	if errors.Is(err, client.ErrNotFound) {
		w.addStep(key, holdStep{kind: stepRead}, calledAt, w.World.Now())
		return nil
	} else if err == nil {
		w.addStep(key, holdStep{kind: stepRead, value: history.HashContent(data)}, calledAt, w.World.Now())
	}
	return err
}

// deleteDirectory records a prefix delete, which may repeat itself, and may be partial if it fails.
func (w *holdWorkload) deleteDirectory(ctx context.Context, sender *caller, key string) {
	calledAt := sender.beginCall()
	_, err := sender.client.DeletePrefix(ctx, heldBucket, strings.TrimSuffix(key, "1"), time.Time{})
	returnedAt := w.World.Now()
	if errors.Is(err, client.ErrUnknownOutcome) {
		returnedAt = math.MaxInt64
		w.uncertainCounts[key] += 2
	}
	w.addStep(key, holdStep{kind: stepDelete, isUncertain: err != nil}, calledAt, returnedAt)
	w.addStep(key, holdStep{kind: stepDelete, isUncertain: true}, calledAt, returnedAt)
}

func (w *holdWorkload) callCase(ctx context.Context, sender *caller) {
	key := choose(w.random, listCaseKeys(w.cases[max(len(w.cases)-choose(w.random, 1, 1, 2), 0)])...)
	if w.drawBool(0.3) {
		ctx = router.WithCaller(ctx, newRemoteCaller(sender.process, time.Millisecond))
	}
	calledAt := sender.beginCall()
	switch draw := w.random.IntN(10); {
	case draw < 3 || w.uncertainCounts[key] >= maxUncertainCount:
		_ = w.readKey(ctx, sender, key)
	case draw < 7:
		if _, isKnown := w.lastTiles[key]; !isKnown || w.drawBool(0.8) {
			w.lastTiles[key] = w.newTile(key, 300)
		}
		source := w.lastTiles[key]
		err := choose(w.random, sender.client.PutBatch, sender.client.Upload)(ctx, heldBucket, []client.Tile{source})[0].Err
		w.recordWrite(key, holdStep{kind: stepPut, value: history.HashContent(source.Data)}, calledAt, err)
	case draw < 9:
		w.recordWrite(key, holdStep{kind: stepDelete}, calledAt, sender.client.Delete(ctx, heldBucket, key))
	default:
		w.deleteDirectory(ctx, sender, key)
	}
}

// changeHold repeats a change until it succeeds or the workload stops, and reports whether one call was enough.
func (w *holdWorkload) changeHold(sender *caller, kind holdStepKind, name string) (isCertain bool) {
	change := sender.client.SetLegalHolds
	if kind == stepRelease {
		change = sender.client.ReleaseLegalHolds
	}
	calledAt := sender.beginCall()
	err := change(background, heldBucket, newLegalHold(name))
	for isCertain = err == nil; err != nil && kind == stepSet && !w.isStopped; sched.Sleep(sender.process, 100*time.Millisecond) {
		err = change(background, heldBucket, newLegalHold(name))
	}
	returnedAt := w.World.Now()
	if err != nil {
		returnedAt = math.MaxInt64
	}
	for _, key := range listCaseKeys(name) {
		w.addStep(key, holdStep{kind: kind, isUncertain: err != nil}, calledAt, returnedAt)
	}
	return isCertain
}

func (w *holdWorkload) addCase() string {
	w.cases = append(w.cases, fmt.Sprintf("%s/case-%d", choose(w.random, "kept", "expiring"), len(w.cases)))
	return w.cases[len(w.cases)-1]
}

func (w *holdWorkload) holdNextCase(_ context.Context, sender *caller) {
	name := w.addCase()
	sched.Sleep(sender.process, w.drawDuration(time.Second))
	// A failed call may still arrive, and would set the hold again after its release.
	if w.changeHold(sender, stepSet, name) {
		sched.Sleep(sender.process, w.drawDuration(4*holdExpiryAge))
		w.changeHold(sender, stepRelease, name)
	}
}

func (w *holdWorkload) checkSteps() {
	for _, key := range slices.Sorted(maps.Keys(w.steps)) {
		w.waitUntil(func() error { return w.readKey(background, w.observer, key) })
		if result := porcupine.CheckOperationsTimeout(newHoldModel(strings.HasPrefix(key, "expiring/")), w.steps[key], time.Minute); result != porcupine.Ok {
			var text strings.Builder
			for _, step := range w.steps[key] {
				fmt.Fprintf(&text, "\n%v to %v: %+v", time.Duration(step.Call), time.Duration(step.Return), step.Input)
			}
			w.Fatalf("the history of %s is %s:%s", key, result, &text)
		}
	}
}

func TestLegalHoldsAreLinearizableUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runLatestLevelSeeds(t, holdSeedCount, 2, runHoldWorkload)
}

func runHoldWorkload(r *trial, faults []fault) {
	owner := r.observer.client
	r.Require(owner.CreateBucket(background, heldBucket))
	r.Require(owner.SetBucketLifecycle(background, heldBucket, []client.LifecycleRule{{IsEnabled: true, Prefix: "expiring/", Age: holdExpiryAge}}))
	r.idleReader = &caller{trial: r, process: r.Main, client: r.Dial(r.Main, "reader:1")}
	// The usual workload seals, compacts and splits.
	w := &holdWorkload{workload: r.startWorkload(), steps: map[string][]porcupine.Operation{}, uncertainCounts: map[string]int{}, lastTiles: map[string]client.Tile{}}
	w.addCase()
	w.startLoop(w.callers[0], time.Millisecond, w.holdNextCase)
	for _, sender := range w.callers {
		w.startLoop(sender, 100*time.Millisecond, w.callCase)
	}
	r.Sleep(time.Second)
	r.runRound(faults, w.callers)
	w.stop()
	r.Sleep(max(maxMessageDelay, r.lastDeliveryAt-r.World.Now()))
	r.WaitUntilHealthy()
	w.checkSteps()
	r.waitUntil(r.removeHeldTiles)
	r.verifyCluster()
	r.T.Logf("%d holds, %d denied writes, %d splits", r.coverage["legal hold: set"]/3, r.coverage["legal hold: denied write"], r.coverage["shard has split"])
}
