package s3

import (
	"context"
	"encoding/xml"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

var (
	listPartsParameters   = []string{"max-parts", "part-number-marker"}
	listUploadsParameters = []string{"prefix", "delimiter", "encoding-type", "max-uploads", "key-marker", "upload-id-marker"}
)

// uploadElements describe an upload in both listings.
type uploadElements struct {
	Key               keyText
	UploadID          string `xml:"UploadId"`
	Initiator, Owner  *owner
	StorageClass      string
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
}

func newUploadElements(key keyText, uploadID string, checksum uploadChecksum) uploadElements {
	return uploadElements{key, uploadID, clusterOwner, clusterOwner, "STANDARD", checksum.getName(), checksum.kind}
}

type listedPart struct {
	PartNumber   int
	LastModified string
	ETag         string
	Size         int
	Checksum     *checksumElement
}

// listParts serves ListParts.
func (r *request) listParts() (err error) {
	response := struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListPartsResult"`
		Bucket  string
		uploadElements
		PartNumberMarker, NextPartNumberMarker, MaxParts int
		IsTruncated                                      bool
		Parts                                            []listedPart `xml:"Part"`
	}{Bucket: r.bucket}
	if response.MaxParts, err = parseCount(r.Query, "max-parts", maxListCount); err != nil {
		return err
	}
	if r.Query.Get("part-number-marker") != "" {
		if response.PartNumberMarker, err = parseCount(r.Query, "part-number-marker", client.MaxPartCount); err != nil {
			return err
		}
	}
	upload, checksum, err := r.loadUpload()
	if err != nil {
		return err
	}
	if err := r.connection.reserveWorkMemory(response.MaxParts*partMemory, reserveTimeout); err != nil {
		return err
	}
	parts, err := r.server.store.ListParts(r.connection.ctx, r.bucket, r.key, upload.ID, response.PartNumberMarker, response.MaxParts+1)
	if err != nil {
		return err
	}
	response.uploadElements = newUploadElements(newKeyText(r.key), upload.ID, checksum)
	response.IsTruncated = len(parts) > response.MaxParts && response.MaxParts > 0
	for _, part := range parts[:min(len(parts), response.MaxParts)] {
		etag := string(appendETag(nil, &part.MD5, 0))
		response.Parts = append(response.Parts, listedPart{part.Number, formatXMLTime(part.ModifiedAt), etag, part.Size, newChecksumElement(checksum.algorithm, part.Checksum, 0)})
		response.NextPartNumberMarker = part.Number
	}
	return r.writeListing(response)
}

type listedUpload struct {
	uploadElements
	Initiated string
}

type commonPrefix struct{ Prefix keyText }

type listUploadsResponse struct {
	XMLName            xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListMultipartUploadsResult"`
	Bucket             string
	KeyMarker          keyText
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      keyText
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	Prefix             keyText
	Delimiter          *keyText
	MaxUploads         int
	EncodingType       string `xml:",omitempty"`
	IsTruncated        bool
	Uploads            []listedUpload `xml:"Upload"`
	CommonPrefixes     []commonPrefix
}

// listUploads serves ListMultipartUploads.
func (r *request) listUploads() error {
	listing, err := parseListOptions(r.Query, false)
	if err != nil {
		return err
	}
	options := client.ListUploadsOptions{
		Prefix: listing.Prefix, Delimiter: listing.Delimiter, StartAfterKey: r.Query.Get("key-marker"), StartAfterID: r.Query.Get("upload-id-marker"),
	}
	if options.Limit, err = parseCount(r.Query, "max-uploads", maxListCount); err != nil {
		return err
	}
	if !r.scope.AllowsPrefix(clustermap.VerbList, r.bucket, options.Prefix) {
		return errOutOfScope
	}
	encoder, err := r.newListResponse(options.Limit)
	if err != nil {
		return err
	}
	// ListUploads reads whole pages of records, whatever options.Limit is.
	var page client.UploadPage
	err = r.listWithWorkMemory(maxListCount*infoMemory, reserveTimeout, r.bucket+tile.UploadsSuffix, client.ListOptions{Prefix: options.Prefix}, func(ctx context.Context) (err error) {
		page, err = r.server.store.ListUploads(ctx, r.bucket, options)
		return err
	})
	if err != nil {
		return err
	}
	if options.Limit == 0 { // To ListUploads, that is the default.
		page = client.UploadPage{}
	}
	response := listUploadsResponse{
		Bucket: r.bucket, KeyMarker: encoder.encodeKey(options.StartAfterKey), UploadIDMarker: options.StartAfterID,
		NextKeyMarker: encoder.encodeKey(page.NextKey), NextUploadIDMarker: page.NextID, Prefix: encoder.encodeKey(options.Prefix),
		Delimiter: encoder.encodeOptionalKey(options.Delimiter), MaxUploads: options.Limit, EncodingType: encoder.EncodingType,
		IsTruncated: page.NextKey != "",
	}
	for _, upload := range page.Uploads {
		checksum, _ := loadUploadChecksum(&upload.Attributes) // The Go client can store an unknown algorithm, which is left out.
		response.Uploads = append(response.Uploads, listedUpload{newUploadElements(encoder.encodeKey(upload.Key), upload.ID, checksum), formatXMLTime(upload.CreatedAt)})
	}
	for _, prefix := range page.CommonPrefixes {
		response.CommonPrefixes = append(response.CommonPrefixes, commonPrefix{encoder.encodeKey(prefix)})
	}
	return r.writeListing(response)
}
