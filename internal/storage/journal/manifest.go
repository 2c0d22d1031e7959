package journal

import (
	"errors"
	"fmt"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

const (
	manifestName      = "journal.manifest"
	manifestCopyCount = 2
	manifestSize      = 29
)

// manifest bounds the records that a replay must find. It is overwritten in place, so that a
// full file system cannot prevent the release of extents.
type manifest struct {
	journalID      uint64
	logStart       Sequence
	syncedSequence Sequence
}

// countManifestCopies is below manifestCopyCount for a file that has been truncated.
func countManifestCopies(file device.File) int64 {
	return min(manifestCopyCount, file.Size()/device.BlockSize)
}

// writeManifest syncs each copy before it writes the next, so that a crash leaves one intact.
func writeManifest(file device.File, content manifest) error {
	return writeManifestCopies(file, content, countManifestCopies(file))
}

func writeManifestCopies(file device.File, content manifest, copyCount int64) error {
	block := device.AllocateBuffer(device.BlockSize)
	encoded := wire.AppendUint64(append(block[:0], formatVersion), content.journalID)
	encoded = wire.AppendUint64(encoded, uint64(content.logStart))
	encoded = wire.AppendUint64(encoded, uint64(content.syncedSequence))
	wire.AppendUint32(encoded, wire.Checksum(encoded))
	for index := range copyCount {
		if err := file.WriteAt(block, index*device.BlockSize, device.CauseJournal); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// readManifest returns the first intact copy, which is the newest, or ErrCorrupt.
func readManifest(file device.File) (manifest, error) {
	var readErr error
	block := make([]byte, manifestSize)
	for index := range countManifestCopies(file) {
		if err := file.ReadAt(block, index*device.BlockSize, device.CauseJournal); err != nil {
			readErr = err
			continue
		}
		reader := wire.NewReader(block)
		version := reader.Byte()
		content := manifest{journalID: reader.Uint64(), logStart: Sequence(reader.Uint64()), syncedSequence: Sequence(reader.Uint64())}
		if reader.Uint32() != wire.Checksum(block[:manifestSize-checksumSize]) {
			continue
		}
		if version != formatVersion {
			return manifest{}, fmt.Errorf("%w: journal format version is %d, but only version %d is supported", device.ErrNewerFormat, version, formatVersion)
		}
		return content, nil
	}
	if readErr != nil {
		return manifest{}, readErr
	}
	return manifest{}, fmt.Errorf("%w: %s has no intact copy", ErrCorrupt, manifestName)
}

// GetIdentity returns the device.GetFileIdentity and GetFileGeneration of the only file that a journal never replaces.
func GetIdentity(disk device.Disk) (identity, generation string, err error) {
	file, err := disk.Open(manifestName)
	if err != nil {
		return "", "", err
	}
	identity, err = device.GetFileIdentity(file)
	generation = device.GetFileGeneration(file)
	return identity, generation, errors.Join(err, file.Close())
}
