package bkv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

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

// TestRandomOperations compares staging, commits, branches, diffs and key history with maps.
func TestRandomOperations(t *testing.T) {
	type modelCommit struct {
		hash   Hash
		values map[string]string
	}
	ctx, repository, random := t.Context(), mustInit(t), rand.New(rand.NewPCG(3, 4))
	keys := []string{"a", "a/b", "a/c", "b", "é"}
	branch, staged := DefaultBranch, map[string]string{}
	histories := map[string][]modelCommit{branch: {{values: map[string]string{}}}} // the first element is the empty state
	getHead := func(name string) modelCommit { return histories[name][len(histories[name])-1] }
	expectError := func(err error, isExpected bool, class error) {
		t.Helper()
		if isExpected != errors.Is(err, class) || (!isExpected && err != nil) {
			t.Fatalf("error = %v, expected %v: %t", err, class, isExpected)
		}
	}
	copyKey := func(destination, source map[string]string, key string) {
		if delete(destination, key); source[key] != "" {
			destination[key] = source[key]
		}
	}
	for step := range 400 {
		key, head := keys[random.IntN(len(keys))], getHead(branch)
		otherBranch := slices.Sorted(maps.Keys(histories))[random.IntN(len(histories))]
		switch operation := random.IntN(16); {
		case operation < 5:
			staged[key] = strconv.Itoa(random.IntN(3))
			mustSucceed(repository.PutBytes(ctx, key, []byte(staged[key])))
		case operation < 7:
			expectError(repository.Delete(ctx, key), staged[key] == "", ErrNotFound)
			delete(staged, key)
		case operation < 10 || head.hash.IsZero():
			hash, err := repository.Commit(ctx, strconv.Itoa(step))
			if expectError(err, maps.Equal(staged, head.values), ErrNothingStaged); err == nil {
				histories[branch] = append(histories[branch], modelCommit{hash, maps.Clone(staged)})
			}
		case operation < 13:
			carried, isBlocked := maps.Clone(getHead(otherBranch).values), false
			for _, key := range keys {
				if staged[key] != head.values[key] {
					isBlocked = isBlocked || carried[key] != head.values[key]
					copyKey(carried, staged, key)
				}
			}
			_, err := repository.Switch(ctx, otherBranch)
			if expectError(err, isBlocked, ErrInvalid); err == nil {
				branch, staged = otherBranch, carried
			}
		case operation == 13:
			name := fmt.Sprintf("lab/%d", step)
			mustReturn(repository.CreateBranch(ctx, name, "HEAD"))
			histories[name] = slices.Clone(histories[branch])
		case operation == 14:
			mustReturn(repository.Restore(ctx, otherBranch, nil, []string{"a/"}))
			copyKey(staged, getHead(otherBranch).values, "a/b")
			copyKey(staged, getHead(otherBranch).values, "a/c")
		default:
			mustSucceed(repository.Reset(ctx))
			staged = maps.Clone(head.values)
		}
		if actual := readAllValues(t, repository, Staged); !maps.Equal(actual, staged) {
			t.Fatalf("step %d: staged state is %v, expected %v", step, actual, staged)
		}
	}
	for name, history := range histories {
		slices.Reverse(history)
		for index, commit := range history[:len(history)-1] {
			if actual := readAllValues(t, repository, fmt.Sprintf("%s~%d", name, index)); !maps.Equal(actual, commit.values) {
				t.Fatalf("%s~%d holds %v, expected %v", name, index, actual, commit.values)
			}
		}
		for _, key := range keys {
			var expected, actual []Hash
			for index, commit := range history[:len(history)-1] {
				if commit.values[key] != history[index+1].values[key] {
					expected = append(expected, commit.hash)
				}
			}
			for _, commit := range collectItems(repository.LogKey(ctx, key, name)) {
				actual = append(actual, commit.Hash)
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("LogKey(%q, %s) = %v, expected %v", key, name, actual, expected)
			}
		}
	}
}

func TestLogListsEachAncestorOnceBeforeItsParents(t *testing.T) {
	ctx, repository, random := t.Context(), mustInit(t), rand.New(rand.NewPCG(5, 6))
	var commits []Commit
	for index := range 500 {
		commit := object.Commit{Tree: tree.EmptyRoot, Generation: 1, Time: random.Int64N(10), Message: strconv.Itoa(index)}
		for range min(index, 1+random.IntN(3)) {
			if parent := commits[max(0, index-1-random.IntN(20))]; !slices.Contains(commit.Parents, parent.Hash) {
				commit.Parents, commit.Generation = append(commit.Parents, parent.Hash), max(commit.Generation, parent.Generation+1)
			}
		}
		commits = append(commits, Commit(mustReturn(repository.core.LoadCommit(ctx, mustReturn(repository.objects.Write(object.KindCommit, commit.Encode()))))))
	}
	head := commits[len(commits)-1].Hash
	mustSucceed(repository.store.UpdateRefs([]store.RefUpdate{{Name: "heads/random", New: head}}))
	pending, visited := map[Hash]bool{head: true}, map[Hash]bool{}
	for _, commit := range collectItems(repository.Log(ctx, "random", "rand*")) {
		if !pending[commit.Hash] || visited[commit.Hash] {
			t.Fatalf("commit %s is repeated, or is not a parent of an earlier one", commit.Message)
		}
		visited[commit.Hash] = true
		for _, parent := range commit.Parents {
			if pending[parent] = true; visited[parent] {
				t.Fatalf("commit %s follows its parent", commit.Message)
			}
		}
	}
	if len(visited) != len(pending) {
		t.Fatalf("Log listed %d of %d ancestors", len(visited), len(pending))
	}
}

func TestFailedBatchChangesNothing(t *testing.T) {
	ctx, repository := t.Context(), mustInit(t)
	mustSucceed(repository.PutBytes(ctx, "kept", []byte("1")))
	input := strings.Repeat(`{"key":"a","value":"1"}`+"\n"+`{"commit":"c"}`+"\n", 15000) + "oops\n"
	if _, err := repository.ImportJSONLines(ctx, strings.NewReader(input), ImportOptions{}); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "line 30001:") {
		t.Fatalf("ImportJSONLines = %v, expected ErrInvalid for line 30001", err)
	}
	canceled, cancel := context.WithCancel(ctx)
	err := repository.Update(canceled, func(batch *Batch) error {
		mustSucceed(batch.PutBytes("b", nil))
		mustReturn(batch.Commit(canceled, "c"))
		cancel()
		return nil
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("Update = %v, expected context.Canceled", err)
	}
	status := mustReturn(repository.GetStatus(ctx, ""))
	if !status.Commit.IsZero() || !slices.Equal(status.Staged, []Change{{Key: "kept", Kind: Added, NewSize: 1}}) {
		t.Fatalf("status is %+v, expected only the change from before the batches", status)
	}
}

func TestConcurrentWritersLoseNothing(t *testing.T) {
	const writerCount, commitCount = 6, 10
	ctx, shared := t.Context(), mustInit(t)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			repository := shared
			if writer%2 == 0 {
				repository = mustReturn(Open(shared.Directory(), Options{}))
				defer repository.Close()
			}
			for index := range commitCount {
				key := fmt.Sprintf("%d/%d", writer, index)
				mustSucceed(repository.PutBytes(ctx, key, []byte(key)))
				if _, err := repository.Commit(ctx, key); !errors.Is(err, ErrNothingStaged) { // another writer may commit it
					mustSucceed(err)
				}
				if content := mustReturn(repository.Get(ctx, "main", key)); string(content) != key {
					t.Errorf("Get(%q) = %q", key, content)
				}
			}
		})
	}
	writers.Wait()
	if keyCount := len(readAllValues(t, shared, "main")); keyCount != writerCount*commitCount {
		t.Fatalf("main has %d keys, expected %d", keyCount, writerCount*commitCount)
	}
}

func TestReaderDoesNotWaitForWriter(t *testing.T) {
	ctx, repository := t.Context(), mustInit(t)
	mustSucceed(repository.PutBytes(ctx, "k", []byte("old")))
	mustSucceed(repository.Update(ctx, func(batch *Batch) error {
		mustSucceed(batch.PutBytes("k", []byte("new")))
		mustReturn(batch.Commit(ctx, "holds the write lock"))
		if content := mustReturn(repository.Get(ctx, Staged, "k")); string(content) != "old" {
			t.Errorf("Get during the batch = %q, expected the old value", content)
		}
		return nil
	}))
}

func TestVerifyReportsMissingValue(t *testing.T) {
	ctx, repository := t.Context(), mustReturn(Init(t.TempDir(), Options{}))
	defer repository.Close()
	missing := object.ComputeHash(object.KindBlob, []byte("x"))
	mustSucceed(repository.Update(ctx, func(batch *Batch) error {
		mustSucceed(batch.batch.AddEdit(tree.Entry{Key: []byte("k"), Value: value.Ref{Hash: missing, Size: 1}}))
		_, err := batch.Commit(ctx, "refers to an absent blob")
		return err
	}))
	result, err := repository.Verify(ctx)
	if !errors.Is(err, ErrCorrupt) || len(result.Problems) != 1 || result.Problems[0].Object != missing {
		t.Fatalf("Verify = %+v, %v, expected one problem with object %s", result, err, missing)
	}
	if _, err := repository.Get(ctx, "main", "k"); !errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound) {
		t.Fatalf("Get = %v, expected ErrCorrupt", err)
	}
}

func TestAmbiguousHashPrefix(t *testing.T) {
	ctx, repository := t.Context(), mustInit(t)
	commitsByPrefix := map[string]Hash{}
	var colliding Hash
	mustSucceed(repository.Update(ctx, func(batch *Batch) error {
		for colliding.IsZero() {
			commit := mustReturn(batch.Commit(ctx, "empty"))
			colliding, commitsByPrefix[commit.String()[:4]] = commitsByPrefix[commit.String()[:4]], commit
		}
		return nil
	}))
	if _, err := repository.Resolve(ctx, colliding.String()[:4]); !errors.Is(err, ErrInvalid) {
		t.Errorf("Resolve of a shared prefix = %v, expected ErrInvalid", err)
	}
	if actual := mustReturn(repository.Resolve(ctx, strings.ToUpper(colliding.String()[:16]))); actual != colliding {
		t.Errorf("Resolve of a unique prefix = %s, expected %s", actual, colliding)
	}
	if _, err := repository.Resolve(ctx, mustReturn(repository.objects.Write(object.KindBlob, nil)).String()); !errors.Is(err, ErrNotFound) {
		t.Errorf("Resolve of a blob's hash = %v, expected ErrNotFound", err)
	}
}

func TestHashOfIncompleteCommitIsNotFound(t *testing.T) {
	ctx, repository := t.Context(), mustInit(t)
	ref := value.Ref{Hash: object.ComputeHash(object.KindBlob, []byte("x")), Size: 1}
	root := mustReturn(tree.Apply(ctx, repository.objects, tree.EmptyRoot, func(yield func(tree.Entry, error) bool) {
		yield(tree.Entry{Key: []byte("k"), Value: ref}, nil)
	}))
	commit := mustReturn(repository.core.WriteCommit(ctx, root, Hash{}, "as an interrupted fetch leaves it"))
	mustSucceed(repository.store.Flush())
	if _, err := repository.CreateBranch(ctx, "partial", commit.String()); !errors.Is(err, ErrNotFound) {
		t.Fatalf("CreateBranch = %v, expected ErrNotFound", err)
	}
	mustReturn(value.WriteBytes(repository.objects, []byte("x")))
	mustReturn(repository.CreateBranch(ctx, "complete", commit.String()))
}

func expectStaged(t *testing.T, repository *Repository, expected map[string]string) {
	t.Helper()
	if actual := readAllValues(t, repository, Staged); !maps.Equal(actual, expected) {
		t.Fatalf("the staged values are %+q, expected %+q", actual, expected)
	}
}
