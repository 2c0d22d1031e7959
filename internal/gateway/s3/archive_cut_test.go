package s3

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stripeseal/internal/testing/knownbug"
)

// Closing the sockets of blocked responses leaves the kernel with the same bytes as a kill of the process.
func TestKilledGatewayCutsAnArchiveWhereTarFails(t *testing.T) {
	t.Parallel()
	t.Run("default", func(t *testing.T) { checkArchivesOfKilledGateway(t, 0) })
	t.Run("tcp_notsent_lowat", func(t *testing.T) { checkArchivesOfKilledGateway(t, 16384) })
}

// checkArchivesOfKilledGateway gives each accepted socket unsentLimit, as the machine's setting does.
func checkArchivesOfKilledGateway(t *testing.T, unsentLimit int) {
	const tileSize, memberSize, contentStart = 100, 4 * tarBlockSize, 3 * tarBlockSize
	gateway := startGateway(t, Config{})
	keys := encodeKeys(gateway.store.putArchiveTiles(8000, tileSize)...)
	for index := range 6 {
		socket := gateway.dial()
		requireNoError(t, socket.(*net.TCPConn).SetReadBuffer(100_000+7001*index))
		writeText(t, socket, gateway.formatHead(adminKey, "HEAD", "/tiles"))
		gateway.readResponse(socket, "HEAD")
		for open := range gateway.server.openConnections.Range {
			_ = open.(*connection).socket.Control(func(descriptor uintptr) { // An earlier one is closed already.
				requireNoError(t,
					unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit))
			})
		}
		writeText(t, socket, gateway.formatHead(adminKey, "POST", "/tiles?archive=tar", fmt.Sprint("content-length: ", len(keys)))+keys)
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		requireNoError(t, err)
		time.Sleep(300 * time.Millisecond)
		for open := range gateway.server.openConnections.Range {
			_ = open.(*connection).socket.Close() // An earlier one is closed already.
		}
		size, err := io.Copy(io.Discard, response.Body)
		_ = response.Body.Close() // It repeats err.
		if offset := size % memberSize; err == nil || offset != tarBlockSize && (offset < contentStart || offset >= contentStart+tileSize) {
			t.Errorf("the archive ends at byte %d of a member with the error %v, expected a cut after its first block or inside its content", offset, err)
		}
	}
}

// A broken network or a failed machine can end a response at any offset.
func TestKnownBugArchiveCutBetweenMembersLooksComplete(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the first \d+ bytes pass for a complete archive`, func(t *testing.T) {
		const tileCount = 3
		gateway := startGateway(t, Config{})
		body := gateway.checkRequest("200", adminKey, "POST", "/tiles?archive=tar", encodeKeys(gateway.store.putArchiveTiles(tileCount, 100)...)).body
		for size := tarBlockSize; size < len(body); size += tarBlockSize {
			archive, memberCount := tar.NewReader(strings.NewReader(body[:size])), 0
			_, err := archive.Next()
			for ; err == nil; memberCount++ {
				_, err = archive.Next()
			}
			if errors.Is(err, io.EOF) && memberCount > 0 && memberCount < tileCount {
				t.Fatalf("the first %d bytes pass for a complete archive of %d members, expected an error", size, memberCount)
			}
		}
	})
}
