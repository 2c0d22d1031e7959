package s3

import (
	"cmp"
	"net/url"
	"strconv"

	"stripeseal/internal/base/tile"
)

// A caller that sends a slide's requests to the node that leads it saves them a hop. See journal/decisions/leader-affinity.md.
const (
	// locateHeader has a percent-encoded key, or requestKeyValue.
	locateHeader    = "x-stripeseal-locate"
	requestKeyValue = "*"
	// leaderHeader has the node's ID and its S3 endpoint, or noLeaderValue.
	leaderHeader  = "X-Stripeseal-Leader"
	noLeaderValue = "0"
)

// setLeaderHint answers locateHeader. Its error is always nil, because a hint must fail no request.
func (r *request) setLeaderHint() error {
	if value, isAsked := r.Headers.Lookup(locateHeader); isAsked && r.bucket != "" {
		r.setHeader(leaderHeader, cmp.Or(r.describeLeader(value), noLeaderValue))
	}
	return nil
}

// describeLeader returns "" unless the preferred leader for the value of locateHeader is in normal service.
func (r *request) describeLeader(value string) string {
	key, err := url.PathUnescape(value)
	if value == requestKeyValue {
		key = r.key
	}
	clusterMap := r.server.credentials.maps.GetMap()
	if err != nil || key == "" || len(clusterMap.Shards) == 0 {
		return ""
	}
	leader := clusterMap.GetNode(clusterMap.FindShard(tile.NewRoutingKey(r.bucket, key)).Nodes[0])
	if !leader.IsInNormalService() || leader.IsDraining {
		return ""
	}
	id := strconv.Itoa(int(leader.ID))
	if r.isSignedByURL() || leader.S3Endpoint == "" {
		return id // A viewer does not learn the addresses of the nodes.
	}
	return id + ", " + leader.S3Endpoint
}
