package codec

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// ReadSlice reads what AppendSlice wrote.
func ReadSlice[T any](reader *wire.Reader, readElement func(*wire.Reader) T) []T {
	elements := make([]T, reader.Count())
	for index := range elements {
		elements[index] = readElement(reader)
	}
	return elements
}

// AppendSlice appends the number of elements, and each element.
func AppendSlice[T interface{ Append([]byte) []byte }](buffer []byte, elements []T) []byte {
	buffer = wire.AppendUvarint(buffer, len(elements))
	for _, element := range elements {
		buffer = element.Append(buffer)
	}
	return buffer
}

// AppendRoutingKeys appends keys, each without the prefix that it shares with the previous one.
func AppendRoutingKeys(buffer []byte, keys []tile.RoutingKey) []byte {
	buffer = wire.AppendUvarint(buffer, len(keys))
	var previous tile.RoutingKey
	for _, key := range keys {
		buffer, previous = wire.AppendKey(buffer, previous, key), key
	}
	return buffer
}

// ReadRoutingKeys reads what AppendRoutingKeys wrote.
func ReadRoutingKeys(reader *wire.Reader) []tile.RoutingKey {
	previous := ""
	return ReadSlice(reader, func(reader *wire.Reader) tile.RoutingKey {
		previous = reader.Key(previous)
		return tile.RoutingKey(previous)
	})
}
