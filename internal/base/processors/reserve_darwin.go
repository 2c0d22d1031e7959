package processors

import "time"

// Reserve holds no processor on this system, which has no futex.
type Reserve struct{}

// NewReserve returns a Reserve.
func NewReserve() (*Reserve, error) { return &Reserve{}, nil }

// Configure has no effect.
func (*Reserve) Configure(int, time.Duration) {}

func (*Reserve) prepareSlowCall() {}
