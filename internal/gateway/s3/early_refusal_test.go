package s3_test

import (
	"archive/tar"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// Some HTTP clients read the response only after they have sent the whole body.
func TestSlowSenderReceivesTheRefusalOfALargeObject(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	// The blocks beyond the tile limit take twice as long as a closed connection lingers.
	const blockSize, blockCount, blockInterval = 1 << 20, 45, 100 * time.Millisecond
	cluster := clustertest.Start(t, localcluster.Options{})
	requireStatus(t, sendRequest(t, cluster, 0, "PUT", "/tiles", ""), http.StatusOK)
	requireStatus(t, sendRequest(t, cluster, 0, "PUT", "/tiles/existing", "initial"), http.StatusOK)
	address := strings.TrimPrefix(cluster.Nodes[0].S3Endpoint, "http://")
	for _, test := range []struct {
		key, condition string
		expectedStatus int
	}{
		{"existing", "If-None-Match: *", http.StatusPreconditionFailed},
		{"missing", `If-Match: "` + strings.Repeat("0", 32) + `"`, http.StatusNotFound},
	} {
		t.Run(test.key, func(t *testing.T) {
			t.Parallel()
			socket, err := net.Dial("tcp", address)
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
			path, signer := "/tiles/"+test.key, sigv4.NewSigner(cluster.AccessKey, cluster.SecretKey, "any")
			timestamp, authorization := signer.Sign(sigv4.Request{Method: "PUT", Path: path}, address, sigv4.UnsignedPayload, time.Now())
			if _, err := fmt.Fprintf(socket, "PUT %s HTTP/1.1\r\nHost: %s\r\nx-amz-date: %s\r\nx-amz-content-sha256: %s\r\nAuthorization: %s\r\n%s\r\nContent-Length: %d\r\n\r\n",
				path, address, timestamp, sigv4.UnsignedPayload, authorization, test.condition, blockCount*blockSize); err != nil {
				t.Fatal(err)
			}
			block := make([]byte, blockSize)
			for index := range blockCount {
				if _, err := socket.Write(block); err != nil {
					t.Fatalf("send block %d of %d: %v", index, blockCount, err)
				}
				time.Sleep(blockInterval)
			}
			requireStatus(t, socket, test.expectedStatus)
		})
	}
}

func TestSlowSenderReceivesTheRefusalOfAnArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	// The cluster is full after a third of the members. The last ones take twice as long as a closed connection lingers.
	const memberSize, memberCount, slowMemberCount, memberInterval, blockSize = 128 << 10, 1400, 40, 100 * time.Millisecond, 512
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5, ShardCount: 1, ChunkSize: 128 << 10, CapacitySize: 16 << 20, JournalSize: 128 << 20})
	requireStatus(t, sendRequest(t, cluster, 0, "PUT", "/tiles", ""), http.StatusOK)
	address := strings.TrimPrefix(cluster.Nodes[0].S3Endpoint, "http://")
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	request := sigv4.Request{Method: "PUT", Path: "/tiles/slide/", Query: sigv4.Fields{{Name: "extract", Value: "tar"}}}
	timestamp, authorization := sigv4.NewSigner(cluster.AccessKey, cluster.SecretKey, "any").Sign(request, address, sigv4.UnsignedPayload, time.Now())
	_, err = fmt.Fprintf(socket, "PUT %s?extract=tar HTTP/1.1\r\nHost: %s\r\nx-amz-date: %s\r\nx-amz-content-sha256: %s\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n",
		request.Path, address, timestamp, sigv4.UnsignedPayload, authorization, memberCount*(blockSize+memberSize)+2*blockSize)
	archive, content := tar.NewWriter(socket), make([]byte, memberSize)
	for index := 0; index < memberCount && err == nil; index++ {
		if err = archive.WriteHeader(&tar.Header{Name: fmt.Sprint(index), Size: memberSize}); err == nil {
			_, err = archive.Write(content)
		}
		if index >= memberCount-slowMemberCount {
			time.Sleep(memberInterval)
		}
	}
	if err = errors.Join(err, archive.Close()); err != nil {
		t.Fatalf("send the archive: %v", err)
	}
	requireStatus(t, socket, http.StatusInternalServerError) // The archive is stored in part.
}
