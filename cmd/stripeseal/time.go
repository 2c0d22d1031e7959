package main

import (
	"context"
	"fmt"
	"time"

	"stripeseal/internal/cluster/control"
)

type timeCommand struct {
	Confirm timeConfirmCommand `cmd:"" help:"Confirm that the nodes' clocks are right, so that expiry resumes."`
}

type timeConfirmCommand struct {
	connectionFlags
	Time       time.Time `arg:"" help:"The present time in RFC 3339, such as 2031-05-04T09:30:00Z."`
	CountAsAge bool      `help:"Add the time for which the cluster has not run to every tile's age. Tiles that were written under slow clocks then expire early."`
}

func (c *timeConfirmCommand) Run(ctx context.Context) error {
	if _, err := c.administer(ctx, control.AdminRequest{Action: control.ConfirmTime, Time: c.Time, IsElapsed: c.CountAsAge}); err != nil {
		return err
	}
	fmt.Println("The time is confirmed, and expiry follows it.")
	return nil
}
