package audit

import (
	"cmp"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// precision is how much of an event its record keeps.
type precision int

const (
	precisionExact precision = iota
	precisionFirstDirectory
	precisionBucket
	// precisionCredential has no budget: it has few records for each existing credential.
	precisionCredential
)

const (
	// recordOverhead is what a record costs in a budget, besides the text that callers choose.
	recordOverhead = 32
	// One credential can spend accountShare times what it leaves to the others.
	accountShare = 3
	// Events without an effect, and each precision of summaries, have budgets that are smaller by these divisors.
	refusalDivisor, summaryDivisor = 6, 8
)

// budgetKey separates budgets, so that no flood of refusals can reduce the precision of other records.
type budgetKey struct {
	precision precision
	isRefusal bool
}

type accountKey struct {
	budgetKey
	accessKey string
}

// counter is a record without its event. The times are monotonic.
type counter struct {
	owner           string
	firstAt, lastAt time.Duration
	count           int64
}

// table aggregates the events of one interval. It counts every event, at the highest precision whose budget has space.
type table struct {
	// counters is keyed by appendEvent.
	counters      map[string]*counter
	budgetUsage   map[budgetKey]int
	accountUsage  map[accountKey]int
	encodedBuffer []byte
}

func newTable() *table {
	return &table{counters: map[string]*counter{}, budgetUsage: map[budgetKey]int{}, accountUsage: map[accountKey]int{}}
}

// add counts event. budgetSize is that of exact records with an effect, in bytes.
func (t *table) add(event Event, count int, now time.Duration, budgetSize int, credentials map[string]clustermap.Credential) {
	for current := precisionExact; ; current++ {
		t.encodedBuffer = appendEvent(t.encodedBuffer[:0], &event)
		if found := t.counters[string(t.encodedBuffer)]; found != nil {
			found.count += int64(count)
			found.lastAt = max(found.lastAt, now)
			return
		}
		if current == precisionCredential || t.spendBudget(&event, current, budgetSize) {
			t.counters[string(t.encodedBuffer)] = &counter{owner: cmp.Or(credentials[event.AccessKey].Owner, event.AuthenticatedOwner), firstAt: now, lastAt: now, count: int64(count)}
			return
		}
		event = summarizeEvent(event, current+1)
	}
}

// spendBudget reports whether a new record of event fits.
func (t *table) spendBudget(event *Event, current precision, budgetSize int) bool {
	account := accountKey{budgetKey: budgetKey{precision: current, isRefusal: !event.Outcome.mayHaveEffect()}}
	if event.Outcome != OutcomeUnauthenticated {
		account.accessKey = event.AccessKey
	}
	if account.isRefusal {
		budgetSize /= refusalDivisor
	}
	if current != precisionExact {
		budgetSize /= summaryDivisor
	}
	cost := recordOverhead + len(event.Subject) + len(event.ForwardedFor) + len(event.Bucket) + len(event.Slide) + len(event.Detail)
	budgetUsage, accountUsage := t.budgetUsage[account.budgetKey]+cost, t.accountUsage[account]+cost
	if accountUsage > accountShare*(budgetSize-budgetUsage) {
		return false
	}
	// The map must not retain the buffer of a request.
	account.accessKey = strings.Clone(account.accessKey)
	t.budgetUsage[account.budgetKey], t.accountUsage[account] = budgetUsage, accountUsage
	return true
}

func summarizeEvent(event Event, target precision) Event {
	event.IsSummary, event.IsPrefix, event.Detail = true, true, ""
	event.Slide = event.Slide[:strings.IndexByte(event.Slide, '/')+1]
	if target >= precisionBucket {
		event.Slide = ""
	}
	if target >= precisionCredential {
		event.Caller, event.Bucket = Caller{AccessKey: event.AccessKey, Protocol: event.Protocol, AuthenticatedOwner: event.AuthenticatedOwner}, ""
	}
	return event
}
