package heal_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/leaktest"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

const valueSize = 3000

// fixture is a remote in local directories, under a simulated clock.
type fixture struct {
	*Remote
	// expected has the values of each branch that every server must have after healing.
	expected    map[string]map[string]string
	commitCount int
}

func runOnRemote(t *testing.T, serverCount int, test func(*testing.T, *fixture)) {
	t.Parallel()
	runInBubble(t, serverCount, test)
}

func runInBubble(t *testing.T, serverCount int, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Remote: NewLocal(t, serverCount), expected: map[string]map[string]string{}}
		f.Options.Remote.AllowPartial = false
		f.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		f.Options.Remote.OnWarning = func(message string) { t.Log("warning:", message) }
		test(t, f)
	})
}

// lab is a clone that writes one branch.
type lab struct {
	*bkv.Repository
	f      *fixture
	branch string
}

func (f *fixture) newLab(branch string) *lab { return f.newLabOn(f.Remote, branch) }

// newLabOn is newLab with the transports of r.
func (f *fixture) newLabOn(r *Remote, branch string) *lab {
	l := &lab{r.OpenClone(false), f, branch}
	if branch != "main" {
		MustSucceed(SwitchTo(f.T.Context(), l.Repository, branch))
	}
	return l
}

// commit adds valueCount random values, and returns the key of the first.
func (l *lab) commit(valueCount, size int) (key string) {
	l.f.commitCount++
	prefix := fmt.Sprint("c", l.f.commitCount)
	CommitRandomValues(l.f.T, l.Repository, prefix, valueCount, size)
	return prefix + "/0"
}

// push pushes the branch, whose values are then expected.
func (l *lab) push(expectedErr error) {
	l.f.T.Helper()
	_, err := l.Push(l.f.T.Context(), bkv.PushOptions{})
	expectError(l.f.T, "Push", err, expectedErr)
	l.f.expected[l.branch] = ReadAllValues(l.f.T, l.Repository, "HEAD")
}

// save pushes count commits one by one, and returns a key of the last.
func (l *lab) save(count int) (key string) {
	l.f.T.Helper()
	for range count {
		key = l.commit(2, valueSize)
		l.push(nil)
	}
	return key
}

// pushWithout pushes a new commit while the server at index is down.
func (l *lab) pushWithout(index int) (key string) {
	l.f.T.Helper()
	key = l.commit(2, valueSize)
	l.f.Servers[index].IsDown.Store(true)
	defer l.f.Servers[index].IsDown.Store(false)
	l.push(bkv.ErrPartial)
	return key
}

func (l *lab) getValue(key string) []byte { return MustReturn(l.Get(l.f.T.Context(), "HEAD", key)) }

// pushFleet saves main, two labs' branches with an upload in parts, a delta and a tag, and a merge of those into main.
func (f *fixture) pushFleet() (main, first, second *lab) {
	ctx := f.T.Context()
	main = f.newLab("main")
	main.save(1)
	first, second = f.newLab("lab1"), f.newLab("lab2")
	key := first.save(3)
	CommitKey(f.T, first.Repository, key, string(first.getValue(key))+"more")
	first.push(nil)
	second.commit(8, 100<<10)
	second.push(nil)
	MustReturn(second.CreateTag(ctx, "v1", "HEAD"))
	MustReturn(second.Push(ctx, bkv.PushOptions{Tags: true}))
	MustReturn(main.Fetch(ctx, bkv.FetchOptions{}))
	for _, revision := range []string{"origin/lab1", "origin/lab2"} {
		MustReturn(main.Merge(ctx, []string{revision}, bkv.MergeOptions{}))
		main.push(nil)
	}
	return main, first, second
}

// newOperator returns a repository without objects, whose transports are those of r.
func newOperator(r *Remote) *bkv.Repository {
	repository := MustReturn(bkv.Init(r.T.TempDir(), r.Options))
	r.T.Cleanup(func() { MustSucceed(repository.Close()) })
	MustSucceed(repository.AddRemote(r.T.Context(), bkv.DefaultRemote, r.URLs...))
	return repository
}

// expectRepair differs from ExpectRepair in that it announces no replaced disk.
func expectRepair(t *testing.T, repository *bkv.Repository, options bkv.RepairOptions, expectedErr error) bkv.RepairResult {
	t.Helper()
	options.RolledBack = options.Admit // The tests also restore servers under their old identities.
	result, err := repository.Repair(t.Context(), options)
	expectError(t, "Repair", err, expectedErr)
	return result
}

func (f *fixture) repair(options bkv.RepairOptions, expectedErr error) bkv.RepairResult {
	f.T.Helper()
	return expectRepair(f.T, newOperator(f.Remote), options, expectedErr)
}

func (f *fixture) runSteps() {
	f.T.Helper()
	expectError(f.T, "the maintenance step", RunMaintenanceStep(f.T.Context(), newOperator(f.Remote)), nil)
}

func (f *fixture) verify(isQuick bool, expectedErr error) bkv.RemoteVerifyResult {
	f.T.Helper()
	result, err := newOperator(f.Remote).VerifyRemote(f.T.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{Quick: isQuick})
	expectError(f.T, fmt.Sprintf("Verify with problems %v", result.Problems), err, expectedErr)
	return result
}

func (f *fixture) collectGarbage(r *Remote, request backend.CollectRequest) (int64, error) {
	return newOperator(r).CollectRemoteGarbage(f.T.Context(), bkv.RemoteGCOptions{DryRun: request.IsDryRun, OlderThan: request.MinAge})
}

// expectAlone checks that the server at index alone serves every expected value.
func (f *fixture) expectAlone(index int) {
	f.T.Helper()
	clone := f.CloneFrom(f.URLs[index])
	for branch, expected := range f.expected {
		if actual := ReadAllValues(f.T, clone, "origin/"+branch); !maps.Equal(actual, expected) {
			f.T.Errorf("server %d has %d values on %s, which differ from the %d expected", index, len(actual), branch, len(expected))
		}
	}
}

// expectHealed checks that the remote verifies, and that each server alone serves every expected value.
func (f *fixture) expectHealed() {
	f.T.Helper()
	f.verify(false, nil)
	f.verify(true, nil)
	for index := range f.Servers {
		f.expectAlone(index)
	}
}

// isInService reports whether a client that reaches only the server at index can read its heads.
func (f *fixture) isInService(index int) bool {
	_, err := bkv.ListRemote(f.T.Context(), f.URLs[index:index+1], f.Options.Remote)
	return err == nil || errors.Is(err, bkv.ErrPartial)
}

// listFiles returns the files of the server at index whose path contains substring.
func (f *fixture) listFiles(index int, substring string) (paths []string) {
	MustSucceed(filepath.WalkDir(f.Roots[index], func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(strings.TrimPrefix(path, f.Roots[index]), substring) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func (f *fixture) sumSizes(index int, substring string) (size int64) {
	for _, path := range f.listFiles(index, substring) {
		size += MustReturn(os.Stat(path)).Size()
	}
	return size
}

// findValue returns the first file of the packs of the server at index that has value, and its offset there.
func (f *fixture) findValue(index int, value []byte) (string, int) {
	for _, path := range f.listFiles(index, "/packs/") {
		if offset := bytes.Index(MustReturn(os.ReadFile(path)), value[:64]); offset >= 0 {
			return path, offset
		}
	}
	f.T.Fatalf("server %d has no copy of the value", index)
	return "", 0
}

func (f *fixture) corruptValue(index int, value []byte) {
	path, offset := f.findValue(index, value)
	editFile(path, func(data []byte) []byte { data[offset+10] ^= 1; return data })
}

// editFile gives the file the time of the simulated clock.
func editFile(path string, edit func([]byte) []byte) {
	EditFile(path, edit)
	MustSucceed(os.Chtimes(path, time.Now(), time.Now()))
}

var restoreCount atomic.Int64

// restore replaces the disk by backup under a new identity, as the documented procedure does.
func (f *fixture) restore(index int, backup string) {
	f.ReplaceDisk(index, backup)
	directory := MustReturn(filepath.Glob(filepath.Join(f.Roots[index], "store-*")))[0]
	MustSucceed(os.Rename(directory, filepath.Join(f.Roots[index], fmt.Sprint("store-restored", restoreCount.Add(1)))))
}

// hookedTransport calls hook before each write, whose error it returns instead of writing.
type hookedTransport struct {
	transport.Transport
	hook func(path string, data []byte) error
}

func runUnlessFailed(err error, write func() error) error {
	if err != nil {
		return err
	}
	return write()
}

func (h hookedTransport) Append(ctx context.Context, path string, data []byte) error {
	return runUnlessFailed(h.hook(path, data), func() error { return h.Transport.Append(ctx, path, data) })
}

func (h hookedTransport) Replace(ctx context.Context, path string, data []byte) error {
	return runUnlessFailed(h.hook(path, data), func() error { return h.Transport.Replace(ctx, path, data) })
}

func (h hookedTransport) Truncate(ctx context.Context, path string, size int64) error {
	return runUnlessFailed(h.hook(path, nil), func() error { return h.Transport.Truncate(ctx, path, size) })
}

func (h hookedTransport) Delete(ctx context.Context, path string) error {
	return runUnlessFailed(h.hook(path, nil), func() error { return h.Transport.Delete(ctx, path) })
}

// withWriteHook returns the remote whose next clones call hook before each write to a server.
func (f *fixture) withWriteHook(hook func(index int, path string, data []byte) error) *Remote {
	r := f.Remote
	for index := range f.Servers {
		r = r.WithTransport(index, func(server transport.Transport) transport.Transport {
			return hookedTransport{server, func(path string, data []byte) error { return hook(index, path, data) }}
		})
	}
	return r
}

// isEntry reports whether data is an entry that is appended to the record at path, which contains substring.
func isEntry(path string, data []byte, substring string) bool {
	return strings.Contains(path, substring) && len(data) > 384
}

func expectError(t *testing.T, operation string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s returned %v, expected %v", operation, err, expected)
	}
}

func expectAtMost(t *testing.T, name string, actual, limit int64) {
	t.Helper()
	if t.Logf("%s: %d", name, actual); actual > limit {
		t.Errorf("%s is %d, expected at most %d", name, actual, limit)
	}
}
