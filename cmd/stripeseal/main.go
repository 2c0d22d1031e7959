// Stripeseal runs and administers a distributed store for small image tiles.
package main

import (
	"stripeseal/internal/tools/command"
)

// commandLine lists the commands. Size flags have the type bytesize.Size.
type commandLine struct {
	Demo       demoCommand       `cmd:"" help:"Start a temporary cluster, store slides, kill two nodes and verify every tile."`
	Cluster    clusterCommand    `cmd:"" help:"Run a cluster on this machine."`
	Status     statusCommand     `cmd:"" help:"Show the cluster's health and counters."`
	Wear       wearCommand       `cmd:"" help:"Show the bytes written to and read from each drive."`
	Upload     command.Upload    `cmd:"" help:"Upload and complete a scanner's slides through the S3 port."`
	Import     importCommand     `cmd:"" help:"Copy a directory tree, or a bucket of another S3 store, into a bucket."`
	Backup     backupCommand     `cmd:"" help:"Fail over to a backup that import --follow keeps, or reset it."`
	Export     exportCommand     `cmd:"" help:"Copy a bucket or prefix to a directory."`
	Changes    changesCommand    `cmd:"" help:"Show which slides are present, and which change, are completed or are deleted."`
	Delete     deleteCommand     `cmd:"" help:"Delete a study, a directory or all tiles of a bucket."`
	Restore    restoreCommand    `cmd:"" help:"Return a study, a directory or a bucket to its state at a past time."`
	Purge      purgeCommand      `cmd:"" help:"Physically erase the deleted tiles with a key prefix."`
	Audit      auditCommand      `cmd:"" help:"Show who has read, changed or administered what."`
	Bucket     bucketCommand     `cmd:"" help:"Show or change the settings of a bucket."`
	LegalHold  legalHoldCommand  `cmd:"" help:"Set, list and release legal holds, which forbid deletes and overwrites."`
	Bench      benchCommand      `cmd:"" help:"Generate load, verify every answer, and report latency and amplification."`
	Node       nodeCommand       `cmd:"" help:"Run or reload one node, or check, drain or remove nodes."`
	Settings   settingsCommand   `cmd:"" help:"Show or change the repair delay, the reclaim time, the scrub period, the slide index delay and the audit log's settings."`
	Time       timeCommand       `cmd:"" help:"Confirm the time after a long shutdown or a step of the clocks."`
	Rebalance  rebalanceCommand  `cmd:"" help:"Spread old stripes over added nodes, and widen them."`
	Upgrade    upgradeCommand    `cmd:"" help:"Complete a rolling upgrade."`
	Recover    recoverCommand    `cmd:"" help:"Restore the groups that have lost three or more of their five SSDs."`
	Unreadable unreadableCommand `cmd:"" help:"List the slides that have unreadable tiles."`
	Init       initCommand       `cmd:"" help:"Create a deployed cluster and its certificates."`
	JoinToken  joinTokenCommand  `cmd:"" help:"Print a token that adds a machine or replaces its certificate."`
	Join       joinCommand       `cmd:"" help:"Write this machine's configuration and certificate from a join token."`
	Renew      renewCommand      `cmd:"" help:"Renew the certificates of all running nodes."`
	Credential credentialCommand `cmd:"" help:"Create, list and revoke credentials."`
	Token      tokenCommand      `cmd:"" help:"Print a token that lets a viewer read one prefix."`
	Inspect    inspectCommand    `cmd:"" help:"Show the contents of a journal, a capacity disk or a segment."`
	Version    command.Version   `cmd:"" help:"Print the version."`
}

func main() { command.RunCommandLine(&commandLine{}) }
