package clustermap

// Fault is a defect of a node that still runs.
type Fault string

const (
	// FaultUnreachable means that the node's peers cannot fetch from it. It is NodeDown, and later NodeLost.
	FaultUnreachable Fault = "unreachable"
	// FaultFlapping means that the node keeps failing and returning. It may be NodeUp between its outages.
	FaultFlapping Fault = "flapping"
	// FaultSlow means that the node's processor, link or SSD is far slower than those of the others. It changes no NodeState.
	FaultSlow Fault = "slow"
)

// Demotion is the verdict of package health on one node. Its zero value means that the node is not demoted.
type Demotion struct {
	Fault Fault `json:"fault"`
	// Evidence describes the observations that led to the verdict.
	Evidence string `json:"evidence"`
}

// String returns the fault and its evidence.
func (d Demotion) String() string { return string(d.Fault) + ": " + d.Evidence }

// IsDemoted reports whether the node leads, and gets new replicas and chunks, only as a last resort.
func (n *Node) IsDemoted() bool { return n.Demotion.Fault != "" }

// IsSlow reports whether the node is demoted although it works, so that its data still counts.
func (n *Node) IsSlow() bool { return n.Demotion.Fault == FaultSlow }

// HasSlowChunks reports whether the node gets chunks, and its chunks are read, only as a last resort.
func (n *Node) HasSlowChunks() bool { return n.IsDemoted() || n.SlowDisk != "" }

// IsDemoted reports whether the map has a demoted node with id. It is false for a nil map.
func (m *Map) IsDemoted(id NodeID) bool {
	return m != nil && m.GetNode(id) != nil && m.GetNode(id).IsDemoted()
}

// IsInNormalService reports whether the node is up and not demoted. It is false for nil.
func (n *Node) IsInNormalService() bool { return n != nil && n.State == NodeUp && !n.IsDemoted() }
