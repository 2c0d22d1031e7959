package router

import "context"

type modificationLimitKey struct{}

// WithModificationLimit returns a context whose writes have limit as their protocol.Timing.ModificationLimit.
func WithModificationLimit(ctx context.Context, limit int64) context.Context {
	return context.WithValue(ctx, modificationLimitKey{}, limit)
}

// GetModificationLimit returns the limit of WithModificationLimit, or 0.
func GetModificationLimit(ctx context.Context) int64 {
	limit, _ := ctx.Value(modificationLimitKey{}).(int64)
	return limit
}
