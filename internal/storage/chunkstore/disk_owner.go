package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// readLabel returns the zero Label if a disk has none, or if its file does not exist yet and may be created.
func (s *Scanner) readLabel(index int) (label Label, err error) {
	if scanned := s.scanLabels[index].Load(); scanned != nil {
		return *scanned, nil
	}
	config := &s.configs[index]
	label, err = s.readLabelUnlessHung(index)
	if errors.Is(err, ErrNoLabel) || errors.Is(err, fs.ErrNotExist) && config.MayFormat {
		return Label{}, nil
	} else if err != nil {
		return Label{}, fmt.Errorf("capacity disk %s may hold chunks, but cannot be read: %w; mount it, set may_format if it is new, or take it out of the configuration", config.Path, err)
	}
	return label, nil
}

// readLabelUnlessHung returns device.ErrHung after device.HangTimeout, and at once while that read continues.
func (s *Scanner) readLabelUnlessHung(index int) (Label, error) {
	if s.isHung(index) {
		return Label{}, device.ErrHung
	}
	var done sched.Event
	var label Label
	var err error
	s.scheduler.Go(func() {
		err = s.useFile(index, func(file device.File) (err error) {
			label, err = ReadLabel(file)
			return err
		})
		done.Set()
	})
	if !done.Wait(context.Background(), s.scheduler, device.HangTimeout) {
		s.overdueReads[index].Store(&done)
		return Label{}, device.ErrHung
	}
	return label, err
}

func (s *Scanner) isHung(index int) bool {
	done := s.overdueReads[index].Load()
	return done != nil && !done.IsSet()
}

// FindOwner returns the node that the labels name. The result is zero only if every disk is known to have no label.
func (s *Scanner) FindOwner() (clusterID string, id clustermap.NodeID, err error) {
	var readErr error
	for index, config := range s.configs {
		switch label, err := s.readLabel(index); {
		case label.NodeID == 0:
			readErr = errors.Join(readErr, err)
		case id == 0:
			clusterID, id = label.ClusterID, label.NodeID
		case label.ClusterID != clusterID || label.NodeID != id:
			return "", 0, fmt.Errorf("capacity disk %s belongs to node %d of cluster %s, but another to node %d of cluster %s", config.Path, label.NodeID, label.ClusterID, id, clusterID)
		}
	}
	if id == 0 {
		return "", 0, readErr
	}
	return clusterID, id, nil
}

// CheckUnused returns an error unless every disk is known to have no label, which only the member of a cluster writes.
func (s *Scanner) CheckUnused() error {
	for index, config := range s.configs {
		label, err := s.readLabel(index)
		if err != nil {
			return err
		}
		if label.NodeID != 0 {
			return fmt.Errorf("capacity disk %s belongs to node %d of cluster %s; run `stripeseal recover` to restore that cluster, or erase the disk if its tiles are not needed",
				config.Path, label.NodeID, label.ClusterID)
		}
		if err := s.useFile(index, checkNoChunks); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("capacity disk %s: %w", config.Path, err)
		}
	}
	return nil
}

// checkNoChunks searches the start of a file without a label. A format also samples the rest.
func checkNoChunks(file device.File) error {
	label := Label{UnitSize: device.BlockSize, UnitCount: int(min(max(file.Size()-labelSize, 0)/device.BlockSize, maxUnitCount))}
	_, hasChunks, err := findDiskID(file, label, blockRun{count: label.UnitCount}, minSampleWindowSize/device.BlockSize)
	if !hasChunks && err == nil {
		_, hasChunks, err = findLabelCopy(file)
	}
	if hasChunks {
		return errors.New("it holds chunks, but its label is damaged; erase the whole disk if its tiles are not needed")
	}
	return err
}
