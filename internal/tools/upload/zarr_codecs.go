package upload

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// This file follows the codecs of a Zarr array, to find how its chunks end.

var (
	// A type of version 2 counts bytes or characters, as in "<u2". Others count bits, as in "uint16".
	numpyTypePattern = regexp.MustCompile(`^[<>|=]?([biufcmMSUV])(\d+)(\[\w+])?$`)
	namedTypePattern = regexp.MustCompile(`^(?:u?int|b?float|complex|r)(\d+)`)
)

// compressorChecks has the codecs whose output shows its own end.
var compressorChecks = map[string]endCheck{
	"blosc": isWholeBlosc, "zstd": isWholeZstd, "gzip": isWholeGzip, "zlib": isWholeZlib, "bz2": isWholeBzip2, "lz4": isWholeLZ4,
	"vlen-utf8": hasAllElements, "vlen-bytes": hasAllElements, "vlen-array": hasAllElements, "json2": isWholeJSON,
	"jpeg": isWholeTile, "jpeg2k": isWholeTile, "png": isWholeTile, "webp": isWholeTile, "avif": isWholeTile, "tiff": isWholeTile,
}

// selectChunkCheck also returns an error if it can recognize only an empty chunk as truncated.
func (a *zarrArray) selectChunkCheck(elementCount int) (endCheck, error) {
	// The output of each codec has size bytes, or that is 0 and check recognizes its end, or check is nil too.
	size, check, lastName := elementCount*getElementSize(a.dataType), endCheck(nil), "bytes"
	convertElements := func(from, to any) {
		if fromSize := getElementSize(from); fromSize > 0 {
			size = size / fromSize * getElementSize(to)
		} else {
			size = elementCount * getElementSize(to)
		}
	}
	for _, codec := range a.codecs {
		name, options := strings.TrimPrefix(strings.TrimPrefix(codec.name, "numcodecs."), "imagecodecs_"), codec.options
		switch lastName = codec.name; {
		case name == "bytes" || name == "transpose" || name == "reshape" || name == "scale_offset" || name == "bitround":
		case name == "shuffle":
			check = nil
		case name == "delta" || name == "fixedscaleoffset" || name == "quantize" || name == "categorize":
			if check = nil; options["astype"] != nil {
				convertElements(options["dtype"], options["astype"])
			}
		case name == "astype":
			convertElements(options["decode_dtype"], options["encode_dtype"])
		case name == "cast_value":
			convertElements(nil, options["data_type"])
		case codec.name == "numcodecs.packbits" && size > 0:
			size = 1 + divideRoundingUp(size, 8)
		case name == "base64" && size > 0:
			size = 4 * divideRoundingUp(size, 3)
		case name == "crc32c" && options["location"] != "start":
			size, check = 0, hasValidChecksum
		case name == "crc32" || name == "crc32c" || name == "adler32" || name == "fletcher32" || name == "jenkins_lookup3":
			if size > 0 {
				size += checksumSize
			} else if check != nil {
				check = skipChecksum(check, options["location"] != "end" && name != "fletcher32" && name != "jenkins_lookup3")
			}
		case name == "sharding_indexed":
			size, check = 0, selectShardCheck(options, elementCount)
		case name == "lzma" && (options["format"] == nil || convertNumber(options["format"]) == 1):
			size, check = 0, isWholeXZ
		default:
			size, check = 0, compressorChecks[name]
		}
	}
	if size > 0 {
		return func(content *io.SectionReader) bool { return content.Size() >= int64(size) }, nil
	} else if check == nil {
		return isNotEmpty, fmt.Errorf("the end of a chunk of the type %v with the codec %q cannot be recognized", a.dataType, lastName)
	}
	return check, nil
}

// getElementSize returns 0 for a type that is unknown or has a variable length.
func getElementSize(dataType any) int {
	extension := newZarrExtension(dataType)
	fields, _ := dataType.([]any)
	if fields == nil {
		fields, _ = extension.options["fields"].([]any)
	}
	if match := numpyTypePattern.FindStringSubmatch(extension.name); match != nil {
		length, _ := strconv.Atoi(match[2])
		if match[1] == "U" {
			return 4 * length
		}
		return length
	} else if match := namedTypePattern.FindStringSubmatch(extension.name); match != nil {
		bitCount, _ := strconv.Atoi(match[1])
		return divideRoundingUp(bitCount, 8)
	}
	switch extension.name {
	case "bool":
		return 1
	case "numpy.datetime64", "numpy.timedelta64":
		return 8
	}
	size := convertNumber(extension.options["length_bytes"])
	for _, field := range fields {
		fieldSize := getFieldSize(field)
		if fieldSize == 0 {
			return 0
		}
		size += fieldSize
	}
	return size
}

// getFieldSize takes an object, or a list of a name, a type and an optional shape.
func getFieldSize(field any) int {
	if object, isObject := field.(map[string]any); isObject {
		return getElementSize(object["data_type"])
	}
	entries, _ := field.([]any)
	entries = append(entries, nil, nil, nil)
	return getElementSize(entries[1]) * multiplyLengths(entries[2])
}

// multiplyLengths takes a JSON array.
func multiplyLengths(shape any) int {
	product := 1
	for _, length := range convertList(shape, convertNumber) {
		product *= length
	}
	return product
}
