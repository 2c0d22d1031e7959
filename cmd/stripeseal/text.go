package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"stripeseal/internal/tools/command"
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

// printJSON writes value and a newline. With an empty indent, that is one line.
func printJSON(output io.Writer, indent string, value any) error {
	var encoded strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetIndent("", indent)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := io.WriteString(output, escapeJSON(encoded.String()))
	return err
}

// escapeJSON escapes the characters that JSON permits and a terminal interprets.
func escapeJSON(encoded string) string {
	var escaped strings.Builder
	for _, character := range encoded {
		if unicode.IsPrint(character) || character == '\n' || character > math.MaxUint16 {
			escaped.WriteRune(character)
		} else {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		}
	}
	return escaped.String()
}

// parseTime parses the value of flag: a date, an RFC 3339 time, or a duration that resolve converts.
func parseTime(flag, text string, resolve func(time.Duration) time.Time) (time.Time, error) {
	if duration, err := command.ParseDuration(text); err == nil {
		return resolve(duration).UTC(), nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("%s %q must be a duration such as 24h or 30d, a date such as 2030-01-31, or a time such as 2030-01-31T08:00:00Z", flag, text)
}
