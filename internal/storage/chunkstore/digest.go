package chunkstore

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

// Digest identifies a multiset of chunk IDs. A node and a shard's leader compare theirs instead of the IDs. Two
// different sets have the same Digest with a probability of 2^-64. The zero value is that of the empty set.
type Digest struct {
	Count   int64
	hashSum uint64
}

// AddChunk adds (sign 1) or subtracts (sign -1) id.
func (d *Digest) AddChunk(id ChunkID, sign int) {
	var encoded [40]byte
	for index, value := range [...]uint64{
		uint64(id.Segment.Shard)<<8 | uint64(id.Position), id.Segment.Term, id.Segment.Sequence, id.Write.Term, id.Write.Sequence,
	} {
		binary.LittleEndian.PutUint64(encoded[8*index:], value)
	}
	d.Count += int64(sign)
	d.hashSum += uint64(sign) * xxh3.Hash(encoded[:])
}

// Append appends the encoding of the digest.
func (d Digest) Append(buffer []byte) []byte {
	return wire.AppendUint64(wire.AppendUvarint(buffer, d.Count), d.hashSum)
}

// ReadDigest reads what Digest.Append wrote.
func ReadDigest(reader *wire.Reader) Digest {
	return Digest{Count: int64(reader.Uvarint()), hashSum: reader.Uint64()}
}

// digestTable has the Digest of each shard's chunks.
type digestTable map[clustermap.ShardID]*Digest

func (t digestTable) addChunk(id ChunkID, sign int) {
	digest := t[id.Segment.Shard]
	if digest == nil {
		digest = &Digest{}
		t[id.Segment.Shard] = digest
	}
	if digest.AddChunk(id, sign); digest.Count == 0 {
		delete(t, id.Segment.Shard)
	}
}

// getDigests returns the digests of the chunks that shard has sealed: of those that an orphan sweep visits, and of
// those that findMissing does not return.
func (s *Store) getDigests(shard clustermap.ShardID) (stored, intact Digest) {
	for _, disk := range s.getDisks() {
		disk.mutex.Lock()
		if disk.state == DiskOK && disk.table.digests[shard] != nil {
			digest := disk.table.digests[shard]
			stored = Digest{stored.Count + digest.Count, stored.hashSum + digest.hashSum}
			if disk.isServing() {
				intact = Digest{intact.Count + digest.Count, intact.hashSum + digest.hashSum}
				for id := range disk.damaged {
					if id.Segment.Shard == shard {
						intact.AddChunk(id, -1)
					}
				}
			}
		}
		disk.mutex.Unlock()
	}
	return stored, intact
}

func (s *Store) handleGetDigest(reader *wire.Reader) ([]byte, error) {
	shard := clustermap.ShardID(reader.Uvarint())
	response := wire.AppendUint64(nil, s.epoch.Load())
	if err := s.checkRestores(); err != nil {
		return nil, err
	}
	_, intact := s.getDigests(shard)
	return intact.Append(response), reader.Err()
}
