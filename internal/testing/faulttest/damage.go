package faulttest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
)

// unreadablePath is a file of Linux whose first bytes give EIO to any reader.
const unreadablePath = "/proc/self/mem"

// flipFirstBlock inverts a byte that every file of a node uses.
func flipFirstBlock(path string) error {
	const offset = 10
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content := make([]byte, 1)
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{^content[0]}, offset)
	return err
}

func makeUnreadable(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.Symlink(unreadablePath, path)
}

// damageStateFiles calls damage for the files of stopped nodes that match a pattern under their state directory.
func (i *injector) damageStateFiles(nodes []int, damage func(path string) error, patterns ...string) {
	i.forEachNode(nodes, func(index int) error {
		for _, pattern := range patterns {
			paths, err := filepath.Glob(filepath.Join(node.GetStateDirectory(i.cluster.Nodes[index].Directory), pattern))
			if err != nil {
				return err
			}
			for _, path := range paths {
				if err := damage(path); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// corruptReplaceableFiles damages every file that a node replaces by itself, and the label of every
// capacity disk, on 3 to all nodes. None may lose its incarnation.
func (i *injector) corruptReplaceableFiles() {
	nodes, before := i.chooseNodes(3+i.random.IntN(len(i.cluster.Nodes)-2)), i.getStatus(i.ctx)
	i.beginFault(nodes)
	i.killNodes(nodes)
	i.damageStateFiles(nodes, flipFirstBlock, "identity", "map-*", "replication-boots", "counters", "slots-*.checkpoint", "index.flushed", "index/OPTIONS-*")
	i.forEachNode(nodes, func(index int) error { return flipFirstBlock(i.cluster.Nodes[index].CapacityDevices[0]) })
	i.startNodes(nodes)
	i.endFault()
	isSame := func(a, b status.Node) bool { return a.Incarnation == b.Incarnation }
	if i.err == nil && !slices.EqualFunc(before.Nodes, i.getStatus(i.ctx).Nodes, isSame) {
		i.err = fmt.Errorf("one of the nodes with indexes %v has given up an intact index", nodes)
	}
}

// makeIndexesUnreadable gives EIO on the MANIFEST of two nodes, which must rejoin unaided and then
// remove what they have set aside.
func (i *injector) makeIndexesUnreadable() {
	nodes := i.chooseNodes(2)
	i.beginFault(nodes)
	i.killNodes(nodes)
	i.damageStateFiles(nodes, makeUnreadable, "index/MANIFEST-*")
	i.startNodes(nodes)
	i.endFault()
	i.waitUntil("no set-aside state", func(current *status.Status) bool {
		return isHealthy(current) && !strings.Contains(strings.Join(current.Warnings, ""), "set-aside")
	})
}
