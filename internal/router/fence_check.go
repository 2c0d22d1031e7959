package router

import "context"

type fenceCheckKey struct{}

// WithFenceCheck returns a context whose writes call check after they have received a fence, and before
// they send it. An error of check ends the write without effect. Whoever invalidates what check
// reads, and then writes to the same key, thus knows that the write is applied by then or never.
// The checks of ctx still apply.
func WithFenceCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, fenceCheckKey{}, func() error {
		if err := runFenceCheck(ctx); err != nil {
			return err
		}
		return check()
	})
}

func runFenceCheck(ctx context.Context) error {
	if check, hasCheck := ctx.Value(fenceCheckKey{}).(func() error); hasCheck {
		return check()
	}
	return nil
}
