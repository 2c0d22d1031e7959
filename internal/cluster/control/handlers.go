package control

import (
	"context"
	"errors"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// ErrNotAdmin is the error of AuthorizeAdmin.
var ErrNotAdmin = errors.New("access denied: the credential lacks the admin verb for this request")

func (a *Agent) addHandlers() {
	server := a.config.Server
	rpc.HandleJSON(server, rpc.MethodCallControlLeader, a.handleLeaderRequest)
	rpc.HandleJSON(server, rpc.MethodPushDelta, a.handlePush)
	rpc.HandleJSON(server, rpc.MethodQueryMap, a.handleMapQuery)
	rpc.HandleJSON(server, rpc.MethodNotifyRevoked, a.handleRevokedIncarnationNotice)
	rpc.HandleJSON(server, rpc.MethodAnnounce, a.handleAnnouncement)
	server = a.config.ClientServer
	rpc.HandleJSONFrom(server, rpc.MethodAdminister, a.auditAdminRequest)
	rpc.HandleJSONFrom(server, rpc.MethodRecordCounters, AuditDenials(a.config.Audit, audit.ActionReadStatus, a.handleCounters))
	rpc.HandleJSON(server, rpc.MethodGetMap, a.handleGetMap)
	rpc.HandleJSONFrom(server, rpc.MethodUpdateFollower, a.auditFollowerRequest)
	rpc.HandleJSONFrom(server, rpc.MethodListLegalHolds, a.auditLegalHoldListing)
	rpc.HandleJSONFrom(server, rpc.MethodChangeBucket, a.auditBucketRequest)
}

// AuthorizeAdmin returns an error unless the caller is a node or has the admin verb on bucket. An
// empty bucket means the whole cluster.
func (a *Agent) AuthorizeAdmin(accessKey, bucket string) error {
	if credential := a.GetMap().Credentials[accessKey]; accessKey != "" && !credential.Allows(clustermap.VerbAdmin, bucket, "") {
		return ErrNotAdmin
	}
	return nil
}

// UpdateCredentials returns nil once the map has every revocation that is older than the lease time. It must precede the
// authorization of a request that the node passes on under its own identity. It asks the leader, who may renew no lease.
func (a *Agent) UpdateCredentials(accessKey string) error {
	if accessKey == "" || a.HasCurrentCredentials() {
		return nil
	}
	if _, failure := a.callLeader(leaderRequest{}, changeTimeout); failure != nil {
		return protocol.NewError(protocol.StatusUnavailable, "%s: %s", clustermap.StaleCredentialsMessage, failure.Message)
	}
	return nil
}

func (a *Agent) handleLeaderRequest(_ string, request leaderRequest) (leaderResponse, error) {
	if err := checkFormat(request.Format); err != nil {
		return leaderResponse{}, err
	}
	if request.ClusterID != "" && request.ClusterID != a.identity.ClusterID {
		return leaderResponse{}, fmt.Errorf("the request is for cluster %s, but this node belongs to cluster %s", request.ClusterID, a.identity.ClusterID)
	}
	if request.isFromVersion1() {
		return leaderResponse{Delta: a.state.Load().getLockoutDelta(&request)}, nil
	}
	if current := a.getLeader(); current != nil && !isLaterGeneration(request.KnownVersion, current.term) {
		return current.handleRequest(&request), nil
	}
	response := leaderResponse{Status: protocol.StatusNotLeader, LeaderAddress: a.client.getLeaderAddress()}
	if member := a.group.Load(); member != nil {
		if node := a.GetMap().GetNode(member.replica.GetStatus().Leader); node != nil {
			response.LeaderAddress = node.Address
			if node.Address == request.UnreachableAddress && a.client.pinger.WaitForPing(node) {
				return a.relayRequest(request), nil
			}
		}
	}
	return response, nil
}

// relayRequest passes a request to the leader that its sender cannot reach.
func (a *Agent) relayRequest(request leaderRequest) leaderResponse {
	address := request.UnreachableAddress
	request.UnreachableAddress = ""
	response, err := rpc.CallJSON[leaderResponse](context.Background(), a.config.Transport, address, rpc.MethodCallControlLeader, changeTimeout, request)
	if err != nil {
		return leaderResponse{Status: protocol.ClassifyCallError(err), Message: address + ": " + err.Error()}
	}
	if response.Status == protocol.StatusOK {
		response.LeaderAddress = address
	}
	return response
}

func (a *Agent) handlePush(_ string, changes *delta) (uint64, error) {
	err := a.install(changes)
	if errors.Is(err, errDeltaGap) {
		a.SendHeartbeat()
	} else if err != nil {
		return 0, err
	}
	return a.GetMap().Version, nil
}

func (a *Agent) handleGetMap(accessKey string, request protocol.GetMapRequest) (response protocol.MapResponse, _ error) {
	if request.RenewedBucket != "" && a.AuthorizeAdmin(accessKey, request.RenewedBucket) == nil {
		if _, failure := a.callLeader(leaderRequest{RenewedBucket: request.RenewedBucket}, refreshTimeout); failure != nil {
			response.Status, response.Message = protocol.StatusUnavailable, failure.Message
		}
	}
	if request.IsLinearizable {
		if _, err := a.RefreshMap(context.Background()); err != nil {
			response.Status, response.Message = protocol.StatusUnavailable, err.Error()
		}
	}
	if _, exists := a.GetMap().Credentials[accessKey]; accessKey != "" && !exists {
		return protocol.MapResponse{Status: protocol.StatusDenied, Message: "the credential has been revoked"}, nil
	}
	if response.Status == protocol.StatusOK && a.GetMap().Version > request.KnownVersion {
		response = a.state.Load().describeMap(request)
		a.restrictBuckets(response.Map, accessKey)
	}
	return response, nil
}

// restrictBuckets removes from a response's map what a client may not see.
func (a *Agent) restrictBuckets(public *clustermap.Map, accessKey string) {
	if accessKey != "" {
		credential := a.GetMap().Credentials[accessKey]
		public.RestrictBuckets(credential)
		public.RestrictBoundaries(credential)
	}
}

func (a *Agent) handleBucketRequest(accessKey string, request protocol.BucketRequest) (response protocol.MapResponse) {
	for index := range request.LegalHolds {
		request.LegalHolds[index].SetBy = accessKey
	}
	if err := a.UpdateCredentials(accessKey); err != nil {
		response.Status, response.Message = protocol.StatusUnavailable, err.Error()
	} else if err := a.AuthorizeAdmin(accessKey, request.Name); err != nil {
		response.Status, response.Message = protocol.StatusDenied, err.Error()
	} else if result, failure := a.callLeader(leaderRequest{Bucket: &request}, changeTimeout); failure != nil {
		response.Status, response.Message = failure.Status, failure.Message
	} else {
		response.Outcome, response.IsVersionStale, response.IsPossibleCopy = result.Outcome, result.IsVersionStale, result.IsPossibleCopy
		response.Map, _ = a.GetPublicMap()
		if request.OmitsOtherBuckets {
			response.Map.Buckets = selectBucket(response.Map.Buckets, request.Name)
		}
		a.restrictBuckets(response.Map, accessKey)
	}
	return response
}

func (a *Agent) handleAdminRequest(accessKey string, request AdminRequest) (AdminResponse, error) {
	if err := a.UpdateCredentials(accessKey); err != nil {
		return AdminResponse{}, err
	}
	if err := a.AuthorizeAdmin(accessKey, ""); err != nil {
		return AdminResponse{}, err
	}
	if accessKey != "" {
		if err := a.checkLockedRemoval(&request); err != nil {
			return AdminResponse{}, err
		}
	}
	switch result, failure := a.callLeader(leaderRequest{Admin: &request, HasNodeSecret: accessKey == ""}, changeTimeout); {
	case failure != nil && failure.Status == protocol.StatusInterrupted:
		return AdminResponse{}, fmt.Errorf("the outcome is unknown: %w", failure)
	case failure != nil && failure.Status == protocol.StatusInvalid && request.Action == RevokeCredential:
		return AdminResponse{}, a.describeRefusedRevocation(request.AccessKey, failure)
	case failure != nil:
		return AdminResponse{}, failure
	case result.IsVersionStale && a.GetMap().Version-request.ExpectedVersion > protocol.RememberedChangeCount:
		return AdminResponse{}, errors.New("the outcome is unknown: the control group has no record of the request")
	case result.IsVersionStale:
		return AdminResponse{}, errConcurrentChange
	case request.Action == RevokeCredential:
		if err := a.confirmRevocation(a.state.Load().access.Version); err != nil {
			return AdminResponse{}, err
		}
	}
	response := AdminResponse{Credentials: map[string]clustermap.Credential{}}
	for key, credential := range a.GetMap().Credentials {
		credential.SecretKey = ""
		response.Credentials[key] = credential
	}
	return response, nil
}

func (a *Agent) handleCounters(accessKey string, request countersRequest) ([]CounterRecord, error) {
	if err := a.AuthorizeWithLease(accessKey, ""); err != nil {
		return nil, err
	}
	if len(request.Counters) > 0 {
		if response, failure := a.callLeader(leaderRequest{Counters: request.Counters}, refreshTimeout); failure == nil {
			return response.Counters, nil
		}
	}
	if member := a.group.Load(); member != nil {
		return member.getCounters(), nil
	}
	return nil, errors.New("this node is not a member of the control group")
}
