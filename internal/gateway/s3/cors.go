package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

const maxCORSRuleCount = 100

var corsMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

type corsConfiguration struct {
	XMLName xml.Name        `xml:"CORSConfiguration"`
	Rules   []corsRule      `xml:"CORSRule"`
	Unknown unknownElements `xml:",any"`
	// document is the text that was parsed.
	document string
}

type corsRule struct {
	ID             string
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *int
	Unknown        unknownElements `xml:",any"`
}

func parseCORS(document string) (*corsConfiguration, error) {
	configuration := &corsConfiguration{document: document}
	if err := cmp.Or(parseXML([]byte(document), configuration), configuration.Unknown.check()); err != nil {
		return nil, err
	}
	if len(configuration.Rules) == 0 || len(configuration.Rules) > maxCORSRuleCount {
		return nil, newMalformedXML("the configuration has %d rules; it must have 1 to %d", len(configuration.Rules), maxCORSRuleCount)
	}
	for _, rule := range configuration.Rules {
		if err := rule.checkElements(); err != nil {
			return nil, err
		}
	}
	return configuration, nil
}

func (c *corsRule) checkElements() error {
	if len(c.AllowedOrigins) == 0 || len(c.AllowedMethods) == 0 {
		return newMalformedXML("a CORSRule needs an AllowedOrigin and an AllowedMethod")
	}
	for _, method := range c.AllowedMethods {
		if !slices.Contains(corsMethods, method) {
			return newBadRequest("InvalidRequest", "AllowedMethod %q is not one of %v", method, corsMethods)
		}
	}
	for _, pattern := range slices.Concat(c.AllowedOrigins, c.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return newBadRequest("InvalidRequest", "%q has more than one wildcard", pattern)
		}
	}
	return c.Unknown.check()
}

// allows reports whether the rule matches. headerNames is a comma-separated list.
func (c *corsRule) allows(origin, method, headerNames string) bool {
	for name := range strings.SplitSeq(headerNames, ",") {
		if name = strings.TrimSpace(name); name != "" && !matchesAnyPattern(c.AllowedHeaders, name) {
			return false
		}
	}
	return slices.Contains(c.AllowedMethods, method) && matchesAnyPattern(c.AllowedOrigins, origin)
}

// matchesAnyPattern ignores case. A pattern has at most one *.
func matchesAnyPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && (rest == suffix || hasWildcard && strings.HasSuffix(rest, suffix))
	})
}

// findCORSRules returns the rules of bucket in the cached map.
func (s *Server) findCORSRules(bucket string) []corsRule {
	cachedMap := s.credentials.maps.GetMap()
	if cachedMap == nil {
		return nil
	}
	document := cachedMap.Buckets[bucket].CORS
	if document == "" {
		return nil
	}
	if cached, isCached := s.corsCache.Load(bucket); isCached && cached.(*corsConfiguration).document == document {
		return cached.(*corsConfiguration).Rules
	}
	configuration, err := parseCORS(document)
	if err != nil {
		// The Go client stores the document without parsing it.
		s.config.Logger.Warn("ignoring an invalid CORS configuration", "bucket", bucket, "error", err)
		configuration = &corsConfiguration{document: document}
	}
	s.corsCache.Store(bucket, configuration)
	return configuration.Rules
}

// applyCORS sets the headers of the first rule that matches, and reports whether there is one.
func (r *request) applyCORS(method, headerNames string) bool {
	rules := r.server.findCORSRules(r.bucket)
	if len(rules) == 0 {
		return false
	}
	r.setHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	origin := r.Headers.Get("origin")
	index := slices.IndexFunc(rules, func(rule corsRule) bool { return origin != "" && rule.allows(origin, method, headerNames) })
	if index < 0 {
		return false
	}
	rule := &rules[index]
	if slices.Contains(rule.AllowedOrigins, "*") {
		r.setHeader("Access-Control-Allow-Origin", "*")
	} else {
		r.setHeader("Access-Control-Allow-Origin", origin)
		r.setHeader("Access-Control-Allow-Credentials", "true")
	}
	r.setHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	r.setHeader("Access-Control-Allow-Headers", headerNames)
	r.setHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposeHeaders, ", "))
	if rule.MaxAgeSeconds != nil {
		r.setHeader("Access-Control-Max-Age", strconv.Itoa(*rule.MaxAgeSeconds))
	}
	return true
}

// answerPreflight serves OPTIONS, which browsers send without credentials.
func (r *request) answerPreflight() error {
	method := r.Headers.Get("access-control-request-method")
	if method == "" || r.Headers.Get("origin") == "" {
		return newBadRequest("BadRequest", "a preflight request needs Origin and Access-Control-Request-Method")
	}
	headerNames := r.Headers.Get("access-control-request-headers")
	// The cached map may predate a rule that was just stored through another gateway.
	if r.applyCORS(method, headerNames) || r.server.credentials.refreshMap() != nil && r.applyCORS(method, headerNames) {
		return nil
	}
	return newError(http.StatusForbidden, "AccessForbidden", "no CORS rule of the bucket allows this request")
}

func (r *request) putCORS() error {
	body, err := r.readXMLBody()
	if err != nil {
		return err
	}
	configuration, err := parseCORS(string(body))
	if err != nil {
		return err
	}
	return r.setCORS(configuration.document)
}

func (r *request) getCORS() error {
	bucket, err := r.server.store.GetBucket(r.connection.ctx, r.bucket)
	if err != nil {
		return err
	}
	if bucket.CORS == "" {
		return newError(http.StatusNotFound, "NoSuchCORSConfiguration", "the bucket has no CORS configuration")
	}
	r.exchange.SetContentType("application/xml")
	r.exchange.Response.SetBodyRaw([]byte(bucket.CORS))
	return nil
}

func (r *request) deleteCORS() error {
	return r.setNoContent(r.setCORS(""))
}

func (r *request) setCORS(document string) error {
	r.audit.arguments = map[string]any{"cors": document}
	return r.server.store.SetBucketCORS(r.connection.ctx, r.bucket, document)
}
