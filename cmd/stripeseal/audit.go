package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
)

const (
	auditTimeLayout = "2006-01-02T15:04:05.000Z"
	auditLineFormat = "%-24s  %-18s  %-15s  %7s  %-20s  %-9s  %-15s  %s\n"
)

type auditCommand struct {
	connectionFlags
	Since      string          `default:"24h" placeholder:"TIME" help:"Start of the period: a duration before now, a date (UTC) or an RFC 3339 time. The default is ${default}."`
	Until      string          `placeholder:"TIME" help:"End of the period, in the same forms."`
	Bucket     string          `help:"Only this bucket."`
	Slide      string          `placeholder:"NAME" help:"Only this study, slide or key, as a whole name, and the requests for prefixes that include it."`
	Credential string          `placeholder:"NAME" help:"Only this access key, or the credentials of this owner."`
	Subject    string          `help:"Only the tokens with this subject."`
	Actions    []audit.Action  `name:"action" placeholder:"ACTION" help:"Only these actions: read, list, write, upload, delete, expire, connect, one administrative act such as purge_receipt, or admin for all of those."`
	Outcomes   []audit.Outcome `name:"outcome" enum:"ok,unknown,not_found,failed,denied,unauthenticated" placeholder:"OUTCOME" help:"Only these outcomes: ${enum}."`
	IsJSON     bool            `name:"json" help:"Print one JSON object on each line."`

	IsDiscarding bool `name:"discard-unreadable" help:"Replace the unreadable batches of the period with gaps. Only for capacity disks that will never return."`
}

func (c *auditCommand) getFilter(now time.Time) (filter auditlog.Filter, err error) {
	filter = auditlog.Filter{Bucket: c.Bucket, Slide: c.Slide, Credential: c.Credential, Subject: c.Subject, Actions: c.Actions, Outcomes: c.Outcomes}
	for _, action := range c.Actions {
		if action != auditlog.ActionAdmin && !slices.Contains(audit.Actions, action) {
			return filter, fmt.Errorf("--action %q is unknown; expected admin or one of %v", action, audit.Actions)
		}
	}
	subtract := func(duration time.Duration) time.Time { return now.Add(-duration) }
	if filter.Since, err = parseTime("--since", c.Since, subtract); err != nil {
		return filter, err
	}
	if c.Until != "" {
		if filter.Until, err = parseTime("--until", c.Until, subtract); err != nil {
			return filter, err
		}
	}
	if end := cmp.Or(filter.Until, now); !filter.Since.Before(end) {
		return filter, fmt.Errorf("the period from %s to %s is empty; check --since", filter.Since.Format(time.RFC3339), end.UTC().Format(time.RFC3339))
	}
	return filter, nil
}

func (c *auditCommand) Run(ctx context.Context) error {
	filter, err := c.getFilter(time.Now())
	if err != nil {
		return err
	}
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	endpoint, addresses, err := c.openEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	if c.IsDiscarding {
		count, err := auditlog.DiscardUnreadable(ctx, sched.Real{}, connection, endpoint, addresses, filter, func(visit func(bucket, key string)) error {
			return c.runRecoveryCommand(func(command *recovery.Command) error { return command.VisitUnreadable(ctx, visit) })
		})
		fmt.Printf("discarded %d unreadable batches\n", count)
		return err
	}
	pending, err := auditlog.FlushCluster(ctx, sched.Real{}, endpoint, addresses)
	if err != nil {
		return err
	}
	if len(pending) > 0 {
		fmt.Fprintf(os.Stderr, "warning: the latest records of the nodes %v may be missing: they are offline, or cannot store them now\n", pending)
	}
	output := bufio.NewWriter(os.Stdout)
	printRecord := printRecordAsJSON
	if !c.IsJSON {
		printRecord = printRecordAsText
		fmt.Fprintf(output, auditLineFormat, "TIME", "ACTION", "OUTCOME", "COUNT", "ACCESS KEY", "PROTOCOL", "SOURCE", "TARGET AND DETAILS")
	}
	err = auditlog.Query(ctx, connection, filter, func(record *audit.Record) error { return printRecord(output, record) })
	return errors.Join(err, output.Flush())
}

func printRecordAsJSON(output io.Writer, record *audit.Record) error {
	return printJSON(output, "", record.ToJSON())
}

func printRecordAsText(output io.Writer, record *audit.Record) error {
	var details []string
	if record.Bucket != "" {
		target := formatText(record.Bucket + "/" + record.Slide)
		if record.IsPrefix || record.IsPurged() {
			target += "*"
		}
		details = append(details, target)
	}
	for _, field := range [...][2]string{{"purged_name", record.FormatPurgedName()}, {"owner", record.Owner}, {"subject", record.Subject}, {"forwarded_for", record.ForwardedFor}} {
		if field[1] != "" {
			details = append(details, field[0]+"="+formatText(field[1]))
		}
	}
	if record.IsSummary {
		details = append(details, "(summary)")
	}
	if record.Detail != "" {
		details = append(details, escapeJSON(record.Detail))
	}
	_, err := fmt.Fprintf(output, auditLineFormat, record.FirstAt.Format(auditTimeLayout), formatText(string(record.Action)), record.Outcome,
		strconv.FormatInt(record.Count, 10), formatText(record.AccessKey), record.Protocol, formatText(record.Source), strings.Join(details, " "))
	return err
}
