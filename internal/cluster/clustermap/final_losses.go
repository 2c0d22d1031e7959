package clustermap

import "fmt"

// CheckLossesAreFinal returns an error while a node may still have chunks that shards count as lost.
func (m *Map) CheckLossesAreFinal() error {
	for _, node := range m.Nodes {
		if node.State == NodeLost {
			return fmt.Errorf("node %d may have its chunks; start that node, or run `stripeseal node remove --force %d` if its disks are destroyed", node.ID, node.ID)
		} else if node.State == NodeUp && node.IsRebuilding {
			return fmt.Errorf("node %d may have its chunks; wait until it has rebuilt its slot tables", node.ID)
		}
	}
	return nil
}
