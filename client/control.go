package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxProbeCount nodes are probed in parallel, once the last one has not answered for probeHedgeDelay.
	maxProbeCount   = 5
	probeHedgeDelay = 100 * time.Millisecond
	// maxDenialCount is the number of rejections after which a credential counts as wrong. A node
	// with an old map may reject a valid one.
	maxDenialCount = 3
	maxMapAge      = 30 * time.Second
)

// controlCaller calls the methods of the cluster map, which any node serves.
type controlCaller struct {
	scheduler     sched.Scheduler
	transport     rpc.Transport
	maps          clustermap.Source
	seedAddresses []string
	timeout       time.Duration
	// lastAddress is the node that last served a call, or nil.
	lastAddress atomic.Pointer[string]
}

// call retries until the timeout. Its error is that of ctx or a *protocol.Error. isAmbiguous
// reports whether a failed attempt may have had an effect.
func (c *controlCaller) call(ctx context.Context, method rpc.Method, input any, needsGroup bool) (response protocol.MapResponse, isAmbiguous bool, err error) {
	deadline, denialCount, attemptTimeout := c.scheduler.Now()+c.timeout, 0, c.timeout
	// A node that is cut off just after its probe would hold the first attempt for seconds. Only a read may be abandoned.
	if method == rpc.MethodGetMap && needsGroup {
		attemptTimeout = min(attemptTimeout, rpc.SilenceTimeout)
	}
	for ; ; attemptTimeout = c.timeout {
		var address *string
		if address, err = c.findServingNode(ctx, needsGroup); address != nil {
			response, err = rpc.CallJSON[protocol.MapResponse](ctx, c.transport, *address, method, attemptTimeout, input)
			switch {
			case err != nil:
				isAmbiguous = isAmbiguous || protocol.ClassifyCallError(err) == protocol.StatusInterrupted
			case response.Status == protocol.StatusOK:
				c.lastAddress.Store(address)
				return response, false, nil
			case response.Status == protocol.StatusInvalid, response.Status == protocol.StatusDenied, response.Status == protocol.StatusPossibleCopy:
				return response, isAmbiguous, &protocol.Error{Status: response.Status, Message: response.Message}
			default:
				isAmbiguous = isAmbiguous || response.Status == protocol.StatusInterrupted
				err = errors.New(response.Message)
			}
		}
		c.lastAddress.Store(nil)
		if errors.Is(err, rpc.ErrDenied) {
			if denialCount++; denialCount == maxDenialCount {
				return response, isAmbiguous, protocol.NewError(protocol.StatusDenied, "the access key or the secret key is wrong, or the credential has expired")
			}
		}
		c.scheduler.NewSignal().Wait(ctx, retryInterval)
		if ctx.Err() != nil {
			return response, isAmbiguous, ctx.Err()
		}
		if c.scheduler.Now() >= deadline {
			return response, isAmbiguous, protocol.NewError(protocol.StatusUnavailable, "no node served the cluster map within %v: %v", c.timeout, err)
		}
	}
}

// findServingNode returns the first node to answer a probe: the last one that served, or after
// probeHedgeDelay any of a random sample. With needsGroup, the node must reach the control group.
func (c *controlCaller) findServingNode(ctx context.Context, needsGroup bool) (*string, error) {
	var (
		mutex        sync.Mutex
		first        *string
		failure      = errors.New("no node address is known")
		pendingCount int
	)
	changed := c.scheduler.NewSignal()
	startProbes := func(addresses ...string) {
		mutex.Lock()
		pendingCount += len(addresses)
		mutex.Unlock()
		for _, address := range addresses {
			c.scheduler.Go(func() {
				err := c.probeNode(ctx, address, needsGroup)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					first = cmp.Or(first, &address)
				} else if !errors.Is(failure, rpc.ErrDenied) {
					failure = fmt.Errorf("%s: %w", address, err)
				}
				pendingCount--
				changed.Notify()
			})
		}
	}
	getResult := func() (address *string, isPending bool, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if first != nil {
			return first, false, nil
		}
		return nil, pendingCount > 0, failure
	}
	if last := c.lastAddress.Load(); last != nil {
		startProbes(*last)
		changed.Wait(context.Background(), probeHedgeDelay)
	}
	if address, _, _ := getResult(); address == nil {
		startProbes(c.sampleAddresses()...)
	}
	for ; ; changed.Wait(context.Background(), sched.Forever) {
		if address, isPending, err := getResult(); !isPending {
			return address, err
		}
	}
}

// probeNode asks for a map that is newer than any, so the response has none.
func (c *controlCaller) probeNode(ctx context.Context, address string, needsGroup bool) error {
	request := protocol.GetMapRequest{KnownVersion: math.MaxUint64, IsLinearizable: needsGroup}
	response, err := rpc.CallJSON[protocol.MapResponse](ctx, c.transport, address, rpc.MethodGetMap, c.timeout, request)
	if err == nil && response.Status == protocol.StatusUnavailable {
		return errors.New(response.Message)
	}
	return err
}

func (c *controlCaller) sampleAddresses() []string {
	addresses := slices.Clone(c.seedAddresses)
	if clusterMap := c.maps.GetMap(); clusterMap != nil {
		for _, node := range clusterMap.Nodes {
			if node.State != clustermap.NodeRemoved && !slices.Contains(c.seedAddresses, node.Address) {
				addresses = append(addresses, node.Address)
			}
		}
	}
	sampleSize := min(len(addresses), maxProbeCount)
	for index := range sampleSize {
		other := index + int(c.scheduler.Random()%uint64(len(addresses)-index))
		addresses[index], addresses[other] = addresses[other], addresses[index]
	}
	return addresses[:sampleSize]
}

// remoteMaps is the clustermap.Source of a dialed Client.
type remoteMaps struct {
	control *controlCaller
	current atomic.Pointer[clustermap.Map]
	// expiresAt is the scheduler time from which a use of the map refreshes it in the background.
	expiresAt atomic.Int64
}

// GetMap implements clustermap.Source.
func (m *remoteMaps) GetMap() *clustermap.Map {
	clusterMap, expiresAt, now := m.current.Load(), m.expiresAt.Load(), m.control.scheduler.Now()
	if clusterMap != nil && int64(now) >= expiresAt && m.expiresAt.CompareAndSwap(expiresAt, int64(now+maxMapAge)) {
		m.control.scheduler.Go(func() {
			_, _ = m.fetchMap(context.Background(), protocol.GetMapRequest{}) // The cached map stays in use.
		})
	}
	return clusterMap
}

// RefreshMap implements clustermap.Source.
func (m *remoteMaps) RefreshMap(ctx context.Context) (*clustermap.Map, error) {
	return m.fetchMap(ctx, protocol.GetMapRequest{IsLinearizable: true})
}

func (m *remoteMaps) fetchMap(ctx context.Context, request protocol.GetMapRequest) (*clustermap.Map, error) {
	base := m.current.Load()
	if base != nil {
		request.KnownVersion, request.AcceptsBucketPages = base.Version, true
	}
	response, _, err := m.control.call(ctx, rpc.MethodGetMap, request, request.IsLinearizable)
	if err != nil {
		return nil, err
	}
	if response.Map != nil && response.Map.Settings.Level < clustermap.MinLevel {
		return nil, protocol.NewError(protocol.StatusInvalid, "the cluster is at feature level 1, which this release does not support")
	}
	response.Map = response.GetMap(base)
	m.expiresAt.Store(int64(m.control.scheduler.Now() + maxMapAge))
	for {
		known := m.current.Load()
		switch {
		case known == nil && (response.Map == nil || len(response.Map.Shards) == 0):
			return nil, protocol.NewError(protocol.StatusUnavailable, "the cluster has no shards yet")
		case response.Map == nil, known != nil && known.Version >= response.Map.Version:
			return known, nil
		case m.current.CompareAndSwap(known, response.Map):
			return response.Map, nil
		}
	}
}
