package backend_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/protocol"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

const mainRef, tagRef = "heads/main", "tags/v1"

var allRefs = backend.Patterns{"*"}

var absentHash = object.ComputeHash(object.KindBlob, []byte("absent"))

// fixture is a remote in local directories.
type fixture struct {
	*Remote
}

// forEachServerCount runs test on a new remote of each of serverCounts.
func forEachServerCount(t *testing.T, serverCounts []int, test func(*testing.T, *fixture)) {
	t.Parallel()
	for _, serverCount := range serverCounts {
		t.Run(fmt.Sprintf("%d servers", serverCount), func(t *testing.T) {
			t.Parallel()
			f := &fixture{NewLocal(t, serverCount)}
			f.Options.Remote.AllowPartial, f.Options.Remote.RetryTimeout = false, 2*time.Second
			f.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			test(t, f)
		})
	}
}

var onPair, onOneOrTwo = []int{2}, []int{1, 2}

// client is a repository with a remote that it has not contacted yet.
type client struct {
	*bkv.Repository
	t      *testing.T
	config backend.Config
}

func (f *fixture) newClient() *client {
	repository := MustReturn(bkv.Init(f.T.TempDir(), f.Options))
	f.T.Cleanup(func() { MustSucceed(repository.Close()) })
	MustSucceed(repository.AddRemote(f.T.Context(), bkv.DefaultRemote, f.URLs...))
	config := GetBackendConfig(repository, bkv.DefaultRemote)
	return &client{repository, f.T, config}
}

// newLazyClient returns a lazy clone.
func (f *fixture) newLazyClient() *client {
	repository := f.OpenClone(true)
	return &client{repository, f.T, GetBackendConfig(repository, bkv.DefaultRemote)}
}

// openSession returns a session that stays open until the test ends.
func (c *client) openSession(isExclusive bool) backend.Session {
	config := c.config
	config.IsExclusive = isExclusive
	session := MustReturn(protocol.Open(config))
	c.t.Cleanup(session.Close)
	return session
}

// commit returns a new head of main with two values that a lazy fetch does not download.
func (c *client) commit(prefix string) backend.Head {
	return backend.Head{Name: mainRef, Commit: CommitRandomValues(c.t, c.Repository, prefix, 2, UnsavedValueSize)}
}

func (c *client) expectPush(expectedStatus backend.PushStatus, expectedErr error, heads ...backend.Head) backend.PushResult {
	c.t.Helper()
	session := c.openSession(true)
	result, err := session.Push(c.t.Context(), backend.PushRequest{Heads: heads})
	session.Close() // A mark that is still in transit would land after the caller's restore of a backup.
	if result.Status != expectedStatus || !errors.Is(err, expectedErr) {
		c.t.Fatalf("Push(%v) = %q, %v; expected %q, %v", heads, result.Status, err, expectedStatus, expectedErr)
	}
	return result
}

// saveCommit pushes a new commit of main.
func (c *client) saveCommit(prefix string) backend.Head {
	c.t.Helper()
	head := c.commit(prefix)
	c.expectPush(backend.Saved, nil, head)
	return head
}

// pushWithout pushes head while the server at index is down.
func (f *fixture) pushWithout(index int, c *client, head backend.Head) {
	c.t.Helper()
	f.Servers[index].IsDown.Store(true)
	defer f.Servers[index].IsDown.Store(false)
	c.expectPush(backend.Partial, bkv.ErrPartial, head)
}

func (c *client) fetch(patterns backend.Patterns, expected ...backend.Head) backend.FetchResult {
	c.t.Helper()
	result, err := c.openSession(true).Fetch(c.t.Context(), patterns, expected)
	expectError(c.t, "Fetch", err, nil)
	return result
}

// expectRefs checks the listing of a new client.
func (f *fixture) expectRefs(expected ...backend.Ref) {
	f.T.Helper()
	refs, err := f.newClient().openSession(false).ListRefs(f.T.Context(), allRefs)
	hasSameHeads := func(a, b backend.Ref) bool { return a.Name == b.Name && a.Head == b.Head && a.SplitHead == b.SplitHead }
	if err != nil || !slices.EqualFunc(refs, expected, hasSameHeads) {
		f.T.Fatalf("ListRefs = %v, %v; expected %v", refs, err, expected)
	}
}

func (f *fixture) expectHealth(expected ...backend.Health) []backend.ServerStatus {
	f.T.Helper()
	statuses, err := f.newClient().openSession(false).ReadStatus(f.T.Context(), nil)
	hasHealth := func(status backend.ServerStatus, health backend.Health) bool { return status.Health == health }
	if err != nil || !slices.EqualFunc(statuses, expected, hasHealth) {
		f.T.Fatalf("ReadStatus = %+v, %v; expected %v", statuses, err, expected)
	}
	return statuses
}

// corruptValue changes a byte of each copy of value on the server at index.
func (f *fixture) corruptValue(index int, value []byte) {
	var paths []string
	MustSucceed(filepath.WalkDir(f.Roots[index], func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	CorruptValue(f.T, paths, string(value[100:116]))
}

func (c *client) getValue(key string) []byte { return MustReturn(c.Get(c.t.Context(), "HEAD", key)) }

func (c *client) getTree(commit object.Hash) object.Hash {
	return MustReturn(object.ReadCommit(c.t.Context(), c.config.Local.Store, commit)).Tree
}

func (c *client) hasObject(hash object.Hash) bool { return MustReturn(c.config.Local.Store.Has(hash)) }

func toRef(head backend.Head) backend.Ref { return backend.Ref{Name: head.Name, Head: head.Commit} }

func rename(head backend.Head, name string) backend.Head {
	return backend.Head{Name: name, Commit: head.Commit}
}

func expectError(t *testing.T, operation string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s returned %v, expected %v", operation, err, expected)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}
