package checkpoint

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

const (
	// windowSize is enough to find the attributes of the previous tiles.
	windowSize = 128 << 10
	// framingSize bounds what a stripe holds beside a part's piece and manifest.
	framingSize = 64
	// PartChecksum is the CRC32C of every intact part, since it ends with its own.
	PartChecksum = segment.DirectoryChecksum
)

// encoders has idle encoders. With a concurrency of 1 they start no goroutine.
var encoders = sync.Pool{New: func() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowSize), zstd.WithLowerEncoderMem(true)) // The options are valid.
	return encoder
}}

// GetPieceSize returns the most bytes of a stream that one part holds.
func GetPieceSize(widest segment.Geometry, maxChunkSize int) int {
	const maxStripeCapacity = tile.MaxSize - 16*chunkstore.HeaderSize
	return min(segment.GetStripeCapacity(widest, maxChunkSize), maxStripeCapacity) - framingSize
}

// ChooseGeometry returns the geometry with the parity of widest that stores a part in the fewest bytes, and those bytes.
// A small part thus fills a narrow stripe, instead of leaving chunks of a wide one empty. If widest exceeds MinPartWidth,
// more parity brings the part to that width.
func ChooseGeometry(widest segment.Geometry, maxChunkSize, partSize int) (best segment.Geometry, storedBytes int) {
	for candidate := widest; candidate.DataCount > 0; candidate.DataCount-- {
		if widest.GetWidth() > MinPartWidth {
			candidate.ParityCount = max(widest.ParityCount, MinPartWidth-candidate.DataCount)
		}
		chunkSize := device.RoundUp((partSize+framingSize/2+candidate.DataCount-1)/candidate.DataCount + chunkstore.HeaderSize)
		if size := chunkSize * candidate.GetWidth(); candidate == widest || size <= storedBytes && chunkSize <= maxChunkSize {
			best, storedBytes = candidate, size
		}
	}
	return best, storedBytes
}

// Writer encodes one run. After an error, all its methods return that error.
type Writer struct {
	// OmitsHashes stores the keys of tiles without their hashes. It needs feature level 4.
	OmitsHashes bool

	unhashedKey []byte
	encoder     *zstd.Encoder
	parts       partCutter
	previousKey []byte
	record      []byte
	recordCount int64
}

// partCutter receives the compressed stream.
type partCutter struct {
	first     PartID
	count     int
	pieceSize int
	size      int
	pending   []byte
	store     func(id PartID, part []byte, isHead bool) error
}

func (c *partCutter) Write(compressed []byte) (int, error) {
	c.pending = append(c.pending, compressed...)
	c.size += len(compressed)
	for len(c.pending) > c.pieceSize {
		if err := c.storePart(nil, c.pieceSize); err != nil {
			return 0, err
		}
	}
	return len(compressed), nil
}

func (c *partCutter) storePart(manifest []byte, pieceSize int) error {
	part := append(make([]byte, 0, len(manifest)+pieceSize+framingSize), formatVersion)
	part = wire.AppendBytes(wire.AppendBytes(part, manifest), c.pending[:pieceSize])
	c.pending = slices.Delete(c.pending, 0, pieceSize)
	id := PartID{Term: c.first.Term, Number: c.first.Number + uint64(c.count)}
	c.count++
	return c.store(id, wire.AppendUint32(part, wire.Checksum(part)), manifest != nil)
}

// NewWriter starts a run whose parts count from first. It passes each part to store, which may block.
func NewWriter(first PartID, pieceSize int, encryptedMap []byte, store func(id PartID, part []byte, isHead bool) error) *Writer {
	w := &Writer{encoder: encoders.Get().(*zstd.Encoder), parts: partCutter{first: first, pieceSize: pieceSize, store: store}}
	w.encoder.Reset(&w.parts)
	w.record = wire.AppendBytes(nil, encryptedMap)
	return w
}

// Add appends a record, or a tombstone if value is nil. Keys must ascend.
func (w *Writer) Add(key, value []byte) error {
	if w.OmitsHashes {
		w.unhashedKey = appendUnhashedKey(w.unhashedKey[:0], key)
		key = w.unhashedKey
	}
	w.record = wire.AppendKey(w.record, w.previousKey, key)
	if value == nil {
		w.record = append(w.record, 0)
	} else {
		w.record = append(wire.AppendUvarint(w.record, len(value)+1), value...)
	}
	w.previousKey = append(w.previousKey[:0], key...)
	w.recordCount++
	_, err := w.encoder.Write(w.record)
	w.record = w.record[:0]
	return err
}

// GetRecordCount returns the number of calls to Add.
func (w *Writer) GetRecordCount() int64 { return w.recordCount }

// Finish stores the head, and returns manifest with this run appended. Only Tier and HasMap of run are used.
func (w *Writer) Finish(manifest Manifest, run Run) (*Manifest, error) {
	_, err := w.encoder.Write(w.record)
	if err = errors.Join(err, w.encoder.Close()); err != nil {
		return nil, err
	}
	w.encoder.Reset(nil)
	encoders.Put(w.encoder)
	if len(manifest.Runs) == 0 || w.parts.size >= finalRunSize {
		run.Tier = finalTier
	}
	run.First, run.RecordCount, run.PartCount = w.parts.first, w.recordCount, w.parts.count+1
	manifest.Runs = append(slices.Clip(manifest.Runs), run)
	if len(manifest.Append(nil))+len(w.parts.pending) > w.parts.pieceSize {
		if err := w.parts.storePart(nil, len(w.parts.pending)); err != nil {
			return nil, err
		}
		manifest.Runs[len(manifest.Runs)-1].PartCount++
	}
	return &manifest, w.parts.storePart(manifest.Append(nil), len(w.parts.pending))
}
