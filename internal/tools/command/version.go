package command

import (
	"fmt"
	"runtime"

	"stripeseal/internal/base/version"
)

// Version is the command that prints the version.
type Version struct{}

// Run prints the version.
func (Version) Run() error {
	_, err := fmt.Printf("stripeseal %s %s %s/%s\n", version.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
