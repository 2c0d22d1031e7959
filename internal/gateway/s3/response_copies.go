package s3

import (
	"errors"
	"maps"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
)

// Other nodes keep a copy of a gateway's responseLog, and answer for it while the gateway is down or after its crash.
// A copy of any age is correct: a delivered response stays delivered, and later ones are unknown.
// It is the node's ID, its wall time in Unix milliseconds, and the content of the response file.

const (
	// ResponseCopyInterval is the time between calls of Server.CopyResponses.
	ResponseCopyInterval = time.Second
	// responseRecopyInterval applies to an unchanged log, whose holders may have restarted.
	responseRecopyInterval = 10 * time.Second
)

// CopyResponses passes a copy of the response log to send, unless its holders have one, or no leader can still need it.
// After an error of send, the next call repeats it.
func (s *Server) CopyResponses(send func(content []byte) error) {
	log, now := &s.responses, sched.Real{}.Now()
	log.mutex.Lock()
	isNeeded := log.changedAt != 0 && now-log.changedAt <= protocol.MaxUnmarkedRetryDelay &&
		(log.changedAt >= log.copiedAt || now-log.copiedAt >= responseRecopyInterval)
	log.mutex.Unlock()
	if !isNeeded {
		return
	}
	// Rounding down, and the time until the copy arrives, make a caller seem to have waited longer.
	header := wire.AppendUint64(wire.AppendUint32(nil, uint32(s.config.GetNodeID())), uint64(time.Now().UnixMilli()))
	if send(append(header, log.encode()...)) == nil {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.copiedAt = now
	}
}

// StoreResponseCopy serves rpc.MethodCopyResponses.
func (s *Server) StoreResponseCopy(content []byte) error {
	reader, receivedAt := wire.NewReader(content), time.Now()
	node, sentAt := reader.Uint32(), int64(reader.Uint64())
	responses, isValid := decodeResponses(reader.Raw(reader.Len()), func(milliseconds int64) time.Time {
		return receivedAt.Add(time.Duration(milliseconds-sentAt) * time.Millisecond)
	})
	if !isValid {
		return errors.New("the copy of a response log is malformed, or has an unknown version")
	}
	s.responseCopies.add(node, responseCopy{responses, receivedAt})
	return nil
}

// responseCopies has the last copy from each recent process of other gateways.
type responseCopies struct {
	mutex sync.Mutex
	// copies has the first response of each process as its key.
	copies map[protocol.ResponseID]responseCopy
}

type responseCopy struct {
	stoppedResponses
	receivedAt time.Time
}

func (c *responseCopies) add(node uint32, added responseCopy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.copies == nil {
		c.copies = map[protocol.ResponseID]responseCopy{}
	}
	maps.DeleteFunc(c.copies, func(_ protocol.ResponseID, old responseCopy) bool {
		return added.receivedAt.Sub(old.receivedAt) > protocol.MaxUnmarkedRetryDelay
	})
	c.copies[protocol.ResponseID{Node: node, Number: added.firstNumber}] = added
}

func (c *responseCopies) getState(id protocol.ResponseID) protocol.ResponseState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for first, held := range c.copies {
		if first.Node == id.Node && id.Number-held.firstNumber < held.numberCount {
			return held.getState(id.Number)
		}
	}
	return protocol.ResponseState{SettledAge: unknownAge}
}
