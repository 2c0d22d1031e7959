package admission

import (
	"context"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

func TestAccountsShareThePool(t *testing.T) {
	const size = 2 * MinMemorySize
	runSimulation(t, func(process *sim.Process) {
		pool := NewMemory(process, size)
		first, second, third := pool.NewAccount(), pool.NewAccount(), pool.NewAccount()
		for _, step := range []struct {
			name     string
			account  *Account
			size     int64
			expected bool
		}{
			{"a quarter", first, size / 4, true},
			{"up to half", first, size / 4, true},
			{"above half", first, 1, false},
			{"the other half", second, size / 2, true},
			{"the first request of an account in a full pool", third, 1, true},
			{"its second request", third, 1, false},
		} {
			if isGranted := step.account.Acquire(context.Background(), step.size, time.Second); isGranted != step.expected {
				t.Errorf("%s: granted is %t, expected %t", step.name, isGranted, step.expected)
			}
		}
		process.Go(func() {
			sched.Sleep(process, time.Second)
			first.Release(size / 4)
		})
		if !third.Acquire(context.Background(), size/8, time.Minute) {
			t.Error("a release did not serve the waiter of another account")
		}
	})
}
