package sim

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// addOutdatedCopy copies c, and lets c push again. It returns the copy, and the copy's last slice on s, whose disk the
// caller may then change.
func (w *world) addOutdatedCopy(c *client, s *server) (*client, lengthlog.Slice) {
	w.runUntilIdle()
	copied, slice := w.copyClient(c), s.getDurableRefs()[sharedRef].Slice
	w.pushOwnBranch(c)
	w.runUntilIdle()
	s.replaceDisk(s.disk.copyFiles(), 0)
	return copied, slice
}

// A push that finds other bytes after its clone's last append reads both ends of that append back.
func TestPushToAHealedPackIsSavedOnFormat2(t *testing.T) {
	for name, getOffset := range map[string]func(lengthlog.Slice) int64{
		"marker":    func(slice lengthlog.Slice) int64 { return slice.DataOffset - 1 },
		"last byte": func(slice lengthlog.Slice) int64 { return slice.GetLengths().Data - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				s := w.servers[1]
				copied, slice := w.addOutdatedCopy(lab, s)
				s.disk[getDataPath(slice.Pack)].data[getOffset(slice)] ^= 1
				w.require(w.runHealing([]*client{w.addClone(true)}), "the pair has not healed")
				s.hasLostData = false

				w.requireStatus(w.startPush(copied, 1), bkv.PushSaved)
			})
		})
	}
}

func TestPushDetectsAnotherAppendWithTheSuffixOfItsLastAppend(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		copied, slice := w.addOutdatedCopy(lab, s)
		data := s.disk[getDataPath(slice.Pack)].data
		data[slice.DataOffset-1] ^= 1
		data[slice.DataOffset+slice.DataLength/2] ^= 1

		w.requireStatus(w.startPush(copied, 1), bkv.PushPartial)
	})
}

// A backup can copy the locks later than the length record. No other file shows this restore.
func TestHealingDetectsARestoreByAnUnexpiredLock(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		healer := w.addClone(false)
		w.runUntilIdle()
		backup := s.disk.copyFiles()
		reconnect := w.refuseConnections(lab, w.servers[0])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		w.abandonPush(lab)
		reconnect()
		for path, file := range s.disk.copyFiles() {
			if strings.HasPrefix(path, "locks") {
				backup[path] = file
			}
		}
		s.replaceDisk(backup, 0)

		w.requireCorruption(w.startCommand(healer, "verify", verifyRemote))
		w.require(w.runHealing([]*client{healer}), "the pair has not healed")
	})
}
