package processors

// Reserve holds no processor on this system, which has no futex.
type Reserve struct{}

// NewReserve returns a Reserve.
func NewReserve() (*Reserve, error) { return &Reserve{}, nil }

// SetCount has no effect.
func (*Reserve) SetCount(int) {}

func (*Reserve) prepareSlowCall() {}
