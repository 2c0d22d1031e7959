// Package wire holds the primitives of the binary formats: varints, length-prefixed byte strings,
// prefix-compressed keys and CRC32C. Fixed-width integers are little-endian.
package wire

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// ErrMalformed reports input that is truncated or has a field out of range.
var ErrMalformed = errors.New("malformed encoding")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC32C of the concatenation of parts.
func Checksum(parts ...[]byte) uint32 {
	var checksum uint32
	for _, part := range parts {
		checksum = ExtendChecksum(checksum, part)
	}
	return checksum
}

// ExtendChecksum returns the Checksum of some bytes followed by data, given that of the former.
func ExtendChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoli, data)
}

// SumLengths returns the total length of parts.
func SumLengths(parts [][]byte) int {
	total := 0
	for _, part := range parts {
		total += len(part)
	}
	return total
}

// Integer is any type that is encoded as an unsigned varint.
type Integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// AppendUvarint appends value as an unsigned varint.
func AppendUvarint[T Integer](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendUint32 appends value as 4 bytes.
func AppendUint32(buffer []byte, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, value)
}

// AppendUint64 appends value as 8 bytes.
func AppendUint64(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends value after its length.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(AppendUvarint(buffer, len(value)), value...)
}

// GetSharedLength returns the length of the longest common prefix of a and b.
func GetSharedLength[T ~string | ~[]byte](a, b T) int {
	length := 0
	for limit := min(len(a), len(b)); length < limit && a[length] == b[length]; {
		length++
	}
	return length
}

// AppendKey appends the length that key shares with previous, and then the rest of key.
func AppendKey[T ~string | ~[]byte](buffer []byte, previous, key T) []byte {
	sharedLength := GetSharedLength(previous, key)
	return AppendBytes(AppendUvarint(buffer, sharedLength), key[sharedLength:])
}

// Reader decodes a buffer. After the first failure every method returns a zero value, so callers
// check Err once at the end. Returned slices alias the buffer.
type Reader struct {
	source, buffer []byte
	isMalformed    bool
}

// NewReader returns a Reader at the start of buffer.
func NewReader(buffer []byte) *Reader { return &Reader{source: buffer, buffer: buffer} }

// GetSource returns the buffer that NewReader was given.
func (r *Reader) GetSource() []byte { return r.source }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.buffer, r.isMalformed = nil, true }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.isMalformed {
		return ErrMalformed
	}
	return nil
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.buffer) }

// Raw reads length bytes.
func (r *Reader) Raw(length int) []byte {
	if length < 0 || length > len(r.buffer) {
		r.Fail()
		return nil
	}
	value := r.buffer[:length:length]
	r.buffer = r.buffer[length:]
	return value
}

// Rest reads all unread bytes.
func (r *Reader) Rest() []byte { return r.Raw(len(r.buffer)) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if value := r.Raw(1); len(value) == 1 {
		return value[0]
	}
	return 0
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint32 reads what AppendUint32 wrote.
func (r *Reader) Uint32() uint32 {
	if value := r.Raw(4); len(value) == 4 {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

// Uint64 reads what AppendUint64 wrote.
func (r *Reader) Uint64() uint64 {
	if value := r.Raw(8); len(value) == 8 {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// Uvarint reads what AppendUvarint wrote.
func (r *Reader) Uvarint() uint64 {
	value, length := binary.Uvarint(r.buffer)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.buffer = r.buffer[length:]
	return value
}

// Int reads a varint that must be at most limit.
func (r *Reader) Int(limit int) int {
	value := r.Uvarint()
	if value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(value)
}

// Count reads the number of following elements, each of which takes at least one byte.
func (r *Reader) Count() int { return r.Int(len(r.buffer)) }

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Raw(r.Count()) }

// Text reads what AppendBytes wrote, as a copy.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Key reads what AppendKey wrote, as a copy.
func (r *Reader) Key(previous string) string {
	sharedLength := r.Int(len(previous))
	return previous[:sharedLength] + string(r.Bytes())
}
