// Stripeseal-scanner has the commands of a scanner's workstation. The release for Windows has it as stripeseal.exe.
package main

import "stripeseal/internal/tools/command"

type commandLine struct {
	Upload  command.Upload  `cmd:"" help:"Upload and complete a scanner's slides through the S3 port."`
	Version command.Version `cmd:"" help:"Print the version."`
}

func main() { command.RunCommandLine(&commandLine{}) }
