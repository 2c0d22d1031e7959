package client

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
)

// The pieces of a large object are sealed before its commit. These checks refuse an object before its first piece,
// so that its retries cause no wear.

// fullRefusalTimeout is how long a fullRefusal applies while the cluster map shows no more free space.
const fullRefusalTimeout = 30 * time.Second

// retentionMargin is the end of a retention in which only the commit decides.
const retentionMargin = time.Minute

// fullRefusal is an upload that has filled the cluster, although the coarse fill levels of the map had space for it.
type fullRefusal struct {
	size, estimatedFreeBytes int
	expiresAt                time.Duration
}

// checkObjectCondition returns the error of a condition or a protection that is known to fail now. The commit evaluates both again.
func (c *Client) checkObjectCondition(ctx context.Context, bucket string, source *Object) error {
	condition, protection := source.Condition, c.findProtection(ctx, bucket, source.Key)
	// openUpload rejects a condition with both fields.
	if condition.IfAbsent && condition.IfMD5 != nil || condition == (Condition{}) && protection == nil {
		return nil
	}
	stored, err := c.Head(ctx, bucket, source.Key)
	switch {
	case errors.Is(err, ErrNotFound) && condition.IfMD5 != nil:
		return ErrNotFound
	case err == nil && (condition.IfAbsent || condition.IfMD5 != nil && *condition.IfMD5 != stored.MD5):
		return ErrConditionFailed
	case err == nil && source.ExpectedSize > 0 && source.ExpectedSize != stored.Size:
		return protection
	}
	return nil
}

// findProtection returns the error of a put that would change key, or nil if none is known.
func (c *Client) findProtection(ctx context.Context, bucket, key string) error {
	if cached := c.maps.GetMap(); cached != nil && cached.LegalHolds.Find(bucket, key) != nil {
		// The hold may have been released.
		if current, err := c.refreshMap(ctx); err == nil && current.LegalHolds.Find(bucket, key) != nil {
			return convertError(protocol.NewLegalHoldError(current.LegalHolds.Find(bucket, key)))
		}
	}
	if router.GetWriteOptions(ctx).IsCreateOnly {
		return denial(protocol.CreateOnlyMessage)
	}
	return nil
}

// checkRetention returns the error of a put that would replace a tile which is certain to be under a retention. The
// record of upload supplies the cluster time, so this machine's clock does not matter.
func (c *Client) checkRetention(ctx context.Context, upload uploadRef, expectedSize int) error {
	policy := c.maps.GetMap().Buckets[upload.bucket].Policy
	if policy.Retention == 0 || expectedSize <= 0 || tile.IsZarrMetadata(upload.key) {
		return nil
	}
	stored, err := c.Head(ctx, upload.bucket, upload.key)
	if err != nil || stored.Size == expectedSize {
		return nil //nolint:nilerr // The commit decides.
	}
	// The retention may have been shortened.
	current, mapError := c.refreshMap(ctx)
	record, recordError := c.readUpload(ctx, upload)
	if mapError != nil || recordError != nil {
		return nil //nolint:nilerr // The commit decides.
	}
	if retention := current.Buckets[upload.bucket].Policy.Retention; retention > 0 && record.ModifiedAt.Sub(stored.ModifiedAt) < retention-retentionMargin {
		return convertError(protocol.NewRetentionError(upload.bucket, retention))
	}
	return nil
}

// estimateFreeBytes returns the content that seals can add, or MaxObjectSize if the map does not tell.
func estimateFreeBytes(nodes []clustermap.Node) int {
	nodeCount := clustermap.CountStorageNodes(nodes)
	geometry, isKnown := segment.ChooseGeometry(nodeCount, nodeCount)
	var rawBytes int64
	for index := range nodes {
		if node := &nodes[index]; node.CanStoreChunks() {
			isKnown = isKnown && node.CapacityBytes > 0 && !node.IsRebuilding
			rawBytes += node.CapacityBytes / 100 * int64(max(chunkstore.FullPercent-node.FillPercent, 0))
		}
	}
	if !isKnown {
		return MaxObjectSize
	}
	return int(rawBytes) / geometry.GetWidth() * geometry.DataCount
}

// writePiecesIfSpace is writePieces, or returns ErrFull if expectedSize bytes cannot fit. What fits a tile can be staged.
func (c *Client) writePiecesIfSpace(ctx context.Context, upload uploadRef, expectedSize int, content *pieceReader, batch [][]byte) (part extent, digest [md5.Size]byte, err error) {
	clusterMap := c.maps.GetMap()
	isChecked := expectedSize > c.GetMaxTileSize() && expectedSize <= MaxObjectSize
	if isChecked && !c.hasSpace(clusterMap, expectedSize) {
		if clusterMap, err = c.refreshMap(ctx); err != nil {
			return part, digest, err
		}
		if !c.hasSpace(clusterMap, expectedSize) {
			return part, digest, newRefusal(ErrFull, fmt.Sprintf("the capacity disks have no space for %d bytes", expectedSize))
		}
	}
	part, digest, err = c.writePieces(ctx, upload, content, batch)
	if isChecked && errors.Is(err, ErrFull) {
		c.lastFullRefusal.Store(&fullRefusal{expectedSize, estimateFreeBytes(clusterMap.Nodes), c.scheduler.Now() + fullRefusalTimeout})
	}
	return part, digest, err
}

func (c *Client) hasSpace(clusterMap *clustermap.Map, size int) bool {
	freeBytes, last := estimateFreeBytes(clusterMap.Nodes), c.lastFullRefusal.Load()
	return size <= freeBytes && (last == nil || size < last.size || freeBytes > last.estimatedFreeBytes || c.scheduler.Now() >= last.expiresAt)
}
