package s3

import (
	"encoding/xml"
	"errors"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
)

const (
	maxBucketListCount = 10000
	// defaultRegion is the region that an empty LocationConstraint stands for. Requests may name any.
	defaultRegion = "us-east-1"
)

// createBucket serves CreateBucket. Upload tools call it on existing buckets, so a credential
// without the admin verb gets BucketAlreadyOwnedByYou for those.
func (r *request) createBucket() error {
	body, err := r.readXMLBody()
	if err != nil {
		return err
	}
	var document struct {
		// Every region is accepted.
		LocationConstraint string
		Unknown            unknownElements `xml:",any"`
	}
	if len(body) > 0 {
		if err := errors.Join(parseXML(body, &document), document.Unknown.check()); err != nil {
			return err
		}
	}
	if !r.scope.Allows(clustermap.VerbAdmin, r.bucket, "") {
		switch err := r.headBucket(); {
		case err == nil:
			return client.ErrBucketExists
		case errors.Is(err, client.ErrNoSuchBucket):
			return errOutOfScope
		default:
			return err
		}
	}
	switch err := r.server.store.CreateBucket(r.connection.ctx, r.bucket); {
	case errors.Is(err, client.ErrInvalid):
		return newBadRequest("InvalidBucketName", "%v", err)
	case err != nil:
		return err
	}
	r.setHeader("Location", "/"+r.bucket)
	return nil
}

func (r *request) headBucket() error {
	_, err := r.server.store.GetBucket(r.connection.ctx, r.bucket)
	return err
}

// describeBucket serves HeadBucket.
func (r *request) describeBucket() error {
	if err := r.headBucket(); err != nil {
		return err
	}
	r.setHeader("x-amz-bucket-region", defaultRegion)
	return nil
}

func (r *request) deleteBucket() error {
	return r.setNoContent(r.server.store.DeleteBucket(r.connection.ctx, r.bucket))
}

// getLocation reports the default region.
func (r *request) getLocation() error { return r.writeEmptyElement("LocationConstraint") }

// getVersioning reports that versioning has never been enabled.
func (r *request) getVersioning() error { return r.writeEmptyElement("VersioningConfiguration") }

func (r *request) writeEmptyElement(name string) error {
	if err := r.headBucket(); err != nil {
		return err
	}
	return writeXML(r.exchange, struct{ XMLName xml.Name }{xml.Name{Space: "http://s3.amazonaws.com/doc/2006-03-01/", Local: name}})
}

// listBuckets serves ListBuckets, with the buckets in the credential's scope.
func (r *request) listBuckets() error {
	limit, err := parseCount(r.Query, "max-buckets", maxBucketListCount)
	if err != nil {
		return err
	}
	if limit == 0 {
		return newBadRequest("InvalidArgument", "max-buckets must be at least 1")
	}
	buckets, err := r.server.store.ListBuckets(r.connection.ctx)
	if err != nil {
		return err
	}
	type bucketEntry struct{ Name, CreationDate, BucketRegion string }
	var response struct {
		XMLName                   xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
		Owner                     *owner
		Buckets                   struct{ Bucket []bucketEntry }
		ContinuationToken, Prefix string `xml:",omitempty"`
	}
	response.Owner, response.Prefix = clusterOwner, r.Query.Get("prefix")
	previousName := r.Query.Get("continuation-token")
	for _, bucket := range buckets {
		if bucket.Name <= previousName || !strings.HasPrefix(bucket.Name, response.Prefix) ||
			!r.scope.MaySeeBucket(bucket.Name) {
			continue
		}
		if len(response.Buckets.Bucket) == limit {
			response.ContinuationToken = previousName
			break
		}
		entry := bucketEntry{bucket.Name, formatXMLTime(bucket.CreatedAt), defaultRegion}
		response.Buckets.Bucket = append(response.Buckets.Bucket, entry)
		previousName = bucket.Name
	}
	return r.writeListing(response)
}
