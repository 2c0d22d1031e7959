package checkpoint

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"stripeseal/internal/base/wire"
)

// maxFieldSize bounds a key, a value and the encrypted map.
const maxFieldSize = 256 << 20

// PartReader returns a part, which zeros or anything else may follow.
type PartReader func(id PartID) ([]byte, error)

// parsePart returns a nil manifest unless the part is a head.
func parsePart(id PartID, part []byte) (manifest *Manifest, piece []byte, err error) {
	reader := wire.NewReader(part)
	if version := reader.Byte(); version > formatVersion {
		return nil, nil, fmt.Errorf("checkpoint part %v has format version %d, but this release reads up to %d", id, version, formatVersion)
	}
	encodedManifest, piece := reader.Bytes(), reader.Bytes()
	checksum := wire.Checksum(part[:len(part)-reader.Len()])
	if reader.Uint32() != checksum || reader.Err() != nil {
		return nil, nil, fmt.Errorf("checkpoint part %v fails its checksum", id)
	}
	if len(encodedManifest) == 0 {
		return nil, piece, nil
	}
	reader = wire.NewReader(encodedManifest)
	return ReadManifest(reader), piece, reader.Err()
}

// pieceReader is the stream of a run.
type pieceReader struct {
	run       *Run
	readPart  PartReader
	nextIndex int
	unread    []byte
}

func (r *pieceReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.nextIndex == r.run.PartCount {
			return 0, io.EOF
		}
		id := r.run.GetPart(r.nextIndex)
		part, err := r.readPart(id)
		if err == nil {
			_, r.unread, err = parsePart(id, part)
		}
		if err != nil {
			return 0, err
		}
		r.nextIndex++
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// streamReader keeps its first error.
type streamReader struct {
	*bufio.Reader
	err error
}

func (r *streamReader) readLength(limit int) int {
	length, err := binary.ReadUvarint(r)
	if err == nil && length > uint64(limit) {
		err = wire.ErrMalformed
	}
	if r.err == nil {
		r.err = err
	}
	if r.err != nil {
		return 0
	}
	return int(length)
}

func (r *streamReader) appendBytes(buffer []byte, length int) []byte {
	buffer = slices.Grow(buffer, length)[:len(buffer)+length]
	if r.err == nil {
		_, r.err = io.ReadFull(r, buffer[len(buffer)-length:])
	}
	return buffer
}

// readStream calls read with the map and the rest of the run's stream.
func (r *Run) readStream(readPart PartReader, read func(encryptedMap []byte, records *streamReader) error) error {
	decoder, err := zstd.NewReader(&pieceReader{run: r, readPart: readPart}, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true))
	if err != nil {
		return err
	}
	defer decoder.Close()
	stream := &streamReader{Reader: bufio.NewReader(decoder)}
	if encryptedMap := stream.appendBytes(nil, stream.readLength(maxFieldSize)); stream.err == nil {
		err = read(encryptedMap, stream)
	}
	if stream.err != nil {
		return fmt.Errorf("read the checkpoint run from part %v: %w", r.First, stream.err)
	}
	return err
}

// VisitRecords calls visit for the records of runs, oldest run first. value is nil for a tombstone. Both
// slices are valid only during the call.
func VisitRecords(runs []Run, readPart PartReader, visit func(key, value []byte) error) error {
	key, hashedKey, buffer := []byte{}, []byte{}, []byte{}
	for _, run := range runs {
		err := run.readStream(readPart, func(_ []byte, stream *streamReader) (err error) {
			for count := int64(0); count < run.RecordCount && err == nil && stream.err == nil; count++ {
				key = key[:stream.readLength(len(key))]
				key = stream.appendBytes(key, stream.readLength(maxFieldSize))
				var value []byte
				if length := stream.readLength(maxFieldSize); length > 0 {
					buffer = stream.appendBytes(buffer[:0], length-1)
					value = buffer
				}
				if stream.err == nil {
					hashedKey, stream.err = appendHashedKey(hashedKey[:0], key)
				}
				if stream.err == nil {
					err = visit(hashedKey, value)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadEncryptedMap returns the newest cluster map of a checkpoint.
func (m *Manifest) ReadEncryptedMap(readPart PartReader) (encrypted []byte, err error) {
	for _, run := range slices.Backward(m.Runs) {
		if run.HasMap {
			err = run.readStream(readPart, func(encryptedMap []byte, _ *streamReader) error {
				encrypted = encryptedMap
				return nil
			})
			return encrypted, err
		}
	}
	return nil, errors.New("the checkpoint has no cluster map")
}
