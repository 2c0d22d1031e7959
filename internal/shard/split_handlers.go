package shard

import "stripeseal/internal/protocol"

// loanList is the response of methodSplitStep.
type loanList []loan

// Encode returns the response's slices.
func (l loanList) Encode() [][]byte { return [][]byte{appendSlice(nil, l)} }

// serveSplitStep serves methodSplitStep. The response to stepBarrier is the child's loans.
func (l *leader) serveSplitStep(_ caller, step *splitOperation) (encodable, error) {
	if err := l.proposer.commit(step); err != nil {
		return nil, err
	}
	var loans loanList
	current := l.lineage.Load()
	switch {
	case step.step == stepReturnLoans, step.step == stepActivate && current.phase != phaseImporting:
	case current.phase != phaseImporting || current.attempt != step.target.attempt:
		return nil, protocol.NewError(protocol.StatusInvalid, "%v", errAttemptReplaced)
	case step.step == stepBeginImport:
		return loans, l.readConfirmed(func() error { return l.dropRecords(allKeys, current.attempt) })
	case step.step == stepBarrier:
		return &loans, l.readConfirmed(func() error {
			l.mutex.RLock()
			defer l.mutex.RUnlock()
			for _, borrowed := range l.selectSegments(func(candidate *sealedSegment) bool { return candidate.liveBytes > 0 }) {
				loans = append(loans, loan{segment: borrowed.layout.ID, borrower: l.id, bytes: borrowed.liveBytes})
			}
			if l.lineage.Load().attempt != current.attempt {
				return protocol.NewError(protocol.StatusInvalid, "%v", errAttemptReplaced)
			}
			return nil
		})
	}
	return loans, nil
}

// serveImport serves methodImport.
func (l *leader) serveImport(_ caller, imported *importOperation) (encodable, error) {
	if _, _, err := l.proposer.submit(imported, &submission{payload: imported.contents}); err != nil {
		return nil, err
	}
	if current := l.lineage.Load(); current.attempt != imported.attempt || current.sequence < imported.sequence {
		return nil, protocol.NewError(protocol.StatusInvalid, "%v", errAttemptReplaced)
	}
	return nil, nil
}
