package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/durable"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/kv"
)

const (
	// exampleSecret is the placeholder in docs/node.example.toml.
	exampleSecret = "replace-this-with-a-random-secret"
	// maxShutdownDelay and the rest of a stop fit TimeoutStopSec of deploy/stripeseal.service.
	maxShutdownDelay = time.Minute
)

var domainPattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

// FileConfig is a node's TOML configuration file. docs/node.example.toml documents every key.
type FileConfig struct {
	JoinTokenFile string `toml:"join_token_file,omitempty"`

	ClusterID          string   `toml:"cluster_id,omitempty"`
	NodeSecret         string   `toml:"node_secret"`
	AcceptedNodeSecret string   `toml:"accepted_node_secret,omitempty"`
	Seeds              []string `toml:"seeds"`
	Rack               string   `toml:"rack,omitempty"`

	Address       string   `toml:"address"`
	ListenAddress string   `toml:"listen_address,omitempty"`
	S3Address     string   `toml:"s3_address,omitempty"`
	S3Domains     []string `toml:"s3_domains,omitempty"`
	PprofAddress  string   `toml:"pprof_address,omitempty"`

	ShutdownDelay time.Duration `toml:"shutdown_delay"`

	Directory      string        `toml:"directory"`
	SSDEndurance   bytesize.Size `toml:"ssd_endurance,omitzero"`
	JournalSize    bytesize.Size `toml:"journal_size"`
	CacheSize      bytesize.Size `toml:"cache_size"`
	MemTableSize   bytesize.Size `toml:"memtable_size"`
	HeapHeadroom   bytesize.Size `toml:"heap_headroom"`
	CPUCount       int           `toml:"cpu_count,omitzero"`
	SplitTileCount int64         `toml:"split_tile_count,omitzero"`
	LogLevel       slog.Level    `toml:"log_level"`

	IsEncryptionRequired bool `toml:"require_encryption,omitempty"`

	StagingCode replication.StagingCode `toml:"staging_code,omitzero"`

	IsInsecureTestNetwork bool `toml:"insecure_test_network,omitempty"`
	IsPacingDisabled      bool `toml:"disable_pacing,omitempty"`
	IsThrottled           bool `toml:"throttle,omitempty"`
	IsVolatile            bool `toml:"volatile_writes,omitempty"`

	TLS           TLSFiles         `toml:"tls,omitempty"`
	CapacityDisks []DiskFileConfig `toml:"capacity_disk"`
}

// DiskFileConfig is one capacity disk: a file or a raw block device.
type DiskFileConfig struct {
	Path       string        `toml:"path"`
	Size       bytesize.Size `toml:"size,omitzero"`
	MayFormat  bool          `toml:"may_format"`
	Endurance  bytesize.Size `toml:"endurance,omitzero"`
	IsDraining bool          `toml:"drain,omitempty"`
	IsOffline  bool          `toml:"offline,omitempty"`
}

// GetDefaultConfig returns the values of the keys that a file may omit.
func GetDefaultConfig() FileConfig {
	return FileConfig{ShutdownDelay: 5 * time.Second, JournalSize: 2 << 30, CacheSize: 4 << 30, MemTableSize: 64 << 20, HeapHeadroom: 256 << 20}
}

// LoadConfig reads and validates a configuration file.
func LoadConfig(path string) (FileConfig, error) {
	config := GetDefaultConfig()
	metadata, err := toml.DecodeFile(path, &config)
	if err == nil && len(metadata.Undecoded()) > 0 {
		err = fmt.Errorf("unknown key %s", metadata.Undecoded()[0])
	}
	if err == nil {
		err = config.applyJoinToken()
	}
	if err == nil {
		err = config.Validate()
	}
	if err != nil {
		return config, fmt.Errorf("configuration %s: %w", path, err)
	}
	return config, nil
}

// Save writes the configuration to a file that only its owner can read.
func (c FileConfig) Save(path string) error {
	content, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o600)
}

// CheckAddress returns an error that names key unless address is HOST:PORT.
func CheckAddress(key, address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, parseErr := strconv.ParseUint(port, 10, 16); err != nil || parseErr != nil || number == 0 || strings.ContainsAny(host, " \t/") {
		return fmt.Errorf("%s %q must be HOST:PORT with a port from 1 to 65535", key, address)
	}
	return nil
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func checkSize(key string, size, minSize bytesize.Size) error {
	if size < minSize {
		return fmt.Errorf("%s of %v is below the minimum of %v", key, size, minSize)
	}
	return nil
}

// checkOptionalSize catches a size whose unit was left out.
func checkOptionalSize(key string, size bytesize.Size) error {
	const minSize = 1 << 20
	return checkSize(key, cmp.Or(size, minSize), minSize)
}

// Validate returns an error that names every invalid key. It reads no file.
func (c FileConfig) Validate() error {
	const minSecretLength, minSplitTileCount = 16, 1000
	var failures []error
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			failures = append(failures, fmt.Errorf(format, arguments...))
		}
	}
	require(len(c.NodeSecret) >= minSecretLength, "node_secret must have at least %d characters", minSecretLength)
	require(c.AcceptedNodeSecret == "" || len(c.AcceptedNodeSecret) >= minSecretLength, "accepted_node_secret must have at least %d characters", minSecretLength)
	require(c.NodeSecret != exampleSecret && c.AcceptedNodeSecret != exampleSecret,
		"node_secret and accepted_node_secret must not be the example's %q; generate one with `openssl rand -hex 16`",
		exampleSecret)
	for _, domain := range c.S3Domains {
		require(domainPattern.MatchString(domain) && net.ParseIP(domain) == nil,
			`s3_domains has %q, expected a DNS name without a scheme, port or wildcard, such as "tiles.example.com"`,
			domain)
	}
	require(len(c.Seeds) > 0, "seeds must list at least one node")
	for _, seed := range c.Seeds {
		failures = append(failures, CheckAddress("seed", seed))
	}
	failures = append(failures, CheckAddress("address", c.Address))
	for _, optional := range [][2]string{{"listen_address", c.ListenAddress}, {"s3_address", c.S3Address}, {"pprof_address", c.PprofAddress}} {
		if optional[1] != "" {
			failures = append(failures, CheckAddress(optional[0], optional[1]))
		}
	}
	require(!isWildcard(getHost(c.Address)), "address %q must have a host that other nodes can reach", c.Address)
	s3Host, s3Port, _ := net.SplitHostPort(c.S3Address)
	listenHost, listenPort, _ := net.SplitHostPort(cmp.Or(c.ListenAddress, c.Address))
	require(s3Port == "" || s3Port != listenPort || s3Host != listenHost && !isWildcard(s3Host) && !isWildcard(listenHost), "s3_address %q must have a port of its own", c.S3Address)
	failures = append(failures, c.checkExposure())
	require(filepath.IsAbs(c.Directory), "directory %q must be an absolute path", c.Directory)
	// The decoder reads a number without a unit as nanoseconds.
	require(c.ShutdownDelay == 0 || c.ShutdownDelay >= time.Millisecond, `shutdown_delay of %v must be 0 or a duration with a unit, such as "5s"`, c.ShutdownDelay)
	require(c.ShutdownDelay <= maxShutdownDelay,
		"shutdown_delay of %v is above the maximum of %v, beyond which systemd can kill the node during its stop",
		c.ShutdownDelay, maxShutdownDelay)
	failures = append(failures, checkOptionalSize("heap_headroom", c.HeapHeadroom))
	require(c.CPUCount >= 0, "cpu_count %d must not be negative", c.CPUCount)
	require(c.SplitTileCount == 0 || c.SplitTileCount >= minSplitTileCount, "split_tile_count %d must be at least %d", c.SplitTileCount, minSplitTileCount)
	require(len(c.CapacityDisks) > 0, "at least one [[capacity_disk]] is required")
	require(len(c.CapacityDisks) == 0 || slices.ContainsFunc(c.CapacityDisks, func(disk DiskFileConfig) bool { return !disk.IsDraining }),
		"every [[capacity_disk]] has drain = true; to empty the node, use `stripeseal node drain`")
	for index, disk := range c.CapacityDisks {
		require(filepath.IsAbs(disk.Path), "capacity_disk.path %q must be an absolute path", disk.Path)
		require(!slices.ContainsFunc(c.CapacityDisks[:index], func(other DiskFileConfig) bool { return filepath.Clean(other.Path) == filepath.Clean(disk.Path) }),
			"capacity_disk.path %q is listed twice", disk.Path)
		failures = append(failures, checkOptionalSize("capacity_disk.size", disk.Size), checkOptionalSize("capacity_disk.endurance", disk.Endurance))
		relative, err := filepath.Rel(filepath.Join(c.Directory, stateDirectoryName), disk.Path)
		require(err != nil || !filepath.IsLocal(relative), "capacity_disk.path %q must be outside the %s subdirectory of directory", disk.Path, stateDirectoryName)
	}
	require(c.MemTableSize <= kv.MaxMemTableSize, "memtable_size of %v is above the maximum of %v", c.MemTableSize, bytesize.Size(kv.MaxMemTableSize))
	require(c.TLS == TLSFiles{} || c.TLS.CertificateFile != "" && c.TLS.KeyFile != "" && c.TLS.CAFile != "", "[tls] requires certificate_file, key_file and ca_file")
	require((c.TLS.S3CertificateFile == "") == (c.TLS.S3KeyFile == ""), "tls.s3_certificate_file and tls.s3_key_file require each other")
	return errors.Join(append(failures, checkOptionalSize("ssd_endurance", c.SSDEndurance),
		checkSize("journal_size", c.JournalSize, 64<<20), checkSize("cache_size", c.CacheSize, 1<<20), checkSize("memtable_size", c.MemTableSize, 1<<20))...)
}

// checkExposure refuses plaintext and pprof off loopback.
func (c FileConfig) checkExposure() error {
	if c.IsInsecureTestNetwork {
		return nil
	}
	isExposed := func(address string) bool {
		return address != "" && getHost(address) != "localhost" && !net.ParseIP(getHost(address)).IsLoopback()
	}
	if isExposed(c.PprofAddress) {
		return fmt.Errorf("pprof_address %q must be a loopback address, unless insecure_test_network = true", c.PprofAddress)
	}
	addresses := slices.Concat([]string{c.Address, c.ListenAddress, c.S3Address}, c.Seeds)
	if index := slices.IndexFunc(addresses, isExposed); index >= 0 && c.TLS == (TLSFiles{}) {
		return fmt.Errorf("%q is not a loopback address, so [tls] is required; `stripeseal join` writes it. On a private test network, set insecure_test_network = true", addresses[index])
	}
	return nil
}

func (c FileConfig) getLocation() control.Location {
	location := control.Location{Address: c.Address, Rack: c.Rack}
	if host, port, err := net.SplitHostPort(c.S3Address); err == nil {
		if net.ParseIP(host).IsUnspecified() {
			host = ""
		}
		scheme := "http://"
		if c.TLS != (TLSFiles{}) {
			scheme = "https://"
		}
		location.S3Endpoint = scheme + net.JoinHostPort(cmp.Or(host, getHost(c.Address)), port)
	}
	return location
}
