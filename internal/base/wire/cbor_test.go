package wire

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"
)

type baseMessage struct {
	Key string `cbor:"1,keyasint,omitempty"`
}

type extendedMessage struct {
	Key      string            `cbor:"1,keyasint,omitempty"`
	ID       [2]byte           `cbor:"2,keyasint"`
	Counts   map[uint32]int64  `cbor:"3,keyasint,omitempty"`
	Children []extendedMessage `cbor:"4,keyasint,omitempty"`
}

var exampleMessage = extendedMessage{
	Key: "a\xff", ID: [2]byte{1, 2}, Counts: map[uint32]int64{2: -1, 1: 300}, Children: []extendedMessage{{}},
}

func TestCBORHasAFixedEncoding(t *testing.T) {
	encoded := AppendCBOR(nil, &exampleMessage)
	if actual, expected := hex.EncodeToString(encoded), "a4014261ff0242010203a20119012c02200481a102420000"; actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
	var decoded extendedMessage
	reader := NewReader(append(encoded, 7))
	if reader.StrictCBOR(&decoded); reader.Byte() != 7 || !reflect.DeepEqual(decoded, exampleMessage) {
		t.Errorf("decoded %+v with error %v", decoded, reader.Err())
	}
	for length := range encoded {
		reader := NewReader(encoded[:length])
		if reader.CBOR(new(extendedMessage)); reader.Err() == nil {
			t.Errorf("a prefix of %d bytes was accepted", length)
		}
	}
}

func TestOnlyStrictCBORRefusesUnknownFields(t *testing.T) {
	encoded := AppendCBOR(nil, exampleMessage)
	var decoded baseMessage
	reader := NewReader(encoded)
	if reader.CBOR(&decoded); reader.Err() != nil || decoded.Key != exampleMessage.Key {
		t.Errorf("decoded %+v with error %v", decoded, reader.Err())
	}
	reader = NewReader(encoded)
	if reader.StrictCBOR(&decoded); reader.Err() == nil {
		t.Error("StrictCBOR accepted an unknown field")
	}
}

func TestAppendCBORRefusesFieldsWithoutOwnKey(t *testing.T) {
	for name, value := range map[string]any{
		"duplicate": struct {
			First  int `cbor:"1,keyasint"`
			Second int `cbor:"1,keyasint,omitempty"`
		}{},
		"unexported": &struct {
			hidden int `cbor:"1,keyasint"`
		}{hidden: 1},
		"nested without key": struct {
			Items []*struct{ Name string } `cbor:"1,keyasint"`
		}{},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("AppendCBOR did not panic")
				}
			}()
			AppendCBOR(nil, value)
		})
	}
}

func FuzzCBOR(f *testing.F) {
	f.Add(AppendCBOR(nil, exampleMessage))
	f.Fuzz(func(t *testing.T, input []byte) {
		var decoded, repeated extendedMessage
		reader := NewReader(input)
		if reader.CBOR(&decoded); reader.Err() != nil {
			return
		}
		encoded := AppendCBOR(nil, decoded)
		reader = NewReader(encoded)
		if reader.StrictCBOR(&repeated); reader.Err() != nil || !bytes.Equal(AppendCBOR(nil, repeated), encoded) {
			t.Errorf("%+v decodes as %+v with error %v", decoded, repeated, reader.Err())
		}
	})
}
