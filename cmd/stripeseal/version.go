package main

import (
	"fmt"
	"runtime"

	"stripeseal/internal/base/version"
)

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Printf("stripeseal %s %s %s/%s\n", version.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
