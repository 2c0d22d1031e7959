package control

import (
	"errors"
	"fmt"

	"stripeseal/internal/transport/protocol"
)

// A request to change the map carries an expected version: a version of the map that its sender read while its caller still
// waited. The leader refuses the request if one of its subjects has changed after that version. A delayed request thus
// never replaces a change that started after its caller gave up.

const maxLoggedSubjectCount = 1 << 14

var errStaleVersion = errors.New("a subject of the request has changed after its expected version")

var errPossibleCopy = fmt.Errorf("%w, possibly by an earlier copy of the request", errStaleVersion)

// subjectLog has the map version in which each subject has last changed. leader.commitLock guards it.
type subjectLog struct {
	// firstVersion is the version after which versions is complete.
	firstVersion uint64
	versions     map[string]uint64
}

// prepare precedes each change of a term.
func (s *subjectLog) prepare(current *state) {
	if s.versions == nil || len(s.versions) >= maxLoggedSubjectCount {
		*s = subjectLog{current.Version, map[string]uint64{}}
	}
}

// requireUnchanged returns the result of a plan, unless expectedVersion is stale. An expected version of 0 never is.
// With isLogged, the change makes earlier expected versions of its subjects stale.
func (s *subjectLog) requireUnchanged(expectedVersion uint64, subjects []string, isLogged bool, plan func(current *state) (*delta, error)) func(current *state) (*delta, error) {
	return func(current *state) (*delta, error) {
		changes, err := plan(current)
		if err != nil {
			return nil, err
		}
		for _, subject := range subjects {
			// A logged version is above the current one if its proposal has failed.
			if changedVersion := min(max(s.firstVersion, s.versions[subject]), current.Version); expectedVersion != 0 && changedVersion > expectedVersion {
				return nil, errStaleVersion
			}
		}
		if !isLogged || len(subjects) == 0 {
			return changes, nil
		}
		for _, subject := range subjects {
			s.versions[subject] = changes.Version
		}
		// A request that changes nothing must stop earlier requests too, so it gets a version.
		changes.changesSettings = changes.changesSettings || changes.isEmpty()
		return changes, nil
	}
}

// detectCopy logs the signature of request as a subject. It replaces errStaleVersion of plan with errPossibleCopy if the log has that
// signature, or does not reach back to the expected version.
func (s *subjectLog) detectCopy(request *protocol.BucketRequest, plan func(current *state) (*delta, error)) func(current *state) (*delta, error) {
	if request.SignatureHash == 0 {
		return plan
	}
	subject := fmt.Sprint("signature ", request.SignatureHash)
	return func(current *state) (*delta, error) {
		changes, err := plan(current)
		if err == nil {
			s.versions[subject] = changes.Version
		} else if errors.Is(err, errStaleVersion) && max(s.firstVersion, s.versions[subject]) > request.ExpectedVersion {
			err = errPossibleCopy
		}
		return changes, err
	}
}

// listBucketSubjects has none for a reopening, which names the version that it expects.
func listBucketSubjects(request *protocol.BucketRequest) (subjects []string) {
	switch request.Action {
	case protocol.BucketReopen:
	case protocol.BucketSetLegalHolds, protocol.BucketReleaseLegalHolds:
		for _, hold := range request.LegalHolds {
			subjects = append(subjects, "legal hold "+request.Name+"/"+hold.Prefix)
		}
	default:
		subjects = append(subjects, "bucket "+request.Name)
	}
	return subjects
}

func listAdminSubjects(request *AdminRequest) (subjects []string) {
	switch request.Action {
	case DrainNode, UndrainNode, RemoveNode:
		subjects = append(subjects, fmt.Sprint("node ", request.Node))
	case HoldNodes:
		for _, node := range request.Nodes {
			subjects = append(subjects, fmt.Sprint("maintenance hold ", node))
		}
	case CreateCredential, RevokeCredential:
		subjects = append(subjects, "credential "+request.AccessKey)
	case FailOver, ResetBackup:
		subjects = append(subjects, "backup "+request.Bucket)
	case ChangeSettings:
		subjects = append(subjects, "settings")
	case StartRebalance, CancelRebalance:
		subjects = append(subjects, "rebalance")
	default:
	}
	return subjects
}
