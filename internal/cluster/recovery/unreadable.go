package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/object"
	"stripeseal/internal/shard"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// pageTimeout bounds one page of a shard's listing, with the wait for its leader to verify its chunks.
	pageTimeout = 15 * time.Second
	// listConcurrency is the number of shards that are listed at a time.
	listConcurrency = 32
)

// page is a result of shard.ListUnreadable.
type page struct {
	Keys []tile.RoutingKey `json:"keys"`
	Next tile.RoutingKey   `json:"next"`
	// Retained is like Keys, for the tiles that only a restore reaches.
	Retained []tile.RoutingKey `json:"retained,omitempty"`
	// OpenUploads is the open uploads of the pieces in Keys that no object refers to.
	OpenUploads []upload `json:"open_uploads,omitempty"`
}

// upload is what has written a piece. For any other tile, it has no ID.
type upload struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	ID     string `json:"id"`
}

func parseUpload(routingKey tile.RoutingKey) upload {
	bucket, name := routingKey.GetTileKey().Split()
	if key, id, isPiece := tile.ParseUploadKey(name); isPiece && tile.IsInternalBucket(bucket) {
		return upload{tile.GetOwnerBucket(bucket), key, id}
	}
	return upload{Bucket: bucket, Key: name}
}

// selectUploads returns the uploads of the pieces in keys that isSelected accepts.
func (s *Service) selectUploads(keys []tile.RoutingKey, isSelected func(context.Context, object.Upload) bool) []upload {
	var uploads []upload
	for _, key := range keys {
		if parsed := parseUpload(key); parsed.ID != "" && !slices.Contains(uploads, parsed) {
			uploads = append(uploads, parsed)
		}
	}
	sched.RunLimited(s.Scheduler, len(uploads), callConcurrency, func(index int) {
		if candidate := &uploads[index]; !isSelected(context.Background(), object.Upload(*candidate)) {
			candidate.ID = ""
		}
	})
	return slices.DeleteFunc(uploads, func(candidate upload) bool { return candidate.ID == "" })
}

// auditPage is handlePage with a record. A listing asks for every shard, so its first page stands for all.
func (s *Service) auditPage(sender rpc.Sender, start tile.RoutingKey) (page, error) {
	response, err := control.AuditDenials(s.Audit, audit.ActionReadStatus, s.handlePage)(sender, start)
	if err == nil && start == "" && sender.AccessKey != "" {
		scope := s.Agent.GetMap().Credentials[sender.AccessKey]
		s.Audit.Add(&audit.Event{
			Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionList, Outcome: audit.OutcomeOK,
			Bucket: scope.Bucket, Slide: scope.Prefix, IsPrefix: true,
		}, 1)
	}
	return response, err
}

func (s *Service) handlePage(accessKey string, start tile.RoutingKey) (response page, err error) {
	if err := s.Agent.UpdateCredentials(accessKey); err != nil {
		return response, err
	}
	var listed jobs.UnreadablePage
	switch credential := s.Agent.GetMap().Credentials[accessKey]; {
	case s.Agent.AuthorizeAdmin(accessKey, "") == nil:
		listed, err = s.listShardPage(start)
	case credential.MayImport(credential.Bucket, credential.Prefix):
		listed, err = s.listInScope(&credential, start)
	default:
		err = control.ErrNotAdmin
	}
	if err != nil {
		return response, err
	}
	// The pieces of replaced content wait for a checkpoint, and their key may be readable.
	unused := s.selectUploads(listed.Tiles, s.Objects.CollectIfUnused)
	listed.Tiles = slices.DeleteFunc(listed.Tiles, func(key tile.RoutingKey) bool { return slices.Contains(unused, parseUpload(key)) })
	retained := s.selectUploads(listed.Tiles, s.Objects.IsRetained)
	listed.Tiles = slices.DeleteFunc(listed.Tiles, func(key tile.RoutingKey) bool {
		isRetained := slices.Contains(retained, parseUpload(key))
		if isRetained {
			listed.Retained = append(listed.Retained, key)
		}
		return isRetained
	})
	incomplete, err := s.selectIncompleteObjects(listed.RetainedObjects)
	if err != nil {
		return response, err
	}
	pieces, err := s.findMissingPieces(listed.Objects)
	pieces = slices.DeleteFunc(pieces, func(piece tile.RoutingKey) bool { return piece == "" })
	return page{
		Keys: slices.Concat(listed.Tiles, pieces), Next: listed.Next, Retained: slices.Concat(listed.Retained, incomplete),
		OpenUploads: s.selectUploads(listed.Tiles, s.Objects.IsOpenUpload),
	}, err
}

// listShardPage is shard.ListUnreadable, and follows the keys that a split is handing to a new shard.
func (s *Service) listShardPage(start tile.RoutingKey) (jobs.UnreadablePage, error) {
	const retryDelay = 50 * time.Millisecond
	for deadline := s.Scheduler.Now() + pageTimeout/2; ; sched.Sleep(s.Scheduler, retryDelay) {
		listed, err := shard.ListUnreadable(s.router, s.Agent.GetMap(), start, pageTimeout)
		if protocol.GetStatus(err) != protocol.StatusWrongShard || s.Scheduler.Now() >= deadline {
			return listed, err
		}
		_, _ = s.Agent.RefreshMap(context.Background()) // The leader's pushes update the map too.
	}
}

// selectIncompleteObjects returns those of pieceKeys whose objects lack a piece.
func (s *Service) selectIncompleteObjects(pieceKeys []tile.RoutingKey) ([]tile.RoutingKey, error) {
	incomplete := make([]tile.RoutingKey, len(pieceKeys))
	err := s.callInParallel(len(pieceKeys), func(index int) error {
		isMissing, err := s.Objects.LacksPieces(context.Background(), object.Upload(parseUpload(pieceKeys[index])))
		if isMissing {
			incomplete[index] = pieceKeys[index]
		}
		return err
	})
	return slices.DeleteFunc(incomplete, func(key tile.RoutingKey) bool { return key == "" }), err
}

// listInScope is shard.ListUnreadable for an importer, or the administrator of a bucket or a prefix. Its Next reveals no
// other key either: it follows a key in the scope, or starts a shard.
func (s *Service) listInScope(credential *clustermap.Credential, start tile.RoutingKey) (jobs.UnreadablePage, error) {
	isOutside := func(key tile.RoutingKey) bool {
		bucket, name := key.GetTileKey().Split()
		return !credential.MayImport(bucket, name)
	}
	for {
		listed, err := s.listShardPage(start)
		current := s.Agent.GetMap()
		listed.Tiles, listed.Objects = slices.DeleteFunc(listed.Tiles, isOutside), slices.DeleteFunc(listed.Objects, isOutside)
		listed.Retained, listed.RetainedObjects = slices.DeleteFunc(listed.Retained, isOutside), slices.DeleteFunc(listed.RetainedObjects, isOutside)
		if err != nil || current.FindShard(listed.Next).Range.Start == listed.Next {
			return listed, err
		}
		keys := slices.Concat(listed.Tiles, listed.Objects)
		for _, retained := range slices.Concat(listed.Retained, listed.RetainedObjects) {
			owner := parseUpload(retained)
			keys = append(keys, tile.NewRoutingKey(owner.Bucket, owner.Key))
		}
		if len(keys) > 0 {
			listed.Next = slices.Max(keys) + "\x00"
			return listed, nil
		}
		start = listed.Next
	}
}

// VisitUnreadable visits, one at a time, the live tiles whose staged content is lost or whose stripe lacks more chunks
// than its parity. A large object stands for its pieces. After an error, it has visited those of the other shards.
func (c *Command) VisitUnreadable(ctx context.Context, visit func(bucket, key string)) error {
	return c.visitTilesAndUploads(ctx, func(bucket, key string, isRetained bool) {
		if !isRetained {
			visit(bucket, key)
		}
	}, func(upload) {})
}

// visitTilesAndUploads is VisitUnreadable, and also visits retained tiles, and the open multipart uploads that have unreadable pieces.
func (c *Command) visitTilesAndUploads(ctx context.Context, visitTile func(bucket, key string, isRetained bool), visitUpload func(upload)) error {
	sender, shards, err := c.listShards(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	isVisited := map[upload]bool{}
	failures := make([]error, len(shards))
	sched.RunLimited(c.Scheduler, len(shards), listConcurrency, func(index int) {
		failures[index] = sender.visitShard(ctx, &shards[index], func(listed page) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, key := range listed.Keys {
				parsed := parseUpload(key)
				switch object := (upload{Bucket: parsed.Bucket, Key: parsed.Key}); {
				case parsed.ID == "":
					visitTile(parsed.Bucket, parsed.Key, false)
				case isVisited[parsed]:
				case slices.Contains(listed.OpenUploads, parsed):
					isVisited[parsed] = true
					visitUpload(parsed)
				case !isVisited[object]:
					isVisited[object] = true
					visitTile(parsed.Bucket, parsed.Key, false)
				}
			}
			for _, key := range listed.Retained {
				if parsed := parseUpload(key); parsed.ID == "" {
					visitTile(parsed.Bucket, parsed.Key, true)
				} else if !isVisited[parsed] {
					isVisited[parsed] = true
					visitTile(parsed.Bucket, parsed.Key, true)
				}
			}
		})
	})
	return errors.Join(failures...)
}

// listShards also returns a Command that first calls the node that has just answered, so that dead ones delay no page.
func (c *Command) listShards(ctx context.Context) (sender *Command, _ []clustermap.Shard, _ error) {
	response, address, err := callAnyNode[protocol.MapResponse](ctx, c, rpc.MethodGetMap, surveyTimeout, protocol.GetMapRequest{})
	if err != nil {
		return nil, nil, err
	}
	if response.Map == nil {
		return nil, nil, fmt.Errorf("get the cluster map from %s: %s", address, response.Message)
	}
	sender = &Command{Scheduler: c.Scheduler, Transport: c.Transport, Addresses: append([]string{address}, c.Addresses...)}
	return sender, response.Map.Shards, nil
}

func (c *Command) visitShard(ctx context.Context, group *clustermap.Shard, visit func(page)) error {
	for start := group.Range.Start; ; {
		listed, _, err := callAnyNode[page](ctx, c, rpc.MethodListLostTiles, 2*pageTimeout, start)
		if err != nil {
			return fmt.Errorf("the list lacks shard %d: %w", group.ID, err)
		}
		visit(listed)
		if listed.Next == "" || !group.Range.Contains(listed.Next) {
			return nil
		}
		start = listed.Next
	}
}

// PrintUnreadable prints the slides that have unreadable tiles, or each such tile if listsTiles, and then the open uploads.
func (c *Command) PrintUnreadable(ctx context.Context, listsTiles bool) error {
	_, err := c.printUnreadable(ctx, listsTiles)
	return err
}

func (c *Command) printUnreadable(ctx context.Context, listsTiles bool) (uploads []upload, _ error) {
	liveCounts, retainedCounts := slideCounts{}, slideCounts{}
	var writeErr error
	var uploadLines []string
	listErr := c.visitTilesAndUploads(ctx, func(bucket, key string, isRetained bool) {
		counts, suffix := liveCounts, ""
		if isRetained {
			counts, suffix = retainedCounts, "\tretained"
		}
		counts[slide{bucket, tile.GetLocalityPrefix(key)}]++
		if listsTiles && writeErr == nil {
			_, writeErr = fmt.Fprintf(c.Output, "%s\t%q%s\n", bucket, key, suffix)
		}
	}, func(open upload) {
		uploads, uploadLines = append(uploads, open), append(uploadLines, formatOpenUpload(open))
	})
	table := tabwriter.NewWriter(c.Output, 0, 0, 2, ' ', 0)
	switch {
	case listsTiles:
	case len(liveCounts)+len(retainedCounts) > 0:
		liveCounts.writeTable(table, "UNREADABLE TILES")
		retainedCounts.writeTable(table, "UNREADABLE RETAINED TILES")
	case listErr == nil && len(uploadLines) == 0:
		fmt.Fprintln(table, "No tile is known to be unreadable.")
	}
	flushErr := table.Flush()
	slices.Sort(uploadLines)
	_, uploadErr := io.WriteString(c.Output, strings.Join(uploadLines, ""))
	return uploads, errors.Join(listErr, writeErr, flushErr, uploadErr)
}

type slide struct{ bucket, prefix string }

// slideCounts has a number of tiles for each slide.
type slideCounts map[slide]int

// writeTable writes nothing if there is no slide.
func (c slideCounts) writeTable(table *tabwriter.Writer, countTitle string) {
	if len(c) > 0 {
		fmt.Fprintln(table, "BUCKET\tSLIDE\t"+countTitle)
	}
	compareSlides := func(a, b slide) int {
		return cmp.Or(strings.Compare(a.bucket, b.bucket), strings.Compare(a.prefix, b.prefix))
	}
	for _, listed := range slices.SortedFunc(maps.Keys(c), compareSlides) {
		fmt.Fprintf(table, "%s\t%q\t%d\n", listed.bucket, listed.prefix, c[listed])
	}
}

func formatOpenUpload(open upload) string {
	if client.IsMultipartUploadID(open.ID) {
		return fmt.Sprintf("Abort the multipart upload %s to %q in bucket %s.\n", open.ID, open.Key, open.Bucket)
	}
	return fmt.Sprintf("Stop and repeat the unfinished put to %q in bucket %s. The key's current content is not affected.\n", open.Key, open.Bucket)
}
