package shard

// CheckClientPieceDelete is checkPieceDelete for a sender with an access key.
func (s *Service) CheckClientPieceDelete(bucket, prefix string) error {
	return s.checkPieceDelete(caller{accessKey: "client"}, bucket, prefix)
}
