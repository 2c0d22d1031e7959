package journal

// lonePayloadSampleCount is the number of payloads over which lonePayloadShare averages.
const lonePayloadSampleCount = 64

// lonePayloadShare is Usage.LonePayloadShare.
type lonePayloadShare float64

func (s *lonePayloadShare) addFrame(frame *frameBuilder) {
	*s -= *s * lonePayloadShare(min(len(frame.payloads), lonePayloadSampleCount)) / lonePayloadSampleCount
	if len(frame.payloads) == 1 && frame.headSize == 0 && len(frame.filler) == 0 {
		*s += 1.0 / lonePayloadSampleCount
	}
}

// GetLonePadding estimates the padding of a frame whose only record has one payload, and recordSize bytes in all.
func GetLonePadding(recordSize int) int {
	const descriptorSize = 18
	return layout{isStamped: true}.getPadding(frameHeaderSize + descriptorSize + recordSize)
}
