package s3

import (
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

func TestLeaderHint(t *testing.T) {
	const key, otherKey, target, expected = "a slide/17/0.jpeg", "b/0", "/tiles/a%20slide/17/0.jpeg", "2, https://second:7401"
	gateway := startGateway(t, Config{})
	setLeaderState := func(state clustermap.NodeState) {
		changed := *gateway.store.GetMap()
		changed.Nodes = []clustermap.Node{{ID: 1, State: clustermap.NodeUp}, {ID: 2, State: state, S3Endpoint: "https://second:7401"}}
		start, end := tile.NewRoutingKey("tiles", key), tile.NewRoutingKey("tiles", key+"0")
		changed.Shards = []clustermap.Shard{
			{ID: 1, Range: tile.Range{End: start}, Nodes: []clustermap.NodeID{1}},
			{ID: 2, Range: tile.Range{Start: start, End: end}, Nodes: []clustermap.NodeID{2, 1}},
			{ID: 3, Range: tile.Range{Start: end}, Nodes: []clustermap.NodeID{1}},
		}
		gateway.store.clusterMap.Store(&changed)
	}
	checkHint := func(name string, response testResponse, expected string) {
		t.Helper()
		checkEqual(t, "leader of "+name, response.header.Get(leaderHeader), expected)
	}
	setLeaderState(clustermap.NodeUp)
	checkHint("a put", gateway.checkRequest("200", adminKey, "PUT", target, "content", locateHeader+": *"), expected)
	checkHint("a get", gateway.checkRequest("200", adminKey, "GET", target, "", locateHeader+": *"), expected)
	checkHint("a batch", gateway.checkRequest("200", adminKey, "POST", "/tiles?archive=tar", `["`+key+`"]`, locateHeader+": a%20slide/17/0.jpeg"), expected)
	checkHint("another key", gateway.checkRequest("200", adminKey, "GET", target, "", locateHeader+": "+otherKey), "1")
	checkHint("a malformed key", gateway.checkRequest("200", adminKey, "GET", target, "", locateHeader+": %"), noLeaderValue)
	checkHint("a request without the header", gateway.checkRequest("200", adminKey, "GET", target, ""), "")
	checkHint("an unsigned request", gateway.checkRequest("403 AccessDenied", "", "GET", target, "", locateHeader+": *"), "")
	checkHint("a presigned URL", gateway.checkRequest("404 NoSuchKey", "", "GET", gateway.presignVersion4(adminKey, "GET", "/tiles/"+otherKey), "", locateHeader+": a%20slide/17/0.jpeg"), "2")
	setLeaderState(clustermap.NodeDown)
	checkHint("a slide whose leader is down", gateway.checkRequest("200", adminKey, "GET", target, "", locateHeader+": *"), noLeaderValue)
}
