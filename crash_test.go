package bkv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

// TestPowerLossAtEachFileOperation checks that the current branch, its commit and the staged state
// change together: after a power loss they are as before or as after the interrupted call.
func TestPowerLossAtEachFileOperation(t *testing.T) {
	ctx := t.Context()
	steps := []func(*Repository) error{
		func(r *Repository) error { return r.PutBytes(ctx, "a", []byte("1")) },
		func(r *Repository) error { return getError(r.Commit(ctx, "first")) },
		func(r *Repository) error { return r.PutBytes(ctx, "b", []byte("2")) },
		func(r *Repository) error { return getError(r.SwitchToNewBranch(ctx, "lab", "HEAD")) },
		func(r *Repository) error {
			input := `{"commit":"second"}` + "\n" + `{"key":"a","delete":true}` + "\n" + `{"commit":"third"}` + "\n" + `{"key":"c","value":"3"}`
			return getError(r.ImportJSONLines(ctx, strings.NewReader(input), ImportOptions{}))
		},
		func(r *Repository) error { return getError(r.Switch(ctx, "main")) },
	}
	describeState := func(r *Repository) string {
		status := mustReturn(r.GetStatus(ctx, ""))
		return fmt.Sprint(status.Branch, status.UnsavedCommitCount, status.Staged, readAllValues(t, r, Staged))
	}
	reference := mustInit(t)
	states := []string{describeState(reference)}
	for _, step := range steps {
		mustSucceed(step(reference))
		states = append(states, describeState(reference))
	}
	for limit, doneCount := int64(0), 0; doneCount < len(steps); limit++ {
		disk := vfs.NewMemory()
		repository := mustReturn(Init("/lab", Options{fileSystem: disk}))
		var operationCount atomic.Int64
		disk.SetFaultHook(func(vfs.Operation, string) error {
			if operationCount.Add(1) > limit {
				return errors.New("power loss")
			}
			return nil
		})
		for doneCount = 0; doneCount < len(steps) && steps[doneCount](repository) == nil; doneCount++ {
		}
		recovered := mustReturn(Open("/lab", Options{fileSystem: disk.Crash(rand.New(rand.NewPCG(uint64(limit), 0)))}))
		if actual := describeState(recovered); actual != states[doneCount] && actual != states[min(doneCount+1, len(steps))] {
			t.Fatalf("after %d operations and %d calls, the state is %s, expected %s or the next", limit, doneCount, actual, states[doneCount])
		}
		mustReturn(recovered.Verify(ctx))
		mustSucceed(recovered.Close())
	}
}

func getError[T any](_ T, err error) error { return err }
