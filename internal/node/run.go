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
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/operations"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// ioErrorCountVariable passes process.ioErrorCount to the next start, since the SSD may store nothing.
const ioErrorCountVariable = "STRIPESEAL_IO_ERROR_COUNT"

// process is the part of a node that uses the operating system.
type process struct {
	configPath string
	config     FileConfig
	logger     *slog.Logger
	failures   chan error
	directory  lockedDirectory
	audit      *audit.Recorder
	encryption encryptionTable
	memory     memoryPlan
	// ioErrorCount is the number of earlier starts that an I/O error has ended.
	ioErrorCount int
	// written is notified after each write to a drive, and each read of a capacity disk.
	written sched.Signal
	maps    atomic.Pointer[clustermap.Source]
	// service and gateway are set before node.
	service *operations.Service
	gateway *s3.Server
	node    atomic.Pointer[Node]
}

// Run runs a node until it fails, or until ctx is done and other nodes have taken over its work. The
// caller must then exit. After an I/O error of the SSD, Run executes the program again under the same
// process ID. It also does so if the SSD is corrupt or an old copy, and that start sets the state aside.
// SIGHUP reloads the certificates, the node secrets and the capacity disks.
func Run(ctx context.Context, configPath string) error {
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	// Otherwise a write to a closed standard error ends the process.
	signal.Ignore(syscall.SIGPIPE)
	logOutput := startLogWriter(os.Stderr)
	defer logOutput.flushRecords()
	config, err := LoadConfig(configPath)
	if err != nil {
		return err
	}
	p := &process{
		configPath: configPath,
		config:     config,
		logger:     slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: config.LogLevel})),
		failures:   make(chan error, 1),
		audit:      audit.NewRecorder(sched.Real{}),
		encryption: encryptionTable{isRequired: config.IsEncryptionRequired},
		written:    sched.Real{}.NewSignal(),
	}
	slog.SetDefault(p.logger)
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := p.encryption.checkDrive(config.Directory); err != nil {
		return err
	}
	if p.directory, err = lockDirectory(config.Directory); err != nil {
		return p.adviseReplacement(err)
	}
	defer p.directory.file.Close()
	reserve := newStartReserve(config.Directory, int64(config.JournalSize))
	if err := reserve.releaseIfFull(); err != nil {
		return p.adviseReplacement(err)
	}
	if err := p.directory.prepareState(); err != nil {
		return p.adviseReplacement(err)
	}
	go reserve.maintainFiles(ctx, func() bool { return p.node.Load() != nil })
	p.ioErrorCount, _ = strconv.Atoi(os.Getenv(ioErrorCountVariable)) // 0 if it is not set
	startedAt := time.Now()
	if err := config.installJoinToken(); err != nil {
		return p.adviseReplacement(err)
	}
	p.memory = fitMemoryLimit(config, p.logger)
	tuneRuntime(config, p.memory)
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
		p.stopAfterRemoval()
	}
	if time.Since(startedAt) > ioErrorResetTime {
		p.ioErrorCount = 0
	}
	if err := p.prepareRestart(err); err != nil {
		return err
	}
	logOutput.flushRecords()
	return fmt.Errorf("restart %s: %w", executable, syscall.Exec(executable, os.Args, os.Environ()))
}

// prepareRestart returns an error unless another start can overcome failure.
func (p *process) prepareRestart(failure error) error {
	switch {
	case RequiresSetAside(failure):
		p.logger.Error("the SSD state is unusable; setting it aside and joining as an empty node", "error", failure)
		if err := p.directory.requestSetAside(); err != nil {
			return p.adviseReplacement(fmt.Errorf("set the SSD state aside: %w", err))
		}
		return os.Unsetenv(ioErrorCountVariable)
	case device.IsIOError(failure):
		p.logger.Error("starting again on the same state", "error", p.adviseReplacement(failure))
		return os.Setenv(ioErrorCountVariable, strconv.Itoa(p.ioErrorCount+1))
	}
	return p.adviseReplacement(failure)
}

// adviseReplacement names the SSD if err is an I/O error, or the read-only mount that follows one.
func (p *process) adviseReplacement(err error) error {
	if !device.IsIOError(err) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	return fmt.Errorf("%w; if this persists, replace the SSD of %s, and keep it until health is ok", err, p.config.Directory)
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
	return credential.SecretKey, exists && !credential.IsExpired(p.getTime)
}

// getTime returns the cluster time, so that one wrong clock does not extend a credential or a token.
func (p *process) getTime() time.Time {
	running := p.node.Load()
	if running == nil {
		return time.Now()
	}
	now, _ := running.Clock.Read()
	return now.ClusterTime
}

// recordDenial records a client whose credential is wrong, revoked or expired.
func (p *process) recordDenial(sender rpc.Sender) {
	p.audit.Add(&audit.Event{
		Caller: audit.Caller{AccessKey: sender.AccessKey, Protocol: audit.ProtocolRPC, Source: sender.Source},
		Action: audit.ActionConnect, Outcome: audit.OutcomeUnauthenticated,
	}, 1)
}

// serve starts the node and its gateway, and returns only after an error.
func (p *process) serve(reloadSignals <-chan os.Signal) error {
	tlsConfigs, err := p.config.LoadTLS()
	if err != nil {
		return err
	}
	endpoint, err := rpc.NewEndpoint(rpc.Config{
		ListenAddress: cmp.Or(p.config.ListenAddress, p.config.Address), AdvertisedAddress: p.config.Address,
		NodeSecret: p.config.NodeSecret, AcceptedNodeSecret: p.config.AcceptedNodeSecret, LookupSecret: p.lookupSecret, OnDenied: p.recordDenial, TLS: tlsConfigs.RPC, Logger: p.logger,
	})
	if err != nil {
		return fmt.Errorf("listen on address: %w", err)
	}
	reloads := &reloader{process: p, endpoint: endpoint, tlsConfigs: tlsConfigs}
	reloads.start(reloadSignals)
	renewals := &renewer{reloader: reloads}
	renewals.start()
	if address := p.config.PprofAddress; address != "" {
		go func() { p.reportFailure(fmt.Errorf("serve pprof_address: %w", http.ListenAndServe(address, nil))) }()
	}
	p.service = operations.NewService(operations.Config{Server: endpoint, Transport: endpoint, GetTraffic: endpoint.GetTraffic, GetTime: p.getTime, GetCertificateExpiries: tlsConfigs.getExpiries})
	config := Config{
		Scheduler: sched.Real{}, Logger: p.logger, ClusterID: p.config.ClusterID, Location: p.config.getLocation(), Seeds: p.config.Seeds,
		Server: p.service.GetCountingServer(), Transport: endpoint, JournalCapacity: int64(p.config.JournalSize), CacheSize: int64(p.memory.cacheSize / 4 * 3),
		GetNodeSecret: endpoint.GetNodeSecret, GetAcceptedNodeSecret: endpoint.GetAcceptedNodeSecret,
		EntryCacheSize:   int64(p.memory.cacheSize / 16),
		IsPacingDisabled: p.config.IsPacingDisabled, StagingCode: p.config.StagingCode, SplitTileCount: p.config.SplitTileCount,
		WorkMemorySize: admission.MinMemorySize + int64(p.memory.cacheSize/16),
		OnJoined:       func(maps clustermap.Source) { p.maps.Store(&maps) }, OnFailure: p.reportFailure, SetAsideStates: p.directory, Audit: p.audit,
	}
	config.listCertificates, config.MeasureLoad = tlsConfigs.listCertificates, new(loadMeter).measureLoad
	config.MeasureMachine = new(machineMeter).measureMachine
	config.countGatewayRequests = p.countGatewayRequests
	config.extendReport = func(report *status.NodeReport) {
		p.service.AddTrends(report)
		p.encryption.addToReport(report)
	}
	if err := CheckIOErrors(config.Scheduler, endpoint, config.Seeds, p.ioErrorCount); err != nil {
		return err
	}
	if err := p.openDevices(GetStateDirectory(p.config.Directory), &config); err != nil {
		return err
	}
	if p.config.IsVolatile || p.config.IsThrottled {
		startFaultSignals(&config)
	}
	attachGateway, err := p.startGateway(tlsConfigs, endpoint)
	if err != nil {
		return err
	}
	running, err := Start(config)
	if err != nil {
		return err
	}
	p.node.Store(running)
	attachGateway(running)
	renewals.serve()
	if os.Getenv("GOMAXPROCS") == "" {
		if err := adaptThreadCount(running); err != nil {
			return err
		}
	}
	select {}
}
