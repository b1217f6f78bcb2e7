package sim

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

// partDamages change the upload at address on s, which has several parts of equal length, and keep the size of each file.
var partDamages = map[string]func(s *server, address slice.Address){
	"other blobs":   func(s *server, address slice.Address) { s.forgeObjects(address, object.KindBlob) },
	"other nodes":   func(s *server, address slice.Address) { s.forgeObjects(address, object.KindNode) },
	"other commits": func(s *server, address slice.Address) { s.forgeObjects(address, object.KindCommit) },
	"another part in its range": func(s *server, address slice.Address) {
		source, target := s.world.findEqualParts(address)
		copy(s.getSliceBytes(target), s.getSliceBytes(source))
	},
	"the table of another part": func(s *server, address slice.Address) {
		source, target := s.world.findEqualParts(address)
		for _, table := range s.listTableCopies(target) {
			copy(table, s.listTableCopies(source)[0])
		}
	},
	"no tables": func(s *server, address slice.Address) {
		for _, part := range s.world.listParts(address) {
			s.zeroTables(part)
		}
	},
}

// forgeObjects gives each object of kind in an upload other content of equal length, and tables that match it.
func (s *server) forgeObjects(address slice.Address, kind object.Kind) {
	w, forgedCount := s.world, 0
	for _, part := range append(w.listParts(address), address) {
		entries, tables := slices.Clone(w.getSlice(part).entries), s.listTableCopies(part)
		for index, entry := range entries {
			record := s.getSliceBytes(part)[part.GetRecordsOffset()+entry.Offset:][:entry.Length]
			if pack.GetRecordKind(record) != kind {
				continue
			}
			var body []byte
			for len(pack.AppendRecord(nil, object.KindBlob, body)) < len(record) {
				body = append(body, byte(w.random.Uint32()))
			}
			copy(record, pack.AppendRecord(nil, object.KindBlob, body))
			entries[index].Hash, forgedCount = object.ComputeHash(object.KindBlob, body), forgedCount+1
		}
		for _, table := range tables {
			copy(table, pack.EncodeTable(entries))
		}
	}
	w.require(forgedCount > 0, "%s has no object of kind %v", address, kind)
}

func (s *server) zeroTables(address slice.Address) {
	for _, table := range s.listTableCopies(address) {
		clear(table)
	}
}

// findEqualParts returns two parts of the upload at address whose lengths are equal.
func (w *world) findEqualParts(address slice.Address) (first, second slice.Address) {
	parts := w.listParts(address)
	for index, second := range parts {
		if other := slices.IndexFunc(parts[:index], func(first slice.Address) bool { return first.Length == second.Length }); other >= 0 {
			return parts[other], second
		}
	}
	w.failf("no two parts of %s have equal lengths", address)
	return first, second
}

func TestRepairRestoresPartsWithForeignContent(t *testing.T) {
	for name, damage := range partDamages {
		t.Run(name, func(t *testing.T) {
			for serverCount := 1; serverCount <= 2; serverCount++ {
				runDirected(t, serverCount, func(w *world, lab *client) {
					s := w.servers[0]
					w.requireStatus(w.startPushOfParts(lab, 30), bkv.PushSaved)
					w.runUntilIdle()
					s.recordLoss()
					damage(s, s.getHeadAddress(sharedRef))
					w.requireCorruption(w.startCommand(lab, "verify", verifyRemote))
					w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
					w.checkRepairedServer(s)
				})
			}
		})
	}
}

// No client knows of the damage, so the recovery must find it by scrubs.
func TestHealingRestoresPartsWithForeignContent(t *testing.T) {
	for name, damage := range partDamages {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				w.requireStatus(w.startPushOfParts(lab, 30), bkv.PushSaved)
				w.runUntilIdle()
				w.servers[0].recordLoss()
				damage(w.servers[0], w.servers[0].getHeadAddress(sharedRef))
				w.require(w.runHealing([]*client{w.addClone(true)}), "the pair has not healed")
				w.checkRepairedServer(w.servers[0])
			})
		})
	}
}

// The auditor of the second server checks that it gets no head without its closure (I5).
func TestReplicationCopiesNoDamagedUpload(t *testing.T) {
	for name, damage := range partDamages {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				s, operator := w.servers[0], w.addClone(false)
				reconnect := w.refuseConnections(lab, w.servers[1])
				w.requireStatus(w.startPushOfParts(lab, 30), bkv.PushPartial)
				w.runUntilIdle()
				reconnect()
				s.recordLoss()
				damage(s, s.getHeadAddress(sharedRef))
				p := w.waitForExit(w.startCommand(operator, "repair --quick", repairRemote(true)))
				w.require(p.err != nil, "the repair has succeeded without the objects of the partial push")
				w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
			})
		})
	}
}

func TestRepairCopiesNoSliceWhoseTableAndRecordsAreBothDamaged(t *testing.T) {
	for _, damage := range []func(records []byte){
		func(records []byte) { clear(records[60:]) },
		func(records []byte) { records[len(records)-3] ^= 1 }, // every record still decodes
	} {
		runDirected(t, 2, func(w *world, lab *client) {
			s, repairer := w.servers[0], w.addClone(false)
			reconnect := w.refuseConnections(lab, w.servers[1])
			w.requireStatus(w.startPush(lab, 3), bkv.PushPartial)
			w.runUntilIdle()
			reconnect()
			address := s.getHeadAddress(sharedRef)
			s.recordLoss()
			s.zeroTables(address)
			damage(s.getSliceBytes(address)[address.GetRecordsOffset():][:w.getSlice(address).header.GetRecordsLength()])
			w.requireCorruption(w.startCommand(repairer, "repair", repairRemote(false)))
		})
	}
}

func TestNoClientLinksToASliceThatRepairCouldNotReplace(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		w.runUntilIdle()
		s.recordLoss()
		s.zeroTables(s.getHeadAddress(sharedRef))
		delete(s.disk, formatPath)
		w.runCommand(lab, "quick repair", repairRemote(true))
		w.runCommand(lab, "fetch", fetchEverything)
		w.runCommand(w.addClone(false), "repair", repairRemote(false))
		w.pushOwnBranch(lab)
		s.hasLostData = false
		w.checkRepairedServer(s)
	})
}

// corruptRecordBehindParts makes a push in parts and two small ones, and zeroes the first small one in the record of the
// first server. It returns one of the parts.
func (w *world) corruptRecordBehindParts(lab *client) slice.Address {
	s := w.servers[0]
	w.requireSuccess(w.startPushOfParts(lab, 8))
	w.runUntilIdle()
	w.killsBackgroundSteps = true
	start, end := w.pushOwnBranchWithRange(lab, s)
	w.pushOwnBranchWithRange(lab, s)
	s.recordLoss()
	clear(s.getRecordBytes(backend.BranchPrefix + lab.branch)[start:end])
	return w.listParts(s.getHeadAddress(sharedRef))[2]
}

// The scrub may have passed the part, so that it gets no replacement.
func TestRepairEndsIfATableIsCorruptedBehindTheScrub(t *testing.T) {
	forEachRequest(t, 2, matchRequest(operationReplace, "buckets/scrub"), func(w *world, lab *client, hold func(*process) *request) {
		part := w.corruptRecordBehindParts(lab)
		p := w.startCommand(lab, "repair", repairRemote(false))
		if held := hold(p); held != nil {
			w.servers[0].recordLoss()
			w.servers[0].zeroTables(part)
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
	})
}

func TestRepairOfACorruptRecordEndsDespiteAPartWithoutATable(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.servers[0].zeroTables(w.corruptRecordBehindParts(lab))
		w.runCommand(w.addClient(), "clone, repair twice, verify", repairRemote(false), repairRemote(false), verifyRemote)
	})
}

// A repair that took the part for intact would write the slice of the head again without end.
func TestRepairDoesNotReuseAPartWithACorruptCommit(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		w.sizes.Part = 300
		for range 12 {
			w.runCommand(lab, "commit", w.commitKeys(1))
		}
		w.runCommand(lab, "push", pushBranch)
		w.runUntilIdle()
		head := s.getHeadAddress(sharedRef)
		parts := slices.DeleteFunc(w.listParts(head), func(part slice.Address) bool { return part.CommitLength == 0 })
		w.require(len(parts) > 0, "no part has commits")
		s.recordLoss()
		s.getSliceBytes(parts[0])[parts[0].GetRecordsOffset()+parts[0].CommitLength/2] ^= 1
		s.getSliceBytes(head)[slice.MarkerSize] ^= 1
		w.runCommand(lab, "repair", repairRemote(false))
		w.require(s.getStoreView().hasSlice(parts[0]) && s.getStoreView().hasSlice(head), "the repair has left a slice without an intact copy")
	})
}

func TestHealingRestoresMissingDirectories(t *testing.T) {
	result := runWorld(t, *directedSeedFlag, nil, func(w *world) {
		w.createRemote(2)
		s := w.servers[0]
		s.recordLoss()
		for _, name := range []string{"packs", "locks", "buckets", "heads", "tags", "offers"} { // some backup programs omit empty directories
			w.require(s.disk[s.getStorePath(name)] != nil && len(s.getStoreView().listFiles(name)) == 0, "%s is no empty directory", name)
			delete(s.disk, s.getStorePath(name))
		}
		w.checkRecovery()
	})
	if result.Violation != "" {
		t.Fatal(result.Violation)
	}
}

// A step dies between the rename of an intact copy and the fsync of its directory. The server stays in service.
func TestScrubSyncsTheCopyOfAKilledStep(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, address := w.servers[1], w.servers[1].getHeadAddress(sharedRef)
		s.replaceDisk(s.disk, 0)
		s.getStoreView().readFile(getDataFileName(address))[address.GetEnd()-slice.TrailerSize-1] ^= 0xff
		p := w.startCommand(lab, "maintain", runCompleteUpkeep)
		held := w.holdRequest(p, matchRequest(operationReplace, getSideFileName(address)))
		w.killProcess(p)
		w.deliverRequest(held, delivery{isUnsynced: true})
		w.expireLocks()
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		w.require(s.auditor.getDurable().hasSlice(address), "the scrub has left server1 without a durable copy of %s", address)
	})
}
