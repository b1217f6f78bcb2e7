package upgrade_test

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/leaktest"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// The archive has a directory for each scenario of TestWriteFixtures, with the servers, the clones and a manifest.
const archivePath, manifestName = "testdata/fixtures.tar.zst", "manifest.json"

// manifest describes a fixture.
type manifest struct {
	// FixtureURLs are those that its clones have stored. A test maps them to directories, and opens no socket.
	FixtureURLs []string
	// Reflog, Branches and Contents are what release 0.4 reads. Contents has the result of summarizeContent for Keys.
	Reflog   []bkv.ReflogEntry
	Branches []namedCommit
	Keys     []string
	Contents map[bkv.Hash]string
	// Heads are the commits that the scenario singles out.
	Heads []bkv.Hash
	// LatePush has the writes with which lab would push Heads[0], and LateRepair those of a repair of the first server.
	LatePush, LateRepair []oldRequest
}

type namedCommit struct {
	Name   string
	Commit bkv.Hash
}

// fixture is a remote of format 1 or 2 that released programs have written, and their clones.
type fixture struct {
	*Remote
	manifest
	name, directory string
}

// readArchive returns the content of each file by path, and nil for a directory.
var readArchive = sync.OnceValue(func() map[string][]byte {
	decompressor := MustReturn(zstd.NewReader(nil))
	defer decompressor.Close()
	files, archive := map[string][]byte{}, tar.NewReader(strings.NewReader(string(MustReturn(decompressor.DecodeAll(MustReturn(os.ReadFile(archivePath)), nil)))))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return files
		} else if files[header.Name] = nil; MustReturn(header, err).Typeflag != tar.TypeDir {
			files[header.Name] = MustReturn(io.ReadAll(archive))
		}
	}
})

// extractDirectory copies the directory source of the archive.
func extractDirectory(source, destination string) {
	for name, data := range readArchive() {
		if relative, found := strings.CutPrefix(name, source+"/"); found && data == nil {
			MustSucceed(os.MkdirAll(filepath.Join(destination, relative), 0o777))
		} else if path := filepath.Join(destination, relative); found {
			MustSucceed(errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, data, 0o666)))
		}
	}
}

// openFixture returns a copy of the named fixture.
func openFixture(t *testing.T, name string) fixture { return openFixtureStage(t, name, "server") }

// openFixtureStage is openFixture with the servers that site.copyServers has stored under the name stage.
func openFixtureStage(t *testing.T, name, stage string) fixture {
	f := fixture{Remote: &Remote{T: t}, directory: t.TempDir()}
	MustSucceed(json.Unmarshal(readArchive()[name+"/"+manifestName], &f.manifest))
	f.URLs, f.name = f.FixtureURLs, name
	for index := range f.URLs {
		f.Roots = append(f.Roots, filepath.Join(f.directory, fmt.Sprint("server-", index)))
		extractDirectory(fmt.Sprint(name, "/", stage, "-", index), f.Roots[index])
	}
	f.configure()
	return f
}

// forEachFixture runs a parallel subtest for each of names.
func forEachFixture(t *testing.T, names []string, run func(t *testing.T, name string)) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, name)
		})
	}
}

// configure makes new clones live in memory, and reach the servers' directories. The packs of an upgrade are small.
func (f fixture) configure() {
	f.Options = WithFileSystem(bkv.Options{Author: "lab@machine"}, vfs.NewMemory())
	f.Options.Remote.RetryTimeout = time.Minute
	AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
		environment.GetProbe, environment.Sizes.Pack, environment.Sizes.Reserve = nil, 2<<10, 1<<10
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
			return local.NewUnsynced(f.Roots[slices.Index(f.URLs, url)], transport.Options{OnReceive: onReceive}), nil
		}
	})
}

// openClone opens a clone of the fixture with a program that has only the protocol of format 3.
func (f fixture) openClone(name string) *bkv.Repository {
	directory := filepath.Join(f.directory, name)
	if _, err := os.Stat(directory); err != nil {
		extractDirectory(f.name+"/"+name, directory)
	}
	clone := MustReturn(bkv.Open(directory, WithFileSystem(f.Options, nil)))
	f.T.Cleanup(func() { MustSucceed(clone.Close()) })
	return clone
}

// openOperator returns an empty repository with the remote, which has not contacted it.
func (f fixture) openOperator() *bkv.Repository {
	operator := MustReturn(bkv.Init(f.T.TempDir(), f.Options))
	f.T.Cleanup(func() { MustSucceed(operator.Close()) })
	MustSucceed(operator.AddRemote(f.T.Context(), bkv.DefaultRemote, f.URLs...))
	return operator
}

func (f fixture) upgradeWith(options bkv.ConvertOptions) error {
	return f.openOperator().ConvertRemote(f.T.Context(), options)
}

func (f fixture) upgrade() error { return f.upgradeWith(bkv.ConvertOptions{}) }

// completeUpgrade upgrades the remote, and removes every old file, so that no later step can depend on one.
func (f fixture) completeUpgrade() {
	f.T.Helper()
	if err := f.upgrade(); err != nil {
		f.T.Fatalf("upgrade = %v", err)
	}
	f.removeOldFiles()
}

func (f fixture) removeOldFiles() {
	for _, root := range f.Roots {
		for _, name := range []string{"lengths", "packs", "locks", "buckets", "claims", "reserve"} {
			MustSucceed(os.RemoveAll(filepath.Join(root, name)))
		}
	}
}

// GlobFiles matches pattern as it is, where the method of Remote would look into the store directory.
func (f fixture) GlobFiles(index int, pattern string) []string {
	return MustReturn(filepath.Glob(filepath.Join(f.Roots[index], pattern)))
}

// readFiles returns the names and digests of everything under the paths that match pattern, on all servers.
func (f fixture) readFiles(pattern string) string {
	var listing strings.Builder
	for index := range f.Roots {
		for _, root := range f.GlobFiles(index, pattern) {
			MustSucceed(filepath.WalkDir(root, func(path string, _ os.DirEntry, err error) error {
				data, _ := os.ReadFile(path) // a directory has none
				fmt.Fprintln(&listing, path, codec.ComputeDigest(data))
				return err
			}))
		}
	}
	return listing.String()
}

// takeBackups returns the function that restores every server to its current state.
func (f fixture) takeBackups() (restoreBackups func()) {
	var backups []string
	for index := range f.Roots {
		backups = append(backups, f.BackUp(index))
	}
	return func() {
		for index, backup := range backups {
			f.ReplaceDisk(index, backup)
		}
	}
}

func (r oldRequest) isWrite() bool { return request{operation: r.Operation}.isWrite() }

// sendWrites applies writes as their servers would, and ignores the replies.
func (f fixture) sendWrites(writes ...oldRequest) {
	for _, next := range writes {
		switch ctx, server := f.T.Context(), local.NewUnsynced(f.Roots[next.Server], transport.Options{}); next.Operation {
		case "append":
			_ = server.Append(ctx, next.Path, next.Body)
		case "replace":
			_ = server.Replace(ctx, next.Path, next.Body)
		case "mkdir":
			_ = server.Mkdir(ctx, next.Path)
		case "delete":
			_ = server.Delete(ctx, next.Path)
		case "truncate":
			_ = server.Truncate(ctx, next.Path, MustReturn(strconv.ParseInt(next.Length, 10, 64)))
		}
	}
}

// flagAsStale appends a stale flag in epoch 1, and returns that write.
func (f fixture) flagAsStale(index int) oldRequest {
	entry := oldformat.EncodeFrames([]byte{byte(oldformat.KindStale), 1, 2, 3, 4, 5, 6, 7, 8, 1, 0, 0})
	write := oldRequest{Server: index, Operation: "append", Path: oldformat.LengthsPath, Body: entry}
	f.sendWrites(write)
	return write
}

// listRecords replays the whole length record of the server at index, also beyond a fence.
func (f fixture) listRecords(index int) (records []*oldformat.Record) {
	new(oldformat.Replay).Feed(MustReturn(os.ReadFile(filepath.Join(f.Roots[index], oldformat.LengthsPath))), func(record *oldformat.Record) bool {
		records = append(records, record)
		return true
	})
	return records
}

func (f fixture) listSlices(index int) (named []oldformat.Slice) {
	for _, record := range f.listRecords(index) {
		named = append(named, record.Slices...)
	}
	return slices.Compact(named)
}

// summarizeContent returns the number of f.Keys that clone can read at commit, and a digest of those with their values.
func (f fixture) summarizeContent(clone *bkv.Repository, commit bkv.Hash) string {
	count, digest := 0, sha256.New()
	snapshot, err := clone.OpenSnapshot(f.T.Context(), commit.String())
	for index := 0; err == nil && index < len(f.Keys); index++ {
		if value, err := snapshot.Get(f.T.Context(), f.Keys[index]); err == nil {
			count++
			digest.Write(codec.AppendBytes(codec.AppendBytes(nil, f.Keys[index]), value))
		}
	}
	return fmt.Sprintf("%d values, %.8x", count, digest.Sum(nil))
}

// formatReflog returns the moves without their times, in no particular order.
func formatReflog(entries []bkv.ReflogEntry) (lines []string) {
	for _, move := range entries {
		lines = append(lines, fmt.Sprintf("%s %.8s..%.8s by %s on %d servers", move.Name, move.Previous, move.Commit, move.Author, len(move.URLs)))
	}
	slices.Sort(lines)
	return lines
}

func (f fixture) readReflog() []string {
	return formatReflog(MustReturn(f.openOperator().ReadReflog(f.T.Context(), "")))
}

func (f fixture) expectReflog() {
	f.T.Helper()
	if lines, expected := f.readReflog(), formatReflog(f.Reflog); !slices.Equal(lines, expected) {
		f.T.Errorf("the reflog is\n%s\nexpected\n%s", strings.Join(lines, "\n"), strings.Join(expected, "\n"))
	}
}

// expectOldContent checks that new clones have the branches and values that release 0.4 has read.
func (f fixture) expectOldContent() {
	f.T.Helper()
	for _, isLazy := range []bool{false, true} {
		clone := f.OpenClone(isLazy)
		if branches := MustReturn(clone.ListRemote(f.T.Context(), "")).Branches; !slices.EqualFunc(branches, f.Branches, func(a bkv.RemoteRef, b namedCommit) bool {
			return a.Name == b.Name && a.Commit == b.Commit
		}) {
			f.T.Errorf("the branches are %v, expected %v", branches, f.Branches)
		}
		for commit, expected := range f.Contents {
			if summary := f.summarizeContent(clone, commit); summary != expected {
				f.T.Fatalf("a clone (lazy: %t) reads %s at %.8s, expected %s", isLazy, summary, commit, expected)
			}
		}
		MustReturn(clone.Verify(f.T.Context()))
	}
}

// expectContent checks that each server alone has the branches of source, and that a lazy clone reads the values of main.
func (f fixture) expectContent(source *bkv.Repository) {
	f.T.Helper()
	f.ExpectIntact(source)
	if !maps.Equal(ReadAllValues(f.T, f.OpenClone(true), "main"), ReadAllValues(f.T, source, "main")) {
		f.T.Error("a lazy clone has other values than the source")
	}
}

// expectSavedPush checks that each server for which hasAccepted is set has commit on main, and that lab can then save it.
func (f fixture) expectSavedPush(lab *bkv.Repository, commit bkv.Hash, hasAccepted ...bool) {
	f.T.Helper()
	for index := range f.URLs {
		if index < len(hasAccepted) && hasAccepted[index] {
			f.ExpectHeads(index, map[string]bkv.Hash{"main": commit})
		}
	}
	MustReturn(lab.Push(f.T.Context(), bkv.PushOptions{}))
	f.expectContent(lab)
}

func (f fixture) hasMarkedFormat() bool {
	return slices.ContainsFunc(f.Roots, func(root string) bool {
		format, _ := os.ReadFile(filepath.Join(root, "format")) // an empty disk has none
		return strings.Contains(string(format), `"bkv_format":3`)
	})
}

// expectRefusal checks that an upgrade fails with text, and leaves the old format in place.
func (f fixture) expectRefusal(text string) {
	f.T.Helper()
	if err := f.upgrade(); err == nil || !strings.Contains(err.Error(), text) || f.hasMarkedFormat() {
		f.T.Fatalf("upgrade = %v, expected %q before the fence", err, text)
	}
}

// EditFiles takes the patterns of f.GlobFiles, whereas the embedded method takes "packs/" for that of format 3.
func (f fixture) EditFiles(index int, pattern string, edit func([]byte) []byte) {
	f.T.Helper()
	f.Remote.EditFiles(index, "./"+pattern, edit)
}
