package simcluster

import (
	"context"
	"log/slog"
	"os"
	"time"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/rpc"
)

// StepKind is the class of a Step.
type StepKind int

// The kinds of Step. A write is any change to a disk.
const (
	StepSSDWrite StepKind = iota
	StepSSDSync
	StepCapacityWrite
	StepCapacitySync
	StepIndexFlush
	StepCall
	StepKindCount
)

// Step is an action of a node that a crash can separate from the one before it.
type Step struct {
	Machine *Machine
	Kind    StepKind
	// Method is set for StepCall.
	Method rpc.Method
}

// Observer is told what the nodes do.
type Observer interface {
	// ObserveStep is called before each step, in the task that takes it. It may block.
	ObserveStep(step Step)
	// ObserveLog receives each log record, at every level.
	ObserveLog(record slog.Record)
	// ObserveFailure is called after err has stopped a node, and before its state is set aside.
	ObserveFailure(machine *Machine, err error)
}

type discardObserver struct{}

func (discardObserver) ObserveStep(Step)               {}
func (discardObserver) ObserveLog(slog.Record)         {}
func (discardObserver) ObserveFailure(*Machine, error) {}

func (m *Machine) attachDisk(disk *device.MemoryDisk, writeKind, syncKind StepKind) device.Disk {
	return disk.AttachObserved(m.Process, func(operation device.Operation) {
		step := Step{Machine: m, Kind: writeKind}
		if operation == device.OperationSync {
			step.Kind = syncKind
		}
		m.cluster.options.Observer.ObserveStep(step)
	})
}

type observedTransport struct {
	rpc.Transport
	machine *Machine
}

func (t observedTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	t.machine.cluster.options.Observer.ObserveStep(Step{Machine: t.machine, Kind: StepCall, Method: method})
	return t.Transport.Call(ctx, address, method, timeout, body...)
}

type observedStore struct {
	kv.Store
	machine *Machine
}

func (s observedStore) Flush() error {
	s.machine.cluster.options.Observer.ObserveStep(Step{Machine: s.machine, Kind: StepIndexFlush})
	return s.Store.Flush()
}

type observedHandler struct {
	slog.Handler
	observer Observer
}

func (observedHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h observedHandler) Handle(ctx context.Context, record slog.Record) error {
	h.observer.ObserveLog(record)
	return h.Handler.Handle(ctx, record)
}

func (h observedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return observedHandler{h.Handler.WithAttrs(attributes), h.observer}
}

// NewLogger returns a logger that prints, with virtual time, if STRIPESEAL_TEST_LOG is set.
func (c *Cluster) NewLogger(source string) *slog.Logger {
	handler := slog.DiscardHandler
	if os.Getenv("STRIPESEAL_TEST_LOG") != "" {
		handler = slog.NewTextHandler(c.T.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.DurationValue(c.World.Now())
			}
			return attribute
		}})
	}
	return slog.New(observedHandler{handler, c.options.Observer}).With("machine", source)
}
