package journal

import "testing"

func TestContiguousBuffersAreBoundedAndNeedABacklog(t *testing.T) {
	var buffers contiguousBuffers
	if buffers.take(maxFrameSize, minContiguousQueuedSize-1).owner != nil {
		t.Fatal("a journal without a backlog allocated a contiguous buffer")
	}
	var last *frameBuffer
	for range maxContiguousCount {
		if last = buffers.take(maxFrameSize, minContiguousQueuedSize); last.owner == nil || len(last.blocks) != maxFrameSize {
			t.Fatalf("a backlog got a buffer of %d bytes with the owner %v", len(last.blocks), last.owner)
		}
	}
	if buffers.take(maxFrameSize, minContiguousQueuedSize).owner != nil {
		t.Fatalf("more than %d contiguous buffers were allocated", maxContiguousCount)
	}
	if last.release(); buffers.take(maxFrameSize, 0) != last {
		t.Fatal("a released buffer was not reused")
	}
}
