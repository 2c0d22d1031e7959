package s3

import (
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

// The response file tells the next process which responses of a stopped one were delivered. It is a version byte, the
// range of the numbers, and those that have not expired. From version 2, each has its settledAt and closedAt in Unix
// milliseconds. From version 3, isOpen and isReset follow, and from version 4 peerEndedAt.
// Other nodes get the same bytes: see response_copies.go.
const (
	responseFileName    = "s3-responses"
	responseFileVersion = 4
)

// stoppedResponses is the content of the response file.
type stoppedResponses struct {
	firstNumber, numberCount uint32
	unexpired                map[uint32]stoppedResponse
}

// stoppedResponse has wall times. closedAt is zero for a lost response.
type stoppedResponse struct {
	settledAt, closedAt time.Time
	// isOpen means that the connection had not ended, so that its later events are unknown.
	isOpen, isReset bool
	peerEndedAt     time.Time
}

func (s *stoppedResponses) getState(number uint32) protocol.ResponseState {
	response, isFound := s.unexpired[number]
	switch {
	case number-s.firstNumber >= s.numberCount, response.isOpen:
		return protocol.ResponseState{SettledAge: unknownAge}
	case !isFound:
		return protocol.ResponseState{SettledAge: deliveredAge, ClosedAge: deliveredAge}
	}
	state := protocol.ResponseState{SettledAge: max(time.Since(response.settledAt), 0), IsReset: response.isReset}
	if !response.closedAt.IsZero() {
		state.ClosedAge = max(time.Since(response.closedAt), 1)
	}
	if !response.peerEndedAt.IsZero() {
		state.PeerEndAge = max(time.Since(response.peerEndedAt), 1)
	}
	return state
}

// SaveResponses follows Shutdown.
func (s *Server) SaveResponses(ssd device.Disk) error {
	content := s.responses.encode()
	if content == nil {
		return nil
	}
	return ssd.WriteFile(responseFileName, content)
}

// LoadResponses reads what SaveResponses wrote. It ignores a missing or damaged file.
func (s *Server) LoadResponses(ssd device.Disk) {
	if content, err := ssd.ReadFile(responseFileName); err == nil {
		s.responses.decode(content)
	}
}

// encode returns nil if this process has logged no response.
func (l *responseLog) encode() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.numberCount == 0 {
		return nil
	}
	content := wire.AppendUint32(wire.AppendUint32([]byte{responseFileVersion}, l.firstNumber), l.numberCount)
	now := sched.Real{}.Now()
	// Rounding up makes a caller seem to have waited longer.
	convertTime := func(at time.Duration) uint64 { return uint64(convertToWallTime(sched.Real{}, at).UnixMilli() + 1) }
	for _, number := range slices.Sorted(maps.Keys(l.unconfirmed)) {
		response := l.unconfirmed[number]
		settledAt, closedAt := convertTime(response.settledAt), uint64(0)
		switch {
		case response.socket != nil:
			settledAt = convertTime(now + protocol.MaxUnmarkedRetryDelay)
		case response.expiresAt < now:
			continue
		case response.closedAt != 0:
			closedAt = convertTime(response.closedAt)
		}
		content = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUint32(content, number), settledAt), closedAt)
		content = wire.AppendBool(wire.AppendBool(content, response.socket != nil), response.isReset)
		if response.peerEndedAt == 0 {
			content = append(content, 0)
		} else {
			content = wire.AppendUvarint(content, convertTime(response.peerEndedAt))
		}
	}
	return content
}

func (l *responseLog) decode(content []byte) {
	if stopped, isValid := decodeResponses(content, time.UnixMilli); isValid {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.stopped = stopped
	}
}

// decodeResponses reads a result of responseLog.encode. convertTime takes the Unix milliseconds of the writer's clock.
func decodeResponses(content []byte, convertTime func(int64) time.Time) (stopped stoppedResponses, isValid bool) {
	reader := wire.NewReader(content)
	version := reader.Byte()
	stopped = stoppedResponses{firstNumber: reader.Uint32(), numberCount: reader.Uint32(), unexpired: map[uint32]stoppedResponse{}}
	readTime := func() time.Time {
		if milliseconds := int64(reader.Uvarint()); milliseconds != 0 {
			return convertTime(milliseconds)
		}
		return time.Time{}
	}
	for reader.Len() > 0 && reader.Err() == nil {
		switch number := reader.Uint32(); version {
		case 1:
			stopped.unexpired[number] = stoppedResponse{settledAt: time.Now().Add(protocol.MaxUnmarkedRetryDelay), closedAt: time.Now().Add(-deliveredAge)}
		case 2:
			stopped.unexpired[number] = stoppedResponse{settledAt: readTime(), closedAt: readTime()}
		case 3:
			stopped.unexpired[number] = stoppedResponse{readTime(), readTime(), reader.Bool(), reader.Bool(), time.Time{}}
		default:
			stopped.unexpired[number] = stoppedResponse{readTime(), readTime(), reader.Bool(), reader.Bool(), readTime()}
		}
	}
	return stopped, version >= 1 && version <= responseFileVersion && reader.Err() == nil
}
