// Package bytesize parses and prints byte counts such as "2MiB" and "600TB".
package bytesize

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
)

// Size is a byte count in a flag or a configuration file.
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	count, err := humanize.ParseBytes(string(text))
	// ParseBytes drops commas, so it would read "1,5TB" as 15 TB.
	if err != nil || count > math.MaxInt64 || slices.Contains(text, ',') {
		return fmt.Errorf("%q is not a size such as 512KiB, 16GiB or 600TB", text)
	}
	// Many settings take 0 for none.
	if count == 0 && bytes.ContainsAny(text, "123456789") {
		return fmt.Errorf("%q is less than one byte", text)
	}
	*s = Size(count)
	return nil
}

// MarshalText implements encoding.TextMarshaler. Unlike String, it is exact.
func (s Size) MarshalText() ([]byte, error) {
	binary, decimal := s.formatExactly(1024, "B", "KiB", "MiB", "GiB", "TiB"), s.formatExactly(1000, "B", "kB", "MB", "GB", "TB")
	if len(decimal) < len(binary) {
		return []byte(decimal), nil
	}
	return []byte(binary), nil
}

func (s Size) formatExactly(base Size, units ...string) string {
	for s != 0 && s%base == 0 && len(units) > 1 {
		s, units = s/base, units[1:]
	}
	return strconv.FormatInt(int64(s), 10) + units[0]
}

// String returns the size rounded to a binary unit.
func (s Size) String() string {
	if s < 0 {
		return "-" + humanize.IBytes(uint64(-s))
	}
	return humanize.IBytes(uint64(s))
}
