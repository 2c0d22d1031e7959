package s3

import (
	"io"
	"testing"

	"stripeseal/internal/transport/rawsocket"
)

type closeObserver struct {
	deadlineRecorder
	onClose func()
}

func (o *closeObserver) Close() error {
	o.onClose()
	return nil
}

func TestFailedResponseReleasesItsMemoryBeforeItsSocketCloses(t *testing.T) {
	const size = 1 << 20
	server, failed, usedSizeAtClose := &Server{}, &connection{}, int64(-1)
	failed.socket.Conn = &rawsocket.Conn{Conn: &closeObserver{onClose: func() { usedSizeAtClose = server.memory.getUsedSize() }}}
	failed.request.server, failed.reservedSize = server, size
	checkEqual(t, "whether the memory is granted", server.memory.acquire(failed, size, size, 0), true)
	failed.unsent.Add(1)
	failed.endResponse(io.ErrClosedPipe)
	checkEqual(t, "reserved bytes at the close", usedSizeAtClose, 0)
}
