package s3

import (
	"archive/tar"
	"fmt"
	"strings"
	"testing"
)

// buildSparseArchive returns an archive of mask.raw, which is holeSize zeros and an x.
func buildSparseArchive(t *testing.T, holeSize int) string {
	const checksumOffset, typeOffset, sparseMapOffset, realSizeOffset = 148, 156, 386, 483
	// archive/tar cannot write a sparse entry, so the header of a regular one is modified.
	archive := []byte(buildArchive(t, tar.Header{Name: "mask.raw", Size: 1, Format: tar.FormatGNU}))
	archive[typeOffset], archive[tarBlockSize] = tar.TypeGNUSparse, 'x'
	copy(archive[sparseMapOffset:], fmt.Sprintf("%011o\x00%011o\x00", holeSize, 1))
	copy(archive[realSizeOffset:], fmt.Sprintf("%011o\x00", holeSize+1))
	copy(archive[checksumOffset:], "        ")
	checksum := 0
	for _, value := range archive[:tarBlockSize] {
		checksum += int(value)
	}
	copy(archive[checksumOffset:], fmt.Sprintf("%06o\x00", checksum))
	return string(archive)
}

func TestTarUploadExpandsGNUSparseFile(t *testing.T) {
	const holeSize = 4096
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a/?extract=tar", buildSparseArchive(t, holeSize))
	content := gateway.checkRequest("200", adminKey, "GET", "/tiles/a/mask.raw", "").body
	checkEqual(t, "whether the content is the hole and the data", content == strings.Repeat("\x00", holeSize)+"x", true)
}
