package sched

import (
	"context"
	"math"
	"sync"
	"time"
)

// WindowLimits describes a Window. It starts at MinSize.
type WindowLimits struct {
	MinSize, MaxSize int64
	// TargetTime is the longest that a request should spend in the window.
	TargetTime time.Duration
}

// Window admits requests in arrival order, and no more than complete within the target time. A fixed
// size would be seconds of work for a slow or shared machine. See journal/decisions/overload.md.
type Window struct {
	semaphore *Semaphore
	limits    WindowLimits

	mutex sync.Mutex
	size  int64
}

// NewWindow returns an empty Window.
func NewWindow(scheduler Scheduler, limits WindowLimits) *Window {
	return &Window{semaphore: NewSemaphore(scheduler, limits.MinSize), limits: limits, size: limits.MinSize}
}

// SetMinSize replaces WindowLimits.MinSize. It takes effect at the next Leave.
func (w *Window) SetMinSize(minSize int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.limits.MinSize = minSize
}

// WindowShare is one request's part of a Window.
type WindowShare struct {
	window    *Window
	weight    int64
	enteredAt time.Duration
	// usedAtEntry includes weight.
	usedAtEntry int64
}

// Enter is Semaphore.Acquire. After true, the caller must call Leave.
func (w *Window) Enter(ctx context.Context, weight int64, timeout time.Duration) (WindowShare, bool) {
	return w.EnterWhile(ctx, weight, timeout, nil)
}

// EnterWhile is Enter, but restarts an elapsed timeout if isExtended, which may be nil, returns true.
func (w *Window) EnterWhile(ctx context.Context, weight int64, timeout time.Duration, isExtended func() bool) (WindowShare, bool) {
	isAdmitted := w.semaphore.acquireWhile(ctx, weight, timeout, isExtended)
	return WindowShare{window: w, weight: weight, enteredAt: w.semaphore.scheduler.Now(), usedAtEntry: w.semaphore.getUsed()}, isAdmitted
}

// Leave returns the share, and adapts the window to the time for which it was held. It never blocks.
func (s WindowShare) Leave() {
	w, limits := s.window, &s.window.limits
	now := w.semaphore.scheduler.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch load := float64(now-s.enteredAt) / float64(max(limits.TargetTime, 1)); {
	case load > 1:
		// This much would have completed within the target time.
		w.size = min(w.size, int64(float64(s.usedAtEntry)/load))
	case 2*w.semaphore.getUsed() >= w.size:
		// A window that is mostly unused says nothing about a larger one.
		w.size += int64(math.Ceil(float64(s.weight) * (1 - load)))
	}
	w.size = min(max(w.size, limits.MinSize), limits.MaxSize)
	w.semaphore.releaseAndResize(s.weight, w.size)
}
