package s3

import (
	"archive/tar"
	"fmt"
	"testing"

	"stripeseal/client"
)

func TestRefusedTarUploadReleasesItsMemoryBeforeItsEnd(t *testing.T) {
	t.Parallel()
	// The refusal is known after two batches. The other three exceed what the sockets can buffer.
	const memberSize, sentSize = 128 << 10, 5 * archiveBatchSize
	gateway := startGateway(t, Config{})
	gateway.store.setFailure(client.ErrFull)
	socket := gateway.dial()
	writeText(t, socket, gateway.formatHead(adminKey, "PUT", "/tiles/a/?extract=tar", fmt.Sprint("content-length: ", 2*sentSize)))
	archive, content := tar.NewWriter(socket), make([]byte, memberSize)
	for index := range sentSize / memberSize {
		if err := archive.WriteHeader(&tar.Header{Name: fmt.Sprint(index), Size: memberSize}); err != nil {
			t.Fatal(err)
		}
		if _, err := archive.Write(content); err != nil {
			t.Fatal(err)
		}
	}
	checkEqual(t, "reserved memory", gateway.server.memory.getUsedSize(), 0)
}
