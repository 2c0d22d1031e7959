package tile

import (
	"fmt"
	"strings"
)

// ParseLocation parses BUCKET[/PREFIX].
func ParseLocation(text string) (bucket, prefix string, err error) {
	bucket, prefix, _ = strings.Cut(text, "/")
	if bucket == "" || strings.ContainsAny(bucket, `:\`) {
		return "", "", fmt.Errorf("location %q is invalid; expected BUCKET or BUCKET/PREFIX", text)
	}
	return bucket, prefix, nil
}
