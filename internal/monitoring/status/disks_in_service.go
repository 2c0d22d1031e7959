package status

import (
	"errors"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
)

// CheckDisksInService returns an error unless every disk of the nodes that are up is in service. A shard counts the chunks of any other as lost.
func (s *Status) CheckDisksInService() error {
	if len(s.Nodes) == 0 {
		return errors.New("no node has answered the request for the status of the disks")
	}
	for _, node := range s.Nodes {
		if node.State == clustermap.NodeUp && !node.IsReachable {
			return fmt.Errorf("node %d does not report its disks, which may have the missing chunks; run the command again", node.ID)
		}
		for _, disk := range node.Devices {
			if disk.Failure != "" {
				return fmt.Errorf("disk %s of node %d is out of service, and may have the missing chunks; bring it back, "+
					"or take it out of the configuration if it is destroyed", disk.Path, node.ID)
			}
		}
	}
	return nil
}
