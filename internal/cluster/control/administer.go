package control

import (
	"context"
	"errors"
	"fmt"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// errConcurrentChange means that no attempt of an AdminRequest has an effect, because its expected version is stale.
var errConcurrentChange = protocol.NewError(protocol.StatusOverloaded, "concurrent requests kept changing the same part of the cluster map")

// Administer sends request to the first node of addresses that answers. Once it succeeds, every reachable node has
// the change. After an error, the request never replaces a change that starts later.
func Administer(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, addresses []string, request AdminRequest) (AdminResponse, error) {
	request.ID = newRequestID(scheduler)
	for deadline := scheduler.Now() + changeTimeout; ; {
		response, err := sendWithCurrentVersion(ctx, transport, addresses, request)
		if !errors.Is(err, rpc.RemoteError(errConcurrentChange.Error())) || scheduler.Now() >= deadline {
			return response, err
		}
	}
}

func sendWithCurrentVersion(ctx context.Context, transport rpc.Transport, addresses []string, request AdminRequest) (response AdminResponse, err error) {
	isAmbiguous := false
	for _, address := range addresses {
		if err = ctx.Err(); err == nil && request.ExpectedVersion == 0 && len(listAdminSubjects(&request)) > 0 {
			var current *clustermap.Map
			if current, err = readMap(ctx, transport, address); err == nil {
				request.ExpectedVersion = current.Version
			}
		}
		isSent := err == nil
		if isSent {
			response, err = rpc.CallJSON[AdminResponse](ctx, transport, address, rpc.MethodAdminister, 2*changeTimeout, request)
		}
		switch _, isAnswer := errors.AsType[rpc.RemoteError](err); {
		case isAnswer && isAmbiguous:
			return response, fmt.Errorf("the outcome of an earlier attempt is unknown: %w", err)
		case isAnswer, err == nil:
			return response, err
		}
		isAmbiguous = isAmbiguous || isSent && request.Action != ListCredentials && protocol.ClassifyCallError(err) == protocol.StatusInterrupted
	}
	err = fmt.Errorf("none of %d nodes answered: %w", len(addresses), err)
	if isAmbiguous {
		err = fmt.Errorf("the outcome is unknown: %w", err)
	}
	return response, err
}

// readMap returns a map that was current while ctx was not done.
func readMap(ctx context.Context, transport rpc.Transport, address string) (*clustermap.Map, error) {
	response, err := rpc.CallJSON[protocol.MapResponse](ctx, transport, address, rpc.MethodGetMap, 2*refreshTimeout, protocol.GetMapRequest{IsLinearizable: true})
	if err != nil {
		return nil, err
	}
	if response.Map == nil {
		return nil, rpc.RemoteError(response.Message)
	}
	return response.Map, ctx.Err()
}
