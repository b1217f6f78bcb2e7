package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/vfs"
)

// A commit is killed before the fsync of the manifest, so the next process reads a head that is not durable.
func TestPushedCommitSurvivesAPowerLossOfItsClone(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		for range 16 { // a power loss keeps a random part of the unsynced writes
			committer := w.startCommand(lab, "commit", func(p *process, r *bkv.Repository) error {
				if err := r.PutBytes(p.ctx, p.name, []byte("value")); err != nil {
					return err
				}
				p.fileSystem.SetFaultHook(func(operation vfs.Operation, path string) error {
					if operation == vfs.OperationSync && strings.Contains(path, "manifest") {
						p.isKilled.Store(true)
					}
					if p.isKilled.Load() {
						return errProcessKilled
					}
					return nil
				})
				_, err := r.Commit(p.ctx, "unsynced")
				return err
			})
			w.require(w.waitForExit(committer).isKilled.Load(), "the commit has not synced the manifest")

			var pushed bkv.Hash
			pusher := w.startCommand(lab, "push", func(p *process, r *bkv.Repository) (err error) {
				pushed, err = r.Resolve(p.ctx, "HEAD")
				return err
			}, pushBranch)
			w.holdRequest(pusher, matchRequest(operationAppend, ".data"))
			w.loseClientPower(lab)
			w.runCommand(lab, "resolve", func(p *process, r *bkv.Repository) error {
				head, err := r.Resolve(p.ctx, "HEAD")
				if err == nil && head != pushed {
					return fmt.Errorf("HEAD is %s, expected the pushed commit %s", head, pushed)
				}
				return err
			})
		}
	})
}
