package s3

import (
	"encoding/xml"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
)

// The query parameters of write tickets. See docs/python.md.
const (
	issueTicketParameter   = "issue-ticket"
	preparePutsParameter   = "prepare-puts"
	strictTicketParameter  = "strict-ticket"
	resolveTicketParameter = "resolve-ticket"

	callIDLength = 32
)

var ticketParameters = []string{strictTicketParameter, resolveTicketParameter}

// issueTicket returns the ticket for a write of the keys in the body, or without keys for the creation of the bucket.
func (r *request) issueTicket() error {
	callID := r.Query.Get(issueTicketParameter)
	if len(callID) != callIDLength {
		return newBadRequest("InvalidArgument", "the value of %s has %d bytes, expected a random call ID of %d", issueTicketParameter, len(callID), callIDLength)
	}
	keys, err := r.readKeyList()
	if err != nil {
		return err
	}
	isCreation := len(keys) == 0 && r.scope.Allows(clustermap.VerbAdmin, r.bucket, "")
	isPut := r.Query.Has(preparePutsParameter)
	// The write reports the denial of each key that is left out.
	keys = slices.DeleteFunc(keys, func(key string) bool {
		return !r.scope.Allows(clustermap.VerbWrite, r.bucket, key) && (isPut || !r.scope.Allows(clustermap.VerbDelete, r.bucket, key))
	})
	if len(keys) == 0 && !isCreation {
		return errOutOfScope
	}
	if isPut {
		r.server.store.PreparePuts(r.connection.ctx, r.bucket, keys)
	}
	ticket, err := r.server.store.IssueWriteTicket(r.connection.ctx, callID, r.bucket, keys)
	if err != nil {
		return err
	}
	r.audit.hasRecordedTiles = true // The write is audited.
	return writeXML(r.exchange, struct {
		XMLName xml.Name `xml:"IssueTicketResult"`
		Ticket  string
	}{Ticket: ticket})
}

// parseTicket follows route, and sets r.ticket.
func (r *request) parseTicket() error {
	r.ticket = nil
	for _, name := range ticketParameters {
		text, isPresent := r.Query.Lookup(name)
		if !isPresent || !slices.Contains(r.operation.parameters, name) {
			continue
		}
		ticket, err := router.ParseTicket(text)
		if err != nil {
			return newBadRequest("InvalidArgument", "%s: %v", name, err)
		}
		r.ticket = &router.TicketRequest{Ticket: ticket, AccessKey: r.authorization.AccessKey, IsResolving: name == resolveTicketParameter}
	}
	return nil
}

// memberError is the failure of one member of a tar upload with a ticket. Index counts regular files.
type memberError struct {
	Index int
	apiError
}

func (e *extraction) addMemberError(err error) {
	e.memberErrors = append(e.memberErrors, memberError{e.storedCount + len(e.memberErrors), *convertError(err)})
}
