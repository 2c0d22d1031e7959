package node

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/BurntSushi/toml"

	"stripeseal/internal/bytesize"
	"stripeseal/internal/control"
)

// FileConfig is a node's TOML configuration file. docs/node.example.toml documents every key.
type FileConfig struct {
	ClusterID  string   `toml:"cluster_id,omitempty"`
	NodeSecret string   `toml:"node_secret"`
	Seeds      []string `toml:"seeds"`
	Rack       string   `toml:"rack,omitempty"`

	Address       string `toml:"address"`
	ListenAddress string `toml:"listen_address,omitempty"`
	S3Address     string `toml:"s3_address,omitempty"`
	PprofAddress  string `toml:"pprof_address,omitempty"`

	Directory    string        `toml:"directory"`
	SSDEndurance bytesize.Size `toml:"ssd_endurance,omitzero"`
	JournalSize  bytesize.Size `toml:"journal_size"`
	CacheSize    bytesize.Size `toml:"cache_size"`
	MemTableSize bytesize.Size `toml:"memtable_size"`
	HeapHeadroom bytesize.Size `toml:"heap_headroom"`
	CPUCount     int           `toml:"cpu_count,omitzero"`
	LogLevel     slog.Level    `toml:"log_level"`

	IsThrottled bool `toml:"throttle,omitempty"`
	IsVolatile  bool `toml:"volatile_writes,omitempty"`

	TLS           TLSFiles         `toml:"tls,omitempty"`
	CapacityDisks []DiskFileConfig `toml:"capacity_disk"`
}

// DiskFileConfig is one capacity disk: a file or a raw block device.
type DiskFileConfig struct {
	Path      string        `toml:"path"`
	Size      bytesize.Size `toml:"size,omitzero"`
	MayFormat bool          `toml:"may_format"`
	Endurance bytesize.Size `toml:"endurance,omitzero"`
}

// TLSFiles names PEM files. The zero value disables TLS.
type TLSFiles struct {
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
	// CAFile verifies the certificates of nodes. Without it, the system's roots do.
	CAFile string `toml:"ca_file,omitempty"`
}

// Load reads the files. It returns nil if TLS is disabled.
func (f TLSFiles) Load() (*tls.Config, error) {
	if f == (TLSFiles{}) {
		return nil, nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if f.CertificateFile != "" || f.KeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(f.CertificateFile, f.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("load tls.certificate_file and tls.key_file: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	if f.CAFile != "" {
		content, err := os.ReadFile(f.CAFile)
		if err != nil {
			return nil, fmt.Errorf("load the CA certificates: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("%s has no PEM certificate", f.CAFile)
		}
	}
	return config, nil
}

// LoadConfig reads and validates a configuration file.
func LoadConfig(path string) (FileConfig, error) {
	config := FileConfig{JournalSize: 4 << 30, CacheSize: 4 << 30, MemTableSize: 64 << 20, HeapHeadroom: 256 << 20}
	metadata, err := toml.DecodeFile(path, &config)
	if err == nil && len(metadata.Undecoded()) > 0 {
		err = fmt.Errorf("unknown key %s", metadata.Undecoded()[0])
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
	return os.WriteFile(path, content, 0o600)
}

func checkAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if number, parseErr := strconv.ParseUint(port, 10, 16); err != nil || parseErr != nil || number == 0 {
		return fmt.Errorf("%s %q must be HOST:PORT with a port from 1 to 65535", key, address)
	}
	return nil
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func checkSize(key string, size, minSize bytesize.Size) error {
	if size < minSize {
		return fmt.Errorf("%s of %v is below the minimum of %v", key, size, minSize)
	}
	return nil
}

// Validate returns an error that names every invalid key. It reads only the TLS files.
func (c FileConfig) Validate() error {
	const minSecretLength = 16
	var failures []error
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			failures = append(failures, fmt.Errorf(format, arguments...))
		}
	}
	require(len(c.NodeSecret) >= minSecretLength, "node_secret must have at least %d characters", minSecretLength)
	require(len(c.Seeds) > 0, "seeds must list at least one node")
	for _, seed := range c.Seeds {
		failures = append(failures, checkAddress("seed", seed))
	}
	failures = append(failures, checkAddress("address", c.Address))
	for _, optional := range [][2]string{{"listen_address", c.ListenAddress}, {"s3_address", c.S3Address}, {"pprof_address", c.PprofAddress}} {
		if optional[1] != "" {
			failures = append(failures, checkAddress(optional[0], optional[1]))
		}
	}
	host := getHost(c.Address)
	require(host != "" && !net.ParseIP(host).IsUnspecified(), "address %q must have a host that other nodes can reach", c.Address)
	require(c.PprofAddress == "" || net.ParseIP(getHost(c.PprofAddress)).IsLoopback(), "pprof_address %q must have a loopback IP address", c.PprofAddress)
	require(filepath.IsAbs(c.Directory), "directory %q must be an absolute path", c.Directory)
	require(c.CPUCount >= 0, "cpu_count %d must not be negative", c.CPUCount)
	require(len(c.CapacityDisks) > 0, "at least one [[capacity_disk]] is required")
	for index, disk := range c.CapacityDisks {
		require(filepath.IsAbs(disk.Path), "capacity_disk.path %q must be an absolute path", disk.Path)
		require(!slices.ContainsFunc(c.CapacityDisks[:index], func(other DiskFileConfig) bool { return filepath.Clean(other.Path) == filepath.Clean(disk.Path) }),
			"capacity_disk.path %q is listed twice", disk.Path)
		relative, err := filepath.Rel(filepath.Join(c.Directory, stateDirectoryName), disk.Path)
		require(err != nil || !filepath.IsLocal(relative), "capacity_disk.path %q must be outside the %s subdirectory of directory", disk.Path, stateDirectoryName)
	}
	require(c.TLS == TLSFiles{} || c.TLS.CertificateFile != "", "[tls] requires certificate_file and key_file")
	_, err := c.TLS.Load()
	return errors.Join(append(failures, err,
		checkSize("journal_size", c.JournalSize, 64<<20), checkSize("cache_size", c.CacheSize, 1<<20), checkSize("memtable_size", c.MemTableSize, 1<<20))...)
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
