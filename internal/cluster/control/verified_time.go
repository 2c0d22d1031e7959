package control

import (
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
)

// SetClock must precede the creation of the node's replicas.
func (a *Agent) SetClock(clusterClock *clock.Clock) { a.clock = clusterClock }

// planTimeSave stores the verified time for the next cold start. Version 2.1 ignores it, and drops it as the leader.
func (l *leader) planTimeSave(current *state) (command, error) {
	record, isDue := l.group.agent.clock.PlanSave(current.VerifiedTime)
	if !isDue {
		return command{}, nil
	}
	changes := current.newDelta()
	changes.VerifiedTime, changes.changesSettings = record, true
	return command{Delta: changes}, nil
}

// confirmTime sets the verified time to the cluster time. Below level 3 it adds no skip, which a leader of version 2.1 would drop.
func (l *leader) confirmTime(request *AdminRequest) error {
	clusterClock := l.group.agent.clock
	now, err := clusterClock.CheckConfirmation(request.Time)
	if err != nil {
		return newInvalidError("%v", err)
	}
	var confirmed clustermap.VerifiedTime
	checkedAt := l.config.Scheduler.Now()
	getTime := func() time.Time { return now.Add(l.config.Scheduler.Now() - checkedAt) }
	err = l.commitChange(request.ID, sched.Forever, func(current *state) (*delta, error) {
		if err := checkAgingAllowed(current); err != nil && request.IsElapsed {
			return nil, err
		}
		changes := current.newDelta()
		changes.changesSettings = true
		// The epoch directly after the stored one is that of a cold start.
		epoch := max(changes.Version, current.VerifiedTime.Epoch+2)
		confirmed = clusterClock.PlanConfirmation(current.VerifiedTime, epoch, getTime(), request.IsElapsed)
		changes.VerifiedTime = confirmed
		if !current.HasLevel(clustermap.Level3) && len(confirmed.Skips) > 0 && !request.IsElapsed {
			return nil, newInvalidError("until `stripeseal upgrade finalize`, a later time can be confirmed only with --count-as-age")
		}
		return changes, nil
	})
	if err == nil && confirmed.Epoch != 0 {
		confirmed.Time = getTime()
		clusterClock.InstallEpoch(confirmed)
	}
	return err
}
