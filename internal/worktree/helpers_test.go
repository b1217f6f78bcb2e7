package worktree_test

import (
	"context"
	"iter"
	"reflect"
	"strings"
	"testing"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/worktree"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// getWorktree returns the unexported field of repository that the tests of recorded versions manipulate.
func getWorktree(repository *Repository) *worktree.Worktree {
	return (*worktree.Worktree)(reflect.ValueOf(repository).Elem().FieldByName("worktree").UnsafePointer())
}

// mustSucceed and mustReturn panic, so that they can wrap a call that returns several results.
func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

func mustReturn[T any](result T, err error) T {
	mustSucceed(err)
	return result
}

func collectItems[T any](sequence iter.Seq2[T, error]) (items []T) {
	for item, err := range sequence {
		items = append(items, mustReturn(item, err))
	}
	return items
}

// mustInit creates a repository, which a test verifies when it ends.
func mustInit(t testing.TB) *Repository {
	repository := mustReturn(Init(t.TempDir(), Options{}))
	t.Cleanup(func() {
		if _, isTest := t.(*testing.T); isTest {
			if result, err := repository.Verify(context.Background()); err != nil {
				t.Errorf("Verify: %v: %v", err, result.Problems)
			}
		}
		mustSucceed(repository.Close())
	})
	return repository
}

// mustInitRemote creates a remote of one directory. Tests of the protocol use package remotetest instead.
func mustInitRemote(t *testing.T) (urls []string) {
	urls = []string{t.TempDir()}
	mustSucceed(InitRemote(t.Context(), urls, RemoteOptions{}))
	return urls
}

// mustClone returns a clone of urls that stays open until the test ends.
func mustClone(t *testing.T, urls []string) *Repository {
	repository, _, err := Clone(t.Context(), urls, t.TempDir(), CloneOptions{})
	mustSucceed(err)
	t.Cleanup(func() { mustSucceed(repository.Close()) })
	return repository
}

func commitKey(t *testing.T, repository *Repository, key, content string) Hash {
	mustSucceed(repository.Put(t.Context(), key, strings.NewReader(content)))
	return mustReturn(repository.Commit(t.Context(), "put "+key))
}

func expectValue(t *testing.T, repository *Repository, revision, key, expected string) {
	t.Helper()
	if value, err := repository.Get(t.Context(), revision, key); err != nil || string(value) != expected {
		t.Fatalf("get %q at %s = %.40q, %v; expected %.40q", key, revision, value, err, expected)
	}
}

func readAllValues(t *testing.T, repository *Repository, revision string) map[string]string {
	snapshot := mustReturn(repository.OpenSnapshot(t.Context(), revision))
	values := map[string]string{}
	for _, entry := range collectItems(snapshot.List(t.Context(), "")) {
		values[entry.Key] = string(mustReturn(snapshot.Get(t.Context(), entry.Key)))
	}
	return values
}

func getError[T any](_ T, err error) error { return err }
