package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// A server can be healed while it stays in service, and the changed bytes then stay in their pack. Only the pack's
// writer and its lock show the change. A push that finds it takes the server out of service.

// recordLateDetection resumes the loss of a healed server if r sets its stale flag, and a pack to which the sender has
// appended, or which has a lock, has really lost committed bytes in the current epoch.
func (w *world) recordLateDetection(r *request) {
	s := r.server
	if s.hasLostData || len(s.lostDisks) == 0 || !isStaleFlagAppend(r) {
		return
	}
	locks := s.disk.listDirectory(locksPath)
	for _, upload := range s.uploads {
		id, _ := parsePackPath(upload.path)
		hasLock := slices.ContainsFunc(locks, func(lock transport.FileInfo) bool { return strings.HasPrefix(lock.Name, id.String()) })
		if (upload.process == r.process || hasLock) && s.hasChangedPack(id) {
			w.countEvent("fault: loss detected after the healing")
			s.hasLostData = true
			return
		}
	}
}

func isStaleFlagAppend(r *request) bool {
	isFlag := func(record lengthlog.Record) bool { return record.Kind == lengthlog.KindStale }
	return r.operation == operationAppend && r.path == lengthsPath && slices.ContainsFunc(newLogState().extendTo(r.data), isFlag)
}

// hasChangedPack reports whether a loss in the current epoch has changed committed bytes of the pack id.
func (s *server) hasChangedPack(id lengthlog.ID) bool {
	epoch := newLogState().applyPrefix(s.disk.getData(lengthsPath)).replay.GetSummary().Position.Epoch
	for _, lost := range s.lostDisks {
		committed := newLogState().applyPrefix(lost.disk.getData(lengthsPath)).tables.Packs[id]
		for _, name := range []string{getDataPath(id), getIndexPath(id)} {
			original := lost.disk.getData(name)
			original = original[:min(int64(len(original)), getCommittedLength(committed, name))]
			if committed.Epoch == epoch && !bytes.HasPrefix(s.disk.getData(name), original) {
				return true
			}
		}
	}
	return false
}

func TestPairHealsAfterAPushTakesOldBitRotForARestore(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		w.runUntilIdle()
		copied := w.copyClient(lab)
		path := getDataPath(s.getDurableRefs()[sharedRef].Slice.Pack)
		w.pushOwnBranch(lab)
		s.lostDisks = []lostDisk{{disk: s.disk}}
		s.replaceDisk(s.disk.copyFiles(), 0)
		s.disk[path].data[0] ^= 1 // the marker of the first append, which no scrub covers
		w.runCommand(lab, "verify", verifyRemote)
		s.hasLostData = false

		w.requireStatus(w.startPush(copied, 1), bkv.PushPartial)
		w.require(s.hasLostData, "the push has not sampled the corrupt marker")
	})
}
