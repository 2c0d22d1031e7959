package shard

import (
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A leader records the requests of Go clients, and lifecycle expiry. A gateway records those of its own callers.

// AuditLog is what a purge needs of the audit log.
type AuditLog = jobs.AuditLog

func (c caller) getAuditCaller() audit.Caller {
	result := audit.NewRPCCaller(c.accessKey, c.source)
	result.AuthenticatedOwner = c.clusterMap.Credentials[c.accessKey].Owner
	return result
}

// classifyFailure returns no outcome for an attempt without an effect, which its sender repeats or gives up.
func classifyFailure(err error) audit.Outcome {
	if err == nil {
		return audit.OutcomeOK
	}
	switch failure, hasStatus := errors.AsType[*protocol.Error](err); {
	case hasStatus && failure.Status == protocol.StatusDenied:
		return audit.OutcomeDenied
	case hasStatus && failure.Status == protocol.StatusInterrupted:
		return audit.OutcomeUnknown
	}
	return ""
}

func classifyOutcome(outcome protocol.Outcome) audit.Outcome {
	switch outcome {
	case protocol.OutcomeOK, protocol.OutcomeUnchanged:
		return audit.OutcomeOK
	case protocol.OutcomeCreateOnly, protocol.OutcomeLegalHold:
		return audit.OutcomeDenied
	case protocol.OutcomeNotFound:
		return audit.OutcomeNotFound
	}
	return audit.OutcomeFailed
}

// getAuditedSlide returns the slide of key. In an internal bucket that is the key of its large object.
func getAuditedSlide(isInternal bool, key string) string {
	if !isInternal {
		return audit.GetSlide(key)
	}
	if objectKey, _, isOfOneUpload := tile.ParseUploadKey(key); isOfOneUpload {
		return objectKey
	}
	return key
}

// recordRead records a read that has ended with results, or with err.
func (s *Service) recordRead(sender caller, request *protocol.ReadRequest, results []protocol.ReadResult, err error) {
	if sender.accessKey == "" {
		return
	}
	outcome, isInternal := classifyFailure(err), tile.IsInternalBucket(request.Bucket)
	if outcome != audit.OutcomeOK && outcome != audit.OutcomeDenied {
		return
	}
	action := audit.ActionRead
	if request.Bucket == tile.GetOwnerBucket(request.Bucket)+tile.UploadsSuffix {
		action = audit.ActionUpload
	}
	run := s.Audit.StartRun(sender.getAuditCaller(), tile.GetOwnerBucket(request.Bucket))
	defer run.Finish()
	for index, key := range request.Keys {
		if err == nil {
			if results[index].Outcome == protocol.OutcomeDeferred {
				continue
			}
			outcome = classifyOutcome(results[index].Outcome)
		}
		run.Add(action, outcome, getAuditedSlide(isInternal, key))
	}
}

// recordRequest records any other request that has ended with response, or with err.
func (s *Service) recordRequest(sender caller, method rpc.Method, request any, response codec.Encodable, err error) {
	if sender.accessKey == "" {
		return
	}
	outcome := classifyFailure(err)
	if outcome == "" {
		return
	}
	detail := ""
	addPrefix := func(action audit.Action, bucket, prefix string) {
		event := audit.Event{Caller: sender.getAuditCaller(), Action: action, Outcome: outcome, Bucket: tile.GetOwnerBucket(bucket), IsPrefix: true, Detail: detail}
		event.Slide = getAuditedSlide(true, prefix)
		s.Audit.Add(&event, 1)
	}
	isDenied := outcome == audit.OutcomeDenied
	if filter := findChangeFilter(request); filter != nil {
		addPrefix(audit.ActionList, filter.Bucket, filter.Prefix)
		return
	}
	switch request := request.(type) {
	case *protocol.WriteRequest:
		written, _ := response.(*protocol.WriteResponse)
		s.recordWrite(sender, request, written, outcome)
	case *protocol.ScanRequest:
		// The scans of one listing share its prefix, which the request for the catalog has too.
		for index, selection := range request.Selections {
			if index == 0 || selection.Prefix != request.Selections[index-1].Prefix {
				addPrefix(audit.ActionList, request.Bucket, selection.Prefix)
			}
		}
	case *protocol.CatalogRequest:
		if !request.IsForDelete {
			addPrefix(audit.ActionList, request.Bucket, request.Prefix)
		} else if isDenied {
			addPrefix(audit.ActionDelete, request.Bucket, request.Prefix)
		}
	case *protocol.RestoreRequest:
		if isDenied {
			addPrefix(audit.ActionRestore, request.Slice.Bucket, request.Slice.Prefix)
		} else if request.Slice.Start == "" {
			// Even a restore that changes nothing has compared the keys. It asks every shard, so the first one records that.
			addPrefix(audit.ActionList, request.Slice.Bucket, request.Slice.Prefix)
		}
		// The commit has recorded the changed slides.
		if restored, _ := response.(*protocol.RestoreResponse); !isDenied && !request.IsDryRun && (restored == nil || restored.Counts != protocol.RestoreCounts{}) {
			s.Audit.WaitForActs()
		}
	case *protocol.SelectionSlice:
		// A listing asks every shard, so the first one records it.
		if isDenied || request.Start == "" {
			addPrefix(audit.ActionList, request.Bucket, request.Prefix)
		}
	case *protocol.PurgeRequest:
		if request.IsWholeName {
			detail = `{"is_whole_name":true}`
		}
		// A purge asks every shard, so the first one records it.
		if progress, _ := response.(*protocol.PurgeResponse); isDenied || progress != nil && progress.IsFirstPoll && sender.keys.Start == "" {
			for _, prefix := range request.Prefixes {
				addPrefix(audit.ActionPurge, request.Bucket, prefix)
			}
			if !isDenied {
				s.Audit.WaitForActs()
			}
		}
	default:
		if policy, _ := rpc.GetPolicy(method); isDenied {
			bucket, prefix := findAuditedPrefix(request)
			addPrefix(audit.Action(policy.AuditAction), bucket, prefix)
		}
	}
}

// findAuditedPrefix returns what a request selects, if only its denial is recorded.
func findAuditedPrefix(request any) (bucket, prefix string) {
	switch request := request.(type) {
	case *protocol.DeletePrefixRequest:
		return request.Bucket, request.Prefix
	case *protocol.DeleteLocalitiesRequest:
		return request.Bucket, request.Prefix
	case *protocol.FencePrefixRequest:
		return request.Bucket, request.Prefix
	case *protocol.ManifestRequest:
		return request.Bucket, request.Key
	case *protocol.FenceBucketRequest:
		return request.Bucket, ""
	}
	return "", ""
}

// recordWrite needs response only with audit.OutcomeOK.
func (s *Service) recordWrite(sender caller, request *protocol.WriteRequest, response *protocol.WriteResponse, requestOutcome audit.Outcome) {
	isInternal := tile.IsInternalBucket(request.Bucket)
	run := s.Audit.StartRun(sender.getAuditCaller(), tile.GetOwnerBucket(request.Bucket))
	defer run.Finish()
	for index := range request.Mutations {
		mutation := &request.Mutations[index]
		action, outcome, slide := audit.ActionWrite, requestOutcome, getAuditedSlide(isInternal, mutation.Key)
		switch manifest, _ := tile.SplitManifest(mutation.Info.Attributes); {
		case isInternal:
			action = audit.ActionUpload
		case mutation.Kind == protocol.MutationDelete:
			action = audit.ActionDelete
		case manifest != nil:
			slide = mutation.Key
		}
		if requestOutcome == audit.OutcomeOK && len(response.Outcomes) > 0 {
			outcome = classifyOutcome(response.Outcomes[index])
		}
		run.Add(action, outcome, slide)
	}
}

// recordDeletes records the tiles of a slice whose commit has deleted deletedCount of them, or has ended with err.
func (s *Service) recordDeletes(sender caller, bucket string, slice *deleteSlice, deletedCount int, err error) {
	action, outcome := audit.ActionDelete, classifyFailure(err)
	if sender.accessKey == "" {
		action = audit.ActionExpire
	}
	// The pieces of a large object follow its key, and the audit log's own expiry would never end.
	if outcome == "" || err == nil && deletedCount == 0 || tile.IsInternalBucket(bucket) || bucket == tile.AuditBucket {
		return
	}
	run := s.Audit.StartRun(sender.getAuditCaller(), bucket)
	defer run.Finish()
	// A concurrent write may have taken some tiles. The result does not say which, so each slide keeps one.
	surplusCount, previous, isFirst := 0, "", true
	if err == nil {
		for range slice.visitKeys {
			surplusCount++
		}
		surplusCount -= deletedCount
	}
	for routingKey := range slice.visitKeys {
		_, key := routingKey.Split()
		if slide := audit.GetSlide(key); surplusCount > 0 && !isFirst && slide == previous {
			surplusCount--
		} else {
			previous, isFirst = slide, false
			run.Add(action, outcome, slide)
		}
	}
}

// visitKeys yields the keys of the slice, also those of its blocks.
func (s *deleteSlice) visitKeys(yield func(tile.RoutingKey) bool) {
	for _, block := range s.blocks {
		for key := range block.VisitEntries {
			if !yield(key) {
				return
			}
		}
	}
	slices.Values(s.keys)(yield)
}
