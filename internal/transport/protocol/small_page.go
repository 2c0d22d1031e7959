package protocol

import "context"

// A small page of the change feed has up to SmallPageSlideCount present slides, and changes of the log up to a
// Change.GetSize of SmallPageSize.
const (
	SmallPageSize       = 16 << 10
	SmallPageSlideCount = 16
)

type smallPageKey struct{}

// WithSmallPage makes a read of the change feed return a small page, which is empty if the next changes do not fit. A
// gateway can then wait for changes without a reservation of memory.
func WithSmallPage(ctx context.Context) context.Context {
	return context.WithValue(ctx, smallPageKey{}, true)
}

// HasSmallPage reports whether ctx is from WithSmallPage.
func HasSmallPage(ctx context.Context) bool { return ctx.Value(smallPageKey{}) != nil }
