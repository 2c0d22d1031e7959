package status

// correctLiveBytes raises LiveBytes to the size of all objects, or to 0 without Buckets. The leaders subtract the size of
// a retained object until its version is removed, which may follow the delete of its pieces.
func (s *Status) correctLiveBytes() {
	if s.RetainedBytes == 0 {
		return
	}
	var objectBytes int64
	for _, bucket := range s.Buckets {
		objectBytes += bucket.Bytes
	}
	s.LiveBytes = max(s.LiveBytes, objectBytes)
}
