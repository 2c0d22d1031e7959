package s3

import (
	"archive/tar"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/viewertoken"
	"stripeseal/internal/transport/protocol"
)

// emptyUploadStore supports multipart uploads, and has none.
type emptyUploadStore struct{ *fakeStore }

func (emptyUploadStore) CreateUpload(context.Context, string, string, client.Attributes) (string, error) {
	return "", client.ErrNoSuchUpload
}

func (emptyUploadStore) GetUpload(context.Context, string, string, string) (client.MultipartUpload, error) {
	return client.MultipartUpload{}, client.ErrNoSuchUpload
}

func (emptyUploadStore) AbortUpload(context.Context, string, string, string) error {
	return client.ErrNoSuchUpload
}

func (emptyUploadStore) ListUploads(context.Context, string, client.ListUploadsOptions) (client.UploadPage, error) {
	return client.UploadPage{}, nil
}

func (emptyUploadStore) FindLostTiles(context.Context, string, []client.Info) (map[string]bool, error) {
	return nil, nil
}

func (emptyUploadStore) ListSlideRanges(context.Context, string, []tile.SlideRange) (protocol.SlideRangePage, error) {
	return protocol.SlideRangePage{}, nil
}

func (emptyUploadStore) ListOrigins(context.Context, string, string) (protocol.OriginList, error) {
	return protocol.OriginList{}, nil
}

// accessRule is a request, and the credentials that may send it.
type accessRule struct {
	// line is the method and the target, with the parameters that Version 2 signs in order. unsigned is the others.
	line, unsigned, body string
	// verbs has alternatives, separated by spaces. One with a plus sign needs both verbs.
	verbs string
	// narrowestScope is the last index in matrixScopes that suffices.
	narrowestScope int
	permitsToken   bool
}

// The indexes of matrixScopes.
const (
	bucketScope = iota + 1
	nameScope
	otherNameScope
	otherBucketScope
)

var matrixScopes = []clustermap.Credential{{}, {Bucket: testBucket}, {Bucket: testBucket, Prefix: "study-10"}, {Bucket: testBucket, Prefix: "study-1"}, {Bucket: "other"}}

func listAccessRules(t *testing.T) []accessRule {
	const key, writers, anyVerb = "/tiles/study-10/k", "write create", "read list write create delete admin backup"
	return []accessRule{
		{"GET /tiles/study-10/?archive=tar", "", "", "read+list", nameScope, true},
		{"GET /tiles?archive=keys", "", "", "read+list", bucketScope, true},
		{"POST /tiles?archive=tar", "", `["study-10/k"]`, "read", nameScope, true},
		{"GET " + key, "", "", "read", nameScope, true},
		{"HEAD " + key, "", "", "read", nameScope, true},
		{"GET " + key + "?tagging", "", "", "read", nameScope, false},
		{"PUT " + key, "", "data", writers, nameScope, false},
		{"DELETE " + key, "", "", "delete", nameScope, false},
		{"POST " + key + "?uploads", "", "", writers, nameScope, false},
		{"PUT " + key + "?partNumber=1&uploadId=1", "", "data", writers, nameScope, false},
		{"POST " + key + "?uploadId=1", "", "", writers, nameScope, false},
		{"DELETE " + key + "?uploadId=1", "", "", writers, nameScope, false},
		{"GET " + key + "?uploadId=1", "", "", writers, nameScope, false},
		{"GET /tiles?uploads", "&prefix=study-10/", "", "list", nameScope, false},
		{"GET /tiles", "&prefix=study-10/", "", "list", nameScope, false},
		{"PUT /tiles/study-1?extract=tar", "", buildArchive(t, tar.Header{Name: "0/k"}), writers, nameScope, false},
		{"PUT /tiles?extract=tar", "", buildArchive(t, tar.Header{Name: "study-10/k"}), writers, nameScope, false},
		{"POST /tiles?delete", "", "<Delete><Object><Key>study-10/k</Key></Object></Delete>", "delete", nameScope, false},
		{"POST /tiles?issue-ticket=" + strings.Repeat("0", callIDLength), "", `["study-10/k"]`, writers + " delete", nameScope, false},
		{"POST /tiles?compare", "", `["study-10/k", "0"]`, writers, nameScope, false},
		{"POST /tiles?slide-states", "", `["study-10/"]`, writers + " list", nameScope, false},
		{"POST /tiles?ranges", "", string(wire.AppendCBOR(nil, []tile.SlideRange{{Prefix: "study-10/"}})), "list", nameScope, false},
		{"POST /tiles?fence-prefix=study-10/", "", "", writers + " delete", nameScope, false},
		{"GET /tiles?changes", "&prefix=study-10/", "", "list", nameScope, false},
		{"GET /tiles?origins", "&prefix=study-10/", "", "list", nameScope, false},
		{"GET /tiles?configuration", "", "", "admin backup", bucketScope, false},
		{"GET /tiles?audit-log", "", "", "admin audit", 0, false},
		{"GET /tiles?location", "", "", anyVerb, otherNameScope, false},
		{"GET /tiles?versioning", "", "", anyVerb, otherNameScope, false},
		{"GET /tiles?object-lock", "", "", anyVerb, otherNameScope, false},
		{"HEAD /tiles", "", "", anyVerb, otherNameScope, false},
		{"PUT /tiles", "", "", anyVerb, otherNameScope, false},
		{"GET /tiles?lifecycle", "", "", "admin", bucketScope, false},
		{"PUT /tiles?lifecycle", "", "", "admin", bucketScope, false},
		{"DELETE /tiles?lifecycle", "", "", "admin", bucketScope, false},
		{"GET /tiles?cors", "", "", "admin", bucketScope, false},
		{"PUT /tiles?cors", "", "", "admin", bucketScope, false},
		{"DELETE /tiles?cors", "", "", "admin", bucketScope, false},
		{"PUT /tiles?object-lock", "", "", "admin", bucketScope, false},
		{"DELETE /tiles", "", "", "admin", bucketScope, false},
		{"PUT /new", "", "", "admin", 0, false},
		{"GET /", "", "", anyVerb + " monitor audit", otherBucketScope, false},
	}
}

func TestEveryOperationHasAnAccessRule(t *testing.T) {
	isCovered := map[*operation]bool{}
	for _, rule := range listAccessRules(t) {
		parsed := request{server: NewServer(Config{})}
		requireNoError(t, parsed.parseLines(strings.Replace(rule.line, " ", "\n", 1)))
		isCovered[parsed.findOperation()] = true
	}
	for index := range operations {
		if candidate := &operations[index]; !isCovered[candidate] {
			t.Errorf("listAccessRules lacks %s with the subresource %q on resource kind %d", candidate.method, candidate.subresource, candidate.resource)
		}
	}
}

func TestOperationsAgainstEveryVerbScopeAndSignature(t *testing.T) {
	const accessKey = "caller"
	store := emptyUploadStore{newFakeStore()}
	store.setLevel(clustermap.Level3)
	gateway, initialMap := startGateway(t, Config{Client: store, Maps: store}), store.GetMap()
	token := TokenParameter + "=" + viewertoken.Token{AccessKey: accessKey, Bucket: testBucket, ExpiresAt: time.Now().Add(time.Hour)}.Sign(secretKey)
	for _, rule := range listAccessRules(t) {
		method, resource, _ := strings.Cut(rule.line, " ")
		path, query, _ := strings.Cut(resource, "?")
		target, length := path+"?"+query+rule.unsigned, fmt.Sprint("content-length: ", len(rule.body))
		digest := fmt.Sprintf("%x", sha256.Sum256([]byte(rule.body)))
		withDigest := target + "&x-amz-content-sha256=" + digest
		heads := map[string]string{
			"header":    gateway.formatHead(accessKey, method, target, length),
			"version 4": gateway.formatHead("", method, gateway.presignVersion4(accessKey, method, withDigest), length),
			"version 2": gateway.formatHead("", method, withDigest+"&"+presignVersion2(accessKey, method, "x-amz-content-sha256:"+digest+"\n"+resource), length),
			"token":     gateway.formatHead("", method, target+"&"+token, length),
			"none":      gateway.formatHead("", method, target, length),
		}
		isRefused := map[string]bool{"none": true, "token": !rule.permitsToken, "version 2": rule.unsigned != "" || rule.line == "GET /"}
		if rule.line == "GET /tiles?configuration" || rule.line == "GET /tiles?audit-log" {
			isRefused["version 2"], isRefused["version 4"] = true, true
		}
		for verbs := range strings.FieldsSeq("read list write create delete admin monitor audit read+list backup") {
			hasVerb := slices.ContainsFunc(strings.Fields(rule.verbs), func(required string) bool { return strings.Contains(verbs, required) })
			for scopeIndex, credential := range matrixScopes {
				for verb := range strings.SplitSeq(verbs, "+") {
					credential.Verbs = append(credential.Verbs, clustermap.Verb(verb))
				}
				for signature, head := range heads {
					store.clusterMap.Store(initialMap)
					store.setCredential(accessKey, &credential)
					response := gateway.sendText(head + rule.body)
					isDenied := strings.HasPrefix(response.outcome, "403") || strings.Contains(response.body, "AccessDenied")
					isPermitted := hasVerb && scopeIndex <= rule.narrowestScope && !isRefused[signature]
					if isDenied == isPermitted || strings.HasPrefix(response.outcome, "5") {
						t.Errorf("%s with the signature %q of %+v = %s, expected permitted = %v", rule.line, signature, credential, response.outcome, isPermitted)
					}
				}
			}
		}
	}
}

func (emptyUploadStore) ReadSlideStates(_ context.Context, _ string, slides []string) ([]client.SlideState, error) {
	return make([]client.SlideState, len(slides)), nil
}
