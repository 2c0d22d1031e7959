package shard

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// GetReadAdmission returns the status with which the node admits or refuses a read of a shard.
func (s *Service) GetReadAdmission(id clustermap.ShardID) protocol.Status {
	_, _, refusal := s.findLeader(id, rpc.Sender{}, rpc.MethodRead)
	return refusal.Status
}

// QueryAfterRemoval records that remover has removed the upload of query, in a term with the number of the current term of
// the shard id. It returns the answer of that shard, which the node must lead.
func (s *Service) QueryAfterRemoval(id, remover clustermap.ShardID, bucket string, query protocol.UploadQuery) (protocol.UploadState, error) {
	current, sender, _ := s.findLeader(id, rpc.Sender{}, rpc.MethodScan)
	s.removedUploads.current = map[[32]byte]shardTerm{hashUpload(query.GetRoutingKey(bucket), query.UploadID): {remover, current.term.Number}}
	response, err := current.reader.answerUploadQuery(sender, bucket, query)
	if scanned, isAnswered := response.(*protocol.ScanResponse); isAnswered {
		return scanned.Upload, err
	}
	return protocol.UploadState{}, err
}
