package faulttest

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"stripeseal/internal/tools/localcluster"
)

// diskSet selects devices of a node.
type diskSet int

const (
	ssd diskSet = 1 << iota
	capacityDisks
	allDisks = ssd | capacityDisks
)

// getDiskPaths returns the SSD directory, the capacity files, or both. The cluster must have a
// CapacityDirectory, so that the SSD directory does not contain the capacity files.
func getDiskPaths(node localcluster.Node, disks diskSet) []string {
	var paths []string
	if disks&ssd != 0 {
		paths = append(paths, node.Directory)
	}
	if disks&capacityDisks != 0 {
		paths = append(paths, node.CapacityDevices...)
	}
	return paths
}

func destroyDisks(node localcluster.Node, disks diskSet) error {
	for _, path := range getDiskPaths(node, disks) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

const backupSuffix = ".backup"

// backUpDisks copies the disks of a stopped or paused node. cp keeps the files sparse.
func backUpDisks(node localcluster.Node, disks diskSet) error {
	for _, path := range getDiskPaths(node, disks) {
		if output, err := exec.Command("cp", "-a", path, path+backupSuffix).CombinedOutput(); err != nil {
			return fmt.Errorf("cp %s: %w: %s", path, err, output)
		}
	}
	return nil
}

// restoreDisks replaces the disks of a stopped node with the copies from backUpDisks.
func restoreDisks(node localcluster.Node, disks diskSet) error {
	if err := destroyDisks(node, disks); err != nil {
		return err
	}
	for _, path := range getDiskPaths(node, disks) {
		if err := os.Rename(path+backupSuffix, path); err != nil {
			return err
		}
	}
	return nil
}

// listFiles returns the regular files under root whose path relative to it contains pattern.
func listFiles(root, pattern string) ([]string, error) {
	var paths []string
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.Contains(path[len(root):], pattern) {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// flipBytes inverts one byte in about 2% of the 4 KiB blocks of a file that are not all zero.
func flipBytes(path string, random *rand.Rand) error {
	const blockSize, blocksPerFlip = 4096, 50
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	blockCount := (info.Size() + blockSize - 1) / blockSize
	for index := random.Int64N(blocksPerFlip); index < blockCount; index += 1 + random.Int64N(2*blocksPerFlip) {
		block := make([]byte, min(blockSize, info.Size()-index*blockSize))
		if _, err := file.ReadAt(block, index*blockSize); err != nil {
			return err
		}
		if slices.Max(block) == 0 {
			continue
		}
		offset := random.IntN(len(block))
		if _, err := file.WriteAt([]byte{^block[offset]}, index*blockSize+int64(offset)); err != nil {
			return err
		}
	}
	return nil
}
