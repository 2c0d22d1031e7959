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
// milliseconds. Without the file, the responses of earlier processes are unknown.
const (
	responseFileName    = "s3-responses"
	responseFileVersion = 2
)

// stoppedResponses is the content of the response file.
type stoppedResponses struct {
	firstNumber, numberCount uint32
	unexpired                map[uint32]stoppedResponse
}

// stoppedResponse has wall times. closedAt is Unix time 0 for a lost response.
type stoppedResponse struct {
	settledAt, closedAt time.Time
}

func (s *stoppedResponses) getSettledAge(number uint32) time.Duration {
	if number-s.firstNumber >= s.numberCount {
		return unknownAge
	}
	if response, isFound := s.unexpired[number]; isFound {
		return max(time.Since(response.settledAt), 0)
	}
	return deliveredAge
}

func (s *stoppedResponses) getClosedAge(number uint32) time.Duration {
	switch response, isFound := s.unexpired[number]; {
	case !isFound:
		return deliveredAge
	case response.closedAt.UnixMilli() == 0:
		return 0
	default:
		return max(time.Since(response.closedAt), 1)
	}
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
	}
	return content
}

func (l *responseLog) decode(content []byte) {
	reader := wire.NewReader(content)
	version := reader.Byte()
	stopped := stoppedResponses{firstNumber: reader.Uint32(), numberCount: reader.Uint32(), unexpired: map[uint32]stoppedResponse{}}
	readTime := func() time.Time { return time.UnixMilli(int64(reader.Uvarint())) }
	for reader.Len() > 0 && reader.Err() == nil {
		if number := reader.Uint32(); version == 1 {
			stopped.unexpired[number] = stoppedResponse{time.Now().Add(protocol.MaxUnmarkedRetryDelay), time.Now().Add(-deliveredAge)}
		} else {
			stopped.unexpired[number] = stoppedResponse{readTime(), readTime()}
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if (version == 1 || version == responseFileVersion) && reader.Err() == nil {
		l.stopped = stopped
	}
}
