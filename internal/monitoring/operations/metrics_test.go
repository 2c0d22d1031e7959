package operations

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
)

func TestEachConditionOfANodeSetsItsMetric(t *testing.T) {
	for expected, node := range map[string]status.Node{
		"ssd_low":          {SSDFill: status.SSDFull},
		"file_system_full": {Node: clustermap.Node{State: clustermap.NodeUp, IsFileSystemFull: true}},
		"demoted":          {Node: clustermap.Node{Demotion: clustermap.Demotion{Fault: clustermap.FaultFlapping}}},
	} {
		registry, current := prometheus.NewRegistry(), &status.Status{Nodes: []status.Node{node}}
		registry.MustRegister(collectorFunc(func(output metricWriter) { collectClusterMetrics(output, current) }))
		families, err := registry.Gather()
		var names []string
		for _, family := range families {
			name, isCondition := strings.CutPrefix(family.GetName(), "stripeseal_cluster_node_")
			if isCondition && family.GetMetric()[0].GetGauge().GetValue() == 1 {
				names = append(names, name)
			}
		}
		if err != nil || !slices.Equal(names, []string{expected}) {
			t.Errorf("the metrics %v are set, with error %v, expected %s", names, err, expected)
		}
	}
}
