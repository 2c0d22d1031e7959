package history

import (
	"slices"
	"testing"
)

func TestCheckFeed(t *testing.T) {
	put, marker := newPut(10, 1, OK), newPut(30, 2, OK).withKey("a/_SUCCESS")
	changed, completed, deleted := Change{Slide: "a/", Event: "changed"}, Change{Slide: "a/", Event: "completed"}, Change{Slide: "a/", Event: "deleted"}
	otherKeys := Change{Slide: "a/", Event: "changed", Ranges: []KeyRange{{First: "a/2"}}}
	for name, test := range map[string]struct {
		operations []Operation
		changes    []Change
		expected   []Rule
	}{
		"delivered put":               {[]Operation{put}, []Change{changed}, nil},
		"missed put":                  {[]Operation{put}, nil, []Rule{MissedChange, WrongEvent}},
		"put outside the ranges":      {[]Operation{put}, []Change{otherKeys}, []Rule{MissedChange}},
		"completion":                  {[]Operation{put, marker}, []Change{completed}, nil},
		"missed completion":           {[]Operation{put, marker}, []Change{changed}, []Rule{WrongEvent}},
		"completion without a marker": {[]Operation{put}, []Change{completed}, []Rule{WrongEvent}},
		"completion despite a put":    {[]Operation{marker, newPut(40, 1, OK)}, []Change{completed}, []Rule{WrongEvent}},
		"delete":                      {[]Operation{put, newDelete(20, OK)}, []Change{deleted}, nil},
		"missed put and delete":       {[]Operation{put, newDelete(20, OK)}, nil, []Rule{MissedChange, MissedChange}},
		"put that a delete hides":     {[]Operation{put, newDelete(12, OK)}, nil, nil},
		"put during a delete":         {[]Operation{newDelete(8, OK), put}, nil, nil},
		"missed put that was read":    {[]Operation{put, newGet(11, 1), newDelete(12, OK)}, nil, []Rule{MissedChange}},
	} {
		pages := []FeedPage{{Return: 1, IsFirst: true}, {Call: 100, Return: 101, IsSynced: true, Changes: test.changes}}
		if actual := getRules(CheckFeed(test.operations, pages)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the violations are %v, expected %v", name, actual, test.expected)
		}
	}
}
