// Package recovery_test follows a remote through losses, restores, replacements and changes of URLs, by the public API.
package recovery_test

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// recordsPattern matches the length record of each branch, for Remote.GlobFiles.
const recordsPattern = "store-*/heads/*/*"

// newRemote returns a local remote, whose clones also accept other directories as URLs, and run no background step.
func newRemote(t *testing.T, serverCount int) *Remote {
	servers := NewLocal(t, serverCount)
	servers.AnnouncesReplacements, servers.Options.Remote.AllowPartial, servers.Options.Remote.RetryTimeout = false, false, 10*time.Second
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	servers.Options.Remote.OnWarning = func(message string) { t.Log("warning:", message) }
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
		dial := environment.Dial
		environment.Now = func() time.Time { return time.Now().Add(time.Duration(servers.Servers[0].ClockOffset.Load())) }
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
			if slices.Contains(servers.Roots, url) {
				return dial(url, onReceive)
			}
			return local.NewUnsynced(url, transport.Options{OnReceive: onReceive}), nil
		}
	})
	return servers
}

func startRemote(t *testing.T, serverCount int) *Remote {
	t.Parallel()
	return newRemote(t, serverCount)
}

func startWithSmallPacks(t *testing.T, serverCount int) *Remote {
	return startRemote(t, serverCount).UseSmallPacks()
}

// startPartialRemote returns a remote whose clones accept a read of one server.
func startPartialRemote(t *testing.T, serverCount int) *Remote {
	servers := startRemote(t, serverCount)
	servers.Options.Remote.AllowPartial = true
	return servers
}

func startOnHTTP(t *testing.T, serverCount int) *Remote {
	t.Parallel()
	servers := StartOnHTTP(t, serverCount).UseSmallPacks()
	servers.AnnouncesReplacements = false
	return servers
}

func startUsedPair(t *testing.T) (*Remote, *bkv.Repository) {
	servers := newRemote(t, 2)
	lab := servers.CloneFrom()
	PushCommits(t, lab, "used", 3, 1)
	return servers, lab
}

func forEachServerCount(t *testing.T, test func(*testing.T, *Remote)) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) { test(t, startPartialRemote(t, serverCount)) })
	}
}

// advanceClocks moves the clocks of the servers and of all clones past the interval of the scrub.
func advanceClocks(servers *Remote) { advanceClocksBy(servers, hashPassDelay) }

// The delays after which a step compares the listings again, and hashes again.
const listingPassDelay, hashPassDelay = 25 * time.Hour, 8 * 24 * time.Hour

func advanceClocksBy(servers *Remote, delay time.Duration) {
	for _, server := range servers.Servers {
		server.ClockOffset.Add(int64(delay))
	}
}

// runScrub runs the maintenance of a new clone once the next pass of the scrub is due.
func runScrub(servers *Remote) {
	servers.T.Helper()
	advanceClocks(servers)
	servers.RunMaintenanceStep()
}

func listStoreDirectories(root string) []string {
	return MustReturn(filepath.Glob(filepath.Join(root, "store-*")))
}

// restoredPrefix begins the name that renameStore gives to a store directory.
const restoredPrefix = "store-restored-"

// renameStore gives the store directory in root a new identity, as the documented restore does. It returns root.
func renameStore(root string) string {
	MustSucceed(os.Rename(listStoreDirectories(root)[0], filepath.Join(root, restoredPrefix+cryptorand.Text())))
	return root
}

// restoreDisk is Remote.ReplaceDisk by the documented procedure.
func restoreDisk(servers *Remote, index int, backup string) {
	servers.ReplaceDisk(index, backup)
	renameStore(servers.Roots[index])
}

// restoreAtNewURL returns a restored backup of the server at index.
func restoreAtNewURL(servers *Remote, index int) string { return renameStore(servers.BackUp(index)) }

// readSnapshot returns the last snapshot of the server in root, which is zero if it has none.
func readSnapshot(root string) (snapshot commitlog.Snapshot) {
	for _, directory := range listStoreDirectories(root) {
		data, _ := os.ReadFile(filepath.Join(directory, "state"))
		for _, entry := range (commitlog.Extent{Data: data}).Decode().Accepted {
			snapshot = MustReturn(commitlog.DecodeSnapshot(entry.Payload))
		}
	}
	return snapshot
}

// isFlagged reports whether the server at index has a snapshot that makes it stale.
func isFlagged(servers *Remote, index int) bool {
	snapshot := readSnapshot(servers.Roots[index])
	return snapshot.Members[snapshot.FindMember(filepath.Base(listStoreDirectories(servers.Roots[index])[0]))].StaleReasons != 0
}

// needsAdmission reports whether url is an empty local directory, or one that has been renamed and not admitted since.
func needsAdmission(url string) bool {
	directories := listStoreDirectories(url)
	return filepath.IsAbs(url) && (len(directories) == 0 ||
		strings.HasPrefix(filepath.Base(directories[0]), restoredPrefix) && readSnapshot(url).FindMember(filepath.Base(directories[0])) < 0)
}

// expectRepair runs a repair, and checks its error. It adds an admission only for a server that needsAdmission.
func expectRepair(t *testing.T, repository *bkv.Repository, options bkv.RepairOptions, expectedErr error) bkv.RepairResult {
	t.Helper()
	options.Admit = options.Admit || slices.ContainsFunc(MustReturn(repository.GetRemote("")).URLs, needsAdmission)
	options.RolledBack = options.Admit // The tests also restore servers under their old identities.
	result, err := repository.Repair(t.Context(), options)
	if !errors.Is(err, expectedErr) {
		t.Fatalf("repair = %v with problems %v, expected %v", err, result.Problems, expectedErr)
	}
	return result
}

// editFiles is Remote.EditFiles for a pattern that must match.
func editFiles(servers *Remote, index int, pattern string, edit func([]byte) []byte) {
	servers.T.Helper()
	if len(servers.GlobFiles(index, pattern)) == 0 {
		servers.T.Fatalf("no file of server %d matches %s", index, pattern)
	}
	servers.EditFiles(index, pattern, edit)
}

func sumFileSizes(paths []string) (size int64) {
	for _, path := range paths {
		size += MustReturn(os.Stat(path)).Size()
	}
	return size
}

// writeHook fails each append, replace, truncate and delete for which hook returns an error. hook may call write itself.
type writeHook struct {
	transport.Transport
	hook func(operation, path string, write func() error) error
}

func (w writeHook) Append(ctx context.Context, path string, data []byte) error {
	return w.hook("append", path, func() error { return w.Transport.Append(ctx, path, data) })
}

func (w writeHook) Replace(ctx context.Context, path string, data []byte) error {
	return w.hook("replace", path, func() error { return w.Transport.Replace(ctx, path, data) })
}

func (w writeHook) Truncate(ctx context.Context, path string, size int64) error {
	return w.hook("truncate", path, func() error { return w.Transport.Truncate(ctx, path, size) })
}

func (w writeHook) Delete(ctx context.Context, path string) error {
	return w.hook("delete", path, func() error { return w.Transport.Delete(ctx, path) })
}

// withWriteHook returns the remote whose next clones leave each write to the server at index to hook.
func withWriteHook(servers *Remote, index int, hook func(operation, path string, write func() error) error) *Remote {
	return servers.WithTransport(index, func(server transport.Transport) transport.Transport { return writeHook{server, hook} })
}

// isCopy reports whether a write stores a side file or a range file.
func isCopy(operation, path string) bool {
	return operation == "replace" && strings.Contains(path, "/packs/") && strings.Contains(filepath.Base(path), "-")
}

var errKilled = fmt.Errorf("the client has been killed: %w: %w", transport.ErrRejected, fs.ErrPermission)

// reopenClone returns a new handle of clone. A handle caches the slices that it has read.
func reopenClone(servers *Remote, clone *bkv.Repository) *bkv.Repository {
	reopened := MustReturn(bkv.Open(filepath.Dir(GetStoreDirectory(clone)), servers.Options))
	servers.T.Cleanup(func() { MustSucceed(reopened.Close()) })
	return reopened
}

// createEmptyClone returns a repository that has the remote, and has never contacted it.
func createEmptyClone(r *Remote) *bkv.Repository {
	repository := MustReturn(bkv.Init(r.T.TempDir(), r.Options))
	r.T.Cleanup(func() { MustSucceed(repository.Close()) })
	MustSucceed(repository.AddRemote(r.T.Context(), bkv.DefaultRemote, r.URLs...))
	return repository
}

// pushVersions pushes one commit for each of names, and returns the commits by name.
func pushVersions(t *testing.T, writer *bkv.Repository, names ...string) map[string]bkv.Hash {
	commits := map[string]bkv.Hash{}
	for _, name := range names {
		commits[name] = commitVersions(t, writer, name)
		ExpectPush(t, writer, bkv.PushSaved, nil)
	}
	return commits
}

// getVersion returns an incompressible value that has nothing in common with that of another name.
func getVersion(name string) string {
	var content []byte
	for digest := sha256.Sum256([]byte(name)); len(content) < 600; digest = sha256.Sum256(digest[:]) {
		content = append(content, digest[:]...)
	}
	return string(content)
}

func corruptVersion(r *Remote, name string, indexes ...int) {
	corruptObject(r, object.ComputeHash(object.KindBlob, []byte(getVersion(name))), indexes...)
}

// corruptObject changes a byte of each record of hash on the servers at indexes.
func corruptObject(r *Remote, hash bkv.Hash, indexes ...int) {
	for _, index := range indexes {
		for _, stored := range r.ListRecords(index) {
			if stored.Hash == hash {
				stored.EditBytes(func(record []byte) { record[len(record)/2] ^= 1 })
			}
		}
	}
}

// acceptLoss accepts a loss in a clone without objects, and checks that a further repair has nothing left to do.
func acceptLoss(r *Remote) {
	r.T.Helper()
	operator := createEmptyClone(r)
	expectRepair(r.T, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(r.T, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	expectIdleRepair(r)
	for _, status := range MustReturn(operator.GetRemoteStatus(r.T.Context(), "")) {
		if status.Health != bkv.ServerHealthy || status.MissingCommitCount > 0 {
			r.T.Errorf("status = %+v, expected a healthy server without missing commits", status)
		}
	}
}

// expectValues checks the values of a revision in a new lazy clone.
func expectValues(r *Remote, revision string, expected map[string]string) {
	r.T.Helper()
	if actual := ReadAllValues(r.T, r.CloneLazily(), revision); !maps.Equal(actual, expected) {
		r.T.Errorf("%s has other values: %d keys, expected %d", revision, len(actual), len(expected))
	}
}

func expectValuesOnEachServer(r *Remote, revision string, expected map[string]string) {
	r.T.Helper()
	for index, clone := range cloneEachServer(r) {
		if actual := ReadAllValues(r.T, clone, revision); !maps.Equal(actual, expected) {
			r.T.Errorf("%s on server %d has the keys %q, expected the values of %q",
				revision, index, slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
		}
	}
}

// cloneEachServer returns, for each server, a new lazy clone that downloads only from that one.
func cloneEachServer(r *Remote) (clones []*bkv.Repository) {
	for _, url := range r.URLs {
		clone := r.CloneLazily()
		MustSucceed(clone.SetRemoteURLs(r.T.Context(), bkv.DefaultRemote, url))
		clones = append(clones, clone)
	}
	return clones
}

// commitVersions commits a new version of the key scratch and a key of its own for each of names.
func commitVersions(t *testing.T, clone *bkv.Repository, names ...string) (head bkv.Hash) {
	for _, name := range names {
		MustSucceed(clone.PutBytes(t.Context(), "scratch", []byte(getVersion(name))))
		MustSucceed(clone.PutBytes(t.Context(), "run/"+name, []byte(getVersion("run/"+name))))
		head = MustReturn(clone.Commit(t.Context(), fmt.Sprintf("%x", getVersion("message "+name))))
	}
	return head
}

// expectIdleRepair checks that a repair succeeds, and writes no slice.
func expectIdleRepair(r *Remote) {
	r.T.Helper()
	countSlices := func() (sliceCount int) {
		for index := range r.URLs {
			sliceCount += len(r.ListStoredSlices(index))
		}
		return sliceCount
	}
	countBefore := countSlices()
	expectRepair(r.T, createEmptyClone(r), bkv.RepairOptions{}, nil)
	if count := countSlices() - countBefore; count > 0 {
		r.T.Errorf("a further repair wrote %d slices, expected none", count)
	}
}
