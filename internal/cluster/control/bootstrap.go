package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

const (
	// DefaultShardsPerNode gives the initial shard count of a cluster.
	DefaultShardsPerNode = 8
	// maxShardCount keeps the initial map within one log entry.
	maxShardCount = 12288

	bootstrapTimeout     = 30 * time.Second
	bootstrapConcurrency = 32

	// bootstrapSeparator precedes the random suffix of a cluster ID.
	bootstrapSeparator = "@"

	minChunkSize, maxChunkSize = 16 << 10, 16 << 20
)

// DefaultSettings are those of a deployed cluster.
var DefaultSettings = clustermap.Settings{ChunkSize: 2 << 20, RepairDelay: 10 * time.Minute, ReclaimTime: 24 * time.Hour}

// GenerateKeys returns a random access key and secret key.
func GenerateKeys() (accessKey, secretKey string) {
	return "SS" + rand.Text()[:18], (rand.Text() + rand.Text())[:40]
}

// RaiseChunkSize returns the chunk size of a new cluster for the value of --chunk-size. Below minFundedChunkSize, the
// padding of a stripe with one tile can exceed 2.0x. An invalid size is left to ValidateLayout.
func RaiseChunkSize(size int) int {
	const minFundedChunkSize = 64 << 10
	if size < minChunkSize || size%device.BlockSize != 0 {
		return size
	}
	return max(size, minFundedChunkSize)
}

// ValidateLayout checks the parameters of a new cluster. Its errors name the command line flags.
func ValidateLayout(nodeCount, shardCount int, settings clustermap.Settings) error {
	switch {
	case nodeCount < clustermap.VoterCount || nodeCount > maxNodeCount:
		return fmt.Errorf("a cluster needs %d to %d nodes, but --nodes gives %d", clustermap.VoterCount, maxNodeCount, nodeCount)
	case shardCount < 1 || shardCount > maxShardCount:
		return fmt.Errorf("--shards %d must be from 1 to %d", shardCount, maxShardCount)
	case settings.ChunkSize < minChunkSize || settings.ChunkSize > maxChunkSize || settings.ChunkSize%device.BlockSize != 0:
		return fmt.Errorf("--chunk-size of %d bytes must be a multiple of %v from %v to %v",
			settings.ChunkSize, bytesize.Size(device.BlockSize), bytesize.Size(minChunkSize), bytesize.Size(maxChunkSize))
	}
	return validateSettings(settings)
}

// validateSettings checks the settings that can change.
func validateSettings(settings clustermap.Settings) error {
	switch {
	case settings.ScrubPeriod != 0 && settings.ScrubPeriod < minScrubPeriod:
		return fmt.Errorf("--scrub-period %v must be at least %v", settings.ScrubPeriod, minScrubPeriod)
	case settings.GetAuditRetention() < clustermap.MinAuditRetention:
		return fmt.Errorf("--audit-retention %v must be at least %v", settings.AuditRetention, clustermap.MinAuditRetention)
	case !slices.Contains([]clustermap.AuditMode{"", clustermap.AuditAll, clustermap.AuditAdmin}, settings.Audit):
		return fmt.Errorf("--audit %q must be %s or %s", settings.Audit, clustermap.AuditAll, clustermap.AuditAdmin)
	case settings.SlideIndexDelay < 0:
		return fmt.Errorf("--slide-index-delay %v must be positive", settings.SlideIndexDelay)
	case settings.RepairDelay <= 0:
		return fmt.Errorf("--repair-delay %v must be positive", settings.RepairDelay)
	case settings.ReclaimTime < time.Second:
		return fmt.Errorf("--reclaim-time %v must be at least 1s", settings.ReclaimTime)
	}
	return nil
}

// BootstrapOptions describes a new cluster. Zero values of ShardCount and Settings mean the defaults.
type BootstrapOptions struct {
	// Addresses are the bootstrap nodes, in the order of their IDs.
	Addresses  []string
	ClusterID  string
	ShardCount int
	Settings   clustermap.Settings
	// AccessKey and SecretKey become a credential with all verbs.
	AccessKey string
	SecretKey string
}

// Bootstrap creates a cluster from running, empty nodes and returns its initial map. If a node
// already has an initial map, Bootstrap completes the distribution of that map and returns it. The
// transport must have the node secret.
func Bootstrap(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, options BootstrapOptions) (*clustermap.Map, error) {
	options.ShardCount = cmp.Or(options.ShardCount, min(DefaultShardsPerNode*len(options.Addresses), maxShardCount))
	options.Settings = clustermap.Settings{
		ChunkSize:   cmp.Or(options.Settings.ChunkSize, DefaultSettings.ChunkSize),
		RepairDelay: cmp.Or(options.Settings.RepairDelay, DefaultSettings.RepairDelay),
		ReclaimTime: cmp.Or(options.Settings.ReclaimTime, DefaultSettings.ReclaimTime),
		Level:       options.Settings.Level,

		SlideIndexDelay: options.Settings.SlideIndexDelay,
	}
	if err := ValidateLayout(len(options.Addresses), options.ShardCount, options.Settings); err != nil {
		return nil, err
	}
	members := make([]membershipResponse, len(options.Addresses))
	if err := callNodes(ctx, scheduler, options.Addresses, func(index int, address string) (err error) {
		members[index], err = rpc.CallJSON[membershipResponse](ctx, transport, address, rpc.MethodGetMembership, bootstrapTimeout, membershipRequest{ChecksBootstrapNode: true})
		return err
	}); err != nil {
		return nil, err
	}
	initial, err := chooseInitialMap(ctx, transport, options, members)
	if err != nil {
		return nil, err
	}
	var recipients []string
	for index, member := range members {
		if member.NodeID == 0 && initial.hasIncarnation(member.Incarnation) {
			recipients = append(recipients, options.Addresses[index])
		} else if member.NodeID != 0 && member.ClusterID != initial.ClusterID {
			return nil, fmt.Errorf("node %s belongs to cluster %s, but another node belongs to %s", member.Address, member.ClusterID, initial.ClusterID)
		}
	}
	body, err := json.Marshal(initial)
	if err != nil {
		return nil, err
	}
	sendMap := func(_ int, address string) error {
		_, err := transport.Call(ctx, address, rpc.MethodBootstrap, bootstrapTimeout, body)
		return err
	}
	// The lowest address accepts only one map, so it decides between concurrent calls.
	slices.Sort(recipients)
	firstCount := min(1, len(recipients))
	for _, addresses := range [][]string{recipients[:firstCount], recipients[firstCount:]} {
		if err := callNodes(ctx, scheduler, addresses, sendMap); err != nil {
			return nil, err
		}
	}
	created, err := new(state).apply(initial)
	if err != nil {
		return nil, err
	}
	return &created.Map, nil
}

// callNodes runs call for each address, and repeats it while the node is still starting.
func callNodes(ctx context.Context, scheduler sched.Scheduler, addresses []string, call func(index int, address string) error) error {
	const retryInterval = 50 * time.Millisecond
	deadline := scheduler.Now() + bootstrapTimeout
	failures := make([]error, len(addresses))
	sched.RunLimited(scheduler, len(addresses), bootstrapConcurrency, func(index int) {
		err := call(index, addresses[index])
		for errors.Is(err, rpc.ErrNotSent) && scheduler.Now() < deadline && ctx.Err() == nil {
			sched.Sleep(scheduler, retryInterval)
			err = call(index, addresses[index])
		}
		if err != nil {
			failures[index] = fmt.Errorf("node %s: %w", addresses[index], err)
		}
	})
	return errors.Join(failures...)
}

func chooseInitialMap(ctx context.Context, transport rpc.Transport, options BootstrapOptions, members []membershipResponse) (*delta, error) {
	for _, member := range members {
		if err := member.checkRelease(); err != nil {
			return nil, fmt.Errorf("node %s: %w", member.Address, err)
		}
	}
	if index := slices.IndexFunc(members, func(member membershipResponse) bool { return member.HasInitial }); index >= 0 {
		holder, err := rpc.CallJSON[membershipResponse](ctx, transport, options.Addresses[index], rpc.MethodGetMembership, changeTimeout, membershipRequest{IncludesInitial: true})
		if err == nil && holder.Initial == nil {
			err = fmt.Errorf("node %s has lost the initial map; run the command again", options.Addresses[index])
		}
		return holder.Initial, err
	}
	// A cluster that is bootstrapped again under the same name must not take the disks of the earlier one for its own.
	options.ClusterID = fmt.Sprintf("%s%s%08x", options.ClusterID, bootstrapSeparator, members[0].Incarnation>>32)
	return planInitialMap(options, members)
}

// MatchesClusterID reports whether clusterID is configured, with or without the suffix that Bootstrap adds.
func MatchesClusterID(clusterID, configured string) bool {
	return clusterID == configured || strings.HasPrefix(clusterID, configured+bootstrapSeparator)
}

func planInitialMap(options BootstrapOptions, members []membershipResponse) (*delta, error) {
	credential := clustermap.Credential{SecretKey: options.SecretKey, Verbs: allVerbs}
	if err := validateCredential(options.AccessKey, credential); err != nil {
		return nil, err
	}
	options.Settings.Level = chooseInitialLevel(options.Settings.Level, members)
	credential = limitTokenLifetime(credential)
	initial := (&state{Map: clustermap.Map{ClusterID: options.ClusterID, Settings: options.Settings}}).newDelta()
	var nodes []clustermap.Node
	for index, member := range members {
		if member.NodeID != 0 {
			return nil, fmt.Errorf("node %s already belongs to cluster %s", member.Address, member.ClusterID)
		}
		if member.BootstrapNodeRefusal != nil && *member.BootstrapNodeRefusal != "" {
			return nil, fmt.Errorf("node %s: %s", member.Address, *member.BootstrapNodeRefusal)
		}
		if slices.ContainsFunc(nodes, func(other clustermap.Node) bool { return other.Address == member.Address }) {
			return nil, fmt.Errorf("node %s is listed twice", member.Address)
		}
		node := clustermap.Node{ID: clustermap.NodeID(index + 1), State: clustermap.NodeUp, Incarnation: member.Incarnation}
		member.copyTo(&node)
		nodes = append(nodes, node)
	}
	clustermap.UnifyRacks(nodes)
	for _, node := range nodes {
		initial.setNode(nodeRecord{Node: node})
	}
	interleaveRacks(initial.Nodes)
	for _, record := range placeInitialShards(initial.Nodes, options.ShardCount) {
		initial.setShard(record)
	}
	initial.setAccess(accessRecord{Buckets: map[string]clustermap.Bucket{}, Credentials: map[string]clustermap.Credential{options.AccessKey: credential}})
	return initial, nil
}
