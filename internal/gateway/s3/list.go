package s3

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"strconv"
	"unicode/utf8"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/sigv4"
)

const (
	maxListCount = 1000
	// A continuation token is the unpadded base64url encoding of this byte and the StartAfter key.
	continuationVersion = 1
)

// listResponse has the elements of both listing versions. A nil element is omitted.
type listResponse struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name                  string
	Prefix                keyText
	Delimiter             *keyText
	Marker                *keyText
	NextMarker            *keyText
	StartAfter            *keyText
	ContinuationToken     *string
	NextContinuationToken string `xml:",omitempty"`
	KeyCount              *int
	MaxKeys               int
	EncodingType          string `xml:",omitempty"`
	IsTruncated           bool
	// Entries is the Contents and CommonPrefixes elements. They are formatted by hand, because
	// reflection would take most of a listing's CPU time.
	Entries []byte `xml:",innerxml"`
}

func (r *request) newListResponse(limit int) (*listResponse, error) {
	response := &listResponse{Name: r.bucket, MaxKeys: limit, EncodingType: r.Query.Get("encoding-type")}
	if response.EncodingType != "" && response.EncodingType != "url" {
		return nil, newBadRequest("InvalidArgument", "encoding-type must be url")
	}
	return response, nil
}

func (l *listResponse) appendKey(buffer []byte, key string) []byte {
	if l.EncodingType == "" {
		return appendKeyText(buffer, key)
	}
	return sigv4.AppendEscapedPath(buffer, key)
}

func (l *listResponse) encodeKey(key string) keyText { return keyText{string(l.appendKey(nil, key))} }

func (l *listResponse) encodeOptionalKey(key string) *keyText {
	if key == "" {
		return nil
	}
	return new(l.encodeKey(key))
}

// listTiles serves ListObjects and ListObjectsV2.
func (r *request) listTiles() error {
	isVersion2 := r.Query.Get("list-type") == "2"
	options, err := parseListOptions(r.Query, isVersion2)
	if err != nil {
		return err
	}
	if !r.scope.AllowsPrefix(clustermap.VerbList, r.bucket, options.Prefix) {
		return errOutOfScope
	}
	response, err := r.newListResponse(options.Limit)
	if err != nil {
		return err
	}
	var page client.ListPage
	if options.Limit == 0 {
		err = r.headBucket()
	} else {
		page, err = r.listPage(r.bucket, options)
	}
	if err != nil {
		return err
	}

	response.Prefix, response.Delimiter = response.encodeKey(options.Prefix), response.encodeOptionalKey(options.Delimiter)
	response.addPage(page, !isVersion2 || r.Query.Get("fetch-owner") == "true")
	if !isVersion2 {
		response.Marker = new(response.encodeKey(options.StartAfter))
		// Without a delimiter, S3 omits NextMarker, and clients continue after the last key.
		if options.Delimiter != "" {
			response.NextMarker = response.encodeOptionalKey(page.NextStartAfter)
		}
		return r.writeListing(response)
	}
	response.KeyCount = new(len(page.Tiles) + len(page.CommonPrefixes))
	response.StartAfter = response.encodeOptionalKey(r.Query.Get("start-after"))
	if token, hasToken := r.Query.Lookup("continuation-token"); hasToken {
		response.ContinuationToken = &token
	}
	if response.IsTruncated {
		response.NextContinuationToken = base64.RawURLEncoding.EncodeToString(append([]byte{continuationVersion}, page.NextStartAfter...))
	}
	return r.writeListing(response)
}

func (l *listResponse) addPage(page client.ListPage, hasOwner bool) {
	l.IsTruncated = page.NextStartAfter != ""
	const typicalEntrySize = 256
	buffer := make([]byte, 0, typicalEntrySize*(len(page.Tiles)+len(page.CommonPrefixes)))
	for index := range page.Tiles {
		info := &page.Tiles[index]
		buffer = l.appendKey(append(buffer, "<Contents><Key>"...), info.Key)
		buffer = appendXMLTime(append(buffer, "</Key><LastModified>"...), info.ModifiedAt)
		buffer = appendPartCount(hex.AppendEncode(append(buffer, "</LastModified><ETag>&quot;"...), info.MD5[:]), info.GetPartCount())
		buffer = strconv.AppendInt(append(buffer, "&quot;</ETag><Size>"...), int64(info.Size), 10)
		buffer = append(buffer, "</Size><StorageClass>STANDARD</StorageClass>"...)
		if checksum, _ := parseStoredChecksum(&info.Attributes); checksum.algorithm != nil {
			buffer = append(append(buffer, "<ChecksumAlgorithm>"...), checksum.algorithm.name...)
			buffer = append(append(buffer, "</ChecksumAlgorithm><ChecksumType>"...), checksum.kind...)
			buffer = append(buffer, "</ChecksumType>"...)
		}
		if hasOwner {
			buffer = append(buffer, "<Owner><ID>"+ownerName+"</ID><DisplayName>"+ownerName+"</DisplayName></Owner>"...)
		}
		buffer = append(buffer, "</Contents>"...)
	}
	for _, prefix := range page.CommonPrefixes {
		buffer = append(l.appendKey(append(buffer, "<CommonPrefixes><Prefix>"...), prefix), "</Prefix></CommonPrefixes>"...)
	}
	l.Entries = buffer
}

// parseListOptions returns a Limit of zero for max-keys=0.
func parseListOptions(query sigv4.Fields, isVersion2 bool) (options client.ListOptions, err error) {
	options = client.ListOptions{Prefix: query.Get("prefix"), Delimiter: query.Get("delimiter"), StartAfter: query.Get("marker")}
	if !utf8.ValidString(options.Prefix) || !utf8.ValidString(options.Delimiter) {
		return options, newBadRequest("InvalidArgument", "prefix and delimiter must be valid UTF-8")
	}
	if options.Limit, err = parseCount(query, "max-keys", maxListCount); err != nil || !isVersion2 {
		return options, err
	}
	options.StartAfter = query.Get("start-after")
	if token := query.Get("continuation-token"); token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil || len(decoded) == 0 || decoded[0] != continuationVersion {
			return options, newBadRequest("InvalidArgument", "continuation-token is malformed or has an unsupported version")
		}
		options.StartAfter = string(decoded[1:])
	}
	return options, nil
}

// parseCount returns the query parameter name clamped to limit, or limit if it is absent.
func parseCount(query sigv4.Fields, name string, limit int) (int, error) {
	text := query.Get(name)
	if text == "" {
		return limit, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 0 {
		return 0, newBadRequest("InvalidArgument", "%s must be a non-negative integer", name)
	}
	return min(count, limit), nil
}
