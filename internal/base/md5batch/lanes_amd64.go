package md5batch

import (
	"crypto/md5"
	"encoding/binary"
	"math"

	"golang.org/x/sys/cpu"
)

const laneCount = 16

var initialState = [4]uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476}

// stepConstants is the table T of RFC 1321.
var stepConstants = func() (constants [64]uint32) {
	for step := range constants {
		constants[step] = uint32(math.Abs(math.Sin(float64(step+1))) * (1 << 32))
	}
	return constants
}()

var usesAVX512 = cpu.X86.HasAVX512F

// hashBlocksAVX512 advances the state of each lane by size bytes of its input. size is a positive
// multiple of md5.BlockSize.
//
//go:noescape
func hashBlocksAVX512(states *[4][laneCount]uint32, inputs *[laneCount]*byte, size int, constants *[64]uint32)

//go:noescape
func hashBlocksAVX2(states *[4][laneCount]uint32, inputs *[laneCount]*byte, size int, constants *[64]uint32)

// lane is one message in progress. It is idle while blocks is empty.
type lane struct {
	digest *[md5.Size]byte
	// blocks is the input that remains of the message's whole blocks, and then of tail.
	blocks []byte
	// tail is the padded end of the message, in tailBuffer, until it becomes blocks.
	tail       []byte
	tailBuffer [2 * md5.BlockSize]byte
}

func (l *lane) startJob(job Job) {
	const lengthSize = 8
	wholeSize := len(job.Data) &^ (md5.BlockSize - 1)
	clear(l.tailBuffer[:])
	restSize := copy(l.tailBuffer[:], job.Data[wholeSize:])
	l.tailBuffer[restSize] = 0x80
	l.digest, l.blocks, l.tail = job.Digest, job.Data[:wholeSize], l.tailBuffer[:(restSize+lengthSize+md5.BlockSize)&^(md5.BlockSize-1)]
	binary.LittleEndian.PutUint64(l.tail[len(l.tail)-lengthSize:], 8*uint64(len(job.Data)))
	l.consumeInput(0)
}

func (l *lane) consumeInput(size int) {
	if l.blocks = l.blocks[size:]; len(l.blocks) == 0 {
		l.blocks, l.tail = l.tail, nil
	}
}

// computeInLanes returns false, without effect, if the CPU lacks AVX2 or if one message dominates:
// a single lane is slower than crypto/md5.
func computeInLanes(jobs []Job) bool {
	totalSize, maxSize := 0, 0
	for _, job := range jobs {
		totalSize, maxSize = totalSize+len(job.Data), max(maxSize, len(job.Data))
	}
	if !cpu.X86.HasAVX2 || totalSize <= 2*maxSize {
		return false
	}
	lanes := new([laneCount]lane)
	var states [4][laneCount]uint32
	var inputs [laneCount]*byte
	for {
		var shortest []byte
		for index := range lanes {
			current := &lanes[index]
			if len(current.blocks) == 0 && len(jobs) > 0 {
				current.startJob(jobs[0])
				jobs = jobs[1:]
				for word, value := range initialState {
					states[word][index] = value
				}
			}
			if len(current.blocks) > 0 && (shortest == nil || len(current.blocks) < len(shortest)) {
				shortest = current.blocks
			}
		}
		if shortest == nil {
			return true
		}
		for index := range lanes {
			// An idle lane repeats the input of another, and its state is discarded.
			if inputs[index] = &shortest[0]; len(lanes[index].blocks) > 0 {
				inputs[index] = &lanes[index].blocks[0]
			}
		}
		if usesAVX512 {
			hashBlocksAVX512(&states, &inputs, len(shortest), &stepConstants)
		} else {
			hashBlocksAVX2(&states, &inputs, len(shortest), &stepConstants)
		}
		for index := range lanes {
			if current := &lanes[index]; len(current.blocks) > 0 {
				if current.consumeInput(len(shortest)); len(current.blocks) == 0 {
					for word := range states {
						binary.LittleEndian.PutUint32(current.digest[4*word:], states[word][index])
					}
				}
			}
		}
	}
}
