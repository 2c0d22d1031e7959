package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/testing/simcluster"
)

// fileDamage makes one file of a stopped machine unusable.
type fileDamage struct {
	name  string
	apply func(c *simcluster.Cluster, disk *device.MemoryDisk, fileName string)
}

var (
	flipByte       = fileDamage{"flipped byte", func(_ *simcluster.Cluster, disk *device.MemoryDisk, name string) { disk.CorruptBytes(name, 7, 1) }}
	makeUnreadable = fileDamage{"EIO", func(_ *simcluster.Cluster, disk *device.MemoryDisk, name string) { disk.MakeUnreadable(name) }}
	removeFile     = fileDamage{"removal", func(c *simcluster.Cluster, disk *device.MemoryDisk, name string) {
		c.Require(disk.Attach(c.Main).Remove(name))
	}}
	fileDamages = []fileDamage{flipByte, makeUnreadable, removeFile}
	// replaceablePrefixes select the files of an SSD that a node replaces by itself.
	replaceablePrefixes = []string{"map-base", "map-changes", "map-initial", "identity", "replication-boots", "counters", "slots-"}
)

func damageFiles(c *simcluster.Cluster, machine *simcluster.Machine, damage fileDamage, prefixes ...string) {
	for _, prefix := range prefixes {
		names, err := machine.SSD.Attach(c.Main).List(prefix)
		c.Require(err)
		for _, name := range names {
			damage.apply(c, machine.SSD, name)
		}
	}
}

// damageReplaceableFiles loses no data, on any number of machines.
func (n *round) damageReplaceableFiles(target *simcluster.Machine) {
	for _, machine := range append(n.chooseMachines(choose(n.random, 0, 2, len(n.Machines))), target) {
		// A node that has not served yet, or has lost its index, has no second copy of its identity.
		if machine.Node == nil || n.getState(machine).hasLostData {
			continue
		}
		machine.Kill()
		damage := choose(n.random, flipByte, makeUnreadable)
		prefixes := slices.DeleteFunc(slices.Clone(replaceablePrefixes), func(string) bool { return n.drawBool(0.5) })
		n.logEvent("%s in %v of %s", damage.name, prefixes, machine.Address)
		damageFiles(n.Cluster, machine, damage, prefixes...)
		n.scheduleStart(machine)
	}
}

// damageScenario is a cluster with sealed and staged tiles, whose nodes may fail in any way.
type damageScenario struct {
	*simcluster.Cluster
	client *client.Client
	tiles  []client.Tile
}

func runDamageScenario(t *testing.T, nodeCount int, scenario func(s *damageScenario)) {
	t.Helper()
	options := simcluster.Options{NodeCount: nodeCount, Configure: func(config *node.Config) { config.ScrubPeriod = 20 * time.Second }}
	simcluster.Run(t, options, func(c *simcluster.Cluster) {
		s := &damageScenario{Cluster: c, client: c.Initialize()}
		for index := range 110 {
			s.tiles = append(s.tiles, client.Tile{Key: fmt.Sprintf("slide/%03d", index), Data: bytes.Repeat(fmt.Appendf(nil, "<tile %03d>", index), 600)})
		}
		for _, result := range s.client.PutBatch(background, simcluster.Bucket, s.tiles[:100]) {
			c.Require(result.Err)
		}
		c.WaitForStatus("a sealed segment", time.Minute, func(current *status.Status) bool { return current.SegmentCount > 0 })
		c.Sleep(5 * time.Second)
		for _, result := range s.client.PutBatch(background, simcluster.Bucket, s.tiles[100:]) {
			c.Require(result.Err)
		}
		c.Sleep(5 * time.Second)
		scenario(s)
	})
}

func (s *damageScenario) restartMachines(machines []*simcluster.Machine, change func(machine *simcluster.Machine)) {
	for _, machine := range machines {
		machine.Kill()
	}
	for _, machine := range machines {
		change(machine)
	}
	startIfStopped(machines...)
}

func (s *damageScenario) requireUnreadableCount(limit int) {
	s.T.Helper()
	unreadableCount := 0
	for _, expected := range s.tiles {
		data, _, err := s.client.Get(background, simcluster.Bucket, expected.Key)
		if errors.Is(err, client.ErrNotFound) || err == nil && !bytes.Equal(data, expected.Data) {
			s.Fatalf("tile %s gave a wrong answer, with error %v", expected.Key, err)
		} else if err != nil {
			unreadableCount++
		}
	}
	if unreadableCount > limit {
		s.Fatalf("%d tiles are unreadable, expected at most %d", unreadableCount, limit)
	}
}

func (s *damageScenario) sumCapacityBytes() (size int64) {
	for _, machine := range s.Machines {
		size += machine.CapacityDisks[0].GetAllocatedSize()
	}
	return size
}

func (s *damageScenario) corruptManifest(machine *simcluster.Machine) {
	machine.SSD.CorruptBytes("journal.manifest", 0, 2*device.BlockSize)
}

func TestReplaceableFilesAreReplacedOnAllNodesAtOnce(t *testing.T) {
	t.Parallel()
	selections := [][]string{replaceablePrefixes}
	for _, prefix := range replaceablePrefixes {
		selections = append(selections, []string{prefix})
	}
	for _, damage := range fileDamages {
		t.Run(damage.name, func(t *testing.T) {
			runDamageScenario(t, 7, func(s *damageScenario) {
				for _, prefixes := range slices.Concat(selections, selections[:1]) {
					s.restartMachines(s.Machines, func(machine *simcluster.Machine) { damageFiles(s.Cluster, machine, damage, prefixes...) })
					s.WaitUntilHealthy()
					s.requireUnreadableCount(0)
					for _, machine := range s.Machines {
						if machine.Failure != nil {
							s.Fatalf("after damage to %v, %s has failed: %v", prefixes, machine.Address, machine.Failure)
						}
					}
				}
				added := s.AddMachine()
				added.Start()
				s.WaitForStatus("a node that joins", time.Minute, func(*status.Status) bool { return added.Node != nil })
			})
		})
	}
}

func TestOldSSDIsDetectedWithoutItsBootHistory(t *testing.T) {
	runDamageScenario(t, 5, func(s *damageScenario) {
		target := s.Machines[1]
		oldSSD, oldStore := target.SSD.Clone(), target.Store.Clone()
		_, err := s.client.Put(background, simcluster.Bucket, s.tiles[0])
		s.Require(err)
		s.Sleep(5 * time.Second)
		s.restartMachines(s.Machines[1:2], func(*simcluster.Machine) {
			target.SSD, target.Store = oldSSD, oldStore
			damageFiles(s.Cluster, target, flipByte, "replication-boots")
		})
		if s.WaitUntilHealthy(); !node.RequiresSetAside(target.Failure) {
			s.Fatalf("the failure of an old SSD is %v", target.Failure)
		}
	})
}

func TestDamagedJournalsBeyondTwoNodesEraseNothing(t *testing.T) {
	for _, damagedCount := range []int{3, 5} {
		runDamageScenario(t, 5, func(s *damageScenario) {
			capacityBytes, damaged := s.sumCapacityBytes(), s.Machines[:damagedCount]
			originals := map[*simcluster.Machine]simcluster.SSDState{}
			s.restartMachines(damaged, func(machine *simcluster.Machine) {
				s.corruptManifest(machine)
				originals[machine] = simcluster.SSDState{SSD: machine.SSD, Store: machine.Store}
			})
			s.Sleep(time.Second)
			if _, err := s.Bootstrap(s.Main, "test"); damagedCount == len(s.Machines) && (err == nil || !strings.Contains(err.Error(), "set-aside")) {
				s.Fatalf("a new cluster on set-aside state gave error %v, expected a refusal", err)
			}
			s.Sleep(5 * time.Minute)
			if size := s.sumCapacityBytes(); size != capacityBytes {
				s.Fatalf("the capacity disks have %d bytes, expected %d", size, capacityBytes)
			}
			// The second inversion repairs the manifest, so every tile must return.
			s.restartMachines(damaged, func(machine *simcluster.Machine) {
				names, _ := machine.SetAside.List()
				if len(names) != 1 || machine.SetAside[names[0]] != originals[machine] {
					s.Fatalf("%s has set aside %v, expected its first state", machine.Address, names)
				}
				machine.WipeSSD()
				machine.SSD, machine.Store = originals[machine].SSD, originals[machine].Store
				s.corruptManifest(machine)
			})
			s.WaitUntilHealthy()
			s.requireUnreadableCount(0)
		})
	}
}

func TestSetAsideStateIsNamedAndDelaysAPurgeUntilRedundancyIsFull(t *testing.T) {
	runDamageScenario(t, 5, func(s *damageScenario) {
		target, stopped := s.Machines[0], s.Machines[4]
		stopped.Kill()
		s.restartMachines(s.Machines[:1], s.corruptManifest)
		s.Sleep(2 * time.Minute)
		if current := s.GetStatus(); len(current.Nodes[0].SetAside) != 1 || !strings.Contains(strings.Join(current.Warnings, "\n"), current.Nodes[0].SetAside[0]) {
			s.Fatalf("the node has set aside %v, and the warnings are %v", current.Nodes[0].SetAside, current.Warnings)
		}
		if result, err := s.client.Purge(background, simcluster.Bucket, "slide/"); err != nil || !slices.Equal(result.PendingNodes, []int{1, 5}) {
			s.Fatalf("the purge has pending nodes %v and error %v, expected nodes 1 and 5", result.PendingNodes, err)
		}
		stopped.Start()
		s.WaitUntilHealthy()
		if result, err := s.client.Purge(background, simcluster.Bucket, "slide/"); err != nil || len(result.PendingNodes) > 0 || len(target.SetAside) > 0 {
			s.Fatalf("the purge has pending nodes %v and error %v, and %d states are set aside", result.PendingNodes, err, len(target.SetAside))
		}
		s.requireUnreadableCount(0)
	})
}

func TestUnreadableJournalIsSetAsideOnlyIfTheClusterServesWithoutIt(t *testing.T) {
	runDamageScenario(t, 5, func(s *damageScenario) {
		copies := map[*simcluster.Machine]*device.MemoryDisk{}
		s.restartMachines(s.Machines[:3], func(machine *simcluster.Machine) {
			copies[machine] = machine.SSD.Clone()
			damageFiles(s.Cluster, machine, makeUnreadable, "journal-")
		})
		s.Sleep(2 * time.Minute)
		for _, machine := range s.Machines {
			if len(machine.SetAside) > 0 {
				s.Fatalf("%s has set aside state that its groups need", machine.Address)
			}
		}
		s.restartMachines(s.Machines[:1], func(machine *simcluster.Machine) { machine.SSD = copies[machine] })
		s.WaitUntilHealthy()
		s.requireUnreadableCount(0)
		if failure := s.Machines[2].Failure; !errors.Is(failure, node.ErrUnreadable) {
			s.Fatalf("the last failure is %v, expected ErrUnreadable", failure)
		}
	})
}

func TestExtentThatBecomesUnreadableIsFoundByTheScrub(t *testing.T) {
	runDamageScenario(t, 5, func(s *damageScenario) {
		index := slices.IndexFunc(s.Machines, func(machine *simcluster.Machine) bool { return len(machine.SSD.FindBytes([]byte("<tile 109>"))) > 0 })
		damageFiles(s.Cluster, s.Machines[index], makeUnreadable, "journal-")
		s.WaitForStatus("a node that has rejoined", time.Minute, func(current *status.Status) bool {
			return errors.Is(s.Machines[index].Failure, node.ErrUnreadable) && current.Health == status.HealthOK
		})
		s.requireUnreadableCount(0)
	})
}

func TestRecordOfANewerReleaseStopsNodesAndErasesNothing(t *testing.T) {
	for _, record := range [][]byte{{1, 99}, {99, 0}, {1, 2, 0x80}} {
		runDamageScenario(t, 5, func(s *damageScenario) {
			s.restartMachines(s.Machines, func(machine *simcluster.Machine) {
				writer := s.World.NewProcess()
				writer.Go(func() {
					config := journal.Config{Scheduler: writer, Disk: machine.SSD.Attach(writer), Capacity: 128 << 20, ExtentSize: 1 << 20}
					opened, err := journal.Open(config, func(journal.Sequence, []byte) error { return nil })
					s.Require(err)
					opened.Append(journal.Record{Log: record})
				})
				s.Sleep(time.Second)
				writer.Kill()
			})
			s.Sleep(time.Minute)
			for _, machine := range s.Machines {
				if machine.IsRunning() || !errors.Is(machine.Failure, device.ErrNewerFormat) || len(machine.SetAside) > 0 {
					s.Fatalf("%s has failure %v and %d set-aside states, expected a stop", machine.Address, machine.Failure, len(machine.SetAside))
				}
			}
		})
	}
}

func TestOneBadByteInEveryChunkOfAStripeCostsOnlyTheTilesThatItHits(t *testing.T) {
	runDamageScenario(t, 5, func(s *damageScenario) {
		// The damaged checkpoints are replaced.
		sumSegmentBytes := func() int64 { return s.sumCapacityBytes() - s.GetStatus().CheckpointBytes }
		s.Sleep(2 * checkpoint.BusyDelay)
		capacityBytes, segmentCount := sumSegmentBytes(), s.GetStatus().SegmentCount
		s.restartMachines(s.Machines, func(machine *simcluster.Machine) {
			disk := machine.CapacityDisks[0]
			file, err := disk.Attach(s.Main).Open(simcluster.CapacityFileName)
			s.Require(err)
			_, headers, err := chunkstore.ListChunks(file)
			s.Require(err)
			for _, header := range headers {
				disk.CorruptBytes(simcluster.CapacityFileName, header.Offset+chunkstore.HeaderSize+100, 1)
			}
			disk.CorruptBytes(simcluster.CapacityFileName, 10, 1) // the label
		})
		s.Sleep(3 * time.Minute)
		if current := s.GetStatus(); current.Health != status.HealthUnavailable || sumSegmentBytes() != capacityBytes {
			s.Fatalf("health is %s with %d capacity bytes, expected unavailable with %d", current.Health, sumSegmentBytes(), capacityBytes)
		}
		const dataChunkCount = 3
		s.requireUnreadableCount(dataChunkCount * segmentCount)
	})
}

// TestCorruptPayloadIsKeptWhileNoIntactCopyExists damages the three data fragments of a payload.
func TestCorruptPayloadIsKeptWhileNoIntactCopyExists(t *testing.T) {
	runDamageScenario(t, 5, func(s *damageScenario) {
		findTile := func(machine *simcluster.Machine, index int) []device.Location {
			return machine.SSD.FindBytes(s.tiles[index].Data[:100])
		}
		for _, machine := range s.Machines {
			for _, found := range slices.Concat(findTile(machine, 100), findTile(machine, 104), findTile(machine, 109)) {
				machine.SSD.CorruptBytes(found.Name, found.Offset, 1)
			}
		}
		s.Sleep(3 * time.Minute)
		for _, index := range []int{101, 105, 108} {
			if !slices.ContainsFunc(s.Machines, func(machine *simcluster.Machine) bool {
				return slices.ContainsFunc(findTile(machine, index), func(found device.Location) bool { return strings.HasPrefix(found.Name, journal.SetAsidePrefix) })
			}) {
				s.Fatalf("no node has set aside the fragment with the intact tile %d", index)
			}
		}
	})
}

func TestRevokedCredentialStaysRevokedWithoutTheControlGroup(t *testing.T) {
	t.Parallel()
	const accessKey = "REVOKEDKEY"
	cases := map[string]func(s *damageScenario, target *simcluster.Machine){
		"crash":    func(*damageScenario, *simcluster.Machine) {},
		"no space": func(*damageScenario, *simcluster.Machine) {},
	}
	for _, damage := range fileDamages {
		for _, name := range []string{"map-base", "map-changes"} {
			cases[damage.name+" of "+name] = func(s *damageScenario, target *simcluster.Machine) { damageFiles(s.Cluster, target, damage, name) }
		}
	}
	for name, change := range cases {
		t.Run(name, func(t *testing.T) {
			runDamageScenario(t, 7, func(s *damageScenario) {
				// The control group is on the first five machines.
				targets := []*simcluster.Machine{s.Machines[4], s.Machines[6]}
				credential := clustermap.Credential{SecretKey: simcluster.SecretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}}
				_, err := s.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: accessKey, Credential: credential})
				s.Require(err)
				// A restart puts the credential into the backup of the map.
				s.Sleep(time.Second)
				s.restartMachines(targets, func(*simcluster.Machine) {})
				s.WaitUntilHealthy()
				for _, target := range targets {
					target.Process.Go(func() { s.Require(target.Node.Host.TruncateLog()) })
					s.Sleep(time.Second)
					if name == "no space" {
						target.SSD.SetCapacity(1)
					}
				}
				// In a rotation, the revocation follows another change within the interval between lazy saves.
				_, err = s.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: "SUCCESSOR", Credential: credential})
				s.Require(err)
				_, err = s.Administer(control.AdminRequest{Action: control.RevokeCredential, AccessKey: accessKey})
				s.Require(err)
				for _, machine := range s.Machines[:3] {
					machine.Kill()
				}
				s.restartMachines(targets, func(target *simcluster.Machine) { target.SSD.SetCapacity(0); change(s, target) })
				for _, isControlUp := range []bool{false, true} {
					s.Sleep(20 * time.Second)
					for _, target := range targets {
						if target.Node == nil && isControlUp {
							s.Fatalf("%s does not serve, after failure %v", target.Address, target.Failure)
						} else if target.Node != nil && target.Node.Agent.GetMap().Credentials[accessKey].SecretKey != "" {
							s.Fatalf("%s serves with the revoked credential", target.Address)
						}
					}
					startIfStopped(s.Machines...)
				}
			})
		})
	}
}

func TestNodeThatMissedARevocationLearnsItWithoutTheControlGroup(t *testing.T) {
	const accessKey = "REVOKEDKEY"
	runDamageScenario(t, 7, func(s *damageScenario) {
		target := s.Machines[6]
		credential := clustermap.Credential{SecretKey: simcluster.SecretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}}
		_, err := s.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: accessKey, Credential: credential})
		s.Require(err)
		s.Sleep(time.Second)
		target.Kill()
		_, err = s.Administer(control.AdminRequest{Action: control.RevokeCredential, AccessKey: accessKey})
		s.Require(err)
		for _, machine := range s.Machines[:3] {
			machine.Kill()
		}
		target.Start()
		for target.Node == nil {
			s.Sleep(time.Millisecond)
		}
		if target.Node.Agent.GetMap().Credentials[accessKey].SecretKey != "" {
			s.Fatalf("%s serves with the revoked credential", target.Address)
		}
	})
}
