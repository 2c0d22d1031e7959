package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
)

// The default retention of S3's object lock is the bucket's retention. The mode COMPLIANCE is a locked one.

const (
	objectLockParameter = "object-lock"
	governanceMode      = "GOVERNANCE"
	complianceMode      = "COMPLIANCE"
	maxRetentionYears   = 100
)

type objectLockConfiguration struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	ObjectLockEnabled string
	Rule              *objectLockRule
	Unknown           unknownElements `xml:",any"`
}

type objectLockRule struct {
	DefaultRetention struct {
		Mode        string
		Days, Years int             `xml:",omitempty"`
		Unknown     unknownElements `xml:",any"`
	}
	Unknown unknownElements `xml:",any"`
}

var objectLockStructure = xmlStructure{
	containers: []string{"ObjectLockConfiguration", "Rule", "DefaultRetention"},
	leaves:     []string{"ObjectLockEnabled", "Mode", "Days", "Years"},
}

// parseObjectLock returns a retention of 0 for a document without a rule.
func parseObjectLock(body []byte) (retention time.Duration, isLocked bool, err error) {
	var document objectLockConfiguration
	if err := cmp.Or(objectLockStructure.parseDocument(body, &document), document.Unknown.check()); err != nil {
		return 0, false, err
	}
	if document.ObjectLockEnabled != "Enabled" {
		return 0, false, newMalformedXML("ObjectLockEnabled must be Enabled")
	}
	if document.Rule == nil {
		return 0, false, nil
	}
	rule := document.Rule.DefaultRetention
	switch err := cmp.Or(document.Rule.Unknown.check(), rule.Unknown.check()); {
	case err != nil:
		return 0, false, err
	case rule.Mode != governanceMode && rule.Mode != complianceMode:
		return 0, false, newMalformedXML("Mode must be %s or %s", governanceMode, complianceMode)
	case rule.Days != 0 && rule.Years != 0:
		return 0, false, newMalformedXML("DefaultRetention has both Days and Years")
	case cmp.Or(rule.Days, rule.Years) < 1, rule.Days > maxExpirationDays, rule.Years > maxRetentionYears:
		return 0, false, newBadRequest("InvalidRetentionPeriod",
			"DefaultRetention must have Days from 1 to %d or Years from 1 to %d", maxExpirationDays, maxRetentionYears)
	}
	return time.Duration(rule.Days+clustermap.ConvertYearsToDays(rule.Years)) * day, rule.Mode == complianceMode, nil
}

// putObjectLock serves PutObjectLockConfiguration.
func (r *request) putObjectLock() error {
	body, err := r.readXMLBody()
	if err != nil {
		return err
	}
	retention, isLocked, err := parseObjectLock(body)
	if err != nil {
		return err
	}
	if retention == 0 {
		return r.refuseEmptyObjectLock()
	}
	settings := client.BucketSettings{Retention: &retention, IsLocked: isLocked}
	r.audit.arguments = settings
	settings.OnlyExtends, settings.RequiresUnlocked = true, !isLocked
	err = r.server.store.SetBucketSettings(r.connection.ctx, r.bucket, settings)
	if errors.Is(err, client.ErrShorterPeriod) {
		// In S3 the existing objects would keep their retention.
		return newNotImplemented("a shorter retention for new objects only (`stripeseal bucket set` shortens it for all)")
	}
	return err
}

func (r *request) refuseEmptyObjectLock() error {
	switch bucket, err := r.server.store.GetBucket(r.connection.ctx, r.bucket); {
	case err != nil:
		return err
	case bucket.Policy.IsLocked:
		return newError(http.StatusForbidden, "AccessDenied",
			"the bucket is locked, so the mode must be %s, with a retention of at least %v", complianceMode, bucket.Policy.Retention)
	}
	return newNotImplemented("an object lock without a default retention")
}

// getObjectLock serves GetObjectLockConfiguration.
func (r *request) getObjectLock() error {
	bucket, err := r.server.store.GetBucket(r.connection.ctx, r.bucket)
	switch {
	case err != nil:
		return err
	case bucket.Policy.Retention == 0:
		return newError(http.StatusNotFound, "ObjectLockConfigurationNotFoundError", "the bucket has no retention")
	case bucket.Policy.Retention%day != 0:
		return newNotImplemented("an object lock configuration for the retention of %v, which is not whole days,", bucket.Policy.Retention)
	}
	var document struct {
		XMLName           xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ObjectLockConfiguration"`
		ObjectLockEnabled string
		Rule              objectLockRule
	}
	rule := &document.Rule.DefaultRetention
	document.ObjectLockEnabled, rule.Mode, rule.Days = "Enabled", governanceMode, int(bucket.Policy.Retention/day)
	if bucket.Policy.IsLocked {
		rule.Mode = complianceMode
	}
	if years := rule.Days / 365; clustermap.ConvertYearsToDays(years) == rule.Days {
		rule.Days, rule.Years = 0, years
	}
	return writeXML(r.exchange, document)
}
