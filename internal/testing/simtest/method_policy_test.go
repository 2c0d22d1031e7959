package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// TestMethodsAgainstEveryVerbAndScope checks that listMethodRules has every public method.
func TestMethodsFollowTheirPolicies(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		r.checkDenialsAreAudited()
		r.checkQuotaClasses()
	})
}

// checkDenialsAreAudited requires a record of each rule's denial, which for a method's first rule has the action of its policy.
func (r *trial) checkDenialsAreAudited() {
	isChecked := map[rpc.Method]bool{}
	for index, rule := range listMethodRules() {
		name, number := fmt.Sprint("denied", index), rule.method&^(rpc.Public|rpc.Bulk)
		r.dialWithScope(name, "other", "", clustermap.VerbRead)
		caller := r.Network.Attach(r.Main, name+":2", name)
		isDenied := slices.ContainsFunc(r.GetAddresses(), func(address string) bool { return rule.isDeniedBy(r, caller, address) })
		policy, isComplete := rpc.GetPolicy(rule.method)
		if !isComplete || isDenied == (policy.AuditAction == rpc.NeverDenied) {
			r.T.Errorf("method %d has the policy %+v, and denies another bucket's reader: %t", number, policy, isDenied)
		}
		filter := auditlog.Filter{Credential: name, Outcomes: []audit.Outcome{audit.OutcomeDenied}}
		if !isChecked[rule.method] {
			isChecked[rule.method], filter.Actions = true, []audit.Action{audit.Action(policy.AuditAction)}
		}
		if count, _ := r.countAudited(filter); isDenied && count == 0 {
			r.T.Errorf("the denial of method %d has no audit record with the actions %q", number, filter.Actions)
		}
	}
}

// checkQuotaClasses sends the first request of each of a shard's methods to a bucket that has reached its quota.
func (r *trial) checkQuotaClasses() {
	r.putAuditedSlide("study-20", 1)
	r.Require(r.setTileQuota(background, 1))
	r.Sleep(maxQuotaDelay)
	isChecked := map[rpc.Method]bool{}
	for _, rule := range listMethodRules() {
		request, isForShard := rule.request.(shardRequest)
		if !isForShard || isChecked[rule.method] {
			continue
		}
		isChecked[rule.method] = true
		isRefused := slices.ContainsFunc(r.GetAddresses(), func(address string) bool {
			const shardID = 1
			response, err := r.Admin.Call(background, address, rule.method, time.Minute, append([][]byte{{shardID}}, request.Encode()...)...)
			r.Require(err)
			return protocol.ReadHeader(wire.NewReader(response)).Status == protocol.StatusDenied
		})
		if policy, _ := rpc.GetPolicy(rule.method); isRefused != (policy.Quota == rpc.QuotaChecked) {
			r.T.Errorf("method %d has the policy %+v, and is refused above the quota: %t", rule.method&^(rpc.Public|rpc.Bulk), policy, isRefused)
		}
	}
}
