package shard

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/jobs"
)

// Report is a leader's summary of its shard.
type Report = jobs.Report

// PlacementReport is a part of a Report.
type PlacementReport = jobs.PlacementReport

// GetReports returns a Report for each shard that this node leads. PlacementReport.StopMargin is
// that without the nodes stopped.
func (s *Service) GetReports(stopped ...clustermap.NodeID) []Report {
	clusterMap := s.Maps.GetMap()
	if clusterMap == nil {
		return nil
	}
	var reports []Report
	analyzer := jobs.NewPlacementAnalyzer(clusterMap.Nodes, stopped)
	for _, current := range s.listLeaders() {
		if !current.term.State.IsImporting() {
			reports = append(reports, current.jobs.BuildReport(clusterMap, analyzer))
		}
	}
	return reports
}
