package s3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"time"

	"stripeseal/client"
)

const (
	maxLifecycleDocumentSize = 1 << 20
	maxLifecycleRuleCount    = 1000
	maxRuleIDLength          = 255
	maxExpirationDays        = 36500
	day                      = 24 * time.Hour
)

type lifecycleConfiguration struct {
	XMLName xml.Name        `xml:"LifecycleConfiguration"`
	Rules   []lifecycleRule `xml:"Rule"`
	Unknown unknownElements `xml:",any"`
}

// lifecycleRule collects unknown elements at every level, because an ignored filter would expire
// tiles that the rule excludes.
type lifecycleRule struct {
	ID         string
	Prefix     *string
	Filter     *lifecycleFilter
	Status     string
	Expiration struct {
		Days    int             `xml:",omitempty"`
		Date    string          `xml:",omitempty"`
		Unknown unknownElements `xml:",any"`
	}
	Unknown unknownElements `xml:",any"`
}

type lifecycleFilter struct {
	Prefix  string
	Unknown unknownElements `xml:",any"`
}

var lifecycleStructure = xmlStructure{
	containers: []string{"LifecycleConfiguration", "Rule", "Filter", "Expiration"},
	leaves:     []string{"ID", "Prefix", "Status", "Days", "Date"},
	repeatable: "Rule",
}

func parseLifecycle(body []byte) ([]client.LifecycleRule, error) {
	var document lifecycleConfiguration
	if err := cmp.Or(lifecycleStructure.parseDocument(body, &document), document.Unknown.check()); err != nil {
		return nil, err
	}
	if len(document.Rules) == 0 || len(document.Rules) > maxLifecycleRuleCount {
		return nil, newMalformedXML("the configuration has %d rules; it must have 1 to %d", len(document.Rules), maxLifecycleRuleCount)
	}
	rules := make([]client.LifecycleRule, len(document.Rules))
	usedIDs := make(map[string]bool)
	for index, element := range document.Rules {
		rule, err := element.convertRule()
		if err != nil {
			return nil, err
		}
		rule.ID = cmp.Or(rule.ID, fmt.Sprintf("rule-%d", index+1))
		if len(rule.ID) > maxRuleIDLength || usedIDs[rule.ID] {
			return nil, newBadRequest("InvalidArgument", "the ID of rule %d is a duplicate or exceeds %d bytes", index+1, maxRuleIDLength)
		}
		rules[index], usedIDs[rule.ID] = rule, true
	}
	return rules, nil
}

func (l *lifecycleRule) convertRule() (rule client.LifecycleRule, err error) {
	filter, prefix := cmp.Or(l.Filter, &lifecycleFilter{}), *cmp.Or(l.Prefix, new(""))
	rule = client.LifecycleRule{ID: l.ID, IsEnabled: l.Status == "Enabled", Prefix: cmp.Or(filter.Prefix, prefix), HasTopLevelPrefix: l.Prefix != nil && l.Filter == nil}
	switch err := cmp.Or(l.Unknown.check(), filter.Unknown.check(), l.Expiration.Unknown.check()); {
	case err != nil:
		return rule, err
	case !rule.IsEnabled && l.Status != "Disabled":
		return rule, newMalformedXML("Status must be Enabled or Disabled")
	case prefix != "" && filter.Prefix != "":
		return rule, newMalformedXML("a rule has both Prefix and Filter")
	case l.Expiration.Date == "" && l.Expiration.Days >= 1 && l.Expiration.Days <= maxExpirationDays:
		rule.Age = time.Duration(l.Expiration.Days) * day
		return rule, nil
	}
	rule.Date, err = time.Parse(time.RFC3339, l.Expiration.Date)
	if err != nil || l.Expiration.Days != 0 || rule.Date.IsZero() || !rule.Date.Equal(rule.Date.Truncate(day)) {
		return rule, newBadRequest("InvalidArgument", "Expiration must have either Days from 1 to %d or an ISO 8601 Date at midnight UTC", maxExpirationDays)
	}
	return rule, nil
}

func (r *request) putLifecycle() error {
	body, err := r.readXMLBody()
	if err != nil {
		return err
	}
	rules, err := parseLifecycle(body)
	if err != nil {
		return err
	}
	return r.setLifecycle(rules)
}

func (r *request) getLifecycle() error {
	bucket, err := r.server.store.GetBucket(r.connection.ctx, r.bucket)
	if err != nil {
		return err
	}
	if len(bucket.Lifecycle) == 0 {
		return newError(http.StatusNotFound, "NoSuchLifecycleConfiguration", "the bucket has no lifecycle configuration")
	}
	var document struct {
		XMLName xml.Name        `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LifecycleConfiguration"`
		Rules   []lifecycleRule `xml:"Rule"`
	}
	for _, rule := range bucket.Lifecycle {
		element := lifecycleRule{ID: rule.ID, Status: "Disabled"}
		if rule.IsEnabled {
			element.Status = "Enabled"
		}
		if rule.HasTopLevelPrefix {
			element.Prefix = &rule.Prefix
		} else {
			element.Filter = &lifecycleFilter{Prefix: rule.Prefix}
		}
		// The Go client can set an age that is not a whole number of days.
		element.Expiration.Days = int((rule.Age + day - 1) / day)
		if !rule.Date.IsZero() {
			element.Expiration.Date = formatXMLTime(rule.Date)
		}
		document.Rules = append(document.Rules, element)
	}
	return writeXML(r.exchange, document)
}

func (r *request) deleteLifecycle() error {
	return r.setNoContent(r.setLifecycle(nil))
}

func (r *request) setLifecycle(rules []client.LifecycleRule) error {
	r.audit.arguments = map[string]any{"lifecycle": rules}
	return r.server.store.SetBucketLifecycle(r.connection.ctx, r.bucket, rules)
}
