package wire

import (
	"encoding"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Infrequent messages and records are structs in CBOR (RFC 8949) with integer keys:
//
//	type request struct {
//		Shard clustermap.ShardID `cbor:"1,keyasint,omitempty"`
//	}
//
// A new field takes a new key, and its zero value must mean what its absence meant. A key is never reused. A type
// with a hand-written encoding can be a field if it implements encoding.BinaryMarshaler and BinaryUnmarshaler.

var (
	// Strings are byte strings, because routing keys are not UTF-8. Maps are sorted, so that equal values have
	// equal encodings.
	cborEncoder = mustBuildMode(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, String: cbor.StringToByteString}.EncMode())
	// The size of the input bounds the element counts.
	cborDecodingOptions = cbor.DecOptions{
		DupMapKey: cbor.DupMapKeyEnforcedAPF, IndefLength: cbor.IndefLengthForbidden, TagsMd: cbor.TagsForbidden,
		ByteStringToString: cbor.ByteStringToStringAllowed, MaxMapPairs: math.MaxInt32,
	}
	messageDecoder = buildDecoder(cbor.ExtraDecErrorNone, math.MaxInt32)
	boundedDecoder = buildDecoder(cbor.ExtraDecErrorNone, 1024)
	recordDecoder  = buildDecoder(cbor.ExtraDecErrorUnknownField, math.MaxInt32)

	checkedTypes sync.Map
)

func mustBuildMode[Mode any](mode Mode, err error) Mode {
	if err != nil {
		panic(err)
	}
	return mode
}

func buildDecoder(extraErrors cbor.ExtraDecErrorCond, maxArrayLength int) cbor.DecMode {
	options := cborDecodingOptions
	options.ExtraReturnErrors, options.MaxArrayElements = extraErrors, maxArrayLength
	return mustBuildMode(options.DecMode())
}

// AppendCBOR appends value as one CBOR item. It panics unless each field of each struct in value's type is
// exported and has an integer key of its own, or has the tag `cbor:"-"`.
func AppendCBOR(buffer []byte, value any) []byte {
	valueType := reflect.TypeOf(value)
	if _, isChecked := checkedTypes.Load(valueType); !isChecked {
		checkCBORKeys(valueType, map[reflect.Type]bool{})
		checkedTypes.Store(valueType, true)
	}
	encoded, err := cborEncoder.Marshal(value)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return append(buffer, encoded...)
}

// checkCBORKeys panics on a field that the library would silently omit, or would store by its name.
func checkCBORKeys(checked reflect.Type, visited map[reflect.Type]bool) {
	if visited[checked] || reflect.PointerTo(checked).Implements(reflect.TypeFor[encoding.BinaryMarshaler]()) {
		return
	}
	visited[checked] = true
	switch checked.Kind() {
	case reflect.Map:
		checkCBORKeys(checked.Key(), visited)
		checkCBORKeys(checked.Elem(), visited)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		checkCBORKeys(checked.Elem(), visited)
	case reflect.Struct:
		usedKeys := map[int]bool{}
		for field := range checked.Fields() {
			tag := field.Tag.Get("cbor")
			if tag == "-" {
				continue
			}
			name, _, isIntegerKey := strings.Cut(tag, ",keyasint")
			key, err := strconv.Atoi(name)
			if err != nil || !isIntegerKey || usedKeys[key] || !field.IsExported() {
				panic(fmt.Sprintf("field %s of %v must be exported and have a CBOR key of its own", field.Name, checked))
			}
			usedKeys[key] = true
			checkCBORKeys(field.Type, visited)
		}
	}
}

// CBOR reads what AppendCBOR wrote into the value that target points to. It skips unknown fields, so it suits
// messages. The result does not alias the buffer.
func (r *Reader) CBOR(target any) { r.readCBOR(messageDecoder, target) }

// StrictCBOR is CBOR, but fails on an unknown field. It suits log operations and stored records, where a
// skipped field would make replicas diverge.
func (r *Reader) StrictCBOR(target any) { r.readCBOR(recordDecoder, target) }

// BoundedCBOR is CBOR, but fails on an array of over 1,024 elements, which can take far more memory than their encoding.
func (r *Reader) BoundedCBOR(target any) { r.readCBOR(boundedDecoder, target) }

func (r *Reader) readCBOR(decoder cbor.DecMode, target any) {
	var err error
	if r.buffer, err = decoder.UnmarshalFirst(r.buffer, target); err != nil {
		r.Fail()
	}
}
