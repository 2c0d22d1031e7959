package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const defaultListLimit = 1000

// List returns one page of a listing. It includes every write that completed before the call.
func (c *Client) List(ctx context.Context, bucket string, options ListOptions) (ListPage, error) {
	if options.Limit < 0 || len(options.Delimiter) > tile.MaxKeyLength {
		return ListPage{}, fmt.Errorf("%w: Limit %d is negative, or Delimiter of %d bytes exceeds %d", ErrInvalid, options.Limit, len(options.Delimiter), tile.MaxKeyLength)
	}
	if err := validatePrefix(bucket, options.Prefix); err != nil {
		return ListPage{}, err
	}
	options.Limit = min(cmp.Or(options.Limit, defaultListLimit), 1<<30)
	items, err := c.listItems(ctx, bucket, options, false)
	if err != nil {
		return ListPage{}, err
	}
	return newListPage(items, options.Limit)
}

// listItems returns the first options.Limit+1 items.
func (c *Client) listItems(ctx context.Context, bucket string, options ListOptions, hasLocations bool) ([]protocol.Item, error) {
	return c.scanItems(ctx, protocol.ScanRequest{Bucket: bucket, Delimiter: options.Delimiter, HasLocations: hasLocations}, options)
}

// scanItems is listItems with the template of its requests.
func (c *Client) scanItems(ctx context.Context, template protocol.ScanRequest, options ListOptions) (items []protocol.Item, err error) {
	bucket := template.Bucket
	listingHash := hashListing(bucket, &options)
	err = c.runWithMap(ctx, bucket, func(clusterMap *clustermap.Map) error {
		merge := newListMerge(options, c.listHints.find(listingHash))
		if err := c.runMerge(ctx, clusterMap, template, merge); err != nil {
			return err
		}
		items = merge.items
		c.listHints.record(listingHash, items, merge.sample.sourceCount)
		return nil
	})
	return items, err
}

func newListPage(items []protocol.Item, limit int) (ListPage, error) {
	var page ListPage
	if len(items) > limit {
		items, page.NextStartAfter = items[:limit], items[limit-1].Key
	}
	for index := range items {
		item := &items[index]
		if item.IsCommonPrefix {
			page.CommonPrefixes = append(page.CommonPrefixes, item.Key)
			continue
		}
		info, err := convertInfo(item.Key, &item.Info)
		if err != nil {
			return ListPage{}, err
		}
		page.Tiles = append(slices.Grow(page.Tiles, len(items)-index), info)
	}
	return page, nil
}

// runMerge performs the catalog reads and scans that merge asks for, until its page is complete.
func (c *Client) runMerge(ctx context.Context, clusterMap *clustermap.Map, template protocol.ScanRequest, merge *listMerge) error {
	bucket := template.Bucket
	for {
		round := merge.planRound()
		switch {
		case round.catalogLimit > 0:
			request := protocol.CatalogRequest{Bucket: bucket, Prefix: merge.Prefix, From: merge.catalog.From, Limit: round.catalogLimit}
			page, err := c.readCatalog(ctx, request)
			if err != nil {
				return err
			}
			merge.addCatalogPage(page)
		case len(round.sources) > 0:
			if err := c.refillSources(ctx, bucket, merge, round.sources); err != nil {
				return err
			}
			scans := merge.listScans(round.sources)
			template.Limit = round.scanLimit
			if err := c.runScans(ctx, clusterMap, template, scans); err != nil {
				return err
			}
			merge.addPages(round.sources, scans)
		default:
			return nil
		}
	}
}

// refillSources reads more locality prefixes for the folded sources whose known ones were empty.
func (c *Client) refillSources(ctx context.Context, bucket string, merge *listMerge, sources []*listSource) error {
	return c.runRequests(len(sources), func(index int) error {
		source := sources[index]
		if len(source.selections) > 0 {
			return nil
		}
		page, err := c.readCatalog(ctx, protocol.CatalogRequest{Bucket: bucket, Prefix: source.bound, From: source.catalog.From, Limit: source.width})
		for _, localityPrefix := range page.Prefixes {
			source.selections = append(source.selections, merge.newSelection(localityPrefix))
		}
		source.catalog = page.Cursor
		return err
	})
}

// runScans fills the page of each scan, with one request for each shard.
func (c *Client) runScans(ctx context.Context, clusterMap *clustermap.Map, template protocol.ScanRequest, scans []listScan) error {
	var requests []*shardScans
	openRequests := map[clustermap.ShardID]*shardScans{}
	for index := range scans {
		shard := clusterMap.FindShard(scans[index].selection.GetStart(template.Bucket)).ID
		request := openRequests[shard]
		if request == nil || len(request.scans) == protocol.MaxScanCount {
			request = &shardScans{shard: shard}
			openRequests[shard], requests = request, append(requests, request)
		}
		request.scans = append(request.scans, &scans[index])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failure error
	c.runReads(ctx, &rpc.CallGroup{}, len(requests), maxSmallReadCount, func(index int) *router.Read {
		request := template
		request.Selections = make([]protocol.Selection, len(requests[index].scans))
		for position, scan := range requests[index].scans {
			request.Selections[position] = scan.selection
		}
		return &router.Read{Shard: requests[index].shard, Method: rpc.MethodScan, Body: request.Encode()}
	}, func(response readResponse) bool {
		if err := requests[response.index].acceptResponse(response.reader, response.err); err != nil {
			failure = cmp.Or(failure, err)
			cancel()
		}
		return false
	})
	return cmp.Or(failure, ctx.Err())
}

// shardScans is the scans of one request.
type shardScans struct {
	shard clustermap.ShardID
	scans []*listScan
}

func (s *shardScans) acceptResponse(reader *wire.Reader, err error) error {
	if err != nil {
		return convertError(err)
	}
	var response protocol.ScanResponse
	response.Decode(reader)
	if reader.Err() != nil || len(response.Pages) != len(s.scans) {
		return newMalformedResponseError(s.shard)
	}
	for index, scan := range s.scans {
		scan.page = response.Pages[index]
	}
	return nil
}

// readCatalog returns one page of the catalog. It leaves out the ancestors that cannot hold a key
// with the request's prefix.
func (c *Client) readCatalog(ctx context.Context, request protocol.CatalogRequest) (protocol.CatalogResponse, error) {
	var response protocol.CatalogResponse
	err := c.runWithMap(ctx, request.Bucket, func(clusterMap *clustermap.Map) error {
		shard := clusterMap.FindShard(tile.NewCatalogKey(request.Bucket, max(request.Prefix, request.From))).ID
		return c.callShard(ctx, shard, rpc.MethodScanCatalog, request.Encode(), &response)
	})
	shortest := tile.GetLocalityPrefix(request.Prefix)
	response.Ancestors = slices.DeleteFunc(response.Ancestors, func(ancestor string) bool { return !strings.HasPrefix(ancestor, shortest) })
	return response, err
}
