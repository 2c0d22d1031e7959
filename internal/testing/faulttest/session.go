package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/feedrecord"
	"stripeseal/internal/transport/rpc"
)

const (
	// recoveryTimeout is how long health may take to return to ok.
	recoveryTimeout    = 2 * time.Minute
	progressInterval   = 5 * time.Second
	statusPollInterval = 200 * time.Millisecond
)

// Target is a running cluster without tiles.
type Target struct {
	// Client needs a cluster-wide admin credential, and the addresses of all nodes.
	Client client.Config
	// S3Addresses has the host:port of the gateway of the node with ID n at index n-1.
	S3Addresses []string
}

// Options is common to RunLoad and RunFaults.
type Options struct {
	// RecordDirectory receives the record. It must not contain one.
	RecordDirectory string
	// Seed selects the faults and each caller's requests. Timing is not reproducible.
	Seed     uint64
	Duration time.Duration
	// Progress receives one line for each fault or change of health.
	Progress io.Writer
}

// session is the state that the callers of one run share.
type session struct {
	target   Target
	seed     uint64
	bucket   string
	progress io.Writer
	client   *client.Client
	endpoint *rpc.Endpoint
	recorder *recorder
	// feed is used by one caller of the workload, and then by finish.
	feed feedrecord.Reader
}

func openSession(ctx context.Context, target Target, options Options) (s *session, err error) {
	s = &session{target: target, seed: options.Seed, bucket: "faulttest", progress: options.Progress}
	if s.recorder, err = newRecorder(options.RecordDirectory); err != nil {
		return nil, err
	}
	if s.endpoint, err = rpc.NewEndpoint(rpc.Config{AccessKey: target.Client.AccessKey, SecretKey: target.Client.SecretKey}); err != nil {
		return nil, err
	}
	if s.client, err = client.Dial(ctx, target.Client); err != nil {
		return nil, err
	}
	initial, err := s.waitForStatus(ctx, "health ok", isHealthy)
	if err != nil {
		return nil, err
	}
	if initial.TileCount != 0 {
		return nil, fmt.Errorf("the cluster has %d tiles, expected none, because the check covers live_bytes", initial.TileCount)
	}
	return s, s.client.CreateBucket(ctx, s.bucket)
}

func (s *session) printProgress(format string, arguments ...any) {
	fmt.Fprintf(s.progress, "%s %7.1fs %s\n", time.Now().Format(time.TimeOnly), s.recorder.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (s *session) getStatus(ctx context.Context) *status.Status {
	return status.Collect(ctx, sched.Real{}, s.endpoint, s.target.Client.Addresses)
}

func isHealthy(current *status.Status) bool { return current.Health == status.HealthOK }

// waitForStatus returns the first status that isExpected accepts, or the last one and an error.
func (s *session) waitForStatus(ctx context.Context, description string, isExpected func(*status.Status) bool) (*status.Status, error) {
	nextProgress := time.Now().Add(progressInterval)
	for deadline := time.Now().Add(recoveryTimeout); ; {
		current := s.getStatus(ctx)
		if isExpected(current) {
			return current, nil
		}
		if time.Now().After(nextProgress) {
			nextProgress = time.Now().Add(progressInterval)
			s.printProgress("waiting for %s: %s", description, strings.Join(current.Problems, "; "))
		}
		if time.Now().After(deadline) || !sleep(ctx, statusPollInterval) {
			return current, errors.Join(ctx.Err(), fmt.Errorf("expected %s within %v, but health is %s: %s", description, recoveryTimeout, current.Health, strings.Join(current.Problems, "; ")))
		}
	}
}

// readEverything reads every key that was put, and lists the bucket through both APIs.
func (c *caller) readEverything() error {
	failedCount := 0
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(c.recorder.putKeys)), pageLimit) {
		if failedCount += len(c.getBatch(keys)); failedCount >= pageLimit {
			break
		}
	}
	if failedCount > 0 {
		return fmt.Errorf("%d reads of all keys failed", failedCount)
	}
	defer c.selectGateway(c.gateway)
	for _, gateway := range []int{0, c.findReachableNode()} {
		c.selectGateway(gateway)
		if outcome := c.listTiles(client.ListOptions{Limit: pageLimit}); outcome != history.OK {
			return fmt.Errorf("the listing of the bucket through gateway %d has outcome %s", gateway, outcome)
		}
	}
	return nil
}

// findReachableNode returns the ID of a node that answers, or 0.
func (s *session) findReachableNode() int {
	return 1 + slices.IndexFunc(s.getStatus(context.Background()).Nodes, func(node status.Node) bool { return node.IsReachable })
}

// finish waits until health is ok, reads everything, and completes and checks the record. All
// callers must have stopped.
func (s *session) finish() (*Report, error) {
	defer s.endpoint.Close()
	defer s.client.Close()
	ctx := context.Background()
	if _, err := s.waitForStatus(ctx, "health ok at the end", isHealthy); err != nil {
		s.recorder.addFailure(err)
	}
	s.printProgress("reading %d keys", len(s.recorder.putKeys))
	if err := s.newCaller(0).readEverything(); err != nil {
		s.recorder.addFailure(err)
	}
	s.readFeedToEnd()
	if err := s.recorder.finish(s.getStatus(ctx), s.feed.Pages); err != nil {
		return nil, err
	}
	return CheckRecord(s.recorder.directory)
}

// RunLoad runs the workload until options.Duration has passed or ctx is done, and checks the
// record. It injects no faults.
func RunLoad(ctx context.Context, target Target, options Options) (*Report, error) {
	s, err := openSession(ctx, target, options)
	if err != nil {
		return nil, err
	}
	stopWorkload := s.startWorkload()
	for health := status.HealthOK; s.recorder.getTime() < options.Duration && sleep(ctx, statusPollInterval); {
		if current := s.getStatus(ctx); current.Health != health {
			health = current.Health
			s.printProgress("health is %s %s", health, strings.Join(current.Problems[:min(1, len(current.Problems))], ""))
		}
	}
	stopWorkload()
	return s.finish()
}
