package main

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/tools/transfer"
)

func TestBackupKeepsAttributesThatHeadersCannotHold(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, localcluster.Options{}), t.Context()
	store := dialCluster(t, cluster.GetClientConfig())
	requireNoError(t, store.CreateBucket(ctx, "slides"))
	expected := map[string]client.Attributes{}
	for index, attributes := range []client.Attributes{
		{},
		{Metadata: map[string]string{"dicom:uid": "1.2.840", "färbung": "HE"}},
		{Metadata: map[string]string{"ID": "A", "id": " B\n"}},
		{ChecksumAlgorithm: "BLAKE3", Checksum: []byte{1}},
	} {
		for _, size := range []int{10, 5 << 20} {
			key := fmt.Sprint(index, "-", size)
			_, err := store.PutObject(ctx, "slides", client.Object{Key: key, Content: bytes.NewReader(make([]byte, size)), Attributes: attributes})
			requireNoError(t, err)
			expected[key] = attributes
		}
	}
	source, err := s3client.NewBucket(s3client.Config{
		Endpoints: []string{cluster.Nodes[0].S3Endpoint}, Region: "any", Bucket: "slides", AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, Timeout: time.Minute,
	})
	requireNoError(t, err)
	defer source.Close()
	job := transfer.BucketImport{Source: source, SourceLocation: transfer.Location{Bucket: "slides"}, Destination: transfer.Location{Bucket: "backup"}, RequestCount: 4}
	_, err = transfer.ImportBucket(ctx, store, job, progress.Observer{OnProgress: func(progress.Summary) {}, OnFailure: func(key string, err error) { t.Errorf("%s: %v", key, err) }})
	requireNoError(t, err)
	for key, attributes := range expected {
		if info, err := store.Head(ctx, "backup", key); err != nil || !reflect.DeepEqual(info.Attributes, attributes) {
			t.Errorf("%s has the attributes %q and the error %v, expected %q", key, info.Attributes, err, attributes)
		}
	}
}
