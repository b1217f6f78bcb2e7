package sim

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// A copy whose commit is corrupt is not in the slice index, so a repair could make it again without end.
func TestRepairDoesNotReuseAPartWithACorruptCommitOnFormat2(t *testing.T) {
	runDirectedOnEachFormat(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		w.sizes.Part = 300
		for range 12 {
			w.runCommand(lab, "commit", w.commitKeys(1))
		}
		w.runCommand(lab, "push", pushBranch)
		w.runUntilIdle()
		s.replaceDisk(s.disk, 0)
		// A header begins with the length of the slice's commits.
		getHeader := func(slice lengthlog.Slice) []byte {
			return s.disk.getData(getIndexPath(slice.Pack))[slice.IndexOffset:]
		}
		parts := s.listDependencies(sharedRef)
		corrupt := parts[len(parts)-1]
		w.require(getHeader(corrupt)[0] > 0, "the last part has no commits")
		s.disk.getData(getDataPath(corrupt.Pack))[corrupt.DataOffset+corrupt.DataLength-70] ^= 1 // before the compared suffix
		getHeader(s.getDurableRefs()[sharedRef].Slice)[0] ^= 1
		w.runCommand(lab, "repair", repairRemote(false))
		w.require(!slices.Contains(s.listDependencies(sharedRef), corrupt), "the copy of the head's slice depends on the corrupt part")
	})
}

// The bit rot is in a part that no head needs, so the server stays in service. The push sends those objects again.
func TestResumedPushDoesNotFlagAServerForACorruptUnreferencedPartOnFormat2(t *testing.T) {
	runDirectedOnEachFormat(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		w.sizes.Part = 300
		p := w.startCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(30)), pushBranch)
		w.runUntil("a committed part", func() bool { return len(p.listCommittedSlices(s)) > 12 })
		w.killProcess(p)
		w.runUntilIdle()
		for _, part := range p.listCommittedSlices(s) {
			clear(s.disk.getData(getDataPath(part.Pack))[part.DataOffset:][:part.DataLength])
		}
		s.replaceDisk(s.disk, 0)
		w.requireCorruption(w.startCommand(lab, "verify", verifyRemote), ".data is corrupt")
		s.hasLostData = false
		w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushSaved)
		w.runCommand(lab, "verify", verifyRemote)
		// If the kill has torn an append to a corrupt pack, a rollback keeps those bytes until a scrub has seen the corruption.
		w.runCommand(lab, "maintenance step", runUpkeepStep)
	})
}
