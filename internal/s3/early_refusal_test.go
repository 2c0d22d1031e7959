package s3_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/localcluster"
	"stripeseal/internal/localcluster/clustertest"
	"stripeseal/internal/sigv4"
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
