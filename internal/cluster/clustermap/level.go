package clustermap

import "fmt"

// Level is a feature level: the set of stored formats and messages that nodes may write. The level
// in force only rises, and only once every node supports the new one.
type Level uint32

const (
	// Level1 is the formats of the first release, which are only read.
	Level1 Level = 1
	// Level2 adds the formats that docs/internals/formats.md lists for it.
	Level2 Level = 2
	// Level3 adds the formats that docs/internals/formats.md lists for it.
	Level3 Level = 3
	// Level4 adds the formats that docs/internals/formats.md lists for it.
	Level4 Level = 4
	// MinLevel is the lowest level at which this program runs. It raises stored data of a lower level when it starts.
	MinLevel = Level2
	// LatestLevel is the highest level that this program supports, and the level of a new cluster.
	LatestLevel = Level4
)

// GetLevel returns the feature level in force.
func (s Settings) GetLevel() Level { return max(s.Level, MinLevel) }

// HasLevel reports whether the formats of level may be written. It is false for a nil map.
func (m *Map) HasLevel(level Level) bool { return m != nil && m.Settings.GetLevel() >= level }

// RequireLevel returns an error for the user of feature unless level is in force.
func (m *Map) RequireLevel(level Level, feature string) error {
	if !m.HasLevel(level) {
		return fmt.Errorf("%s needs feature level %d; run stripeseal upgrade finalize first", feature, level)
	}
	return nil
}

// OpenLevel3End is the Settings.Level3End whose time is not known yet. It is in the year 9999.
const OpenLevel3End = 253_400_000_000_000

// GetLevel3End returns Unix milliseconds after which no node has worked below Level4. It is 0 in a cluster that has started at Level4.
func (s Settings) GetLevel3End() int64 {
	if s.GetLevel() < Level4 {
		return OpenLevel3End
	}
	return s.Level3End
}
