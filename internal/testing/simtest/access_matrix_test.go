package simtest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// methodRule is a request of a public method, and the credentials that may send it.
type methodRule struct {
	method rpc.Method
	// request is a shardRequest, or else is sent as JSON.
	request any
	// verbs has alternatives, separated by spaces.
	verbs string
	// narrowestScope is the last index in matrixScopes that suffices.
	narrowestScope int
}

type shardRequest interface{ Encode() [][]byte }

// relayedRead is the request of rpc.MethodRelay.
type relayedRead struct{ *protocol.ReadRequest }

func (r relayedRead) Encode() [][]byte {
	return append([][]byte{wire.AppendUvarint(nil, uint64(rpc.MethodRead))}, r.ReadRequest.Encode()...)
}

// The indexes of matrixScopes.
const (
	clusterScope = iota
	bucketScope
	nameScope
	_
	anyScope
)

const anyVerb = "read list write create delete admin monitor audit"

var matrixScopes = []clustermap.Credential{{}, {Bucket: "slides"}, {Bucket: "slides", Prefix: "study-10"}, {Bucket: "slides", Prefix: "study-1"}, {Bucket: "other"}}

// listMethodRules has numbers for the methods that their packages do not export. The simulation has no
// TLS, and so lacks the two methods that renew certificates.
func listMethodRules() []methodRule {
	const bucket, prefix, key = "slides", "study-10/", "study-10/k"
	put := &protocol.WriteRequest{Bucket: bucket, Mutations: []protocol.Mutation{{Kind: protocol.MutationPut, Key: key}}}
	read, selection := &protocol.ReadRequest{Bucket: bucket, Keys: []string{key}}, protocol.Selection{LocalityPrefix: prefix, Prefix: prefix}
	var changes protocol.CBORMessage[protocol.ReadChangesRequest]
	var slides protocol.CBORMessage[protocol.DescribeSlidesRequest]
	changes.Value.Filter = protocol.ChangeFilter{Bucket: bucket, Prefix: prefix}
	slides.Value.Filter = changes.Value.Filter
	return []methodRule{
		{rpc.MethodReadChanges, &changes, "list", nameScope},
		{rpc.MethodDescribeSlides, &slides, "list", nameScope},
		{rpc.MethodPing, nil, anyVerb, anyScope},
		{rpc.MethodGetMap, nil, anyVerb, anyScope},
		{rpc.MethodWrite, put, "write create", nameScope},
		{rpc.MethodWrite, &protocol.WriteRequest{Bucket: bucket, Mutations: []protocol.Mutation{{Kind: protocol.MutationDelete, Key: key}}}, "delete", nameScope},
		{rpc.MethodWriteDirect, put, "write create", nameScope},
		{rpc.MethodRead, read, "read", nameScope},
		{rpc.MethodRelay, relayedRead{read}, "read", nameScope},
		{rpc.MethodRelayBulk, relayedRead{read}, "read", nameScope},
		{rpc.MethodScan, &protocol.ScanRequest{Bucket: bucket, Limit: 1, Selections: []protocol.Selection{selection}}, "list", nameScope},
		{rpc.MethodScanCatalog, &protocol.CatalogRequest{Bucket: bucket, Prefix: prefix, Limit: 1}, "list delete", nameScope},
		{rpc.MethodScanCatalog, &protocol.CatalogRequest{Bucket: bucket, Prefix: prefix, Limit: 1, IsForDelete: true}, "delete", nameScope},
		{rpc.MethodDeletePrefix, &protocol.DeletePrefixRequest{Bucket: bucket, Selection: selection}, "delete", nameScope},
		{rpc.MethodDeleteLocalities, &protocol.DeleteLocalitiesRequest{Bucket: bucket, Prefix: prefix, LocalityPrefixes: []string{prefix}}, "delete", nameScope},
		{rpc.MethodFencePrefix, &protocol.FencePrefixRequest{Bucket: bucket, Prefix: prefix}, "delete", nameScope},
		{rpc.MethodRestore, &protocol.RestoreRequest{RestoreArguments: protocol.RestoreArguments{Slice: protocol.SelectionSlice{Bucket: bucket, Prefix: "study-10"}}}, "admin", nameScope},
		{rpc.MethodRestore, &protocol.RestoreRequest{RestoreArguments: protocol.RestoreArguments{Slice: protocol.SelectionSlice{Bucket: bucket, Prefix: "study-10", IsPartial: true}}}, "admin", bucketScope},
		{rpc.MethodListRetained, &protocol.SelectionSlice{Bucket: bucket, Prefix: prefix}, "admin", nameScope},
		{rpc.MethodFindManifest, &protocol.ManifestRequest{Bucket: bucket, Key: key, UploadID: strings.Repeat("0", 32)}, "list write create admin", nameScope},
		{rpc.MethodFindDirectory, &protocol.CatalogRequest{Bucket: bucket, Prefix: prefix}, "admin", nameScope},
		{rpc.MethodPurge, &protocol.PurgeRequest{Bucket: bucket, Prefixes: []string{prefix}}, "admin", nameScope},
		{rpc.MethodPurge, &protocol.PurgeRequest{Bucket: bucket, Prefixes: []string{prefix, "other/"}}, "admin", bucketScope},
		{rpc.MethodCheckPurge, &protocol.PurgeRequest{Bucket: bucket, Prefixes: []string{prefix}}, "admin", nameScope},
		{rpc.MethodLogPurge, protocol.PurgeReceipt{Bucket: bucket, Prefix: prefix}, "admin", nameScope},
		{rpc.MethodListLegalHolds, protocol.ListLegalHoldsRequest{Bucket: bucket, Prefix: []byte(prefix)}, "admin", nameScope},
		{rpc.MethodListLegalHolds, protocol.ListLegalHoldsRequest{Bucket: bucket, Prefix: []byte(prefix), IsForDelete: true}, "admin delete", nameScope},
		{rpc.MethodUpdateFollower, newFollowerRequest(bucket, 1, 1), "", bucketScope}, // It needs both write and import.
		{rpc.MethodFenceBucket, &protocol.FenceBucketRequest{Bucket: bucket}, "admin", bucketScope},
		{rpc.MethodFenceLegalHolds, &protocol.FenceBucketRequest{Bucket: bucket}, "admin", bucketScope},
		{rpc.MethodChangeBucket, protocol.BucketRequest{Action: protocol.BucketCreate, Name: bucket}, "admin", bucketScope},
		{100 | rpc.Public, control.AdminRequest{Action: control.ListCredentials}, "admin", clusterScope}, // methodAdminister
		{101 | rpc.Public, nil, "admin", clusterScope},                                                   // methodRecordCounters
		{112 | rpc.Public, nil, "admin", clusterScope},                                                   // MethodGetReport
		{118 | rpc.Public, nil, "admin", clusterScope},                                                   // methodReplace
		{120 | rpc.Public, nil, "admin audit", clusterScope},                                             // methodFlush
		{122 | rpc.Public, nil, "admin", clusterScope},                                                   // methodSumUsage
		{124 | rpc.Public, nil, "admin", clusterScope},                                                   // MethodEstimateRebalance
		{173 | rpc.Public, nil, "admin", clusterScope},                                                   // methodPlan
		{174 | rpc.Public, nil, "admin", clusterScope},                                                   // rpc.MethodExecuteRecovery
		{175 | rpc.Public, nil, "admin", clusterScope},                                                   // methodMarkReported
		{rpc.MethodAbortLostUpload, nil, "admin", clusterScope},
		{rpc.MethodSalvageTiles, nil, "admin", clusterScope},
		{176 | rpc.Public, nil, "admin", anyScope}, // methodListUnreadable, which lists only the scope
		{rpc.MethodProbeCoordinator, nil, "admin", clusterScope},
	}
}

// isDeniedBy reports whether the node at address denies the request.
func (m methodRule) isDeniedBy(r *trial, caller rpc.Transport, address string) bool {
	if request, isForShard := m.request.(shardRequest); isForShard {
		const shardID = 1
		response, err := caller.Call(background, address, m.method, time.Minute, append([][]byte{{shardID}}, request.Encode()...)...)
		r.Require(err)
		return protocol.ReadHeader(wire.NewReader(response)).Status == protocol.StatusDenied
	}
	response, err := rpc.CallJSON[struct{ Status protocol.Status }](background, caller, address, m.method, time.Minute, m.request)
	return response.Status == protocol.StatusDenied || strings.Contains(fmt.Sprint(err), "access denied")
}

func TestMethodsAgainstEveryVerbAndScope(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		r.checkMethodRulesComplete()
		r.checkMethodRules()
	})
}

func (r *trial) checkMethodRulesComplete() {
	t, rules, addresses := r.T, listMethodRules(), r.GetAddresses()
	for number := range rpc.Method(1024) {
		for _, method := range []rpc.Method{number, number | rpc.Bulk, number | rpc.Public, number | rpc.Public | rpc.Bulk} {
			switch _, err := r.Admin.Call(background, addresses[0], method, time.Minute); {
			case method&rpc.Public == 0 && !errors.Is(err, rpc.ErrDenied):
				t.Errorf("the nodes' method %d returned %v to a client, expected ErrDenied", number, err)
			case method&rpc.Public != 0 && errors.Is(err, rpc.ErrNotSent) == slices.ContainsFunc(rules, func(rule methodRule) bool { return rule.method == method }):
				t.Errorf("the public method %d returned %v; it must have both a handler and an entry in listMethodRules, or neither", number, err)
			}
		}
	}
}

func (r *trial) checkMethodRules() {
	t, rules, addresses := r.T, listMethodRules(), r.GetAddresses()
	for verb := range strings.FieldsSeq(anyVerb) {
		for scopeIndex, credential := range matrixScopes {
			credential.Verbs = []clustermap.Verb{clustermap.Verb(verb)}
			name := fmt.Sprint(verb, scopeIndex)
			r.dialWithScope(name, credential.Bucket, credential.Prefix, credential.Verbs...)
			caller := r.Network.Attach(r.Main, name+":2", name)
			for _, rule := range rules {
				isDenied := slices.ContainsFunc(addresses, func(address string) bool { return rule.isDeniedBy(r, caller, address) })
				if isPermitted := slices.Contains(strings.Fields(rule.verbs), verb) && scopeIndex <= rule.narrowestScope; isDenied == isPermitted {
					t.Errorf("method %d with %+v by %+v: denied = %v", rule.method&^(rpc.Public|rpc.Bulk), rule.request, credential, isDenied)
				}
			}
		}
	}
}
