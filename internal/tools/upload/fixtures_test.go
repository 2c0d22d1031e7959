package upload

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"strings"
)

// thumbnailJPEG has a whole JPEG file in its first segment.
var thumbnailJPEG = "\xff\xd8\xff\xe1\x00" + string(rune(2+len(wholeJPEG))) + wholeJPEG + wholeJPEG[2:]

func encodeNumbers(numbers ...any) string {
	var content []byte
	for _, number := range numbers {
		content, _ = binary.Append(content, binary.LittleEndian, number)
	}
	return string(content)
}

func compressGzip(content string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write([]byte(content))
	_ = writer.Close()
	return buffer.String()
}

func appendChecksum(content string) string {
	return content + encodeNumbers(crc32.Checksum([]byte(content), crc32.MakeTable(crc32.Castagnoli)))
}

// encodeDICOM takes the data elements that follow the file meta information.
func encodeDICOM(class, elements string) string {
	return strings.Repeat("\x00", 128) + "DICM\x02\x00\x02\x00UI" + encodeNumbers(uint16(len(class))) + class + "\x02\x00\x10\x00UI\x14\x001.2.840.10008.1.2.1\x00" + elements
}

var (
	wholeDICOM = encodeDICOM(wholeSlideClass, "\x08\x00\x18\x00UI\x04\x001.23\x28\x00\x10\x00US\x02\x00\x01\x00"+
		"\xe0\x7f\x10\x00OB\x00\x00\xff\xff\xff\xff\xfe\xff\x00\xe0\x06\x00\x00\x00pixels\xfe\xff\xdd\xe0\x00\x00\x00\x00")
	wholeTIFF = "II*\x00" + encodeNumbers(uint32(8), uint16(2), []uint16{tagTileOffsets, 4}, []uint32{1, 38},
		[]uint16{tagTileSizes, 4}, []uint32{1, 6, 0}) + "pixels"
	// imageJStack has two images and one IFD. imageJImage ends with a private field.
	imageJStack = "II*\x00" + encodeNumbers(uint32(8), uint16(3), []uint16{tagDescription, 2}, []uint32{20, 50}, []uint16{tagStripOffsets, 4}, []uint32{1, 70},
		[]uint16{tagStripSizes, 4}, []uint32{1, 60, 0}) + "ImageJ=1.5\nimages=2\n" + strings.Repeat("pixels", 20)
	imageJImage = "II*\x00" + encodeNumbers(uint32(8), uint16(3), []uint16{tagStripOffsets, 4}, []uint32{1, 50}, []uint16{tagStripSizes, 4}, []uint32{1, 6},
		[]uint16{tagImageJMetadata, 1}, []uint32{8, 56, 0}) + "pixels" + "IJIJlabl"
)

// newArrayFiles returns a version 3 array of two chunks, each with two elements.
func newArrayFiles(directory, dataType, codecs, chunk string) map[string]string {
	return map[string]string{
		directory + "zarr.json": fmt.Sprintf(`{"node_type": "array", "shape": [2, 2], "data_type": %s, "codecs": [%s],
			"attributes": {"offset": NaN, "labels": {"1": "NaN"}}, "chunk_key_encoding": {"name": "default"},
			"chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [1, 2]}}}`, dataType, codecs),
		directory + "c/0/0": chunk, directory + "c/1/0": chunk,
	}
}

// newVersion2ArrayFiles returns an array of two chunks, each with 16 elements.
func newVersion2ArrayFiles(directory, fields, chunk string) map[string]string {
	return map[string]string{directory + ".zarray": `{"shape": [17], "chunks": [16], ` + fields + "}", directory + "0": chunk, directory + "1": chunk}
}

func mergeFiles(parts ...map[string]string) map[string]string {
	files := map[string]string{}
	for _, part := range parts {
		maps.Copy(files, part)
	}
	return files
}

// newDescribedSlides returns slides whose descriptors imply all their files.
func newDescribedSlides() map[string]map[string]string {
	const (
		image    = `{"node_type": "group", "attributes": {"ome": {"multiscales": [{"datasets": [{"path": "s0"}]}]}}}`
		shard    = `{"name": "sharding_indexed", "configuration": {"chunk_shape": [1, 1], "index_location": %q, "index_codecs": ["bytes"%s]}}`
		checksum = `, "crc32c"`
	)
	newImage := func(directory string) map[string]string {
		return mergeFiles(map[string]string{directory + "zarr.json": image}, newArrayFiles(directory+"s0/", `"uint8"`, `"bytes", "gzip"`, compressGzip("ab")))
	}
	newArray := func(dataType, codecs, chunk string) map[string]string {
		return newArrayFiles("S.zarr/", dataType, codecs, chunk)
	}
	newVersion2Array := func(fields, chunk string) map[string]string { return newVersion2ArrayFiles("S.zarr/", fields, chunk) }
	return map[string]map[string]string{
		"Deep Zoom":             newDeepZoomFiles(),
		"JPEG with a thumbnail": mergeFiles(newDeepZoomFiles(), map[string]string{"S_files/1/1_0.jpeg": thumbnailJPEG}),
		"one level of TIFF": {
			"S.dzi": `<Image Format="tif" TileSize="4"><Size Width="8" Height="4"/></Image>`, "S_files/0/0_0.tif": wholeTIFF, "S_files/0/1_0.tif": wholeTIFF,
		},
		"ImageJ": {
			"S.dzi": `<Image Format="tif" TileSize="4"><Size Width="8" Height="4"/></Image>`, "S_files/0/0_0.tif": wholeTIFF, "S_files/0/1_0.tif": imageJImage,
		},
		"IIIF with a region of half a pixel": {
			"S/info.json":                `{"protocol": "http://iiif.io/api/image", "width": 9, "height": 4, "tiles": [{"width": 4, "scaleFactors": [2, 4]}]}`,
			"S/0,0,8,4/4,/0/default.jpg": wholeJPEG, "S/8,0,1,4/1,/0/default.jpg": wholeJPEG, "S/full/3,/0/default.jpg": wholeJPEG,
		},
		"IIIF that rounds down": {
			"S/info.json":                `{"protocol": "http://iiif.io/api/image", "width": 9, "height": 4, "tiles": [{"width": 4, "scaleFactors": [2, 4]}]}`,
			"S/0,0,8,4/4,/0/default.jpg": wholeJPEG, "S/full/2,/0/default.jpg": wholeJPEG,
		},
		"Zoomify": {
			"S/ImageProperties.xml":  `<IMAGE_PROPERTIES WIDTH="2" HEIGHT="1" NUMTILES="3" TILESIZE="1"/>`,
			"S/TileGroup0/0-0-0.jpg": wholeJPEG, "S/TileGroup0/1-0-0.jpg": wholeJPEG, "S/TileGroup1/1-1-0.jpg": wholeJPEG,
		},
		"IIIF": {
			"S/info.json":                `{"protocol": "http://iiif.io/api/image", "width": 3, "height": 2, "tiles": [{"width": 2, "scaleFactors": [1, 2]}]}`,
			"S/0,0,2,2/2,/0/default.jpg": wholeJPEG, "S/2,0,1,2/1,/0/default.jpg": wholeJPEG, "S/full/2,/0/default.jpg": wholeJPEG,
		},
		"OME-Zarr": newImage("S.zarr/"),
		"OME-Zarr version 2": mergeFiles(
			map[string]string{"S.zarr/.zgroup": "{}", "S.zarr/.zattrs": `{"multiscales": [{"datasets": [{"path": "0"}]}]}`},
			newVersion2ArrayFiles("S.zarr/0/", `"dtype": "|u1"`, strings.Repeat("a", 16))),
		"bioformats2raw": mergeFiles(newImage("S.zarr/0/"), newImage("S.zarr/1/"), map[string]string{
			"S.zarr/zarr.json":     `{"attributes": {"ome": {"bioformats2raw.layout": 3}}}`,
			"S.zarr/OME/zarr.json": `{"node_type": "group"}`, "S.zarr/OME/METADATA.ome.xml": "<OME><Image/><Image/></OME>",
		}),
		"bool":                     newArray(`"bool"`, `"bytes"`, "\x01\x01"),
		"astype":                   newArray(`"float32"`, `{"name": "numcodecs.astype", "configuration": {"encode_dtype": "u1", "decode_dtype": "f4"}}, "bytes"`, "ab"),
		"strings":                  newArray(`"string"`, `"vlen-utf8"`, encodeNumbers(uint32(2), uint32(1), []byte("a"), uint32(1), []byte("b"))),
		"shard":                    newArray(`"uint8"`, fmt.Sprintf(shard, "end", checksum), "ab"+appendChecksum(encodeNumbers([]uint64{0, 1, 1, 1}))),
		"shard with leading index": newArray(`"uint8"`, fmt.Sprintf(shard, "start", checksum), appendChecksum(encodeNumbers([]uint64{36, 1, 37, 1}))+"ab"),
		"shard without a checksum": newArray(`"uint8"`, fmt.Sprintf(shard, "end", ""), "ab"+encodeNumbers([]uint64{0, 1, 1, 1})),
		"packbits":                 newVersion2Array(`"dtype": "|b1", "filters": [{"id": "packbits"}]`, "\x00ab"),
		"compressing filter":       newVersion2Array(`"dtype": "<u8", "filters": [{"id": "gzip"}]`, compressGzip(strings.Repeat("a", 128))),
		"characters":               newVersion2Array(`"dtype": "<U2"`, strings.Repeat("a", 128)),
		"records":                  newVersion2Array(`"dtype": [["a", "<u2"], ["b", "|u1", [2]]]`, strings.Repeat("a", 64)),
		"LZ4":                      newVersion2Array(`"dtype": "|u1", "compressor": {"id": "lz4"}`, "\x10\x00\x00\x00\x16a\x01\x00\x50aaaaa"),
		"scalar": {
			"S.zarr/zarr.json": `{"shape": [], "data_type": "uint16", "chunk_grid": {"configuration": {"chunk_shape": []}}, "chunk_key_encoding": "default"}`,
			"S.zarr/c":         "ab",
		},
		"rectilinear": {
			"S.zarr/zarr.json": `{"shape": [5], "data_type": "uint8", "chunk_grid": {"configuration": {"chunk_shapes": [[[1, 2], 3]]}}, "chunk_key_encoding": "default"}`,
			"S.zarr/c/0":       "a", "S.zarr/c/1": "b", "S.zarr/c/2": "cde",
		},
	}
}

// newIndexedSlides returns slides whose descriptors name their files, but which a watch uploads only with a marker.
func newIndexedSlides() map[string]map[string]string {
	return map[string]map[string]string{
		"MRXS": {
			"S.mrxs": wholeJPEG, "S/Data0000.dat": "ab", "S/Data0001.dat": "cde",
			"S/Index.dat": "01.02id0" + encodeNumbers([]uint32{16, 0, 20, 0, 28, 1, 52, 0, 0, 2, 0, 1, 0, 1, 1, 2, 1}),
			"S/Slidedat.ini": "\uFEFF[GENERAL]\r\nSLIDE_ID = id0\r\n[HIERARCHICAL]\r\nHIER_0_COUNT = 1\r\nINDEXFILE = Index.dat\r\n" +
				"[DATAFILE]\r\nFILE_COUNT = 2\r\nFILE_0 = Data0000.dat\r\nFILE_1 = Data0001.dat",
		},
		"VSI": {"S.vsi": wholeTIFF, "_S_/stack1/frame_t.ets": "SIS\x00" + encodeNumbers([]uint32{64, 2, 1, 0, 0, 0, 0, 44, 0, 1, 0, 0, 68, 0, 2, 0}) + "ab"},
		"DICOMDIR": {
			"DICOMDIR": encodeDICOM("1.2.840.10008.1.3.10", "\x04\x00\x20\x12SQ\x00\x00\x20\x00\x00\x00"+"\x04\x00\x00\x15CS\x08\x00SE1\\IM1 \x04\x00\x00\x15CS\x08\x00SE1\\IM2 "),
			"SE1/IM1":  wholeDICOM, "SE1/IM2": wholeDICOM,
		},
	}
}
