package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	_ "net/http/pprof" // registers its handlers on http.DefaultServeMux
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/device"
	"stripeseal/internal/kv"
	"stripeseal/internal/operations"
	"stripeseal/internal/rpc"
	"stripeseal/internal/s3"
	"stripeseal/internal/sched"
	"stripeseal/internal/shard"
	"stripeseal/internal/status"
)

const indexDirectoryName = "index"

// process is the part of a node that uses the operating system.
type process struct {
	configPath string
	config     FileConfig
	logger     *slog.Logger
	failures   chan error
	maps       atomic.Pointer[clustermap.Source]
	// service and gateway are set before node.
	service *operations.Service
	gateway *s3.Server
	node    atomic.Pointer[Node]
}

// Run runs a node until it fails, or until ctx is done and other nodes have taken over its work. The
// caller must then exit. If the SSD is corrupt or an old copy, Run executes the program again under
// the same process ID, and that start wipes the SSD.
// SIGHUP reloads the certificates and the node secrets.
func Run(ctx context.Context, configPath string) error {
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	config, err := LoadConfig(configPath)
	if err != nil {
		return err
	}
	p := &process{
		configPath: configPath,
		config:     config,
		logger:     slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: config.LogLevel})),
		failures:   make(chan error, 1),
	}
	slog.SetDefault(p.logger)
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := lockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer directory.file.Close()
	if err := directory.prepareState(); err != nil {
		return err
	}
	tuneRuntime(config)
	go func() { p.reportFailure(p.serve(reloadSignals)) }()
	select {
	case <-ctx.Done():
		p.logger.Info("stopping on a signal")
		go func() {
			p.stop()
			p.reportFailure(nil)
		}()
		return <-p.failures
	case err = <-p.failures:
	}
	if errors.Is(err, control.ErrRemoved) && p.node.Load() != nil {
		p.stopGateway()
	}
	if !RequiresWipe(err) {
		return err
	}
	p.logger.Error("the SSD state is unusable; wiping it and joining as an empty node", "error", err)
	if err := directory.requestWipe(); err != nil {
		return fmt.Errorf("mark the SSD for wiping: %w", err)
	}
	return fmt.Errorf("restart %s: %w", executable, syscall.Exec(executable, os.Args, os.Environ()))
}

// reportFailure keeps the first error and never blocks.
func (p *process) reportFailure(err error) {
	select {
	case p.failures <- err:
	default:
	}
}

func (p *process) lookupSecret(accessKey string) (string, bool) {
	maps := p.maps.Load()
	if maps == nil {
		return "", false
	}
	credential, exists := (*maps).GetMap().Credentials[accessKey]
	return credential.SecretKey, exists
}

// serve starts the node and its gateway, and returns only after an error.
func (p *process) serve(reloadSignals <-chan os.Signal) error {
	tlsConfigs, err := p.config.LoadTLS()
	if err != nil {
		return err
	}
	endpoint, err := rpc.NewEndpoint(rpc.Config{
		ListenAddress: cmp.Or(p.config.ListenAddress, p.config.Address), AdvertisedAddress: p.config.Address,
		NodeSecret: p.config.NodeSecret, AcceptedNodeSecret: p.config.AcceptedNodeSecret, LookupSecret: p.lookupSecret, TLS: tlsConfigs.RPC, Logger: p.logger,
	})
	if err != nil {
		return fmt.Errorf("listen on address: %w", err)
	}
	go p.runReloads(reloadSignals, endpoint, tlsConfigs)
	if address := p.config.PprofAddress; address != "" {
		go func() { p.reportFailure(fmt.Errorf("serve pprof_address: %w", http.ListenAndServe(address, nil))) }()
	}
	p.service = operations.NewService(operations.Config{Server: endpoint, Transport: endpoint, GetCertificateExpiries: tlsConfigs.getExpiries})
	config := Config{
		Scheduler: sched.Real{}, Logger: p.logger, ClusterID: p.config.ClusterID, Location: p.config.getLocation(), Seeds: p.config.Seeds,
		Server: p.service.GetCountingServer(), Transport: endpoint, JournalCapacity: int64(p.config.JournalSize), CacheSize: int64(p.config.CacheSize / 4 * 3),
		PayloadCacheSize: min(int64(p.config.CacheSize), shard.DefaultPayloadCacheSize), EntryCacheSize: int64(p.config.CacheSize / 16),
		IsPacingDisabled: p.config.IsPacingDisabled,
		OnJoined:         func(maps clustermap.Source) { p.maps.Store(&maps) }, OnFailure: p.reportFailure,
	}
	if err := p.openDevices(GetStateDirectory(p.config.Directory), &config); err != nil {
		return err
	}
	attachGateway, err := p.startGateway(tlsConfigs)
	if err != nil {
		return err
	}
	running, err := Start(config)
	if err != nil {
		return err
	}
	p.node.Store(running)
	attachGateway(running)
	if os.Getenv("GOMAXPROCS") == "" {
		adaptThreadCount(running)
	}
	select {}
}

// openDevices sets the disks and the store of config.
func (p *process) openDevices(stateDirectory string, config *Config) error {
	ssdThrottle, capacityThrottle := device.ThrottleNone, device.ThrottleNone
	if p.config.IsThrottled {
		ssdThrottle, capacityThrottle = device.ThrottleSSD, device.ThrottleHDD
	}
	// The counters are an option of the device that stores them.
	uncounted, err := device.OpenDirectory(stateDirectory, device.Options{})
	if err != nil {
		return err
	}
	saved, err := readCounters(uncounted)
	if err != nil {
		return err
	}
	saved.addDisks(p.config.CapacityDisks)
	counters := saved.Devices
	written := sched.Real{}.NewSignal()
	ssd, err := device.OpenDirectory(stateDirectory, device.Options{Throttle: ssdThrottle, IsVolatile: p.config.IsVolatile, InitialCounters: counters[0], OnWrite: written.Notify})
	if err != nil {
		return err
	}
	store, err := kv.OpenPebble(ssd, indexDirectoryName, kv.PebbleOptions{
		CacheSize: int64(p.config.CacheSize / 16 * 3), MemTableSize: int64(p.config.MemTableSize), Logger: p.logger, OnFailure: p.reportFailure,
	})
	if err != nil {
		return err
	}
	go p.scrubIndex(store)
	config.SSD, config.Store = ssd, store
	config.DeviceInfos = []status.DeviceInfo{{Path: p.config.Directory, EnduranceBytes: int64(p.config.SSDEndurance)}}
	config.RemovedCounters = map[int]device.Counters{}
	for index, path := range saved.Paths {
		position := slices.IndexFunc(p.config.CapacityDisks, func(disk DiskFileConfig) bool { return disk.Path == path })
		if position < 0 {
			config.RemovedCounters[1+index] = counters[1+index]
			config.DeviceInfos = append(config.DeviceInfos, status.DeviceInfo{Path: path})
			continue
		}
		disk := p.config.CapacityDisks[position]
		var opened device.Disk
		opened, err = device.OpenDirectory(filepath.Dir(disk.Path), device.Options{
			Throttle: capacityThrottle, IsVolatile: p.config.IsVolatile, IsExclusive: true, InitialCounters: counters[1+index], OnWrite: written.Notify,
		})
		if err != nil {
			opened = failedDisk{err: err, counters: counters[1+index]}
		}
		config.CapacityDisks = append(config.CapacityDisks, chunkstore.DiskConfig{Disk: opened, FileName: filepath.Base(disk.Path), Path: disk.Path, Size: int64(disk.Size), MayFormat: disk.MayFormat, IsDraining: disk.IsDraining})
		config.DeviceInfos = append(config.DeviceInfos, status.DeviceInfo{Path: disk.Path, EnduranceBytes: int64(disk.Endurance)})
	}
	go runRecentCounterWriter(ssd, written, config)
	return nil
}

// scrubIndex verifies the index once a day. The store reports damage to its OnFailure.
func (p *process) scrubIndex(store *kv.Pebble) {
	const firstDelay, interval, bytesPerSecond = time.Hour, 24 * time.Hour, 1 << 20
	for time.Sleep(firstDelay); ; time.Sleep(interval) {
		if err := store.Scrub(context.Background(), bytesPerSecond); err != nil {
			p.logger.Warn("index scrub failed", "error", err)
		}
	}
}

// failedDisk is a capacity disk whose directory cannot be opened. The node serves without it.
type failedDisk struct {
	err      error
	counters device.Counters
}

func (d failedDisk) Open(string) (device.File, error)          { return nil, d.err }
func (d failedDisk) Create(string, int64) (device.File, error) { return nil, d.err }
func (d failedDisk) Remove(string) error                       { return d.err }
func (d failedDisk) List(string) ([]string, error)             { return nil, d.err }
func (d failedDisk) ReadFile(string) ([]byte, error)           { return nil, d.err }
func (d failedDisk) WriteFile(string, []byte) error            { return d.err }
func (d failedDisk) GetCounters() device.Counters              { return d.counters }
func (d failedDisk) GetFreeSpace() (int64, error)              { return 0, d.err }
