package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/object"
	"stripeseal/internal/transport/protocol"
)

// NewObjectStore returns the requests with which a node collects the pieces of large objects. It is only for nodes.
func NewObjectStore(client *Client) object.Store { return objectStore{client} }

type objectStore struct{ client *Client }

func newUploadRef(upload object.Upload) uploadRef {
	return uploadRef{upload.Bucket, upload.Key, upload.ID}
}

func (objectStore) DecodeManifest(encoded []byte) (uploadID string, hasPieces bool, err error) {
	decoded, err := decodeManifest(encoded)
	if decoded == nil {
		return "", false, err
	}
	return decoded.uploadID, decoded.hasPieces(), nil
}

func (s objectStore) IsOpen(ctx context.Context, upload object.Upload) (bool, error) {
	_, err := s.client.readUpload(ctx, newUploadRef(upload))
	if errors.Is(err, ErrNoSuchUpload) {
		return false, nil
	}
	return err == nil, err
}

func (s objectStore) IsCommitted(ctx context.Context, upload object.Upload) (bool, error) {
	committed, err := s.client.findObject(ctx, newUploadRef(upload))
	return committed != nil, err
}

func (s objectStore) ListUsedPrefixes(ctx context.Context, upload object.Upload) ([]string, error) {
	committed, err := s.client.findObject(ctx, newUploadRef(upload))
	if err != nil || !committed.hasPieces() {
		return nil, err
	}
	isUsed, err := s.client.listUsedGroups(ctx, newUploadRef(upload), committed)
	return slices.Sorted(maps.Keys(isUsed)), err
}

func (s objectStore) FindMissingPieces(ctx context.Context, routingKey tile.RoutingKey) (tile.RoutingKey, error) {
	bucket, key := routingKey.Split()
	info, err := s.client.Head(ctx, bucket, key)
	if err != nil || !info.manifest.hasPieces() {
		return "", ignoreNotFound(err)
	}
	upload := uploadRef{bucket, key, info.manifest.uploadID}
	err = s.client.checkPieces(ctx, upload, info.manifest)
	if !errors.Is(err, ErrChanged) && !errors.Is(err, ErrPartLost) {
		return "", err
	}
	// The pieces of an object that has just been replaced are gone too.
	current, err := s.client.Head(ctx, bucket, key)
	if err != nil || !current.manifest.hasPieces() || current.manifest.uploadID != upload.id {
		return "", ignoreNotFound(err)
	}
	return tile.NewRoutingKey(upload.getPieceBucket(), upload.getDirectory()), nil
}

func (s objectStore) IsRetained(ctx context.Context, upload object.Upload) (bool, error) {
	if !s.client.hasUndeletePeriod(upload.Bucket) {
		return false, nil
	}
	info, err := s.client.Head(ctx, upload.Bucket, upload.Key)
	if ignoreNotFound(err) != nil || err == nil && info.IsFromUpload(upload.ID) {
		return false, err
	}
	return s.IsCommitted(ctx, upload)
}

func (s objectStore) LacksPieces(ctx context.Context, upload object.Upload) (bool, error) {
	committed, err := s.client.findObject(ctx, newUploadRef(upload))
	if err != nil || !committed.hasPieces() {
		return false, err
	}
	if err := s.client.checkPieces(ctx, newUploadRef(upload), committed); !errors.Is(err, ErrChanged) && !errors.Is(err, ErrPartLost) {
		return false, err
	}
	// The pieces of an object that has just expired are gone too.
	return s.IsCommitted(ctx, upload)
}

func (s objectStore) IsTileLost(ctx context.Context, bucket, key string) (bool, error) {
	items, err := s.client.listItems(ctx, bucket, ListOptions{Prefix: key, Limit: 1}, true)
	return len(items) > 0 && items[0].Key == key && items[0].IsLost(), err
}

func (s objectStore) FindPendingOverwrite(ctx context.Context, upload object.Upload) func(time.Duration) bool {
	wait := checkpointWait{client: s.client, upload: newUploadRef(upload)}
	if !wait.isPending(ctx, protocol.QueryOverwrites) {
		return nil
	}
	return wait.waitForOverwriteCheckpoint
}

func (s objectStore) CloseUpload(ctx context.Context, upload object.Upload) error {
	return s.client.closeUpload(ctx, newUploadRef(upload))
}

func (s objectStore) FenceCommits(ctx context.Context, bucket, key string) error {
	return s.client.fenceCommits(ctx, uploadRef{bucket: bucket, key: key})
}

func (s objectStore) FreeGarbage(ctx context.Context, upload object.Upload, isSuspected bool, postpone object.PostponeFunc) error {
	return s.client.freeGarbage(ctx, newUploadRef(upload), isSuspected, postpone)
}

func (s objectStore) Sweep(ctx context.Context, sweep object.Sweep) error {
	return s.client.sweepPrefix(ctx, sweep.Bucket, sweep.Prefix, sweep.Postpone, func(upload uploadRef, info *Info) bool {
		if sweep.CheckRecord == nil {
			return false
		}
		record := object.Record{RenewedAt: info.ModifiedAt, IsStream: getUploadKind(upload.id) == uploadKindStream}
		needsRenewal, isAbandoned := sweep.CheckRecord(record)
		if needsRenewal {
			_ = s.client.renewUpload(ctx, upload, info.Attributes) // The next sweep repeats it.
		}
		return isAbandoned
	})
}

func (objectStore) IsTransient(err error) bool { return IsTransient(err) }

func (objectStore) IsOverload(err error) bool { return errors.Is(err, ErrOverloaded) }
