package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

// Two rounds of an objectChecker are objectCheckInterval apart, and objectCheckIdleFactor times the time that it takes to check the known objects.
const objectCheckInterval, objectCheckIdleFactor = time.Second, 9

// objectChecker keeps clustermap.ObjectCheck current while its node leads the control group. An object and its pieces are in different
// shards, so no shard can count those whose pieces a recovery has undone. Only the count is stored, because a purge must erase the keys.
type objectChecker struct {
	service *Service
	// recoveryVersion identifies the search. It continues at next, unless it isFinished.
	recoveryVersion uint64
	next            tile.RoutingKey
	isFinished      bool
	incomplete      []tile.RoutingKey
}

func (c *objectChecker) runRounds() {
	s := c.service
	isUnreported := func(shard clustermap.Shard) bool { return shard.Recovery.Generation > 0 && !shard.Recovery.IsReported }
	for {
		sched.Sleep(s.Scheduler, objectCheckInterval)
		current := s.Agent.GetMap()
		stored := current.Settings.ObjectCheck
		// A shard lists its objects only once its map has the recovery, which precedes the report.
		if stored.RecoveryVersion == 0 || slices.ContainsFunc(current.Shards, isUnreported) || s.Agent.GetControlReport() == nil {
			*c = objectChecker{service: s}
		} else if err := c.updateCount(stored); err != nil {
			s.Logger.Info("the check of large objects is postponed", "error", err)
		}
	}
}

// updateCount searches one time, and afterwards checks only the objects that it has found.
func (c *objectChecker) updateCount(stored clustermap.ObjectCheck) (err error) {
	s := c.service
	if stored.RecoveryVersion != c.recoveryVersion {
		*c = objectChecker{service: s, recoveryVersion: stored.RecoveryVersion}
	}
	startedAt := s.Scheduler.Now()
	if c.isFinished {
		incomplete, err := c.selectIncomplete(c.incomplete)
		defer sched.Sleep(s.Scheduler, objectCheckIdleFactor*min(s.Scheduler.Now()-startedAt, time.Minute))
		if err != nil {
			return err
		}
		c.incomplete = incomplete
	} else if err = c.searchShards(); err != nil {
		return err
	}
	if count := len(c.incomplete); count == 0 || count != stored.IncompleteCount {
		err = s.Agent.CommitRecovery(control.RecoveryChange{ObjectCheck: clustermap.ObjectCheck{RecoveryVersion: c.recoveryVersion, IncompleteCount: count}})
	}
	return err
}

// searchShards continues where an error has ended its last call.
func (c *objectChecker) searchShards() error {
	for !c.isFinished {
		listed, err := c.service.listShardPage(c.next)
		if err != nil {
			return err
		}
		incomplete, err := c.selectIncomplete(listed.Objects)
		if err != nil {
			return err
		}
		c.incomplete, c.next, c.isFinished = append(c.incomplete, incomplete...), listed.Next, listed.Next == ""
	}
	return nil
}

func (c *objectChecker) selectIncomplete(objects []tile.RoutingKey) (incomplete []tile.RoutingKey, _ error) {
	pieces, err := c.service.findMissingPieces(objects)
	for index, piece := range pieces {
		if piece != "" {
			incomplete = append(incomplete, objects[index])
		}
	}
	return incomplete, err
}

// findMissingPieces returns the result of object.Collector.FindMissingPieces for each of objects. One whose bucket is deleted lacks none.
func (s *Service) findMissingPieces(objects []tile.RoutingKey) ([]tile.RoutingKey, error) {
	pieces := make([]tile.RoutingKey, len(objects))
	return pieces, s.callInParallel(len(pieces), func(index int) (err error) {
		pieces[index], err = s.Objects.FindMissingPieces(context.Background(), objects[index])
		if errors.Is(err, client.ErrNoSuchBucket) {
			return nil
		}
		return err
	})
}
