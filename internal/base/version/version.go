// Package version reports the version of the running program.
package version

import "runtime/debug"

// releaseVersion is set by the linker flags of deploy/release.
var releaseVersion string

// GetVersion returns the release's version, or else the one that the go command derived from git.
func GetVersion() string {
	if info, isKnown := debug.ReadBuildInfo(); releaseVersion == "" && isKnown {
		return info.Main.Version
	}
	return releaseVersion
}
