package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// The leader has forgotten the first attempt, so it cannot know how many tiles the request has deleted.
func TestForgottenPrefixDeleteReportsNoCount(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.Require(r.observer.putTiles(background, r.newSlide("slide", 3)...))
		r.Sleep(10 * time.Second)
		leader := r.findShard()[0]
		request := protocol.DeletePrefixRequest{ID: protocol.RequestID{1}, Bucket: simcluster.Bucket}
		request.Prefix, request.LocalityPrefix = "gone/", "gone/"
		sendAttempt := func() (protocol.Header, int) {
			body := append([][]byte{wire.AppendUvarint(nil, leader.Node.Agent.GetMap().Shards[0].ID)}, request.Encode()...)
			encoded, err := r.Admin.Call(background, leader.Address, rpc.MethodDeletePrefix, time.Second, body...)
			r.Require(err)
			var response protocol.DeletePrefixResponse
			reader := wire.NewReader(encoded)
			header := protocol.ReadHeader(reader)
			response.Decode(reader)
			return header, response.DeletedCount
		}
		r.Require(r.observer.putTiles(background, r.newTile("gone/0", 100)))
		header, _ := sendAttempt()
		request.Fence = header.Fence
		if header, count := sendAttempt(); count != 1 {
			r.Fatalf("the first attempt returned %+v and the count %d, expected 1", header, count)
		}
		for range 3 {
			r.Sleep(31 * time.Second)
			r.Require(r.observer.putTiles(background, r.newTile("slide/0", 100)))
		}
		if header, count := sendAttempt(); header.Status != protocol.StatusFenceExpired {
			r.Fatalf("the repeated attempt returned %+v and the count %d, expected StatusFenceExpired", header, count)
		}
	})
}

func TestRepeatedCompletionReturnsTheObject(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		writer := r.observer.client
		for _, size := range []int{100, 300_000} {
			id, parts, err := uploadParts(background, writer, uploadKey, r.newObjectContent(size))
			r.Require(err)
			complete := func() (client.Info, error) {
				return writer.CompleteUpload(background, simcluster.Bucket, uploadKey, id, parts, client.Attributes{}, client.Condition{})
			}
			r.Require(getError(complete()))
			if info, err := complete(); err != nil || info.Size != size {
				r.Fatalf("the second completion returned the size %d and %v, expected %d", info.Size, err, size)
			}
			r.Require(writer.Delete(background, simcluster.Bucket, uploadKey))
			if _, err := complete(); !errors.Is(err, client.ErrNoSuchUpload) {
				r.Fatalf("the completion after a delete returned %v, expected ErrNoSuchUpload", err)
			}
		}
	})
}

func TestListUploadsHasTheDefaultLimitOfList(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		writer := r.observer.client
		_, err := writer.CreateUpload(background, simcluster.Bucket, uploadKey, client.Attributes{})
		r.Require(err)
		if page, err := writer.ListUploads(background, simcluster.Bucket, client.ListUploadsOptions{}); err != nil || len(page.Uploads) != 1 {
			r.Fatalf("ListUploads returned %d uploads and %v, expected 1", len(page.Uploads), err)
		}
		if _, err := writer.ListUploads(background, simcluster.Bucket, client.ListUploadsOptions{Limit: -1}); !errors.Is(err, client.ErrInvalid) {
			r.Fatalf("ListUploads with a negative Limit returned %v, expected ErrInvalid", err)
		}
	})
}
