package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// formatText returns a user's text as one column of a terminal: "-" if it is empty, and quoted if it
// has a space, a quote or a character that is not printable.
func formatText(text string) string {
	if text == "" {
		return "-"
	}
	quoted := strconv.Quote(text)
	if text == "-" || strings.Contains(text, " ") || quoted[1:len(quoted)-1] != text {
		return quoted
	}
	return text
}

// parseTime parses the value of flag: a date, an RFC 3339 time, or a duration that resolve converts.
func parseTime(flag, text string, resolve func(time.Duration) time.Time) (time.Time, error) {
	if duration, err := time.ParseDuration(text); err == nil {
		return resolve(duration).UTC(), nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("%s %q must be a duration such as 24h, a date such as 2030-01-31, or a time such as 2030-01-31T08:00:00Z", flag, text)
}
