package transfer

import (
	"strings"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

// A site gets its credentials from a failover, and one of them is revoked there while no follower runs.
func testRebuiltSiteKeepsARevocation(p *sitePair) {
	const leakedKey, validKey, followerKey = "LEAKEDATTHEREBUILT00", "VALIDATTHEREBUILT000", "FOLLOWEROFREBUILT000"
	old, rebuilt := p.main, p.backup
	credential := clustermap.Credential{SecretKey: strings.Repeat("s", 16), Verbs: []clustermap.Verb{clustermap.VerbRead}, Bucket: p.bucket}
	for _, accessKey := range []string{leakedKey, validKey} {
		old.administer(p.t, control.AdminRequest{Action: control.CreateCredential, AccessKey: accessKey, Credential: credential})
	}
	credential.Verbs = []clustermap.Verb{clustermap.VerbRead, clustermap.VerbList, clustermap.VerbBackup, clustermap.VerbSecrets}
	requireNoError(p.t, rebuilt.store.CreateBucket(p.t.Context(), p.bucket))
	for _, source := range []site{old, rebuilt} {
		source.administer(p.t, control.AdminRequest{Action: control.CreateCredential, AccessKey: followerKey, Credential: credential})
	}
	failOver := func(pair *sitePair) string {
		pair.copyOnce(func(job *Follow) {
			job.Copies, job.Source = []Copy{CopyCredentials}, pair.openSource(followerKey, credential.SecretKey)
		})
		return pair.backup.runCommand(p.t, "backup", "failover", "--bucket", p.bucket)
	}
	revoke := func(accessKey string) {
		rebuilt.administer(p.t, control.AdminRequest{Action: control.RevokeCredential, AccessKey: accessKey})
	}
	failOver(p)
	revoke(leakedKey)
	// The other site still has that credential, and now serves the clients.
	failOver(openSitePair(p.t, rebuilt, old, p.bucket))
	revoke(validKey)
	p.resetBackup()
	if output := failOver(p); strings.Contains(output, leakedKey) || !strings.Contains(output, validKey) {
		p.t.Fatalf("the failover printed %q, expected only the credential whose revocation has ended a failback", output)
	}
}
