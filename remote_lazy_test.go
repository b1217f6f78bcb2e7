package bkv

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/value"
)

// startLazySource returns a remote with its source: a main branch, with a long history if
// isDeferred, and a branch "lab" that has diverged from it.
func startLazySource(t *testing.T, isDeferred bool) (m *meteredRemote, source *Repository, first Hash) {
	t.Helper()
	m = startMeteredRemote(t)
	source = m.openClone(t, false)
	first = commitKeys(t, source, "base", 0, 3000)
	commitRandomValues(t, source, "large", 1, 3*value.MaxBlobSize)
	if isDeferred {
		pushLongHistory(t, source)
	}
	pushCommits(t, source, "shared", 10, 5)
	mustReturn(source.SwitchToNewBranch(t.Context(), "lab", "main"))
	pushCommits(t, source, "lab", 5, 20)
	mustReturn(source.Switch(t.Context(), "main"))
	pushCommits(t, source, "main", 2, 20)
	return m, source, first
}

func runWithBothHistories(t *testing.T, run func(t *testing.T, isDeferred bool)) {
	for _, isDeferred := range []bool{false, true} {
		t.Run(fmt.Sprint("deferred=", isDeferred), func(t *testing.T) { run(t, isDeferred) })
	}
}

func TestLazyCloneGivesTheAnswersOfAFullOne(t *testing.T) {
	runWithBothHistories(t, func(t *testing.T, isDeferred bool) {
		m, source, first := startLazySource(t, isDeferred)
		ctx := t.Context()
		for name, query := range map[string]func(*Repository) any{
			"get":        func(r *Repository) any { return mustReturn(r.Get(ctx, "main", "base/01234")) },
			"get large":  func(r *Repository) any { return mustReturn(r.Get(ctx, "main", "large/0")) },
			"get absent": func(r *Repository) any { _, err := r.Get(ctx, "main", "base/x"); return errors.Is(err, ErrNotFound) },
			"ls":         func(r *Repository) any { return collectItems(mustReturn(r.OpenSnapshot(ctx, "main")).List(ctx, "")) },
			"diff":       func(r *Repository) any { return collectItems(r.Diff(ctx, "main", "origin/lab", "")) },
			"log":        func(r *Repository) any { return collectItems(r.Log(ctx, "main", "origin/lab")) },
			"log of key": func(r *Repository) any { return collectItems(r.LogKey(ctx, "base/00007", "main")) },
			"log of hash": func(r *Repository) any {
				return collectItems(r.Log(ctx, mustReturn(source.Resolve(ctx, "main~11")).String()))
			},
			"export":      func(r *Repository) any { return exportValues(t, r, "origin/lab", "") },
			"merge base":  func(r *Repository) any { return mustReturn(r.FindMergeBases(ctx, "main", "origin/lab")) },
			"main~2":      func(r *Repository) any { return mustReturn(r.Resolve(ctx, "main~2")) },
			"main~13":     func(r *Repository) any { return mustReturn(r.Resolve(ctx, "main~13")) },
			"main~999":    func(r *Repository) any { _, err := r.Resolve(ctx, "main~999"); return errors.Is(err, ErrNotFound) },
			"full hash":   func(r *Repository) any { return exportValues(t, r, first.String(), "base/001") },
			"hash prefix": func(r *Repository) any { return mustReturn(r.Resolve(ctx, first.String()[:10])) },
			"absent hash": func(r *Repository) any {
				_, err := r.Resolve(ctx, Hash{1}.String())
				return errors.Is(err, ErrNotFound)
			},
			"status": func(r *Repository) any {
				s := mustReturn(r.GetStatus(ctx, ""))
				return []any{s.Commit, s.IsSaved, s.UnsavedCommitCount}
			},
			"verify": func(r *Repository) any { return mustReturn(r.Verify(ctx)).Problems },
		} {
			lazyClone := m.clone(t, true)
			if isIndexed := lazyClone.graph.Contains(mustReturn(lazyClone.Resolve(ctx, "main"))); isIndexed == isDeferred {
				t.Fatalf("the clone has the whole history: %v", isIndexed)
			}
			if actual, expected := query(lazyClone), query(source); !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s = %.300s, expected %.300s", name, fmt.Sprint(actual), fmt.Sprint(expected))
			}
			mustReturn(lazyClone.Verify(ctx))
			mustSucceed(lazyClone.Close())
		}
	})
}

// expectSmallPush pushes the current branch, and checks that it sends none of the remote's own history.
func expectSmallPush(t *testing.T, repository *Repository) {
	t.Helper()
	if result := mustReturn(repository.Push(t.Context(), PushOptions{})); result.Status != PushSaved || result.ObjectCount > 100 {
		t.Fatalf("push = %+v, expected it saved with at most 100 objects", result)
	}
}

func TestLazyCloneCommitsMergesAndPushes(t *testing.T) {
	runWithBothHistories(t, func(t *testing.T, isDeferred bool) {
		m, source, _ := startLazySource(t, isDeferred)
		lazyClone, ctx := m.openClone(t, true), t.Context()
		commitKeys(t, lazyClone, "analysis", 0, 2)
		if status := mustReturn(lazyClone.GetStatus(ctx, "")); status.IsSaved || status.UnsavedCommitCount != 1 {
			t.Errorf("status = %+v, expected 1 unsaved commit", status)
		}
		pushCommits(t, source, "later", 3, 2)
		if _, err := lazyClone.Push(ctx, PushOptions{}); !errors.Is(err, ErrRefused) {
			t.Fatalf("push = %v, expected a refusal", err)
		}
		mustReturn(lazyClone.Pull(ctx, PullOptions{}))
		expectSmallPush(t, lazyClone)
		if isIndexed := lazyClone.graph.Contains(mustReturn(lazyClone.Resolve(ctx, "main"))); isIndexed == isDeferred {
			t.Errorf("after a pull and a push, the clone has the whole history: %v", isIndexed)
		}
		merged := mustReturn(lazyClone.Merge(ctx, []string{"origin/lab"}, MergeOptions{}))
		expectSmallPush(t, lazyClone)

		full := m.openClone(t, false)
		mustReturn(full.Verify(ctx))
		mustReturn(full.SwitchToNewBranch(ctx, "expected", "origin/lab"))
		parents := mustReturn(full.ReadCommit(ctx, "main")).Parents
		if again := mustReturn(full.Merge(ctx, []string{parents[0].String(), parents[1].String()}, MergeOptions{})); again.Commit != merged.Commit {
			t.Errorf("a full clone merges to %s, and the lazy one to %s", again.Commit, merged.Commit)
		}
		for _, key := range []string{"analysis/00001", "later/00005", "lab/00099", "base/02999"} {
			expectValue(t, full, "main", key, getTestValue(key))
		}
		for _, entry := range collectItems(mustReturn(full.OpenSnapshot(ctx, "main")).List(ctx, "")) {
			if mustReturn(lazyClone.store.Has(entry.Hash)) && !strings.HasPrefix(entry.Key, "analysis/") {
				t.Fatalf("the lazy clone has downloaded the value of %q", entry.Key)
			}
		}
	})
}

func TestPushFromAnOldCommitSendsNoDeferredHistory(t *testing.T) {
	m, source, first := startLazySource(t, true)
	for index, start := range []Hash{first, mustReturn(source.Resolve(t.Context(), "main~30"))} {
		lazyClone, branch := m.openClone(t, true), fmt.Sprint("fix-", index)
		mustReturn(lazyClone.SwitchToNewBranch(t.Context(), branch, start.String()))
		commitKeys(t, lazyClone, branch, 0, 1)
		expectSmallPush(t, lazyClone)
		mustReturn(m.openClone(t, false, branch).Verify(t.Context()))
	}
}

func TestOfflineLazyCloneHasItsPrefixesAndReportsTheRestAsUnreachable(t *testing.T) {
	runWithBothHistories(t, func(t *testing.T, isDeferred bool) {
		m, source, first := startLazySource(t, isDeferred)
		lazyClone, ctx := m.openClone(t, true, "main"), t.Context()
		mustReturn(lazyClone.Fetch(ctx, FetchOptions{Prefixes: []string{"base/01", "large/"}}))
		m.runOffline(lazyClone, func(offline *Repository) {
			for _, prefix := range []string{"base/01", "large/"} {
				if exportValues(t, offline, "main", prefix) != exportValues(t, source, "main", prefix) {
					t.Errorf("the offline export of %q differs from the source's", prefix)
				}
			}
			if _, err := offline.Get(ctx, "main", "base/01x"); !errors.Is(err, ErrNotFound) {
				t.Errorf("get of an absent key under a fetched prefix = %v", err)
			}
			commitKeys(t, offline, "base/01500", 0, 1)
			mustReturn(offline.GetStatus(ctx, ""))
			mustReturn(offline.Verify(ctx))

			failing := map[string]func() error{
				"get":  func() error { _, err := offline.Get(ctx, "main", "base/02500"); return err },
				"ls":   func() error { return findError(mustReturn(offline.OpenSnapshot(ctx, "main")).List(ctx, "")) },
				"diff": func() error { return findError(offline.Diff(ctx, first.String(), "main", "")) },
			}
			if isDeferred {
				failing["log"] = func() error { return findError(offline.Log(ctx, "main")) }
				for _, revision := range []string{"main~40", first.String(), first.String()[:10]} {
					failing[revision] = func() error { _, err := offline.Resolve(ctx, revision); return err }
				}
			}
			for name, run := range failing {
				if err := run(); !errors.Is(err, ErrUnreachable) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "lazy clone") {
					t.Errorf("offline %s = %v; expected only ErrUnreachable, explained", name, err)
				}
			}
		})
		expectSmallPush(t, lazyClone)
	})
}

func findError[T any](sequence func(func(T, error) bool)) error {
	for _, err := range sequence {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestLazyCloneDownloadsEachObjectOnce(t *testing.T) {
	m, _, _ := startLazySource(t, false)
	lazyClone := m.openClone(t, true)
	if _, err := lazyClone.Get(lazy.WithoutDownloads(context.Background()), "main", "base/00001"); err == nil {
		t.Fatal("the clone already holds the value")
	}
	exportValues(t, lazyClone, "main", "")
	if requestCount, _ := m.countReads(func() { exportValues(t, lazyClone, "main", "") }); requestCount != 0 {
		t.Errorf("the second export sent %d requests", requestCount)
	}
}
