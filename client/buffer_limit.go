package client

import "context"

// WithLimitedBuffer is WithBuffer with a context that is canceled, with the cause ErrTooLarge, once
// buffer holds more than sizeLimit bytes. buffer must be new.
func WithLimitedBuffer(ctx context.Context, buffer *Buffer, sizeLimit int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	buffer.responses.SetLimit(sizeLimit, func() { cancel(ErrTooLarge) })
	return WithBuffer(ctx, buffer), func() { cancel(nil) }
}
