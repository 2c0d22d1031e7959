package s3

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"

	"stripeseal/client"
	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
)

type outcome int

const (
	outcomeOK outcome = iota
	outcomeNotFound
	outcomeInvalid
	outcomeDenied
	outcomeFull
	outcomeOverloaded
	outcomeUnavailable
	outcomeUnknown
	outcomeRateLimited
)

var (
	outcomeNames = [...]string{"ok", "not_found", "invalid", "denied", "full", "overloaded", "unavailable", "unknown_outcome", "rate_limited"}
	// countedMethods ends with the name of all other methods.
	countedMethods = [...]string{http.MethodGet, http.MethodPut, http.MethodHead, http.MethodDelete, http.MethodPost, "OTHER"}
)

type requestCounts [len(countedMethods)][len(outcomeNames)]atomic.Int64

// requestLatencies is parallel to countedMethods.
var requestLatencies = func() (histograms [len(countedMethods)]latency.Histogram) {
	for index, method := range countedMethods {
		histograms[index] = latency.GetS3Histogram(method)
	}
	return histograms
}()

func classifyError(err error) outcome {
	if err == nil {
		return outcomeOK
	}
	switch response := convertError(err); {
	case response.Status == http.StatusInternalServerError:
		return outcomeUnknown
	case response.Status == http.StatusNotFound:
		return outcomeNotFound
	case response.Status == http.StatusForbidden:
		return outcomeDenied
	case response.Status != http.StatusServiceUnavailable:
		return outcomeInvalid
	case errors.Is(err, client.ErrRateLimited):
		return outcomeRateLimited
	case response.Code == "SlowDown":
		return outcomeOverloaded
	case errors.Is(err, client.ErrFull):
		return outcomeFull
	}
	return outcomeUnavailable
}

// recordOutcome counts and audits the request, which ended with err.
func (r *request) recordOutcome(err error) {
	if r.isExtraPath() {
		return
	}
	method := slices.Index(countedMethods[:], r.Method)
	if method < 0 {
		method = len(countedMethods) - 1
	}
	ended := classifyError(err)
	r.recordAudit(ended)
	r.server.requestCounts[method][ended].Add(1)
	requestLatencies[method].Record(sched.Real{}.Now() - r.parsedAt)
}

// VisitRequestCounts calls visit for every pair of HTTP method and outcome.
func (s *Server) VisitRequestCounts(visit func(method, outcome string, count int64)) {
	for methodIndex, method := range countedMethods {
		for outcomeIndex, outcome := range outcomeNames {
			visit(method, outcome, s.requestCounts[methodIndex][outcomeIndex].Load())
		}
	}
}
