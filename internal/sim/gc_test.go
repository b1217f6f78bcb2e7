package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
)

const firstGCSeed = 9_700_000_000_000

var gcCoverage = []string{"gc: value evicted", "gc: unreachable object freed", "gc: refused", "gc: beside another command", "gc: killed"}

func TestGCSchedules(t *testing.T) { runSchedules(t, firstGCSeed, firstGCSeed+200) }

// In this schedule a leader collects after its merge has reached the server, which then loses it.
func TestGCKeepsTheMergeOfALeader(t *testing.T) { runSchedules(t, firstGCSeed+332, firstGCSeed+333) }

func TestChecksCatchEachMutationOfGC(t *testing.T) {
	runMutations(t, map[uint64][]mutation{firstGCSeed: {
		{"gc: evict without a read-back", "^gc: .* has freed", "gc.go", "func listUnreadable", "return nil, nil"},
		{"gc: take unsaved commits for garbage", "^(gc|I6): ", "internal/gc/mark.go", "func markUnsaved", "if isEvicting { return nil }"},
		{"gc: delete a pack before its records are durable elsewhere", "missing or truncated pack", "internal/store/compact.go",
			"if err := s.commit(transaction{retired:", "_ = s.Files.fsys.Remove(s.Files.getNumberedPath(packDirectory, number)); return s.commit(transaction{retired: []packLength{{number, retiredLength}}})"},
	}})
}

// runGCSchedule is runSchedule with collections in the clones, between and beside their other commands.
func runGCSchedule(w *world) {
	adjustWorkload := w.adjustWorkload
	w.adjustWorkload = func(load *workload) {
		adjustWorkload(load)
		load.remainingCount += 6
		startOtherCommand := load.startExtraCommand
		load.startExtraCommand = func(c *client) *process {
			if c.isCloned && w.drawBool(0.3) {
				return w.startLocalGC(c)
			} else if c.isCloned && w.drawBool(0.2) {
				w.countEvent("gc: beside another command")
				load.activeCount++
				w.startLocalGC(c).onExit = func() { load.activeCount-- }
			}
			return startOtherCommand(c)
		}
	}
	runSchedule(w)
}

// startLocalGC starts a gc in c, and checks that each server has what that frees of the local branches.
func (w *world) startLocalGC(c *client) *process {
	var options bkv.GCOptions
	if !w.hasOnlyFullClones { // in such a run every server loses data
		options.MaxSize, c.isLazy, c.fetched = drawElement[int64](w, 1, 1, 30_000), true, nil
	}
	// The objects that vanish during this command may be those that an earlier gc has verified.
	firstNumber := w.processCount + 1
	if index := slices.IndexFunc(w.processes, func(p *process) bool { return p.client == c && p.command == "gc" }); index >= 0 {
		firstNumber = w.processes[index].number
	}
	p := w.startCommand(c, "gc", func(p *process, r *bkv.Repository) error {
		local := remotetest.GetStore(r).Local
		used := listUsedObjects(p.ctx, local)
		result, err := r.CollectGarbage(p.ctx, options)
		freed, listErr := objectwalk.ListAbsent(local, used)
		p.addCheck(func() {
			w.checkFreedObjects(p, firstNumber, freed)
			for event, hasOccurred := range map[string]bool{
				"gc: value evicted": result.EvictedCount > 0, "gc: unreachable object freed": result.UnreachableCount > 0, "gc: refused": err != nil,
			} {
				if hasOccurred {
					w.countEvent(event)
				}
			}
		})
		return errors.Join(err, listErr)
	})
	if w.drawBool(0.3) {
		w.countEvent("gc: killed")
		killAtFileOperation(p, 1+w.random.IntN(60))
	}
	return p
}

// listUsedObjects returns the stored objects of the heads of the local branches.
func listUsedObjects(ctx context.Context, local *store.Store) (used []object.Hash) {
	refs, _ := local.ListRefs("heads/") // the gc reports an error of the store
	for _, ref := range refs {
		if commit, err := object.ReadCommit(ctx, local, ref.Hash); err == nil {
			hashes, _ := objectwalk.ListReadableObjects(ctx, local, commit.Tree, tree.EmptyRoot)
			for _, hash := range append(hashes, ref.Hash) {
				if isStored, _ := local.Has(hash); isStored {
					used = append(used, hash)
				}
			}
		}
	}
	return used
}

// checkFreedObjects requires that each server durably has each of freed, unless it has lost data since the start of the process
// firstNumber, which is the first gc of that clone to overlap p.
func (w *world) checkFreedObjects(p *process, firstNumber int, freed []object.Hash) {
	for _, s := range w.servers {
		if len(freed) == 0 || s.lastProcessBeforeLoss >= firstNumber {
			continue
		}
		stored := s.auditor.getDurable().getStoredObjects()
		for _, hash := range freed {
			w.require(stored.Bit(w.history.getIndex(hash)) == 1 || s.hasHadBitRot && s.auditor.getDurable().hasRecord(hash), "gc: %s has freed %.8s, which %s lacks", p.name, hash, s.url)
		}
	}
}

// hasRecord reports whether a reached slice has an intact record of hash, whatever has happened to its other bytes.
func (v storeView) hasRecord(hash object.Hash) bool {
	return slices.ContainsFunc(v.listReachedSlices(), func(address slice.Address) bool {
		sent := v.world.getSlice(address)
		return slices.ContainsFunc(sent.entries, func(entry pack.Entry) bool {
			record := sent.records[entry.Offset:][:entry.Length]
			return entry.Hash == hash && (bytes.Contains(v.readFile(getDataFileName(address)), record) || bytes.Contains(v.readFile(getSideFileName(address)), record))
		})
	})
}
