package s3

import "sync"

const (
	// tlsRecordSize is the plaintext of each record but the last of a write, since dynamic record sizing is disabled.
	tlsRecordSize = 16 << 10
	// maxCollectedSize keeps the collected records in the processor's cache.
	maxCollectedSize = 48 << 10
)

var collectedRecords = sync.Pool{New: func() any { return new([]byte) }}

// writeRecords writes plaintext to the TLS session of c. The session would send each record in a packet of its own.
func (c *callerStream) writeRecords(plaintext []byte) (int, error) {
	if c.socket.records == nil || len(plaintext) <= tlsRecordSize {
		return c.Conn.Write(plaintext)
	}
	c.socket.followingRecordCount.Store(int32((len(plaintext) - 1) / tlsRecordSize))
	defer c.socket.followingRecordCount.Store(0)
	return c.Conn.Write(plaintext)
}

// Write keeps output while a further record follows at once. A TLS session serializes its calls, and fails after an error.
func (s *callerSocket) Write(output []byte) (int, error) {
	hasNext := s.followingRecordCount.Load() > 0 && s.followingRecordCount.Add(-1) >= 0
	if s.collected == nil {
		if !hasNext {
			return s.writeOutput(output)
		}
		s.collected = collectedRecords.Get().(*[]byte)
	}
	collected := s.collected
	if *collected = append(*collected, output...); hasNext && len(*collected) < maxCollectedSize {
		return len(output), nil
	}
	_, err := s.writeOutput(*collected)
	s.collected, *collected = nil, (*collected)[:0]
	collectedRecords.Put(collected)
	if err != nil {
		return 0, err
	}
	return len(output), nil
}
