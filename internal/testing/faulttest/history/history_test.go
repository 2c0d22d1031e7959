package history

import (
	"slices"
	"testing"
	"time"
)

// newOperation returns an operation on key "a/1" that runs from call to call+5.
func newOperation(kind Kind, call time.Duration, value Value, outcome Outcome) Operation {
	return Operation{Kind: kind, Key: "a/1", Value: value, Size: int(value), Outcome: outcome, Call: call, Return: call + 5}
}

func newPut(call time.Duration, value Value, outcome Outcome) Operation {
	return newOperation(Put, call, value, outcome)
}

func newDelete(call time.Duration, outcome Outcome) Operation {
	return newOperation(Delete, call, Absent, outcome)
}

func newGet(call time.Duration, value Value) Operation {
	if value == Absent {
		return newOperation(Get, call, Absent, NotFound)
	}
	return newOperation(Get, call, value, OK)
}

func newList(call time.Duration, prefix string, page Page) Operation {
	return Operation{Kind: List, Key: prefix, Page: &page, Outcome: OK, Call: call, Return: call + 5}
}

func newPrefixDelete(call, end time.Duration, prefix string, outcome Outcome) Operation {
	return Operation{Kind: DeletePrefix, Key: prefix, Outcome: outcome, Call: call, Return: end}
}

func (o Operation) withKey(key string) Operation      { o.Key = key; return o }
func (o Operation) withSize(size int) Operation       { o.Size = size; return o }
func (o Operation) withIfAbsent() Operation           { o.IfAbsent = true; return o }
func (o Operation) withIfValue(value Value) Operation { o.IfValue = value; return o }

func getRules(violations []Violation) []Rule {
	var rules []Rule
	for _, violation := range violations {
		rules = append(rules, violation.Rule)
	}
	return rules
}

var (
	firstPut    = newPut(0, 1, OK)
	secondPut   = newPut(0, 2, OK).withKey("a/2")
	firstEntry  = Entry{"a/1", 1, 1}
	secondEntry = Entry{"a/2", 2, 2}
)

func TestCheckAcceptsLegalHistories(t *testing.T) {
	for name, operations := range map[string][]Operation{
		"sequential":                       {newGet(-10, Absent), firstPut, newGet(10, 1), newDelete(20, OK), newGet(30, Absent)},
		"concurrent puts":                  {firstPut, newPut(2, 2, OK), newGet(10, 1)},
		"refused writes":                   {firstPut, newPut(10, 2, Refused), newDelete(10, Refused), newGet(20, 1)},
		"failed read":                      {firstPut, newOperation(Get, 10, Absent, Refused)},
		"unknown put never applied":        {firstPut, newPut(10, 2, Unknown), newGet(20, 1), newPut(30, 3, OK), newGet(40, 3)},
		"unknown put applied late":         {firstPut, newPut(10, 2, Unknown), newGet(20, 1), newGet(30, 2)},
		"unknown put after concurrent put": {newPut(10, 2, Unknown), newPut(12, 3, OK), newGet(20, 3), newGet(30, 2)},
		"unknown delete never applied":     {firstPut, newDelete(10, Unknown), newGet(20, 1)},
		"unknown delete applied":           {firstPut, newDelete(10, Unknown), newGet(20, Absent)},
		"unknown put fails a condition":    {newPut(0, 1, Unknown), newPut(10, 2, ConditionFailed).withIfAbsent()},
		"conditions": {
			firstPut.withIfAbsent(), newPut(10, 2, OK).withIfValue(1), newDelete(20, ConditionFailed).withIfValue(1),
			newDelete(30, OK).withIfValue(2), newPut(40, 3, NotFound).withIfValue(2),
		},
		"pages": {
			firstPut, secondPut, newList(10, "a/", Page{Entries: []Entry{firstEntry}, IsTruncated: true}),
			newList(20, "a/", Page{StartAfter: "a/1", Entries: []Entry{secondEntry}}), newList(20, "b/", Page{}),
		},
		"common prefix": {
			firstPut, newList(10, "", Page{Delimiter: "/", CommonPrefixes: []string{"a/"}}),
			newList(10, "", Page{Delimiter: "/", StartAfter: "a/"}),
		},
		"partial prefix delete":    {firstPut, secondPut, newPrefixDelete(10, 15, "a/", Refused), newGet(20, Absent), newGet(20, 2).withKey("a/2")},
		"put during prefix delete": {firstPut, newPrefixDelete(10, 90, "a/", OK), newGet(20, Absent), newPut(30, 2, OK), newGet(40, 2), newGet(100, Absent)},
	} {
		if violations := Check(operations); len(violations) != 0 {
			t.Errorf("%s: got %v, expected no violation", name, violations)
		}
	}
}

func TestCheckRejectsIllegalHistories(t *testing.T) {
	for name, test := range map[string]struct {
		expected   Rule
		operations []Operation
	}{
		"lost put":                       {FalseNotFound, []Operation{firstPut, newGet(10, Absent)}},
		"transient not found":            {FalseNotFound, []Operation{firstPut, newGet(10, Absent), newGet(20, 1)}},
		"stale read":                     {StaleValue, []Operation{firstPut, newPut(10, 2, OK), newGet(20, 1)}},
		"resurrection":                   {StaleValue, []Operation{firstPut, newDelete(10, OK), newGet(20, Absent), newGet(30, 1)}},
		"read before put":                {StaleValue, []Operation{newGet(-10, 1), firstPut}},
		"corrupt content":                {WrongContent, []Operation{firstPut, newGet(10, 9)}},
		"content of another key":         {WrongContent, []Operation{firstPut, secondPut, newGet(10, 2)}},
		"wrong size":                     {WrongContent, []Operation{firstPut, newGet(10, 1).withSize(7)}},
		"refused put applied":            {RejectedWriteApplied, []Operation{newPut(0, 1, Refused), newGet(10, 1)}},
		"failed condition applied":       {RejectedWriteApplied, []Operation{firstPut, newPut(10, 2, ConditionFailed).withIfAbsent(), newGet(20, 2)}},
		"refused delete applied":         {FalseNotFound, []Operation{firstPut, newDelete(10, Refused), newGet(20, Absent)}},
		"unknown put after later put":    {StaleValue, []Operation{newPut(0, 1, Unknown), newPut(10, 2, OK), newGet(20, 1)}},
		"unknown put after later delete": {StaleValue, []Operation{newPut(0, 1, Unknown), newDelete(10, OK), newGet(20, 1)}},
		"unknown put after unknown put":  {StaleValue, []Operation{newPut(0, 1, Unknown), newPut(10, 2, Unknown), newGet(20, 2), newGet(30, 1)}},
		"unknown delete after later put": {FalseNotFound, []Operation{newDelete(0, Unknown), newPut(10, 2, OK), newGet(20, Absent)}},
		"unknown put undone":             {StaleValue, []Operation{firstPut, newPut(10, 2, Unknown), newGet(20, 2), newGet(30, 1)}},
		"unknown put applied twice":      {StaleValue, []Operation{newPut(0, 1, Unknown), newGet(1, 1), newPut(4, 2, OK), newGet(20, 2), newGet(30, 1)}},
		"two creators":                   {WrongCondition, []Operation{firstPut.withIfAbsent(), newPut(1, 2, OK).withIfAbsent()}},
		"stale condition holds":          {WrongCondition, []Operation{firstPut, newPut(10, 2, OK), newDelete(20, OK).withIfValue(1)}},
		"true condition fails":           {WrongCondition, []Operation{firstPut, newPut(10, 2, ConditionFailed).withIfValue(1)}},
		"undocumented error":             {UnexpectedReply, []Operation{newPut(0, 1, Unexpected)}},
		"put without condition fails":    {UnexpectedReply, []Operation{firstPut, newDelete(10, OK), newPut(20, 2, NotFound)}},
		"listing omits tile":             {FalseNotFound, []Operation{firstPut, secondPut, newList(10, "a/", Page{Entries: []Entry{secondEntry}, IsTruncated: true})}},
		"listing ends early":             {FalseNotFound, []Operation{firstPut, secondPut, newList(10, "a/", Page{Entries: []Entry{firstEntry}})}},
		"listing has deleted tile":       {StaleValue, []Operation{firstPut, newDelete(10, OK), newList(20, "a/", Page{Entries: []Entry{firstEntry}})}},
		"listing has unknown key":        {WrongContent, []Operation{newList(20, "a/", Page{Entries: []Entry{firstEntry}})}},
		"listing out of order":           {MalformedListing, []Operation{firstPut, secondPut, newList(10, "a/", Page{Entries: []Entry{secondEntry, firstEntry}})}},
		"listing repeats key":            {MalformedListing, []Operation{firstPut, newList(10, "a/", Page{Entries: []Entry{firstEntry, firstEntry}})}},
		"listing outside prefix":         {MalformedListing, []Operation{firstPut, newList(10, "b/", Page{Entries: []Entry{firstEntry}})}},
		"listing ignores delimiter":      {MalformedListing, []Operation{firstPut, newList(10, "", Page{Delimiter: "/", Entries: []Entry{firstEntry}})}},
		"listing omits common prefix":    {FalseNotFound, []Operation{firstPut, newList(10, "", Page{Delimiter: "/"})}},
		"listing has empty common prefix": {StaleValue, []Operation{
			firstPut, newList(20, "", Page{Delimiter: "/", CommonPrefixes: []string{"a/"}}), newPrefixDelete(10, 15, "a/", OK),
		}},
		"prefix delete skips tile":       {StaleValue, []Operation{firstPut, newPrefixDelete(10, 15, "a/", OK), newGet(20, 1)}},
		"prefix delete outside prefix":   {FalseNotFound, []Operation{firstPut, newPrefixDelete(10, 15, "b/", OK), newGet(20, Absent)}},
		"prefix delete after its return": {FalseNotFound, []Operation{newPrefixDelete(0, 5, "a/", Unknown), newPut(10, 1, OK), newGet(20, Absent)}},
	} {
		if violations := Check(test.operations); !slices.Equal(getRules(violations), []Rule{test.expected}) {
			t.Errorf("%s: got %v, expected one %s", name, violations, test.expected)
		}
	}
}

func TestCheckFinalState(t *testing.T) {
	complete := []Operation{firstPut, secondPut, newDelete(10, OK), newGet(20, Absent), newGet(20, 2).withKey("a/2")}
	for name, test := range map[string]struct {
		operations []Operation
		liveBytes  int64
		expected   []Rule
	}{
		"exact":                  {complete, 2, nil},
		"forgotten delete":       {complete, 3, []Rule{WrongLiveBytes}},
		"read before last write": {[]Operation{firstPut, newGet(10, 1), newDelete(20, OK)}, 0, []Rule{MissingFinalRead}},
	} {
		if rules := getRules(CheckFinalState(test.operations, test.liveBytes)); !slices.Equal(rules, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, rules, test.expected)
		}
	}
}

func TestCheckAvailability(t *testing.T) {
	faults := []Fault{{Nodes: []int{1, 2}, FailureCount: 2, Start: 100, End: 150, Recovered: 200}}
	operations := []Operation{
		{Kind: Put, Gateway: 1, Outcome: Unknown, Call: 110, Return: 190},
		{Kind: Put, Gateway: 3, Outcome: Unknown, IsCanceled: true, Call: 110, Return: 190},
		{Kind: Put, Gateway: 3, Outcome: Refused, Call: 110, Return: 120},
		{Kind: Get, Outcome: OK, Call: 90, Return: 130},
		{Kind: Get, Gateway: 1, Outcome: Unknown, Call: 210, Return: 215},
	}
	results := CheckAvailability(operations, faults)
	if during := results[0]; !slices.Equal(during.Errors, []*Operation{&operations[2]}) || during.GetLongestStall() != 40 {
		t.Errorf("during the fault: got errors %v and stall %v, expected the refused put and 40ns", during.Errors, during.GetLongestStall())
	}
	if outside := results[1]; !slices.Equal(outside.Errors, []*Operation{&operations[4]}) {
		t.Errorf("outside the fault: got errors %v, expected the last get", outside.Errors)
	}
}

// During an outage every put stays open. A search over all their subsets would not end.
func TestManyUnreadPutsBeforeAFailedCondition(t *testing.T) {
	operations := []Operation{newPut(0, 1, OK)}
	for index := range 60 {
		operations = append(operations, newPut(time.Duration(10+10*index), Value(100+index), Unknown))
	}
	operations = append(operations, newGet(1000, 1), newPut(1010, 2, ConditionFailed).withIfAbsent(), newPut(1020, 3, OK), newGet(1030, 3))
	if violations := Check(operations); len(violations) > 0 {
		t.Errorf("a legal history has the violations %v", violations)
	}
}
