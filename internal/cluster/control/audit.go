package control

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

var bucketActions = map[protocol.BucketAction]audit.Action{
	protocol.BucketCreate: audit.ActionCreateBucket, protocol.BucketDelete: audit.ActionDeleteBucket,
	protocol.BucketSetLifecycle: audit.ActionSetLifecycle, protocol.BucketSetCORS: audit.ActionSetCORS, protocol.BucketSetSettings: audit.ActionSetBucket,
	protocol.BucketStartUndelete: audit.ActionSetBucket,
	protocol.BucketClose:         audit.ActionCloseBucket, protocol.BucketReopen: audit.ActionReopenBucket,
	protocol.BucketSetLegalHolds: audit.ActionSetLegalHold, protocol.BucketReleaseLegalHolds: audit.ActionReleaseLegalHold,
}

// ClassifyAct returns the outcome of an administrative act that has ended with err.
func ClassifyAct(err error) audit.Outcome {
	switch failure, hasStatus := errors.AsType[*protocol.Error](err); {
	case err == nil:
		return audit.OutcomeOK
	case errors.Is(err, ErrNotAdmin), hasStatus && failure.Status == protocol.StatusDenied:
		return audit.OutcomeDenied
	case hasStatus && failure.Status != protocol.StatusInterrupted && failure.Status != protocol.StatusPossibleCopy:
		return audit.OutcomeFailed
	}
	return audit.OutcomeUnknown
}

// auditAdminRequest is handleAdminRequest with a record.
func (a *Agent) auditAdminRequest(sender rpc.Sender, request AdminRequest) (AdminResponse, error) {
	before := a.state.Load()
	response, err := a.handleAdminRequest(sender.AccessKey, request)
	// An access key that does not exist may be a secret key in the wrong field.
	if !before.hasCredential(request.AccessKey) && !a.state.Load().hasCredential(request.AccessKey) && (err != nil || request.Action != RevokeCredential) {
		request.AccessKey = ""
	}
	event := audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.Action(request.Action), Outcome: ClassifyAct(err)}
	if !slices.Contains(audit.Actions, event.Action) && event.Outcome != audit.OutcomeOK {
		event.Action = audit.ActionUnknown
	}
	// The arguments of a refused request may be anything, such as a secret key in the wrong field.
	if event.Outcome != audit.OutcomeOK && event.Outcome != audit.OutcomeUnknown {
		a.config.Audit.AddAct(event, nil)
		return response, err
	}
	arguments := listArguments(request)
	if request.Action == FailOver {
		arguments["put_in_force"] = describeFailover(before, a.state.Load(), request)
	}
	a.config.Audit.AddAct(event, arguments)
	return response, err
}

// listArguments returns the fields of request that describe the act.
func listArguments(request AdminRequest) (fields map[string]any) {
	request.Credential.SecretKey = ""
	encoded, _ := json.Marshal(request) // It has arrived as JSON.
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	_ = decoder.Decode(&fields)
	delete(fields, "id")
	delete(fields, "fence")
	delete(fields, "action")
	for _, field := range fields {
		if object, isObject := field.(map[string]any); isObject {
			maps.DeleteFunc(object, func(_ string, value any) bool { return value == "" || value == json.Number("0") })
		}
	}
	return fields
}

// auditBucketRequest is handleBucketRequest with a record. A gateway records the requests that it sends.
func (a *Agent) auditBucketRequest(sender rpc.Sender, request protocol.BucketRequest) (protocol.MapResponse, error) {
	response := a.handleBucketRequest(sender.AccessKey, request)
	// The record of BucketSetSettings stands for its second step too.
	if sender.AccessKey == "" || request.Action == protocol.BucketStartUndelete && response.Status == protocol.StatusOK {
		return response, nil
	}
	event := audit.Event{
		Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: cmp.Or(bucketActions[request.Action], audit.ActionUnknown),
		Outcome: audit.OutcomeOK, Bucket: request.Name,
	}
	var arguments any
	switch {
	case response.Status != protocol.StatusOK:
		event.Outcome = ClassifyAct(&protocol.Error{Status: response.Status})
	case response.Outcome != protocol.OutcomeOK:
		event.Outcome = audit.OutcomeFailed
	case request.Action == protocol.BucketClose, request.Action == protocol.BucketReopen:
		// Puts wait for the next step of the deletion, so this one must not wait for its record.
		a.config.Audit.Add(&event, 1)
		return response, nil
	case request.Action == protocol.BucketSetLifecycle:
		arguments = map[string]any{"lifecycle": request.Lifecycle}
	case request.Action == protocol.BucketSetCORS:
		arguments = map[string]any{"cors": request.CORS}
	case request.Action == protocol.BucketSetSettings:
		arguments = request.Settings
	}
	if event.Action == audit.ActionSetLegalHold || event.Action == audit.ActionReleaseLegalHold {
		event = a.addLegalHoldEvents(event, request.LegalHolds)
	}
	a.config.Audit.AddAct(event, arguments)
	return response, nil
}

// addLegalHoldEvents records event for each valid hold but the last, whose event it returns. A query for a slide then finds its holds.
func (a *Agent) addLegalHoldEvents(event audit.Event, holds []clustermap.LegalHold) audit.Event {
	for _, hold := range holds[:min(len(holds), protocol.MaxChangedLegalHoldCount)] {
		if validateLegalHold(hold) != nil {
			continue
		}
		if event.IsPrefix {
			a.config.Audit.Add(new(event), 1)
		}
		detail, _ := json.Marshal(map[string]any{"name": strings.TrimSpace(hold.Name), "reason": strings.TrimSpace(hold.Reason), "is_partial": hold.IsPartial}) // These are plain values.
		event.Slide, event.IsPrefix, event.Detail = hold.Prefix, true, string(detail)
	}
	return event
}

// auditLegalHoldListing is handleLegalHoldListing with a record of the purge or the delete that it refuses.
func (a *Agent) auditLegalHoldListing(sender rpc.Sender, request protocol.ListLegalHoldsRequest) (protocol.MapResponse, error) {
	response := a.handleLegalHoldListing(sender.AccessKey, request)
	action, selection := audit.ActionListLegalHolds, clustermap.LegalHold{Prefix: string(request.Prefix), IsPartial: request.IsPartial}
	if request.IsForPurge {
		action = audit.ActionPurge
	} else if request.IsForDelete {
		action = audit.ActionDelete
	}
	isHeld := slices.ContainsFunc(response.LegalHolds, func(hold clustermap.LegalHold) bool { return hold.Overlaps(selection.Expand()) })
	if response.Status == protocol.StatusDenied || isHeld && action != audit.ActionListLegalHolds {
		a.config.Audit.Add(&audit.Event{
			Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: action, Outcome: audit.OutcomeDenied,
			Bucket: request.Bucket, Slide: selection.Prefix, IsPrefix: true,
		}, 1)
	}
	return response, nil
}

// AuditDenials returns handler with a record of each denial, for a query that needs the verb admin.
func AuditDenials[In, Out any](recorder *audit.Recorder, action audit.Action, handler func(accessKey string, request In) (Out, error)) func(rpc.Sender, In) (Out, error) {
	return func(sender rpc.Sender, request In) (Out, error) {
		response, err := handler(sender.AccessKey, request)
		if errors.Is(err, ErrNotAdmin) {
			recorder.AddAct(audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: action, Outcome: audit.OutcomeDenied}, nil)
		}
		return response, err
	}
}
