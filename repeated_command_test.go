package bkv

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

// TestCommandRepeatedAfterKillIsDurable kills a command at each of its file operations, repeats it, and cuts the power.
func TestCommandRepeatedAfterKillIsDurable(t *testing.T) {
	ctx := t.Context()
	initial := vfs.NewMemory()
	repository := mustReturn(Init("/lab", Options{fileSystem: initial}))
	commitKey(t, repository, "a", "1")
	mustReturn(repository.SwitchToNewBranch(ctx, "other", "HEAD"))
	commitKey(t, repository, "a", "2")
	mustReturn(repository.Switch(ctx, "main"))
	mustSucceed(repository.PutBytes(ctx, "b", []byte("1")))
	mustSucceed(repository.Close())
	describeState := func(r *Repository) string {
		return fmt.Sprint(mustReturn(r.core.ReadHeadRef()).Branch, readAllValues(t, r, Staged))
	}
	for name, runCommand := range map[string]func(*Repository) error{
		"put":    func(r *Repository) error { return r.PutBytes(ctx, "a", []byte("3")) },
		"reset":  func(r *Repository) error { return r.Reset(ctx) },
		"switch": func(r *Repository) error { return getError(r.Switch(ctx, "other")) },
		"merge":  func(r *Repository) error { return getError(r.Merge(ctx, []string{"other"}, MergeOptions{})) },
	} {
		for limit, isKilled := int64(0), true; isKilled; limit++ {
			disk := initial.Clone()
			process := disk.NewProcess()
			killed := mustReturn(Open("/lab", Options{fileSystem: process}))
			var operationCount atomic.Int64
			process.SetFaultHook(func(vfs.Operation, string) error {
				if operationCount.Add(1) > limit {
					return fmt.Errorf("killed after %d operations", limit)
				}
				return nil
			})
			isKilled = runCommand(killed) != nil
			_ = killed.Close() // the hook fails it
			process.Kill()
			repeated := mustReturn(Open("/lab", Options{fileSystem: disk.NewProcess()}))
			mustSucceed(runCommand(repeated))
			expected := describeState(repeated)
			recovered := mustReturn(Open("/lab", Options{fileSystem: disk.Crash(nil)}))
			if actual := describeState(recovered); actual != expected {
				t.Fatalf("%s, killed after %d operations and repeated, leaves %s; expected %s", name, limit, actual, expected)
			}
			mustSucceed(recovered.Close())
			_ = repeated.Close() // its disk has crashed
		}
	}
}
