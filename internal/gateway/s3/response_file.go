package s3

import (
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// The response file tells the next process which responses of a stopped one were delivered. It is a version byte, the
// range of the numbers, and those in doubt. Without it, the responses of earlier processes are unknown.
const (
	responseFileName    = "s3-responses"
	responseFileVersion = 1
)

// stoppedResponses is the content of the response file.
type stoppedResponses struct {
	firstNumber, numberCount uint32
	// doubtedNumbers is sorted.
	doubtedNumbers []uint32
}

func (s *stoppedResponses) getSettledAge(number uint32) time.Duration {
	if number-s.firstNumber >= s.numberCount {
		return unknownAge
	}
	if _, isDoubted := slices.BinarySearch(s.doubtedNumbers, number); isDoubted {
		return 0
	}
	return deliveredAge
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
	for _, number := range slices.Sorted(maps.Keys(l.unconfirmed)) {
		if response := l.unconfirmed[number]; response.socket != nil || response.expiresAt >= (sched.Real{}).Now() {
			content = wire.AppendUint32(content, number)
		}
	}
	return content
}

func (l *responseLog) decode(content []byte) {
	reader := wire.NewReader(content)
	version, stopped := reader.Byte(), stoppedResponses{firstNumber: reader.Uint32(), numberCount: reader.Uint32()}
	for reader.Len() > 0 && reader.Err() == nil {
		stopped.doubtedNumbers = append(stopped.doubtedNumbers, reader.Uint32())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if version == responseFileVersion && reader.Err() == nil {
		l.stopped = stopped
	}
}
