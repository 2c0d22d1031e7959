package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const (
	counterFileName = "counters"
	counterFormat   = 1
	// Counters are saved every writeSaveInterval while bytes are written. Scrub reads at all times,
	// so reads alone are saved only every readSaveInterval.
	writeSaveInterval = time.Second
	readSaveInterval  = time.Minute
)

// counterFile is the JSON content of the SSD's counter file.
type counterFile struct {
	Format int `json:"format"`
	// Devices is indexed like a driveList.
	Devices []device.Counters `json:"devices"`
	// Paths has the path of Devices[n+1] at index n. Without it, the order is the configuration's.
	Paths []string `json:"paths,omitempty"`
}

// addDisks appends the disks that are not listed yet.
func (f *counterFile) addDisks(disks []DiskFileConfig) {
	for _, disk := range disks {
		if !slices.Contains(f.Paths, disk.Path) {
			f.Paths = append(f.Paths, disk.Path)
		}
	}
	counters := make([]device.Counters, 1+len(f.Paths))
	copy(counters, f.Devices)
	f.Devices = counters
}

func (f *counterFile) sumBytes() int64 {
	var total int64
	for _, counters := range f.Devices {
		total += counters.SumBytes()
	}
	return total
}

// readCounters returns the latest saved counters, of which an empty SSD has none.
func readCounters(ssd device.Disk) (counterFile, error) {
	durable, durableErr := readCounterFile(ssd, counterFileName)
	recent, recentErr := readCounterFile(ssd, recentCounterFileName)
	if recent.sumBytes() <= durable.sumBytes() {
		recent = durable
	}
	return recent, errors.Join(durableErr, recentErr)
}

func readCounterFile(ssd device.Disk, name string) (stored counterFile, err error) {
	content, err := ssd.ReadFile(name)
	// The control group also has the counters, so a damaged file is simply replaced.
	if errors.Is(err, fs.ErrNotExist) || device.IsFileDamaged(err) {
		return stored, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.Format != counterFormat {
		err = fmt.Errorf("format version %d is not supported; this program supports version %d", stored.Format, counterFormat)
	}
	if err != nil {
		return stored, fmt.Errorf("read the SSD's %s: %w", name, err)
	}
	return stored, nil
}

func (l *driveList) encodeCounters() []byte {
	saved := counterFile{Format: counterFormat, Devices: l.getCounters()}
	for _, info := range l.getInfos()[1:len(saved.Devices)] {
		saved.Paths = append(saved.Paths, info.Path)
	}
	// Encoding integers and strings cannot fail.
	content, _ := json.Marshal(saved)
	return content
}

type counterWriter struct {
	config *Config
	// lock serializes the writes of the file.
	lock *sched.Semaphore
}

func startCounterWriter(config *Config) *counterWriter {
	writer := &counterWriter{config: config, lock: sched.NewSemaphore(config.Scheduler, 1)}
	config.Scheduler.Go(writer.run)
	return writer
}

func (w *counterWriter) save() error {
	w.lock.Acquire(context.Background(), 1, sched.Forever)
	defer w.lock.Release(1)
	return w.config.SSD.WriteFile(counterFileName, w.config.drives.encodeCounters())
}

func (w *counterWriter) run() {
	scheduler := w.config.Scheduler
	var saved []device.Counters
	savedAt := scheduler.Now()
	for {
		sched.Sleep(scheduler, writeSaveInterval)
		current := w.config.drives.getCounters()
		// The write of the counter file must not cause the next one.
		current[0].Written[device.CauseMetadata] = 0
		hasWritten := !slices.EqualFunc(current, saved, func(a, b device.Counters) bool { return a.Written == b.Written })
		if !hasWritten && (scheduler.Now()-savedAt < readSaveInterval || slices.Equal(current, saved)) {
			continue
		}
		if err := w.save(); err == nil {
			saved, savedAt = current, scheduler.Now()
		} else if !errors.Is(err, device.ErrNoSpace) {
			w.config.OnFailure(fmt.Errorf("save the device counters: %w", err))
			return
		}
	}
}
