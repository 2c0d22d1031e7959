package simtest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

func (r *trial) dialWithScope(name, bucket, prefix string, verbs ...clustermap.Verb) *client.Client {
	r.T.Helper()
	credential := clustermap.Credential{SecretKey: simcluster.SecretKey, Verbs: verbs, Bucket: bucket, Prefix: prefix}
	r.Require(getError(r.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: name, Credential: credential})))
	scoped, err := client.DialTransport(background, r.Main, r.Network.Attach(r.Main, name+":1", name), client.Config{Addresses: r.GetAddresses()})
	r.Require(err)
	return scoped
}

func TestClientSeesOnlyBucketsAndRulesInScope(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const bucket = "oncology"
		admin := r.observer.client
		r.Require(admin.CreateBucket(background, bucket))
		r.Require(admin.SetBucketCORS(background, bucket, "cors"))
		r.Require(admin.SetBucketLifecycle(background, bucket, []client.LifecycleRule{{Prefix: "study-1/", Age: day}, {Prefix: "study-10/", Age: day}, {Prefix: "s", Age: day}}))
		scanner := r.dialWithScope("SCANNER", bucket, "", clustermap.VerbWrite)
		for _, test := range []struct {
			caller   *client.Client
			expected string
		}{
			{r.dialWithScope("MONITOR", "", "", clustermap.VerbMonitor, clustermap.VerbAudit), ""},
			{scanner, "oncology "},
			{r.dialWithScope("STUDY", bucket, "study-1", clustermap.VerbAdmin), "oncology  study-1/ s"},
			{r.dialWithScope("OWNER", bucket, "", clustermap.VerbAdmin), "oncology cors study-1/ study-10/ s"},
		} {
			buckets, err := test.caller.ListBuckets(background)
			r.Require(err)
			var fields []string
			for _, listed := range buckets {
				fields = append(fields, listed.Name, listed.CORS)
				for _, rule := range listed.Lifecycle {
					fields = append(fields, rule.Prefix)
				}
			}
			if actual := strings.Join(fields, " "); actual != test.expected {
				r.Fatalf("ListBuckets has %q, expected %q", actual, test.expected)
			}
		}
		for _, name := range []string{simcluster.Bucket, "absent"} {
			requireErrors(r.Cluster, client.ErrDenied, map[string]error{
				"GetBucket": getError(scanner.GetBucket(background, name)), "Put": getError(scanner.Put(background, name, r.newTile("k", 100))),
			})
		}
	})
}

func TestAdminOfNamePurgesThatName(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2}, func(r *trial) {
		keys := []string{"study-10", "study-1", "study-1.dzi", "study-1/a", "study-1_files/a"}
		for _, key := range keys {
			_, _, err := uploadParts(background, r.observer.client, key, r.newObjectContent(1000))
			r.Require(err)
		}
		scoped := r.dialWithScope("STUDY", simcluster.Bucket, "study-1", clustermap.VerbAdmin, clustermap.VerbRead, clustermap.VerbDelete)
		r.Require(getError(scoped.PurgeName(background, simcluster.Bucket, "study-1.dzi")))
		r.Require(getError(scoped.PurgeName(background, simcluster.Bucket, "study-1")))
		page, err := r.observer.client.ListUploads(background, simcluster.Bucket, client.ListUploadsOptions{Limit: len(keys)})
		if err != nil || len(page.Uploads) != 1 || page.Uploads[0].Key != keys[0] {
			r.Fatalf("open uploads are %v with error %v, expected only that of %s", page.Uploads, err, keys[0])
		}
		requireErrors(r.Cluster, client.ErrDenied, map[string]error{"partial purge": getError(scoped.Purge(background, simcluster.Bucket, "study-1"))})
	})
}

func TestWriterWithoutReadCompletesSmallUpload(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2}, func(r *trial) {
		for _, verb := range []clustermap.Verb{clustermap.VerbWrite, clustermap.VerbCreate} {
			key, content := string(verb), r.newObjectContent(6000)
			writer := r.dialWithVerbs(key, verb)
			id, parts, err := uploadParts(background, writer, key, content)
			r.Require(err)
			r.Require(getError(writer.CompleteUpload(background, simcluster.Bucket, key, id, parts, client.Attributes{}, client.Condition{})))
			r.Sleep(5 * time.Second)
			r.requireObject(key, content)
		}
	})
}

func TestRefusedPurgeAndDeniedQueriesAreAudited(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		reader := r.dialWithVerbs("READER", clustermap.VerbRead)
		r.Require(r.observer.client.SetLegalHolds(background, simcluster.Bucket, newLegalHold("held/")))
		requireErrors(r.Cluster, client.ErrDenied, map[string]error{
			"Purge":            getError(reader.Purge(background, simcluster.Bucket, "study-1/")),
			"Purge under hold": getError(r.observer.client.Purge(background, simcluster.Bucket, "held/")),
			"CheckDeletable":   reader.CheckDeletable(background, client.LegalHold{Bucket: simcluster.Bucket, Prefix: "study-1/"}),
		})
		transport := r.Network.Attach(r.Main, "READER:2", "READER")
		_, _ = rpc.CallJSON[any](background, transport, r.Machines[0].Address, rpc.MethodPlanRecovery, time.Second, nil)
		status.Collect(background, r.Main, transport, r.GetAddresses())
		if _, err := auditlog.FlushCluster(background, r.Main, transport, r.GetAddresses()); !errors.Is(err, auditlog.ErrNotAuditor) {
			r.Fatalf("FlushCluster returned %v, expected ErrNotAuditor", err)
		}
		for _, filter := range []auditlog.Filter{
			{Credential: "READER", Slide: "study-1", Actions: []audit.Action{audit.ActionPurge}},
			{Slide: "held", Actions: []audit.Action{audit.ActionPurge}},
			{Credential: "READER", Slide: "study-1", Actions: []audit.Action{audit.ActionDelete}},
			{Credential: "READER", Actions: []audit.Action{audit.ActionRead}},
			{Credential: "READER", Actions: []audit.Action{audit.ActionRecover}},
			{Credential: "READER", Actions: []audit.Action{audit.ActionReadStatus}},
		} {
			filter.Outcomes = []audit.Outcome{audit.OutcomeDenied}
			if count, _ := r.countAudited(filter); count == 0 {
				r.Fatalf("the audit log has no record for %+v", filter)
			}
		}
	})
}

func TestUnknownOutcomeRecordsOnlyExistingAccessKey(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		// The leader receives the request, and its response is lost.
		leader := r.findControlLeader()
		sender := r.Machines[leader.Node.Identity.NodeID%5]
		r.Main.Go(func() {
			r.waitForStep(time.Second, func(step simcluster.Step) bool {
				return step.Machine == sender && step.Method == rpc.MethodCallControlLeader
			})
			for _, other := range r.Machines {
				r.Network.BlockLink(other.Address, sender.Address)
			}
		})
		request := control.AdminRequest{Action: control.RevokeCredential, AccessKey: simcluster.SecretKey, ExpectedVersion: sender.Node.Agent.GetMap().Version}
		r.Sleep(time.Microsecond)
		if _, err := control.Administer(background, r.Main, r.Admin, []string{sender.Address}, request); !strings.Contains(fmt.Sprint(err), "unknown") {
			r.Fatalf("the revocation returned %v, expected an unknown outcome", err)
		}
		r.Network.Heal()
		r.Sleep(5 * time.Second)
		filter := auditlog.Filter{Actions: []audit.Action{audit.Action(control.RevokeCredential)}}
		if count, _ := r.countAudited(filter); count != 1 {
			r.Fatalf("the audit log has %d revocations, expected 1", count)
		}
		r.Require(auditlog.Query(background, r.observer.client, filter, func(record *audit.Record) error {
			if strings.Contains(record.Detail, simcluster.SecretKey) {
				return fmt.Errorf("the record has the secret key: %s", record.Detail)
			}
			return nil
		}))
	})
}

func TestPurgeOfNameKeepsLongerNamesInAuditLog(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2, Configure: enableAudit}, func(r *trial) {
		r.putAuditedSlide("study-1/a", 1)
		r.putAuditedSlide("study-10/b", 1)
		r.Require(getError(r.observer.client.DeletePrefix(background, simcluster.Bucket, "study-1", time.Time{})))
		r.Require(getError(r.observer.client.PurgeName(background, simcluster.Bucket, "study-1")))
		isPurged := map[string]bool{}
		r.Require(auditlog.Query(background, r.observer.client, auditlog.Filter{Actions: []audit.Action{audit.ActionWrite}}, func(record *audit.Record) error {
			isPurged[record.Slide] = record.IsPurged()
			return nil
		}))
		if expected := "map[study-1:true study-10/b_files/:false]"; fmt.Sprint(isPurged) != expected {
			r.Fatalf("the written slides are %v, expected %s", isPurged, expected)
		}
	})
}
