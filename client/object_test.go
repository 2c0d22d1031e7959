package client

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/testing/simnet"
)

// Only the pieces at the ends of two parts exist, so the read fails if it touches any other.
func TestRangeOfTheLargestObjectReadsOnlyItsPieces(t *testing.T) {
	runSimulation(t, 1, func(_ *fakeCluster, client *Client, _ *simnet.Network) {
		ctx, upload := context.Background(), uploadRef{testBucket, "key", formatUploadID(time.UnixMilli(1), uploadKindMultipart, "00"+client.newGroupID())}
		const partSize = MaxObjectSize / MaxPartCount
		extents := make([]extent, MaxPartCount)
		for index := range extents {
			extents[index] = extent{fmt.Sprintf("%016x", index), partSize}
		}
		object, err := client.writeTablePages(ctx, upload, extents)
		if err != nil {
			t.Fatal(err)
		}
		object.partCount = MaxPartCount
		info, err := client.Put(ctx, testBucket, Tile{Key: upload.key, MD5: &[md5.Size]byte{}, manifest: object})
		if stored, headError := client.Head(ctx, testBucket, upload.key); errors.Join(err, headError) != nil || stored.Size != partSize*MaxPartCount {
			t.Fatalf("size = %d with errors %v and %v, expected %d", stored.Size, err, headError, partSize*MaxPartCount)
		}
		for _, part := range []int{1, tablePageSize, tablePageSize + 1, MaxPartCount - 1} {
			before, after := bytes.Repeat([]byte{byte(part)}, partSize%maxPieceSize), bytes.Repeat([]byte{byte(part + 100)}, maxPieceSize)
			client.PutBatch(ctx, upload.getPieceBucket(), []Tile{
				{Key: upload.getPieceKey(extents[part-1].group, partSize/maxPieceSize), Data: before}, {Key: upload.getPieceKey(extents[part].group, 0), Data: after},
			})
			if offset, length, err := client.FindPart(ctx, testBucket, info, part); err != nil || offset != part*partSize || length != partSize {
				t.Fatalf("part %d has offset %d and length %d, with error %v", part, offset, length, err)
			}
			if content, err := io.ReadAll(client.OpenRange(ctx, testBucket, info, part*partSize-3, 8)); err != nil || !bytes.Equal(content, slices.Concat(before[:3], after[:5])) {
				t.Fatalf("the bytes around the start of part %d are %v, with error %v", part, content, err)
			}
		}
		if _, err := io.ReadAll(client.OpenRange(ctx, testBucket, info, 0, 1)); !errors.Is(err, ErrChanged) || errors.Is(err, ErrNotFound) {
			t.Fatalf("a read of a missing piece returned %v, expected ErrChanged", err)
		}
	})
}

func TestRangeReadOutlastsAnOverloadInMidStream(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
		ctx, upload := context.Background(), uploadRef{testBucket, "key", formatUploadID(time.UnixMilli(1), uploadKindStream, "00"+client.newGroupID())}
		content := bytes.Repeat([]byte("content"), 2*RangeReadMemory/len("content"))
		part, digest, writeError := client.writePieces(ctx, upload, &pieceReader{source: bytes.NewReader(content), pieceSize: maxPieceSize}, nil)
		object, tableError := client.writeTable(ctx, upload, []extent{part})
		info, err := client.Put(ctx, testBucket, Tile{Key: upload.key, MD5: &digest, manifest: object})
		if err := errors.Join(writeError, tableError, err); err != nil {
			t.Fatal(err)
		}
		for duration, expected := range map[time.Duration]error{2 * client.timeout: nil, time.Minute: ErrOverloaded} {
			cluster.readsOverloadedUntil = 0
			reader := client.OpenRange(ctx, testBucket, info, 0, info.Size)
			if _, err := reader.Read(nil); err != nil {
				t.Fatal(err)
			}
			cluster.readsOverloadedUntil = cluster.world.Now() + duration
			received, err := io.ReadAll(reader)
			if !errors.Is(errors.Join(err, reader.Close()), expected) || !bytes.HasPrefix(content, received) || err == nil && len(received) != len(content) {
				t.Errorf("overload of %v: read %d of %d bytes with error %v, expected %v", duration, len(received), len(content), err, expected)
			}
		}
	})
}

func TestPartsBeyondTheLargestObjectAreRefused(t *testing.T) {
	parts := []Part{{Number: 1, Size: MaxObjectSize, group: "a"}, {Number: 2, Size: 1, group: "b"}}
	if _, _, err := combineParts(uploadRef{}, parts); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("error = %v, expected ErrTooLarge", err)
	}
}
