package bkv

import (
	"errors"
	"strings"
	"sync"
	"testing"
)

func commitKey(t *testing.T, repository *Repository, key, content string) Hash {
	mustSucceed(repository.Put(t.Context(), key, strings.NewReader(content)))
	return mustReturn(repository.Commit(t.Context(), "put "+key))
}

// runDuringTransfer calls action once, from the first transfer of repository for which isDue returns true.
func runDuringTransfer(repository *Repository, isDue func() bool, action func()) {
	var once sync.Once
	repository.options.Remote.OnProgress = func(int64, int64) {
		if isDue() {
			once.Do(action)
		}
	}
}

// startDivergedClones returns a clone with an unsaved commit, which lacks the newest commit of writer.
func startDivergedClones(t *testing.T) (clone, writer *Repository) {
	remote := startTestRemote(t, 1)
	writer = remote.cloneFrom()
	commitKey(t, writer, "base", "1")
	mustReturn(writer.Push(t.Context(), PushOptions{}))
	clone = remote.cloneFrom()
	commitKey(t, clone, "local", "1")
	commitKey(t, writer, "remote", "1")
	mustReturn(writer.Push(t.Context(), PushOptions{}))
	return clone, writer
}

func TestSwitchDuringFetchMergesIntoNoBranch(t *testing.T) {
	for name, run := range map[string]func(*Repository) error{
		"pull": func(repository *Repository) error {
			_, err := repository.Pull(t.Context(), PullOptions{})
			return err
		},
		"sync": func(repository *Repository) error {
			_, err := repository.Sync(t.Context(), SyncOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			clone, _ := startDivergedClones(t)
			expected := mustReturn(clone.CreateBranch(t.Context(), "release", "main")).Commit
			runDuringTransfer(clone, func() bool { return true }, func() {
				mustReturn(clone.Switch(t.Context(), "release"))
			})
			if err := run(clone); !errors.Is(err, ErrInvalid) {
				t.Errorf("error = %v, expected ErrInvalid", err)
			}
			for _, branch := range mustReturn(clone.ListBranches()) {
				if branch.Commit != expected {
					t.Errorf("branch %s has moved", branch.Name)
				}
			}
		})
	}
}

func TestConflictedSyncKeepsCommitMadeOnItsMerge(t *testing.T) {
	clone, writer := startDivergedClones(t)
	hasMerged := func() bool { return len(mustReturn(clone.ReadCommit(t.Context(), "main")).Parents) == 2 }
	var expected Hash
	runDuringTransfer(clone, hasMerged, func() {
		expected = commitKey(t, clone, "late", "1")
		commitKey(t, writer, "local", "2")
		mustReturn(writer.Push(t.Context(), PushOptions{}))
	})
	_, err := clone.Sync(t.Context(), SyncOptions{})
	if !errors.Is(err, ErrConflict) || !strings.Contains(err.Error(), "of an earlier round") {
		t.Errorf("error = %v, expected a conflict that mentions the earlier merge", err)
	}
	if head := mustReturn(clone.Resolve(t.Context(), "main")); head != expected {
		t.Errorf("main = %s, expected %s", head, expected)
	}
}

func TestNegativeTimeoutsAreRefused(t *testing.T) {
	for _, options := range []RemoteOptions{{LockTimeout: -1}, {RetryTimeout: -1}} {
		if err := InitRemote(t.Context(), []string{t.TempDir()}, options); !errors.Is(err, ErrInvalid) {
			t.Errorf("%+v: error = %v, expected ErrInvalid", options, err)
		}
	}
}
