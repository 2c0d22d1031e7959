//go:build linux

package main

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/sys/unix"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

const (
	// A payload is staged as 3+2 fragments, and sealed as 8+2 chunks. A delete and a confirmation need a quorum.
	dataFragmentCount, fragmentCount, quorumSize = 3, 5, 3
	dataChunkCount, chunkCount, chunkSize        = 8, 10, 256 << 10
	fileSize                                     = 8 << 20
	// syncTime is that of the reference node's SSD. With rounds, a journal gathers entries for gatherTime.
	syncTime, gatherTime = 200 * time.Microsecond, 2 * time.Millisecond
)

// pendingCall calls finish after remainingCount acknowledgements.
type pendingCall struct {
	remainingCount int
	finish         func()
}

// acknowledgement answers an append at dueTime.
type acknowledgement struct {
	leader  int
	id      uint64
	dueTime time.Duration
}

type node struct {
	*options
	links                   []*link
	journalFile, chunkFile  *os.File
	stagingCode, stripeCode reedsolomon.Encoder
	// cache is the source of all contents. payload is that of the next round, and frame that of the next commit.
	cache, scratch, payload, frame, staged []byte
	index                                  map[uint64]uint32

	calls      map[uint64]*pendingCall
	lastCallID uint64
	// writes and reads wait for the round at roundTime. unsynced waits for the commit at commitTime, and syncing for its sync.
	writes                []header
	reads                 []uint64
	unsynced, syncing     []acknowledgement
	roundTime, commitTime time.Duration

	messageCount, sentSize, syncCount, journalSize int64
}

// newTouchedBuffer keeps page faults out of the measurement.
func newTouchedBuffer(size int) []byte {
	buffer := device.AllocateBuffer(size)
	for index := range buffer {
		buffer[index] = byte(index)
	}
	return buffer
}

func newNode(o *options) *node {
	n := &node{
		options: o, calls: map[uint64]*pendingCall{}, index: map[uint64]uint32{}, roundTime: sched.Forever, commitTime: sched.Forever,
		cache: newTouchedBuffer(2 * fileSize), scratch: newTouchedBuffer(fileSize), frame: newTouchedBuffer(fileSize)[:0], staged: newTouchedBuffer(fileSize)[:0],
		stagingCode: requireValue(reedsolomon.New(dataFragmentCount, fragmentCount-dataFragmentCount)),
		stripeCode:  requireValue(reedsolomon.New(dataChunkCount, chunkCount-dataChunkCount)),
	}
	n.journalFile, n.chunkFile, n.links = n.createFile(), n.createFile(), connectLinks(o)
	return n
}

func (n *node) createFile() *os.File {
	file := requireValue(os.CreateTemp(n.directory, "floor"))
	requireSuccess(os.Remove(file.Name()))
	requireValue(file.Write(n.cache))
	return file
}

// transferBytes takes SYS_PREAD64 or SYS_PWRITE64. A raw system call does not wake the Go runtime's monitor.
func transferBytes(call uintptr, file *os.File, buffer []byte, offset int64) {
	if _, _, errno := unix.RawSyscall6(call, file.Fd(), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(offset), 0, 0); errno != 0 {
		requireSuccess(errno)
	}
}

// runLoop never returns.
func (n *node) runLoop() {
	poller := requireValue(unix.EpollCreate1(0))
	for index, peer := range n.links {
		if peer != nil {
			peer.detach()
			requireSuccess(unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, int(peer.descriptor), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(index)}))
		}
	}
	for events := make([]unix.EpollEvent, 64); ; {
		deadline := min(n.runTimers(), getTime()+time.Second)
		if isComplete := n.flushLinks(); !isComplete {
			deadline = min(deadline, getTime()+time.Millisecond)
		}
		timeout := unix.NsecToTimespec(int64(max(deadline-getTime(), 0)))
		count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(poller), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(unsafe.Pointer(&timeout)), 0, 0)
		for _, event := range events[:max(int(count), 0)] { // A signal gives -1.
			n.links[event.Fd].receiveMessages(func(received header, body []byte) { n.handleMessage(int(event.Fd), received, body) })
		}
	}
}

func (n *node) flushLinks() (isComplete bool) {
	isComplete = true
	for index, peer := range n.links {
		if peer == nil || len(peer.output)+len(peer.ciphertext) == 0 {
			continue
		}
		if size := peer.sendOutput(); index < n.nodeCount {
			n.messageCount, n.sentSize = n.messageCount+1, n.sentSize+int64(size)
		}
		isComplete = isComplete && len(peer.ciphertext) == 0
	}
	return isComplete
}

// sendMessage appends paddingSize bytes to body, for which a message to this node needs the capacity.
func (n *node) sendMessage(linkIndex int, sent header, body []byte, paddingSize int) {
	if peer := n.links[linkIndex]; peer == nil {
		n.handleMessage(linkIndex, sent, body[:len(body)+paddingSize])
	} else {
		peer.output = append(append(sent.appendTo(peer.output, len(body)+paddingSize), body...), n.cache[:paddingSize]...)
	}
}

func (n *node) getRingPeer(offset int) int { return (n.nodeIndex + offset) % n.nodeCount }

func (n *node) startCall(acknowledgementCount int, finish func()) (id uint64) {
	n.lastCallID++
	n.calls[n.lastCallID] = &pendingCall{acknowledgementCount, finish}
	return n.lastCallID
}

func (n *node) acknowledgeCall(id uint64) {
	call := n.calls[id]
	if call.remainingCount--; call.remainingCount == 0 {
		delete(n.calls, id)
		call.finish()
	}
}

func (n *node) handleMessage(sender int, received header, body []byte) {
	checksum := wire.Checksum(body)
	switch {
	case received.kind == kindCounters:
		n.sendMessage(sender, received, n.encodeCounters(), 0)
	case sender >= n.nodeCount:
		for range 2 { // A canonical request and an HMAC hash about this much.
			sha256.Sum256(body[:requestHeadSize])
		}
		if received.kind == kindPut {
			md5.Sum(body[requestHeadSize:])
		}
		received.gateway, received.client = uint8(n.nodeIndex), uint8(sender)
		n.sendMessage(int(received.leader), received, body[requestHeadSize-entrySize:], 0)
	case received.kind == kindPut, received.kind == kindDelete:
		n.payload, n.writes = append(n.payload, body[entrySize:]...), append(n.writes, received)
		n.scheduleRound()
	case received.kind == kindGet, received.kind == kindColdGet:
		n.startRead(received)
	case received.kind == kindResponse:
		n.sendMessage(int(received.client), received, body, responseHeadSize)
	case received.kind == kindAppend:
		n.appendEntries(sender, received, body, checksum)
	case received.kind == kindConfirm:
		n.sendMessage(sender, header{kind: kindAcknowledge, id: received.id}, nil, 0)
	case received.kind == kindReadChunk:
		content := n.scratch[:received.tileSize]
		transferBytes(unix.SYS_PREAD64, n.chunkFile, content, rand.Int64N(fileSize))
		n.sendMessage(sender, header{kind: kindAcknowledge, id: received.id}, content, 0)
	case received.kind == kindWriteChunk:
		transferBytes(unix.SYS_PWRITE64, n.chunkFile, body, rand.Int64N(fileSize))
	case received.kind == kindAcknowledge:
		n.acknowledgeCall(received.id)
	}
}

func (n *node) encodeCounters() []byte {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	values := counters{cpuTime.Microseconds(), usage.Nvcsw + usage.Nivcsw, n.messageCount, n.sentSize, n.syncCount, n.journalSize}
	return requireValue(binary.Append(nil, binary.LittleEndian, values))
}

// appendEntries takes the number of entries from the header's tileSize.
func (n *node) appendEntries(leader int, received header, body []byte, checksum uint32) {
	for range received.tileSize {
		n.index[rand.Uint64()] = checksum
	}
	n.frame, n.unsynced = append(n.frame, body...), append(n.unsynced, acknowledgement{leader: leader, id: received.id})
	dueTime := getTime()
	if n.roundPeriod > 0 {
		dueTime += max(gatherTime-dueTime%n.roundPeriod, 0)
	}
	n.commitTime = min(n.commitTime, dueTime)
}

func (n *node) startRead(request header) {
	acknowledgementCount := 1
	if request.kind == kindColdGet {
		acknowledgementCount++
	}
	id := n.startCall(acknowledgementCount, func() {
		response, content := request, n.cache[rand.IntN(fileSize):][:request.tileSize]
		response.kind = kindResponse
		wire.Checksum(content)
		n.sendMessage(int(request.gateway), response, content, 0)
	})
	if request.kind == kindColdGet {
		n.sendMessage(rand.IntN(n.nodeCount), header{kind: kindReadChunk, id: id, tileSize: request.tileSize}, nil, 0)
	}
	n.reads = append(n.reads, id)
	n.scheduleRound()
}

func (n *node) scheduleRound() {
	dueTime := getTime()
	if n.roundPeriod > 0 {
		dueTime += n.roundPeriod - dueTime%n.roundPeriod
	}
	n.roundTime = min(n.roundTime, dueTime)
}

func (n *node) confirmReads(reads []uint64) {
	id := n.startCall(quorumSize-1, func() {
		for _, read := range reads {
			n.acknowledgeCall(read)
		}
	})
	for offset := 1; offset < quorumSize; offset++ {
		n.sendMessage(n.getRingPeer(offset), header{kind: kindConfirm, id: id}, nil, 0)
	}
}

func splitBuffer(buffer []byte, count, size int) [][]byte {
	return slices.Collect(slices.Chunk(buffer[:count*size], size))
}

func (n *node) proposeWrites(writes []header) {
	fragmentSize, voterCount := (len(n.payload)+dataFragmentCount-1)/dataFragmentCount, quorumSize
	n.staged, n.payload = append(n.staged, n.payload...), slices.Grow(n.payload, fragmentSize*fragmentCount+len(writes)*entrySize)
	if fragmentSize > 0 {
		voterCount = fragmentCount
		requireSuccess(n.stagingCode.Encode(splitBuffer(n.payload, fragmentCount, fragmentSize)))
	}
	id := n.startCall(voterCount, func() {
		for _, write := range writes {
			write.kind = kindResponse
			n.sendMessage(int(write.gateway), write, nil, 0)
		}
	})
	for offset := range voterCount {
		fragment := n.payload[offset*fragmentSize : (offset+1)*fragmentSize]
		n.sendMessage(n.getRingPeer(offset), header{kind: kindAppend, id: id, tileSize: uint32(len(writes))}, fragment, len(writes)*entrySize)
	}
	if n.payload = n.payload[:0]; len(n.staged) >= dataChunkCount*chunkSize {
		n.sealStripe()
	}
}

func (n *node) sealStripe() {
	chunks := append(splitBuffer(n.staged, dataChunkCount, chunkSize), splitBuffer(n.scratch, chunkCount-dataChunkCount, chunkSize)...)
	requireSuccess(n.stripeCode.Encode(chunks))
	for offset, chunk := range chunks {
		n.sendMessage(n.getRingPeer(offset), header{kind: kindWriteChunk}, chunk, 0)
	}
	n.staged = n.staged[:copy(n.staged, n.staged[dataChunkCount*chunkSize:])]
}

func (n *node) commitFrame() {
	size := device.RoundUp(len(n.frame))
	transferBytes(unix.SYS_PWRITE64, n.journalFile, n.frame[:size], n.journalSize%fileSize)
	for _, pending := range n.unsynced {
		pending.dueTime = getTime() + syncTime
		n.syncing = append(n.syncing, pending)
	}
	n.frame, n.unsynced, n.commitTime = n.frame[:0], n.unsynced[:0], sched.Forever
	n.syncCount, n.journalSize = n.syncCount+1, n.journalSize+int64(size)
}

// runTimers returns the next deadline.
func (n *node) runTimers() time.Duration {
	if reads, writes := n.reads, n.writes; n.roundTime <= getTime() {
		n.reads, n.writes, n.roundTime = nil, nil, sched.Forever
		if len(reads) > 0 {
			n.confirmReads(reads)
		}
		if len(writes) > 0 {
			n.proposeWrites(writes)
		}
	}
	if n.commitTime <= getTime() {
		n.commitFrame()
	}
	for ; len(n.syncing) > 0; n.syncing = n.syncing[1:] {
		oldest := n.syncing[0]
		if oldest.dueTime > getTime() {
			return min(n.roundTime, n.commitTime, oldest.dueTime)
		}
		n.sendMessage(oldest.leader, header{kind: kindAcknowledge, id: oldest.id}, nil, 0)
	}
	return min(n.roundTime, n.commitTime)
}
