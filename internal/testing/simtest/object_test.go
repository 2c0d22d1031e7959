package simtest

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/object"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

const (
	objectPrefix    = "objects/"
	objectSeedCount = 12
	// maxObjectBytes bounds what one seed uploads.
	maxObjectBytes = 24 << 20
	// abandonedUploadTimeout is the time after which a crashed PutObject has been freed.
	abandonedUploadTimeout = 5*time.Minute + 10*time.Second
)

// newObjectContent returns content whose every block of 16 KiB can be found on a disk.
func (r *trial) newObjectContent(size int) (content []byte) {
	for len(content) < size {
		content = append(content, r.newTile("", 16<<10).Data...)
	}
	return content[:size]
}

func newObject(key string, content []byte) client.Object {
	return client.Object{Key: key, Content: bytes.NewReader(content)}
}

func readRange(ctx context.Context, reader *client.Client, info client.Info, start, end int) ([]byte, error) {
	content := reader.OpenRange(ctx, simcluster.Bucket, info, start, end-start)
	data, err := io.ReadAll(content)
	return data, errors.Join(err, content.Close())
}

func (r *trial) requireObject(key string, expected []byte) {
	r.T.Helper()
	info, err := r.observer.client.Head(background, simcluster.Bucket, key)
	r.Require(err)
	content, err := readRange(background, r.observer.client, info, 0, info.Size)
	if err != nil || !bytes.Equal(content, expected) {
		r.Fatalf("read %d bytes of %s with error %v, expected %d other bytes", len(content), key, err, len(expected))
	}
}

func (r *trial) waitForLiveBytes(expected int) {
	r.T.Helper()
	r.waitUntil(func() error { return r.findStorageProblem(int64(expected)) })
}

// uploadParts returns the ID of a new multipart upload, and its parts.
func uploadParts(ctx context.Context, writer *client.Client, key string, contents ...[]byte) (id string, parts []client.Part, err error) {
	if id, err = writer.CreateUpload(ctx, simcluster.Bucket, key, client.Attributes{}); err != nil {
		return "", nil, err
	}
	for index, content := range contents {
		part, err := writer.UploadPart(ctx, simcluster.Bucket, id, index+1, newObject(key, content))
		if err != nil {
			return id, nil, err
		}
		parts = append(parts, part)
	}
	return id, parts, nil
}

// objectWorkload is concurrent writers, readers and aborters of a few large objects.
type objectWorkload struct {
	*workload
	contents     map[history.Value][]byte
	writerCount  int
	openUploadID string
}

func (w *objectWorkload) chooseKey() string { return objectPrefix + choose(w.random, "a", "b") }

// putObject records a PutObject or a multipart upload.
func (w *objectWorkload) putObject(ctx context.Context, sender *caller) {
	if w.bulkBytes > maxObjectBytes {
		return
	}
	key, content := w.chooseKey(), w.newObjectContent(1000+w.random.IntN(choose(w.random, 50_000, 700_000)))
	w.bulkBytes += len(content)
	digest, isMultipart := md5.Sum(content), w.drawBool(0.5)
	if isMultipart {
		digest = md5.Sum(digest[:])
	}
	operation := history.Operation{Kind: history.Put, Key: key, Value: history.ConvertMD5(digest), Size: len(content), IfAbsent: w.drawBool(0.1)}
	w.contents[operation.Value] = content
	calledAt, err := sender.beginCall(), client.ErrUnknownOutcome
	// A killed writer runs this too.
	defer func() {
		operation.Call, operation.Return, operation.Outcome = calledAt, w.World.Now(), classifyError(err)
		if errors.Is(err, client.ErrNoSuchUpload) {
			operation.Outcome = history.Refused
		}
		operation.Error = fmt.Sprint(err)
		w.operations = append(w.operations, operation)
		w.coverage["object put "+string(operation.Outcome)]++
	}()
	source := newObject(key, content)
	source.Condition.IfAbsent = operation.IfAbsent
	if !isMultipart {
		_, err = sender.client.PutObject(ctx, simcluster.Bucket, source)
		return
	}
	id, parts, partError := uploadParts(ctx, sender.client, key, content)
	if partError != nil {
		err = errors.Join(client.ErrRefused, errors.New(partError.Error()))
		return
	}
	w.openUploadID = id
	_, err = sender.client.CompleteUpload(ctx, simcluster.Bucket, key, id, parts, client.Attributes{}, source.Condition)
}

// crashWriter kills a new client during its upload.
func (w *objectWorkload) crashWriter(context.Context, *caller) {
	w.writerCount++
	process := w.World.NewProcess()
	endpoint := w.Network.Attach(process, fmt.Sprintf("writer-%d:1", w.writerCount), simcluster.AccessKey)
	process.Go(func() {
		if writer, err := client.DialTransport(background, process, endpoint, client.Config{Addresses: w.GetAddresses()}); err == nil {
			w.putObject(background, &caller{trial: w.trial, process: process, client: writer})
		}
	})
	w.Sleep(w.drawDuration(300 * time.Millisecond))
	process.Kill()
}

// readObject records a Head, and requires that a range of that version is exact or fails.
func (w *objectWorkload) readObject(ctx context.Context, sender *caller, key string) (size int, err error) {
	calledAt := sender.beginCall()
	info, err := sender.client.Head(ctx, simcluster.Bucket, key)
	operation := history.Operation{Kind: history.Head, Key: key, Value: history.ConvertMD5(info.MD5), Size: info.Size}
	w.recordOperation(operation, calledAt, err)
	if err != nil {
		return 0, err
	}
	start := w.random.IntN(choose(w.random, 1, info.Size))
	content, err := readRange(ctx, sender.client, info, start, info.Size)
	if !bytes.HasPrefix(w.contents[operation.Value][start:], content) || err == nil && len(content) != info.Size-start || err != nil && classifyError(err) != history.Refused {
		w.Fatalf("a read of %v from %d returned %d wrong bytes with error %v", operation, start, len(content), err)
	}
	if errors.Is(err, client.ErrChanged) {
		if current, headError := sender.client.Head(ctx, simcluster.Bucket, key); headError == nil && current.MD5 == info.MD5 {
			w.Fatalf("%v exists, but its read failed with %v", operation, err)
		}
	}
	return info.Size, err
}

func (w *objectWorkload) callObject(ctx context.Context, sender *caller) {
	switch key, draw := w.chooseKey(), w.random.IntN(20); {
	case draw < 6:
		w.putObject(ctx, sender)
	case draw < 13:
		_, _ = w.readObject(ctx, sender, key)
	case draw < 14:
		_ = sender.listTiles(ctx, client.ListOptions{})
	case draw < 15:
		calledAt := sender.beginCall()
		w.recordOperation(history.Operation{Kind: history.Delete, Key: key}, calledAt, sender.client.Delete(ctx, simcluster.Bucket, key))
	case draw < 16:
		_ = sender.deletePrefix(ctx, objectPrefix)
	case draw < 18:
		_ = sender.client.AbortUpload(ctx, simcluster.Bucket, key, w.openUploadID)
	default:
		// Every upload counts as abandoned, so the sweep races with all commits.
		_ = sweepUploads(ctx, sender.client, w.Main.WallTime().AddDate(1, 0, 0))
	}
}

// sweepUploads closes the uploads that are abandoned at now, and frees their pieces without waiting for a checkpoint.
func sweepUploads(ctx context.Context, sender *client.Client, now time.Time) error {
	getCutoff := func(age time.Duration) time.Time { return now.Add(-age) }
	return client.NewObjectStore(sender).Sweep(ctx, object.PlanSweep(simcluster.Bucket, now, getCutoff))
}

func newCollector(machine *simcluster.Machine) *object.Collector {
	return object.NewCollector(machine.Process, machine.Node.Agent, client.NewObjectStore(machine.Node.Client))
}

// runLatestLevelSeeds runs a workload under random faults, by default for seedCount seeds. stream varies the options.
func runLatestLevelSeeds(t *testing.T, seedCount, stream uint64, runWorkload func(*trial, []fault)) {
	runSeeds(t, 1, seedCount, func(t *testing.T, seed uint64) {
		// A wrong leader clock needs lifecycle rules of its own.
		faults := slices.DeleteFunc(slices.Clone(allFaults), func(candidate fault) bool { return candidate.name == "wrong leader clock" })
		options, description := drawOptions(seed, faults, rand.New(rand.NewPCG(seed, stream)))
		options.Settings.Level = clustermap.LatestLevel
		runTrial(t, options, func(r *trial) {
			r.logEvent("%s", description)
			runWorkload(r, faults)
		})
	})
}

func TestLargeObjectsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runLatestLevelSeeds(t, objectSeedCount, 1, runObjectWorkload)
}

func runObjectWorkload(r *trial, faults []fault) {
	r.idleReader = &caller{trial: r, process: r.Main, client: r.Dial(r.Main, "reader:1")}
	w := &objectWorkload{workload: &workload{trial: r}, contents: map[history.Value][]byte{}}
	for index := range 3 {
		w.callers = append(w.callers, r.newCaller(fmt.Sprintf("caller-%d:1", index+1)))
		w.startLoop(w.callers[index], time.Second, w.callObject)
	}
	w.startLoop(r.observer, 3*time.Second, w.crashWriter)
	r.runRound(faults, w.callers)
	w.stop()
	r.Sleep(max(maxMessageDelay, r.lastDeliveryAt-r.World.Now()))
	r.WaitUntilHealthy()
	r.waitUntil(func() error {
		return sweepUploads(background, r.observer.client, r.Main.WallTime().AddDate(1, 0, 0))
	})
	liveBytes := 0
	for _, key := range []string{objectPrefix + "a", objectPrefix + "b"} {
		size, err := w.readObject(background, r.observer, key)
		if !errors.Is(err, client.ErrNotFound) {
			r.Require(err)
		}
		liveBytes += size
	}
	for _, found := range r.observer.client.GetBatch(background, simcluster.Bucket, r.keys) {
		liveBytes += len(found.Data)
	}
	r.waitForLiveBytes(liveBytes)
	r.Require(r.observer.deletePrefix(background, objectPrefix))
	r.verifyPurge()
	r.verifyCluster()
	r.T.Logf("%d puts succeeded, and %d had an unknown outcome", r.coverage["object put ok"], r.coverage["object put unknown"])
}

// The writer's requests are slow, so the abort falls between each two of them.
func TestAbortDuringCompletionLeavesAWholeObjectOrNone(t *testing.T) {
	runScenario(t, simcluster.Options{ShardCount: 3}, func(r *trial) {
		const key, latency = "slide.svs", 100 * time.Millisecond
		writer, completedCount := r.Dial(r.Main, "writer:1"), 0
		const stepCount = 16
		for step := range stepCount {
			content := r.newObjectContent(300_000)
			id, parts, err := uploadParts(background, r.observer.client, key, content)
			r.Require(err)
			r.Network.SetExtraLatency("writer:1", latency)
			r.runParallel(func() {
				_, err = writer.CompleteUpload(background, simcluster.Bucket, key, id, parts, client.Attributes{}, client.Condition{})
			}, func() {
				r.Sleep(time.Duration(step) * latency * 3 / 4)
				_ = r.observer.client.AbortUpload(background, simcluster.Bucket, key, id)
			})
			if !errors.Is(err, client.ErrNoSuchUpload) {
				r.Require(err)
				r.Sleep(latency)
				r.requireObject(key, content)
				r.Require(r.observer.client.Delete(background, simcluster.Bucket, key))
				completedCount++
			}
		}
		if completedCount == 0 || completedCount == stepCount {
			r.Fatalf("%d of %d completions succeeded, expected both outcomes", completedCount, stepCount)
		}
	})
}

// stalledContent blocks permanently at its end.
type stalledContent struct {
	process sched.Scheduler
	stalled *sched.Event
}

func (s stalledContent) Read([]byte) (int, error) {
	s.stalled.Set()
	sched.Sleep(s.process, sched.Forever)
	return 0, io.EOF
}

// startStalledUpload returns the writer of a PutObject that has stored some pieces.
func (r *trial) startStalledUpload(key string) *caller {
	writer, stalled := r.newCaller("writer:1"), &sched.Event{}
	content := io.MultiReader(bytes.NewReader(r.newObjectContent(client.UploadMemory/2)), stalledContent{writer.process, stalled})
	writer.process.Go(func() {
		_, _ = writer.client.PutObject(background, simcluster.Bucket, client.Object{Key: key, Content: content})
	})
	stalled.Wait(background, r.Main, sched.Forever)
	r.waitForLiveBytes(client.UploadMemory / 2)
	return writer
}

var objectOptions = simcluster.Options{ShardCount: 2, Settings: clustermap.Settings{ChunkSize: 128 << 10, ReclaimTime: 5 * time.Minute}}

func TestAbandonedUploadsExpire(t *testing.T) {
	t.Parallel()
	runTrial(t, objectOptions, func(r *trial) {
		writer := r.startStalledUpload("stream")
		const partSize = 400_000
		_, _, err := uploadParts(background, r.observer.client, "multipart", r.newObjectContent(partSize))
		r.Require(err)
		r.Sleep(abandonedUploadTimeout)
		r.waitForLiveBytes(client.UploadMemory/2 + partSize)
		writer.process.Kill()
		r.Sleep(abandonedUploadTimeout)
		r.waitForLiveBytes(partSize)
		for days, expected := range []int{partSize, 0} {
			r.Require(sweepUploads(background, r.observer.client, r.Main.WallTime().AddDate(0, 0, 7+days)))
			r.waitForLiveBytes(expected)
		}
	})
}

func TestUploadThatIsDatedInTheFutureExpires(t *testing.T) {
	t.Parallel()
	runTrial(t, objectOptions, func(r *trial) {
		stepClocks := func(offset time.Duration) {
			setClockOffsets(r.Machines, offset)
			r.Sleep(30 * time.Second)
		}
		stepClocks(1000 * time.Hour)
		r.startStalledUpload("stream").process.Kill()
		stepClocks(0)
		r.Sleep(abandonedUploadTimeout)
		r.waitForLiveBytes(0)
	})
}

func TestPurgeErasesObjectsAndCrashedUploads(t *testing.T) {
	t.Parallel()
	runTrial(t, objectOptions, func(r *trial) {
		r.startStalledUpload("case/crashed").process.Kill()
		_, err := r.observer.client.PutObject(background, simcluster.Bucket, newObject("case/deleted", r.newObjectContent(1<<20)))
		r.Require(errors.Join(err, r.observer.client.Delete(background, simcluster.Bucket, "case/deleted")))
		r.verifyPurge()
		for _, machine := range r.Machines {
			for _, disk := range machine.GetDisks() {
				for location, block := range disk.IterateBlocks() {
					if bytes.Contains(block, []byte("case/")) {
						r.Fatalf("after a purge, %s has a key at %v", machine.Address, location)
					}
				}
			}
		}
	})
}

func TestLifecycleRuleFreesALargeObjectWhole(t *testing.T) {
	runScenario(t, simcluster.Options{ShardCount: 2}, func(r *trial) {
		const key, age = "old/slide.svs", 20 * time.Second
		owner, content := r.observer.client, r.newObjectContent(600_000)
		r.Require(owner.SetBucketLifecycle(background, simcluster.Bucket, []client.LifecycleRule{{IsEnabled: true, Age: age}}))
		id, parts, err := uploadParts(background, owner, key, content)
		r.Require(err)
		// The object's age counts from its completion, not from its parts.
		r.Sleep(age * 3 / 4)
		_, err = owner.CompleteUpload(background, simcluster.Bucket, key, id, parts, client.Attributes{}, client.Condition{})
		r.Require(err)
		r.Sleep(age / 2)
		r.requireObject(key, content)
		r.waitForLiveBytes(0)
		r.Require(owner.SetBucketLifecycle(background, simcluster.Bucket, nil))
	})
}

func TestScopesApplyToLargeObjects(t *testing.T) {
	t.Parallel()
	runTrial(t, objectOptions, func(r *trial) {
		dialScoped := func(name, prefix string, verb clustermap.Verb) *client.Client {
			credential := clustermap.Credential{SecretKey: simcluster.SecretKey, Verbs: []clustermap.Verb{verb}, Bucket: simcluster.Bucket, Prefix: prefix}
			_, err := r.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: name, Credential: credential})
			r.Require(err)
			r.Sleep(2 * time.Second)
			scoped, err := client.DialTransport(background, r.Main, r.Network.Attach(r.Main, name+":1", name), client.Config{Addresses: r.GetAddresses()})
			r.Require(err)
			return scoped
		}
		const key = "study-1"
		writer, content := dialScoped("WRITER", key, clustermap.VerbWrite), r.newObjectContent(600_000)
		info, err := writer.PutObject(background, simcluster.Bucket, newObject(key, content))
		r.Require(err)
		if read, err := readRange(background, dialScoped("READER", key, clustermap.VerbRead), info, 0, info.Size); err != nil || !bytes.Equal(read, content) {
			r.Fatalf("a reader in scope got %d bytes and error %v", len(read), err)
		}
		_, writerRead := readRange(background, writer, info, 0, 1)
		_, directoryRead := readRange(background, dialScoped("DIRECTORY", key+"/", clustermap.VerbRead), info, 0, 1)
		_, otherPut := writer.PutObject(background, simcluster.Bucket, newObject("study-10", content))
		_, pieceListing := writer.List(background, simcluster.Bucket+tile.PiecesSuffix, client.ListOptions{Prefix: key + "/"})
		for index, err := range []error{writerRead, directoryRead, otherPut, pieceListing} {
			if !errors.Is(err, client.ErrDenied) {
				r.Fatalf("request %d returned %v, expected ErrDenied", index, err)
			}
		}
		if data, _, err := r.observer.client.Get(background, simcluster.Bucket, key); !errors.Is(err, client.ErrLargeObject) {
			r.Fatalf("Get returned %d bytes and error %v, expected ErrLargeObject", len(data), err)
		}
	})
}

func TestLargeObjectsAreSealedDirectly(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 24, ShardCount: 2, CapacitySize: 64 << 20, Settings: clustermap.Settings{ChunkSize: 2 << 20}}
	runTrial(t, options, func(r *trial) {
		sumWrittenBytes := func() (size int64) {
			current := r.GetStatus()
			for _, causes := range []map[string]int64{current.CapacityBytesWritten, current.SSDBytesWritten} {
				for _, written := range causes {
					size += written
				}
			}
			return size
		}
		owner := r.observer.client
		for _, partSize := range []int{client.MinPartSize, 8 << 20, 20_000_000} {
			key, part, before := fmt.Sprint(partSize), r.newObjectContent(partSize), sumWrittenBytes()
			id, parts, err := uploadParts(background, owner, key, part, part, part)
			r.Require(err)
			info, err := owner.CompleteUpload(background, simcluster.Bucket, key, id, parts, client.Attributes{}, client.Condition{})
			r.Require(err)
			r.Sleep(time.Second)
			amplification := float64(sumWrittenBytes()-before) / float64(info.Size)
			t.Logf("parts of %d bytes: %.3fx, %d bytes staged", partSize, amplification, r.GetStatus().StagedBytes)
			if amplification > 1.4 || amplification < 19.0/16 {
				r.Fatalf("parts of %d bytes wrote %.3fx to all devices, expected 1.19 to 1.4", partSize, amplification)
			}
			r.requireObject(key, bytes.Repeat(part, len(parts)))
		}
	})
}
