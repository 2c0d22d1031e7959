package tileindex

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

const (
	// A key is a template and its last numbers: a level, a column and a row.
	maxNumberCount  = 3
	maxNumberLength = 9
)

// keyNumbers has the last number of a key first.
type keyNumbers [maxNumberCount]uint32

// keyTemplate is a key without its numbers. Every key has exactly one, and is also the text of one without numbers.
type keyTemplate struct {
	text        string
	numberCount uint8
	// widths has the length of each number that has a leading zero, and otherwise 0.
	widths [maxNumberCount]uint8
	// positions has the index in text of each number.
	positions [maxNumberCount]uint16
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func parseKey(key string) (template keyTemplate, numbers keyNumbers) {
	text := append(make([]byte, 0, 64), key...)
	for end := len(key); end > 0 && template.numberCount < maxNumberCount; {
		start, number := end, uint32(0)
		for scale := uint32(1); start > 0 && end-start < maxNumberLength && isDigit(key[start-1]); scale *= 10 {
			start--
			number += scale * uint32(key[start]-'0')
		}
		if start == end {
			end--
			continue
		}
		for later := range template.numberCount {
			template.positions[later] -= uint16(end - start)
		}
		if key[start] == '0' && end-start > 1 {
			template.widths[template.numberCount] = uint8(end - start)
		}
		template.positions[template.numberCount], numbers[template.numberCount] = uint16(start), number
		template.numberCount++
		text, end = slices.Delete(text, start, end), start
	}
	template.text = string(text)
	return template, numbers
}

// appendKey appends the argument of parseKey.
func (t *keyTemplate) appendKey(buffer []byte, numbers *keyNumbers) []byte {
	start := uint16(0)
	for index := int(t.numberCount) - 1; index >= 0; index-- {
		buffer, start = append(buffer, t.text[start:t.positions[index]]...), t.positions[index]
		var digitBuffer [maxNumberLength + 1]byte
		digits := strconv.AppendUint(digitBuffer[:0], uint64(numbers[index]), 10)
		for length := len(digits); length < int(t.widths[index]); length++ {
			buffer = append(buffer, '0')
		}
		buffer = append(buffer, digits...)
	}
	return append(buffer, t.text[start:]...)
}

func compareTemplates(a, b keyTemplate) int {
	return cmp.Or(strings.Compare(a.text, b.text), cmp.Compare(a.numberCount, b.numberCount),
		slices.Compare(a.widths[:], b.widths[:]), slices.Compare(a.positions[:], b.positions[:]))
}

// getSharedPrefix returns a prefix of all keys from first to last, which ends outside any number.
func getSharedPrefix(first, last tile.RoutingKey) tile.RoutingKey {
	length := wire.GetSharedLength(first, last)
	for length > 0 && isDigit(first[length-1]) {
		length--
	}
	return first[:length]
}

// appendKeys takes tiles by ordinal. A key that shares its template with no other, such as a hash, is stored whole.
func (c *columns) appendKeys(tiles []Record, prefixLength int) {
	templates, numbers := make([]keyTemplate, len(tiles)), make([]keyNumbers, len(tiles))
	useCounts := map[keyTemplate]int{}
	for ordinal := range tiles {
		templates[ordinal], numbers[ordinal] = parseKey(string(tiles[ordinal].Key[prefixLength:]))
		useCounts[templates[ordinal]]++
	}
	indexes := map[keyTemplate]int{}
	for ordinal := range tiles {
		if useCounts[templates[ordinal]] == 1 {
			templates[ordinal] = keyTemplate{text: string(tiles[ordinal].Key[prefixLength:])}
		}
		indexes[templates[ordinal]] = 0
	}
	previousText := ""
	for index, template := range slices.SortedFunc(maps.Keys(indexes), compareTemplates) {
		c.appendTemplate(&template, previousText)
		indexes[template], previousText = index, template.text
	}
	var previousNumbers keyNumbers
	previousIndex := 0
	for ordinal, template := range templates {
		c.appendSigned(templateStepColumn, int64(indexes[template]-previousIndex))
		previousIndex = indexes[template]
		for position, number := range numbers[ordinal][:template.numberCount] {
			c.appendSigned(numberStepColumn, int64(number)-int64(previousNumbers[position]))
			previousNumbers[position] = number
		}
	}
}

func (c *columns) appendTemplate(template *keyTemplate, previousText string) {
	sharedLength := wire.GetSharedLength(previousText, template.text)
	c.appendUnsigned(sharedLengthColumn, sharedLength)
	c[textColumn] = append(c[textColumn], template.text[sharedLength:]...)
	c.appendUnsigned(shapeColumn, len(template.text), int(template.numberCount))
	for index := range template.numberCount {
		c.appendUnsigned(shapeColumn, int(template.positions[index]), int(template.widths[index]))
	}
}

// sumTextLengths returns the size of the templates' texts, and consumes no column.
func (c *columnReaders) sumTextLengths() int {
	size, sharedLengths := c[textColumn].Len(), c[sharedLengthColumn]
	for range min(sharedLengths.Len(), maxEncodedTileCount) {
		size += sharedLengths.Int(2 * tile.MaxKeyLength)
	}
	return size
}

func (c *columnReaders) readTemplates() []keyTemplate {
	templates, shapes := make([]keyTemplate, 0, c[sharedLengthColumn].Len()), &c[shapeColumn]
	var texts strings.Builder
	texts.Grow(c.sumTextLengths()) // The templates would retain each smaller buffer.
	for previous := ""; c[sharedLengthColumn].Len() > 0 && len(templates) < maxEncodedTileCount; {
		start, sharedLength := texts.Len(), c[sharedLengthColumn].Int(len(previous))
		texts.WriteString(previous[:sharedLength])
		texts.Write(c[textColumn].Raw(max(shapes.Int(2*tile.MaxKeyLength)-sharedLength, 0)))
		template := keyTemplate{text: texts.String()[start:], numberCount: uint8(shapes.Int(maxNumberCount))}
		position := len(template.text)
		for index := range template.numberCount {
			position = shapes.Int(position)
			template.positions[index], template.widths[index] = uint16(position), uint8(shapes.Int(maxNumberLength))
		}
		templates, previous = append(templates, template), template.text
	}
	return templates
}

// readKeys reads what appendKeys wrote.
func (c *columnReaders) readKeys(body *blockBody) {
	body.templates = c.readTemplates()
	var numbers keyNumbers
	index := int64(0)
	for ordinal := range body.tiles {
		if index += c.readSigned(templateStepColumn); uint64(index) >= uint64(len(body.templates)) {
			c[templateStepColumn].Fail()
			return
		}
		decoded := &body.tiles[ordinal]
		decoded.templateIndex = uint16(index)
		for position := range body.templates[index].numberCount {
			numbers[position] += uint32(c.readSigned(numberStepColumn))
			decoded.numbers[position] = numbers[position]
		}
	}
}

// findOrdinal returns -1 unless the body has key, which is between its first and its last one.
func (b *blockBody) findOrdinal(key tile.RoutingKey) int {
	whole := keyTemplate{text: string(key[len(b.prefix):])}
	template, numbers := parseKey(whole.text)
	index, isFound := slices.BinarySearchFunc(b.templates, template, compareTemplates)
	if !isFound {
		numbers = keyNumbers{}
		if index, isFound = slices.BinarySearchFunc(b.templates, whole, compareTemplates); !isFound {
			return -1
		}
	}
	for ordinal := range b.tiles {
		if candidate := &b.tiles[ordinal]; candidate.numbers == numbers && candidate.templateIndex == uint16(index) {
			return ordinal
		}
	}
	return -1
}

func (b *blockBody) appendKey(buffer []byte, ordinal int) []byte {
	decoded := &b.tiles[ordinal]
	return b.templates[decoded.templateIndex].appendKey(append(buffer, b.prefix...), &decoded.numbers)
}

// orderedKey is the key of a tile of a block.
type orderedKey struct {
	key     tile.RoutingKey
	ordinal int
}

// sortKeys returns the keys of all tiles, live or not, in ascending order.
func (b *blockBody) sortKeys() []orderedKey {
	keys := make([]orderedKey, len(b.tiles))
	var texts strings.Builder
	var buffer []byte
	for ordinal := range b.tiles {
		start := texts.Len()
		buffer = b.appendKey(buffer[:0], ordinal)
		if ordinal == 0 {
			texts.Grow(len(keys) * (len(buffer) + maxNumberCount))
		}
		texts.Write(buffer)
		keys[ordinal] = orderedKey{tile.RoutingKey(texts.String()[start:]), ordinal}
	}
	prefixLength := len(b.prefix)
	slices.SortFunc(keys, func(a, b orderedKey) int {
		return strings.Compare(string(a.key[prefixLength:]), string(b.key[prefixLength:]))
	})
	return keys
}
