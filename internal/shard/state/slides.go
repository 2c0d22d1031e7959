package state

import (
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/tileindex"
)

// SlideOperation is work on the slide records that changes no tile. It needs feature level 3.
type SlideOperation struct{ Work tileindex.SlideMaintenance }

// Append implements Operation.
func (o *SlideOperation) Append(buffer []byte) []byte {
	return wire.AppendCBOR(append(buffer, slideKind), &o.Work)
}

func readSlideOperation(reader *wire.Reader) *SlideOperation {
	o := &SlideOperation{}
	reader.StrictCBOR(&o.Work)
	return o
}

func (o *SlideOperation) loadRecords(*tileindex.Update) {}

func (o *SlideOperation) apply(c *applyContext) WriteResult {
	// An importing child takes its records from its parent.
	if c.rangeState.Load().Phase != PhaseImporting {
		c.update.MaintainSlides(&o.Work, c.operationPosition)
	}
	return WriteResult{}
}

// GetSlideStatus needs the lock. The records themselves are read through the index.
func (v View) GetSlideStatus() tileindex.SlideStatus { return v.machine.slides.GetStatus() }
