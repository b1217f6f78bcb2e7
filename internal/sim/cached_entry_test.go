package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// The end of the clone's last append stays intact. The recovery check then requires that the head is restored.
func TestUpToDateCommandDetectsBitRotInItsEntry(t *testing.T) {
	for name, command := range map[string]func(*process, *bkv.Repository) error{
		"push": func(p *process, r *bkv.Repository) error {
			_, err := r.Push(p.ctx, bkv.PushOptions{})
			return err
		},
		"sync": func(p *process, r *bkv.Repository) error {
			_, err := r.Sync(p.ctx, bkv.SyncOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				w.killsBackgroundSteps = true
				s := w.servers[0]
				w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
				w.runUntilIdle()
				head, entries := w.getLastCommit(), s.getStoreView().listEntries(sharedRef)
				s.replaceDisk(s.disk, 0)
				s.hasHadBitRot, s.hasHadCorruptRecord, w.admitsEachRestore = true, true, false
				// The zeros cover the anchor of the entry's base.
				clear(s.disk.getData(s.auditor.getHeadPath(sharedRef))[entries[0].start+2*windowSize : entries[1].start])
				if p := w.waitForExit(w.startCommand(lab, name, command)); p.err == nil && !s.holdsHead(head) {
					t.Errorf("the %s has succeeded, and server0 has no accepted entry of its head", name)
				}
			})
		})
	}
}
