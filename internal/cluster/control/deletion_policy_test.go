package control

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

func TestChangePolicy(t *testing.T) {
	type (
		policy   = clustermap.DeletionPolicy
		settings = protocol.BucketSettings
	)
	const day = 24 * time.Hour
	none := new(time.Duration(0))
	locked := policy{UndeletePeriod: day, Retention: day, MetadataGraceTime: time.Minute, IsLocked: true}
	for name, test := range map[string]struct {
		current, expected policy
		settings          settings
		expectedError     string
	}{
		"default grace time": {settings: settings{Retention: new(day)}, expected: policy{Retention: day, MetadataGraceTime: time.Hour}},
		"no grace time":      {settings: settings{Retention: new(day), MetadataGraceTime: none}, expected: policy{Retention: day}},
		"kept grace time":    {current: policy{Retention: day}, settings: settings{Retention: new(2 * day)}, expected: policy{Retention: 2 * day}},
		"removal":            {current: policy{Retention: day, MetadataGraceTime: time.Hour}, settings: settings{Retention: none}},
		"grace time alone":   {settings: settings{MetadataGraceTime: new(day)}, expectedError: "needs a retention"},
		"lock alone":         {settings: settings{IsLocked: true}, expectedError: "a lock needs"},
		"negative":           {settings: settings{UndeletePeriod: new(-day)}, expectedError: "expected 1s to"},
		"above the limit":    {settings: settings{Retention: new(40000 * day)}, expectedError: "expected 1s to"},
		"shorter retention":  {current: locked, settings: settings{Retention: new(day - 1)}, expectedError: "forbidden by a lock"},
		"no undelete period": {current: locked, settings: settings{UndeletePeriod: none}, expectedError: "forbidden by a lock"},
		"longer grace time":  {current: locked, settings: settings{MetadataGraceTime: new(time.Hour)}, expectedError: "forbidden by a lock"},
		"stricter": {
			current: locked, settings: settings{Retention: new(2 * day), MetadataGraceTime: none},
			expected: policy{UndeletePeriod: day, Retention: 2 * day, IsLocked: true},
		},
	} {
		actual, err := changePolicy(test.current, test.settings)
		if test.expectedError != "" {
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedError)
			}
		} else if err != nil || actual != test.expected {
			t.Errorf("%s: got %+v and %v, expected %+v", name, actual, err, test.expected)
		}
	}
}
