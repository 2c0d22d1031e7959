package shard

import (
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// This file serves the catalog records in a shard's range. registry.go keeps them current.

// catalogChange is the request of methodChangeCatalog.
type catalogChange struct {
	*catalogOperation
	// since is the sender's position in the deletionLog.
	since protocol.Fence
}

// Decode reads what commitCatalogChange wrote.
func (c *catalogChange) Decode(reader *wire.Reader) {
	if reader.Byte() != catalogKind {
		reader.Fail()
	}
	c.catalogOperation, c.since = readCatalogOperation(reader), protocol.ReadFence(reader)
}

// changeCatalog serves methodChangeCatalog.
func (l *leader) changeCatalog(_ caller, request *catalogChange) (encodable, error) {
	_, _, err := l.proposer.submit(request.catalogOperation, &submission{keys: request.keys})
	// A delete logs its prefix before it reads, so it either reads these records or is found here.
	return l.deletions.findOverlap(request.keys, request.since, l.term), err
}

// scanCatalog serves protocol.MethodScanCatalog.
func (l *leader) scanCatalog(sender caller, request *protocol.CatalogRequest) (encodable, error) {
	start := max(request.Prefix, request.From)
	if len(start) > 2*tile.MaxKeyLength {
		return nil, protocol.NewError(protocol.StatusInvalid, "listing starts at a key of %d bytes; the limit is %d", len(start), tile.MaxKeyLength)
	}
	startKey := tile.NewCatalogKey(request.Bucket, start)
	// A prefix delete walks the catalog too.
	if sender.checkPrefixAccess(clustermap.VerbDelete, request.Bucket, request.Prefix, startKey) != nil {
		if err := sender.checkPrefixAccess(clustermap.VerbList, request.Bucket, request.Prefix, startKey); err != nil {
			return nil, err
		}
	}
	if request.IsForDelete {
		key := tile.NewCatalogKey(request.Bucket, request.Prefix[:min(len(request.Prefix), tile.MaxKeyLength)])
		if err := l.logPrefixDelete(sender.clusterMap, key); err != nil {
			return nil, err
		}
	}
	response := &protocol.CatalogResponse{}
	return response, l.readForCaller(sender, func() error {
		err := l.readIndex(allKeys, func(index *indexReader) {
			for _, ancestor := range protocol.ListAncestors(start[:min(len(start), tile.MaxKeyLength+1)]) {
				key := tile.NewCatalogKey(request.Bucket, ancestor)
				isCandidate := !sender.keys.Contains(key)
				if !isCandidate {
					_, isCandidate = index.findValue(key)
				}
				if isCandidate {
					response.Ancestors = append(response.Ancestors, ancestor)
				}
			}
		})
		if err != nil {
			return err
		}
		scan := keyScan{base: tile.NewCatalogKey(request.Bucket, ""), prefix: request.Prefix, from: request.From}
		response.Cursor, err = l.scanKeys(sender, scan, func(_ *indexReader, prefix string) (string, bool) {
			if len(response.Prefixes) >= request.Limit {
				return "", true
			}
			response.Prefixes = append(response.Prefixes, prefix)
			return "", false
		})
		return err
	})
}
