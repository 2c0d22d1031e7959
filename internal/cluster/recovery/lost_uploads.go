package recovery

import (
	"context"
	"fmt"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/object"
	"stripeseal/internal/transport/rpc"
)

// An open upload with a lost part can never be completed, and keeps the health unavailable until it expires. So a
// recovery aborts it, unless a node or a disk that is out of service may still have that part.

// abortLostUploads aborts those of listed that are still unreadable while every disk is in service.
func (c *Command) abortLostUploads(ctx context.Context, coordinator string, listed []upload) error {
	if len(listed) == 0 || !c.areAllDisksInService(ctx) {
		return nil
	}
	var lost []upload
	err := c.visitTilesAndUploads(ctx, func(string, string, bool) {}, func(open upload) { lost = append(lost, open) })
	if err != nil || !c.areAllDisksInService(ctx) {
		return err
	}
	for _, open := range lost {
		if !slices.Contains(listed, open) {
			continue
		}
		if _, err := rpc.CallJSON[struct{}](ctx, c.Transport, coordinator, rpc.MethodAbortLostUpload, executionTimeout, open); err != nil {
			return err
		}
		const format = "The upload %s to %q in bucket %s is now aborted, because no disk has its parts.\n"
		if _, err := fmt.Fprintf(c.Output, format, open.ID, open.Key, open.Bucket); err != nil {
			return err
		}
	}
	return nil
}

func (c *Command) areAllDisksInService(ctx context.Context) bool {
	nodes := status.Collect(ctx, c.Scheduler, c.Transport, c.Addresses).Nodes
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node status.Node) bool {
		hasFailedDevice := slices.ContainsFunc(node.Devices, func(drive status.Device) bool { return drive.Failure != "" })
		isInService := node.State == clustermap.NodeUp && node.IsReachable && !node.IsRebuilding && !hasFailedDevice
		return node.State != clustermap.NodeRemoved && !isInService
	})
}

func (s *Service) handleAbort(_ string, lost upload) (struct{}, error) {
	return struct{}{}, s.Objects.CloseUpload(context.Background(), object.Upload(lost))
}
