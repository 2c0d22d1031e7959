package s3_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// sendRequest writes a signed request to a node's gateway, and returns the open socket.
func sendRequest(t *testing.T, cluster *localcluster.Cluster, nodeIndex int, method, path, body string) *net.TCPConn {
	t.Helper()
	address := strings.TrimPrefix(cluster.Nodes[nodeIndex].S3Endpoint, "http://")
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	signer := sigv4.NewSigner(cluster.AccessKey, cluster.SecretKey, "any")
	timestamp, authorization := signer.Sign(sigv4.Request{Method: method, Path: path}, address, sigv4.UnsignedPayload, time.Now())
	if _, err := fmt.Fprintf(socket, "%s %s HTTP/1.1\r\nHost: %s\r\nx-amz-date: %s\r\nx-amz-content-sha256: %s\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s",
		method, path, address, timestamp, sigv4.UnsignedPayload, authorization, len(body), body); err != nil {
		t.Fatal(err)
	}
	return socket.(*net.TCPConn)
}

func requireStatus(t *testing.T, socket net.Conn, expected int) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != expected {
		t.Fatalf("status = %d, expected %d", response.StatusCode, expected)
	}
}

func TestPausedGatewayDropsAbandonedPut(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	const pausedIndex, otherIndex = 2, 1
	cluster := clustertest.Start(t, localcluster.Options{})
	requireStatus(t, sendRequest(t, cluster, pausedIndex, "PUT", "/tiles", ""), http.StatusOK)
	requireStatus(t, sendRequest(t, cluster, pausedIndex, "PUT", "/tiles/abandoned", "initial"), http.StatusOK)

	pid := cluster.Nodes[pausedIndex].PID
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	resumeNode := func() { _ = syscall.Kill(pid, syscall.SIGCONT) }
	defer resumeNode()
	// This round trip also gives SIGSTOP the time to stop every thread.
	requireStatus(t, sendRequest(t, cluster, otherIndex, "GET", "/tiles/abandoned", ""), http.StatusOK)
	awaited := sendRequest(t, cluster, pausedIndex, "PUT", "/tiles/awaited", "delayed")
	abandoned := sendRequest(t, cluster, pausedIndex, "PUT", "/tiles/abandoned", "delayed")
	// CloseWrite sends the same FIN as Close, and leaves the response readable.
	if err := abandoned.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	requireStatus(t, sendRequest(t, cluster, otherIndex, "PUT", "/tiles/abandoned", "retried"), http.StatusOK)
	requireStatus(t, sendRequest(t, cluster, otherIndex, "DELETE", "/tiles/abandoned", ""), http.StatusNoContent)

	resumeNode()
	requireStatus(t, awaited, http.StatusOK)
	requireStatus(t, abandoned, http.StatusServiceUnavailable)
	requireStatus(t, sendRequest(t, cluster, otherIndex, "GET", "/tiles/abandoned", ""), http.StatusNotFound)
	requireStatus(t, sendRequest(t, cluster, otherIndex, "GET", "/tiles/awaited", ""), http.StatusOK)
}
