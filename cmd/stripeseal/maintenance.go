package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

type holdSelection struct {
	connectionFlags
	IDs   []clustermap.NodeID `arg:"" optional:"" name:"id" help:"IDs of the nodes, as status shows them."`
	Racks []string            `name:"rack" placeholder:"RACK" help:"All nodes of this rack as well."`
}

func (s *holdSelection) setHold(ctx context.Context, holdTime time.Duration) ([]clustermap.NodeID, error) {
	if len(s.IDs)+len(s.Racks) == 0 {
		return nil, errors.New("a node ID or --rack is required")
	}
	current, err := s.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	ids, err := current.SelectNodes(s.IDs, s.Racks)
	if err != nil {
		return nil, err
	}
	_, err = s.administer(ctx, control.AdminRequest{Action: control.HoldNodes, Nodes: ids, HoldTime: holdTime})
	return ids, err
}

type nodeHoldCommand struct {
	holdSelection
	For time.Duration `required:"" placeholder:"DURATION" help:"Time after which the hold expires, at most 168h."`
}

func (c *nodeHoldCommand) Run(ctx context.Context) error {
	if c.For <= 0 {
		return fmt.Errorf("--for %v must be positive", c.For)
	}
	ids, err := c.setHold(ctx, c.For)
	if err == nil {
		fmt.Printf("A stop of the nodes %v starts no repair for %v, unless another node is lost.\n", ids, c.For)
	}
	return err
}

type nodeReleaseCommand struct{ holdSelection }

func (c *nodeReleaseCommand) Run(ctx context.Context) error {
	ids, err := c.setHold(ctx, 0)
	if err == nil {
		fmt.Printf("The nodes %v have no hold.\n", ids)
	}
	return err
}

type settingsCommand struct {
	connectionFlags
	RepairDelay    *time.Duration       `placeholder:"DURATION" help:"Time for which a node is down before its data is rebuilt."`
	ReclaimTime    *time.Duration       `placeholder:"DURATION" help:"Time within which segments that are at least one third dead are reclaimed, as far as the write budget allows."`
	ScrubPeriod    *time.Duration       `placeholder:"DURATION" xor:"scrub" help:"Time in which every chunk is verified once."`
	AutomaticScrub bool                 `xor:"scrub" help:"Restore the default scrub period: two weeks, or what keeps a disk's scrub within 55 TB a year."`
	Audit          clustermap.AuditMode `placeholder:"MODE" help:"What the audit log records: all, or admin for only the administrative acts."`
	AuditRetention *time.Duration       `placeholder:"DURATION" help:"Time for which the audit log keeps a record, at least 24h. Lowering it deletes the older records."`

	IsAuditLocked bool `name:"lock-audit" help:"Permanently forbid a shorter audit retention, the mode admin, and the removal of names by a purge."`
	IsConfirmed   bool `name:"yes" help:"Do not ask before a change that cannot be undone."`

	SlideIndexDelay *time.Duration `placeholder:"DURATION" help:"Time without a change after which a slide gets its compact slide index."`
}

func (c *settingsCommand) Run(ctx context.Context) error {
	changed := clustermap.Settings{Audit: c.Audit, IsAuditLocked: c.IsAuditLocked}
	for _, flag := range []struct {
		name          string
		given, target *time.Duration
	}{
		{"--repair-delay", c.RepairDelay, &changed.RepairDelay},
		{"--reclaim-time", c.ReclaimTime, &changed.ReclaimTime},
		{"--slide-index-delay", c.SlideIndexDelay, &changed.SlideIndexDelay},
		{"--scrub-period", c.ScrubPeriod, &changed.ScrubPeriod},
		{"--audit-retention", c.AuditRetention, &changed.AuditRetention},
	} {
		if flag.given == nil {
			continue
		}
		if *flag.given <= 0 {
			return fmt.Errorf("%s %v must be positive", flag.name, *flag.given)
		}
		*flag.target = *flag.given
	}
	if c.AutomaticScrub {
		changed.ScrubPeriod = control.AutomaticScrubPeriod
	}
	if c.IsAuditLocked && !c.IsConfirmed {
		if err := askConfirmation(ctx, "--lock-audit cannot be undone: no credential can then shorten the audit retention", "lock"); err != nil {
			return err
		}
	}
	if changed != (clustermap.Settings{}) {
		if _, err := c.administer(ctx, control.AdminRequest{Action: control.ChangeSettings, Settings: changed}); err != nil {
			return err
		}
	}
	current, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	if len(current.Nodes) == 0 {
		return fmt.Errorf("the cluster is unavailable: %s", strings.Join(current.Problems, "; "))
	}
	if c.IsAuditLocked || c.AuditRetention != nil && current.Settings.IsAuditLocked {
		if err := c.checkpointSettings(ctx); err != nil {
			return fmt.Errorf("a forced recovery could still undo the change, so run the command again: %w", err)
		}
	}
	scrubPeriod := "automatic"
	if current.Settings.ScrubPeriod != 0 {
		scrubPeriod = current.Settings.ScrubPeriod.String()
	}
	fmt.Printf("Repair delay:  %v\nReclaim time:  %v\nScrub period:  %s\n", current.Settings.RepairDelay, current.Settings.ReclaimTime, scrubPeriod)
	fmt.Printf("Slide index:   after %v without a change\n", current.Settings.GetSlideIndexDelay())
	fmt.Printf("Audit log:     %s, kept for %v\n", cmp.Or(current.Settings.Audit, clustermap.AuditAll), current.Settings.GetAuditRetention())
	if current.Settings.IsAuditLocked {
		fmt.Println("Audit lock:    locked")
	}
	return nil
}

func (c *settingsCommand) checkpointSettings(ctx context.Context) error {
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.CheckpointSettings(ctx)
}
