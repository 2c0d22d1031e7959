package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

const (
	// executionTimeout bounds a call of the coordinator.
	executionTimeout = 4 * copyTimeout
	// admissionTimeout bounds the time in which an admitted node opens its capacity disks.
	admissionTimeout = 2 * time.Minute
)

// Command is the operator's side of a recovery. Its transport needs an admin credential.
type Command struct {
	Scheduler sched.Scheduler
	Transport rpc.Transport
	Addresses []string
	Output    io.Writer
	// CommandLine is how the operator has started the command, quoted for a shell.
	CommandLine string
	// NodeSecrets, if not empty, means that Transport has the first of them, and that Addresses is all nodes.
	// Only then can a cluster be recovered in which no node has a map.
	NodeSecrets []string
	// AbandonedShards may restart empty, which frees their segments, if they have neither a copy nor a checkpoint.
	AbandonedShards []clustermap.ShardID
	// AbandonedNodes are stopped if they do not answer, and the checkpoints on their unsearched capacity disks may be lost.
	AbandonedNodes []clustermap.NodeID
}

func (c *Command) newPlanRequest() planRequest {
	return planRequest{AbandonedShards: c.AbandonedShards, AbandonedNodes: c.AbandonedNodes}
}

// callAnyNode returns the answer of the first node that serves, and its address. It waits for nodes that are starting.
func callAnyNode[Out any](ctx context.Context, c *Command, method rpc.Method, timeout time.Duration, request any) (response Out, address string, err error) {
	for deadline := c.Scheduler.Now() + settleTime; c.Scheduler.Now() < deadline; sched.Sleep(c.Scheduler, pollInterval) {
		for _, address = range c.Addresses {
			response, err = rpc.CallJSON[Out](ctx, c.Transport, address, method, timeout, request)
			if _, isAnswer := errors.AsType[rpc.RemoteError](err); err == nil || isAnswer || ctx.Err() != nil {
				return response, address, err
			}
		}
	}
	advice := "after the loss of every SSD, run `stripeseal recover` with --authority or --config"
	if len(c.NodeSecrets) > 0 {
		advice = "restart the nodes that still have their SSD with this release"
	}
	return response, "", fmt.Errorf("none of the %d nodes serves with this credential and this release; %s: %w", len(c.Addresses), advice, err)
}

// Recover prints the plan. If isApproved, it executes the plan and prints what is lost.
func (c *Command) Recover(ctx context.Context, isApproved bool) error {
	options := c.newPlanRequest()
	if len(c.NodeSecrets) > 0 {
		probes := c.probeEmptyNodes()
		if options.Addresses = c.Addresses; len(probes) > 0 {
			plan, err := c.recoverCluster(probes, isApproved)
			if plan == nil {
				return err
			}
			coordinator, err := c.waitForCoordinator(ctx, admissionTimeout)
			if err != nil {
				return fmt.Errorf("no admitted node serves yet, and it is safe to run the command again: %w", err)
			}
			request := approvePlan(options, plan)
			request.Groups, request.WaitsForControl = request.Groups[1:], true
			return c.executePlan(ctx, coordinator, request)
		}
	}
	plan, coordinator, err := c.fetchPlan(ctx, options)
	if err != nil {
		return err
	}
	if len(plan.Groups)+len(plan.Unreported) == 0 {
		_, err := fmt.Fprintln(c.Output, "Every group has a quorum, so nothing is recovered by force. Nothing has been changed.")
		return err
	}
	if err := c.printPlan(plan, isApproved); err != nil || !isApproved {
		return err
	}
	return c.executePlan(ctx, coordinator, approvePlan(options, plan))
}

// printPlan returns an error if plan is approved, but no part of it can be executed.
func (c *Command) printPlan(plan *Plan, isApproved bool) error {
	if _, err := io.WriteString(c.Output, formatPlan(plan)); err != nil {
		return err
	}
	if !isApproved {
		nextStep := cmp.Or(c.formatAbandonment(plan), " Run this command with --yes to execute the plan.")
		_, err := fmt.Fprintf(c.Output, "\nNothing has been changed.%s\n", nextStep)
		return err
	}
	if err := plan.checkControlGroup(); err != nil {
		return fmt.Errorf("%w%s", err, c.formatAbandonment(plan))
	}
	return nil
}

// waitForCoordinator returns the address of a node of this release that serves clients.
func (c *Command) waitForCoordinator(ctx context.Context, timeout time.Duration) (address string, err error) {
	for deadline := c.Scheduler.Now() + timeout; ; {
		_, address, err = callAnyNode[struct{}](ctx, c, rpc.MethodProbeCoordinator, executionTimeout, struct{}{})
		if address != "" || c.Scheduler.Now() >= deadline {
			return address, err
		}
	}
}

func (c *Command) fetchPlan(ctx context.Context, options planRequest) (plan *Plan, coordinator string, err error) {
	if coordinator, err = c.waitForCoordinator(ctx, settleTime); err != nil {
		return nil, "", err
	}
	first := options
	first.AcceptsRedirect = true
	if plan, err = rpc.CallJSON[*Plan](ctx, c.Transport, coordinator, rpc.MethodPlanRecovery, executionTimeout, first); err == nil && plan.Redirect != "" {
		coordinator = plan.Redirect
		plan, err = rpc.CallJSON[*Plan](ctx, c.Transport, coordinator, rpc.MethodPlanRecovery, executionTimeout, options)
	}
	return plan, coordinator, err
}

func (c *Command) executePlan(ctx context.Context, coordinator string, request executeRequest) error {
	done, err := rpc.CallJSON[*Plan](ctx, c.Transport, coordinator, rpc.MethodExecuteRecovery, executionTimeout, request)
	if err == nil {
		err = c.reportLosses(ctx, coordinator, done)
	}
	if err != nil {
		return fmt.Errorf("the recovery is incomplete, and it is safe to run it again: %w", err)
	}
	var problems []error
	for _, group := range done.Groups {
		if group.Problem != "" {
			problems = append(problems, fmt.Errorf("%s is not recovered: %s", formatGroupName(group.Shard), group.Problem))
		}
	}
	if len(problems) > 0 {
		return fmt.Errorf("%w%s", errors.Join(problems...), c.formatAbandonment(done))
	}
	return nil
}

func (c *Command) reportLosses(ctx context.Context, coordinator string, done *Plan) error {
	recovered := slices.DeleteFunc(done.Unreported, func(record clustermap.Shard) bool {
		return slices.ContainsFunc(done.Groups, func(group Group) bool { return group.Shard == record.ID && group.Problem != "" })
	})
	if len(recovered) == 0 {
		return nil
	}
	if _, err := io.WriteString(c.Output, formatResult(done, recovered)); err != nil {
		return err
	}
	uploads, err := c.printUnreadable(ctx, false)
	if err == nil {
		err = c.abortLostUploads(ctx, coordinator, uploads)
	}
	if err != nil {
		// Shards that are not recovered, or nodes that still read their capacity disks, delay only this list.
		if _, err := fmt.Fprintf(c.Output, "Run `stripeseal unreadable` later, because %v\n", err); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(done.Groups, hasProblem) {
		// A shard that is not recovered may use segments that the recovered ones take for dead. The run that recovers it reports them again.
		recovered = slices.DeleteFunc(recovered, func(record clustermap.Shard) bool { return !isControl(record.ID) })
	}
	_, err = rpc.CallJSON[struct{}](ctx, c.Transport, coordinator, rpc.MethodMarkLossReported, executionTimeout, recovered)
	return err
}
