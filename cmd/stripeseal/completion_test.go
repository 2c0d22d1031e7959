package main

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"stripeseal/client"
	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestImportAndTarUploadCompleteSlides(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	clusterDirectory, inputDirectory := t.TempDir(), t.TempDir()
	cluster := clustertest.Start(t, localcluster.Options{Directory: clusterDirectory})
	files := fstest.MapFS{"S.dzi": {}, "S_files/0/0_0.jpeg": {}}
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	store, err := client.Dial(ctx, cluster.GetClientConfig())
	if err := errors.Join(err, os.CopyFS(inputDirectory, files), writer.AddFS(files), writer.Close()); err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	arguments := []string{"import", "--complete", "--dir", clusterDirectory, inputDirectory, "slides/import"}
	if output, err := exec.CommandContext(ctx, clustertest.GetExecutable(t), arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	other := t.TempDir()
	requireNoError(t, os.CopyFS(other, fstest.MapFS{"S_files/0/1_0.jpeg": {}}))
	requireFailure(t, "has 2 stored tiles, but 1 were imported", "import", "--complete", "--dir", clusterDirectory, other, "slides/import")
	for prefix, body := range map[string][]byte{"tar": archive.Bytes(), "truncated": archive.Bytes()[:archive.Len()-1024]} {
		request, _ := http.NewRequestWithContext(ctx, "PUT", cluster.Nodes[0].S3Endpoint+"/slides/"+prefix+"/?complete=true&extract=tar", bytes.NewReader(body))
		request.Header.Set("X-Amz-Content-Sha256", sigv4.UnsignedPayload)
		credential := aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey}
		signError := v4.NewSigner().SignHTTP(ctx, credential, request, sigv4.UnsignedPayload, "s3", "any", time.Now())
		response, err := http.DefaultClient.Do(request)
		if err := errors.Join(signError, err); err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
	}
	page, err := store.List(ctx, "slides", client.ListOptions{})
	var markers []string
	for _, info := range page.Tiles {
		if strings.HasSuffix(info.Key, "_SUCCESS") {
			markers = append(markers, info.Key)
		}
	}
	if expected := []string{"import/S_files/_SUCCESS", "tar/S_files/_SUCCESS"}; err != nil || !slices.Equal(markers, expected) {
		t.Errorf("markers = %q, %v; expected %q", markers, err, expected)
	}
}
