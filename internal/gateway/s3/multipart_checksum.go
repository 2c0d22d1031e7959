package s3

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"strconv"
	"strings"

	"stripeseal/client"
)

const (
	// A composite checksum is that of the checksums of the parts. It is stored under the algorithm's
	// name, a hyphen and the number of parts.
	compositeChecksum  = "COMPOSITE"
	fullObjectChecksum = "FULL_OBJECT"

	checksumElementPrefix = "Checksum"
)

// uploadChecksum is the checksum that an object has or gets. Its zero value means none.
type uploadChecksum struct {
	algorithm *checksumAlgorithm
	kind      string
}

func (c uploadChecksum) getName() string {
	if c.algorithm == nil {
		return ""
	}
	return c.algorithm.name
}

func parseUploadChecksum(name, kind string) (uploadChecksum, error) {
	if name == "" && kind == "" {
		return uploadChecksum{}, nil
	}
	if name == "" {
		return uploadChecksum{}, newBadRequest("InvalidRequest", "x-amz-checksum-type needs x-amz-checksum-algorithm")
	}
	algorithm, err := findChecksumAlgorithm(name)
	if err != nil {
		return uploadChecksum{}, err
	}
	if algorithm.name == "CRC64NVME" {
		kind = cmp.Or(kind, fullObjectChecksum)
	}
	kind = cmp.Or(strings.ToUpper(kind), compositeChecksum)
	if kind != compositeChecksum && (kind != fullObjectChecksum || algorithm.polynomial == 0) {
		return uploadChecksum{}, newBadRequest("InvalidRequest", "x-amz-checksum-type must be %s, or %s with a CRC", compositeChecksum, fullObjectChecksum)
	}
	return uploadChecksum{algorithm, kind}, nil
}

// storeIn sets the attributes of an open upload, where the type takes the place of the value.
func (c uploadChecksum) storeIn(attributes *client.Attributes) {
	attributes.ChecksumAlgorithm, attributes.Checksum = c.getName(), []byte(c.kind)
}

func loadUploadChecksum(attributes *client.Attributes) (uploadChecksum, error) {
	return parseUploadChecksum(attributes.ChecksumAlgorithm, string(attributes.Checksum))
}

// parseStoredChecksum returns the checksum of an object, if S3 defines it. partCount is 0 unless it is composite.
func parseStoredChecksum(attributes *client.Attributes) (checksum uploadChecksum, partCount int) {
	if attributes.ChecksumAlgorithm == "" {
		return uploadChecksum{}, 0
	}
	name, countText, isComposite := strings.Cut(attributes.ChecksumAlgorithm, "-")
	algorithm, err := findChecksumAlgorithm(name)
	if err == nil && !isComposite {
		return uploadChecksum{algorithm, fullObjectChecksum}, 0
	}
	if partCount, _ = strconv.Atoi(countText); err != nil || partCount <= 0 {
		return uploadChecksum{}, 0
	}
	return uploadChecksum{algorithm, compositeChecksum}, partCount
}

// expectedChecksum is the checksum header of a CompleteMultipartUpload request, or the zero value.
type expectedChecksum struct {
	algorithm *checksumAlgorithm
	text      string
}

// combineInto sets the checksum in the attributes of the object that parts form.
func (c uploadChecksum) combineInto(attributes *client.Attributes, parts []client.Part, expected expectedChecksum) (err error) {
	if c.algorithm == nil && expected.algorithm != nil {
		if c, err = parseUploadChecksum(expected.algorithm.name, fullObjectChecksum); err != nil {
			return err
		}
	}
	if c.algorithm == nil {
		return nil
	}
	var concatenated []byte
	checksumSize := c.algorithm.newHash().Size()
	for _, part := range parts {
		if len(part.Checksum) != checksumSize {
			return newBadRequest("InvalidRequest", "part %d has no %s checksum", part.Number, c.algorithm.name)
		}
		concatenated = append(concatenated, part.Checksum...)
	}
	if c.kind == compositeChecksum {
		attributes.ChecksumAlgorithm, attributes.Checksum = c.algorithm.name+"-"+strconv.Itoa(len(parts)), c.algorithm.compute(concatenated)
	} else {
		attributes.ChecksumAlgorithm, attributes.Checksum = c.algorithm.name, combineCRCs(c.algorithm.polynomial, parts)
	}
	return expected.checkObject(attributes)
}

// checkObject compares the header with the checksum in the attributes of an object.
func (e expectedChecksum) checkObject(attributes *client.Attributes) error {
	stored, _ := parseStoredChecksum(attributes)
	switch text, _, _ := strings.Cut(e.text, "-"); {
	case e.algorithm == nil:
	case stored.algorithm == nil:
		return newBadRequest("InvalidRequest", "the upload was completed without a %s checksum", e.algorithm.name)
	case e.algorithm != stored.algorithm || text != formatChecksum(attributes.Checksum, 0):
		return newBadRequest("BadDigest", "the %s %s of the parts differs from %s", stored.kind, stored.algorithm.name, e.algorithm.header)
	}
	return nil
}

// combineCRCs returns the CRC of the concatenation of parts, from their own CRCs. polynomial is in the
// reflected form, where the highest bit is x^0.
func combineCRCs(polynomial uint64, parts []client.Part) []byte {
	size := len(parts[0].Checksum)
	one := uint64(1) << (8*size - 1)
	multiply := func(a, b uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if a&bit != 0 {
				product ^= b
			}
			b = b>>1 ^ polynomial*(b&1)
		}
		return product
	}
	var crc uint64
	for _, part := range parts {
		// Appending a byte multiplies by x^8.
		for power, count := one>>8, part.Size; count > 0; power, count = multiply(power, power), count>>1 {
			if count&1 != 0 {
				crc = multiply(crc, power)
			}
		}
		crc ^= binary.BigEndian.Uint64(append(make([]byte, 8-size), part.Checksum...))
	}
	return binary.BigEndian.AppendUint64(nil, crc)[8-size:]
}

// formatChecksum returns the text of a checksum. partCount is 0 unless it is composite.
func formatChecksum(checksum []byte, partCount int) string {
	return string(appendPartCount(base64.StdEncoding.AppendEncode(nil, checksum), partCount))
}

func appendPartCount(buffer []byte, partCount int) []byte {
	if partCount == 0 {
		return buffer
	}
	return strconv.AppendInt(append(buffer, '-'), int64(partCount), 10)
}

// checksumElement is an element such as ChecksumCRC32.
type checksumElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// MarshalXML implements xml.Marshaler. The default encoding would take the element out of its parent's namespace.
func (c *checksumElement) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	return encoder.EncodeElement(c.Value, xml.StartElement{Name: c.XMLName})
}

// newChecksumElement returns nil if algorithm is nil.
func newChecksumElement(algorithm *checksumAlgorithm, checksum []byte, partCount int) *checksumElement {
	if algorithm == nil {
		return nil
	}
	return &checksumElement{xml.Name{Local: checksumElementPrefix + algorithm.name}, formatChecksum(checksum, partCount)}
}

// digestElements describe the content of an object in the result of a copy or a completion.
type digestElements struct {
	ETag         string
	Checksum     *checksumElement
	ChecksumType string `xml:",omitempty"`
}

func newDigestElements(info *client.Info) digestElements {
	checksum, partCount := parseStoredChecksum(&info.Attributes)
	return digestElements{
		ETag:         string(appendETag(nil, &info.MD5, info.GetPartCount())),
		Checksum:     newChecksumElement(checksum.algorithm, info.Attributes.Checksum, partCount),
		ChecksumType: checksum.kind,
	}
}
