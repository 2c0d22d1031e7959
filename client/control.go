package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
)

const (
	// maxPingCount limits the nodes that are pinged in parallel to find a responsive one.
	maxPingCount = 5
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
func (c *controlCaller) call(ctx context.Context, method rpc.Method, input any) (response protocol.MapResponse, isAmbiguous bool, err error) {
	deadline, denialCount := c.scheduler.Now()+c.timeout, 0
	for address := c.lastAddress.Load(); ; address = nil {
		if address == nil {
			address, err = c.findResponsiveNode(ctx)
		}
		if address != nil {
			response, err = rpc.CallJSON[protocol.MapResponse](ctx, c.transport, *address, method, c.timeout, input)
			switch {
			case err != nil:
				isAmbiguous = isAmbiguous || protocol.ClassifyCallError(err) == protocol.StatusInterrupted
			case response.Status == protocol.StatusOK:
				c.lastAddress.Store(address)
				return response, false, nil
			case response.Status == protocol.StatusInvalid, response.Status == protocol.StatusDenied:
				return response, isAmbiguous, &protocol.Error{Status: response.Status, Message: response.Message}
			default:
				isAmbiguous = isAmbiguous || response.Status == protocol.StatusInterrupted
				err = errors.New(response.Message)
			}
		}
		c.lastAddress.Store(nil)
		if errors.Is(err, rpc.ErrDenied) {
			if denialCount++; denialCount == maxDenialCount {
				return response, isAmbiguous, protocol.NewError(protocol.StatusDenied, "the access key or the secret key is wrong")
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

// findResponsiveNode pings a random sample of the nodes, and returns the first to answer.
func (c *controlCaller) findResponsiveNode(ctx context.Context) (*string, error) {
	addresses := c.sampleAddresses()
	if len(addresses) == 0 {
		return nil, errors.New("no node address is known")
	}
	var (
		mutex        sync.Mutex
		first        *string
		failure      error
		failureCount int
	)
	done := c.scheduler.NewSignal()
	for _, address := range addresses {
		c.scheduler.Go(func() {
			_, err := c.transport.Call(ctx, address, rpc.MethodPing, c.timeout)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				if failureCount++; !errors.Is(failure, rpc.ErrDenied) {
					failure = fmt.Errorf("%s: %w", address, err)
				}
			} else if first == nil {
				first = &address
			}
			if first != nil || failureCount == len(addresses) {
				done.Notify()
			}
		})
	}
	done.Wait(context.Background(), sched.Forever)
	mutex.Lock()
	defer mutex.Unlock()
	if first == nil {
		return nil, failure
	}
	return first, nil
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
	sampleSize := min(len(addresses), maxPingCount)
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
	if known := m.current.Load(); known != nil {
		request.KnownVersion = known.Version
	}
	response, _, err := m.control.call(ctx, protocol.MethodGetMap, request)
	if err != nil {
		return nil, err
	}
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
