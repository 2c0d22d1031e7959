package control

import (
	"maps"
	"reflect"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// This file records the acts of followers, and what a failover makes of them.

// standbyDetail describes a protocol.Standby without its secret keys.
type standbyDetail struct {
	AccessKeys []string                   `json:"access_keys,omitempty"`
	Settings   clustermap.StandbySettings `json:"settings,omitzero"`
}

func describeStandby(current *state, bucket string) standbyDetail {
	return standbyDetail{slices.Sorted(maps.Keys(current.access.Standby[bucket])), current.Buckets[bucket].Backup.Standby}
}

// describeFailover returns what request has put in force between two states.
func describeFailover(before, after *state, request AdminRequest) standbyDetail {
	detail := describeStandby(before, request.Bucket)
	detail.AccessKeys = slices.DeleteFunc(detail.AccessKeys, func(accessKey string) bool { return before.hasCredential(accessKey) || !after.hasCredential(accessKey) })
	if !request.AppliesSettings {
		detail.Settings = clustermap.StandbySettings{}
	}
	return detail
}

// auditFollowerRequest is handleFollowerRequest with a record of each claim, denial and change of the standby.
func (a *Agent) auditFollowerRequest(sender rpc.Sender, request protocol.FollowerRequest) (protocol.MapResponse, error) {
	follower := &request.Follower
	before := describeStandby(a.state.Load(), follower.Bucket)
	response := a.handleFollowerRequest(sender.AccessKey, request)
	event := audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: "follow", Outcome: audit.OutcomeOK, Bucket: follower.Bucket}
	if response.Status != protocol.StatusOK {
		event.Outcome = ClassifyAct(&protocol.Error{Status: response.Status})
	} else if response.Outcome != protocol.OutcomeOK {
		event.Outcome = audit.OutcomeFailed
	}
	if request.Standby != nil {
		event.Action = "store_standby"
	}
	switch after := describeStandby(a.state.Load(), follower.Bucket); {
	case event.Outcome == audit.OutcomeDenied, event.Outcome == audit.OutcomeFailed && request.IsClaim:
		a.config.Audit.AddAct(event, nil)
	case request.IsClaim:
		event.Slide, event.IsPrefix = follower.Prefix, follower.Prefix != ""
		a.config.Audit.AddAct(event, map[string]int{"partition": follower.Partition, "partition_count": follower.PartitionCount})
	case request.Standby == nil:
	case event.Outcome == audit.OutcomeUnknown:
		a.config.Audit.AddAct(event, standbyDetail{slices.Sorted(maps.Keys(request.Standby.Credentials)), request.Standby.Settings})
	case !reflect.DeepEqual(before, after):
		a.config.Audit.AddAct(event, after)
	}
	return response, nil
}
