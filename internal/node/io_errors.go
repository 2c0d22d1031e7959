package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/rpc"
)

// An I/O error of the SSD may pass, and says nothing against the stored state. So the node starts
// again on that state. If the errors persist, it sets the state aside, provided that every group
// serves without it. Otherwise it keeps trying.

const (
	// maxIOErrorCount is the number of consecutive starts that an I/O error must end.
	maxIOErrorCount = 3
	// ioErrorResetTime is the uptime after which a start counts as successful. It exceeds the delay of the index scrub.
	ioErrorResetTime = 12 * time.Hour
	// ioErrorDelay precedes the next start.
	ioErrorDelay = time.Second
)

// ErrUnreadable means that the SSD's state gives I/O errors at every start.
var ErrUnreadable = errors.New("the SSD state is unreadable")

// CheckIOErrors precedes a start that follows errorCount others which an I/O error has ended. It
// returns ErrUnreadable if the state should be set aside.
func CheckIOErrors(scheduler sched.Scheduler, transport rpc.Transport, seeds []string, errorCount int) error {
	if errorCount > 0 {
		sched.Sleep(scheduler, ioErrorDelay)
	}
	if errorCount < maxIOErrorCount {
		return nil
	}
	if current := status.Collect(context.Background(), scheduler, transport, seeds); !current.HasAllShards() || current.ControlLeader == 0 {
		return nil
	}
	return fmt.Errorf("%w: I/O errors have ended %d consecutive starts", ErrUnreadable, errorCount)
}
