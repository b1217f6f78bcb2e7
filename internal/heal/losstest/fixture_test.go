// Package losstest tests package heal through the public API, on remotes that have lost data on every server.
package losstest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/reuse"
	"github.com/cuvela/bkv/internal/slice"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// startRemote is newRemote with small packs. It calls t.Parallel.
func startRemote(t *testing.T, serverCount int) *Remote {
	t.Parallel()
	return newRemote(t, serverCount).UseSmallPacks()
}

// newRemote returns a remote in local directories, whose clones are in memory and start no maintenance.
func newRemote(t *testing.T, serverCount int) *Remote {
	r := NewLocal(t, serverCount)
	r.AnnouncesReplacements, r.Options.Remote.AllowPartial = true, false
	r.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	r.Options.Remote.OnWarning = func(message string) { t.Log("warning:", message) }
	return r
}

// startWithClonesOnDisk is startRemote for a test that edits the files of a clone.
func startWithClonesOnDisk(t *testing.T, serverCount int) *Remote {
	r := startRemote(t, serverCount)
	r.Options = WithFileSystem(r.Options, nil)
	return r
}

func forEachServerCount(t *testing.T, run func(*testing.T, *Remote)) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) { run(t, startRemote(t, serverCount)) })
	}
}

// runOnLinks runs test on a pair under a simulated clock.
func runOnLinks(t *testing.T, test func(*testing.T, *Remote)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newRemote(t, 2)) })
}

func getStorePath(r *Remote, index int, name string) string {
	return filepath.Join(r.GlobFiles(index, replica.StorePrefix+"*")[0], name)
}

func getPackPath(r *Remote, index int, address slice.Address, suffix string) string {
	return getStorePath(r, index, packstore.Store{}.GetPackPath(address.Pack, suffix))
}

func readEntries(r *Remote, index int, name string) []commitlog.Entry {
	return commitlog.Extent{Data: MustReturn(os.ReadFile(r.GetRecordPath(index, name)))}.Decode().Accepted
}

func readLastUpdate(r *Remote, index int, name string) commitlog.Update {
	entries := readEntries(r, index, name)
	return MustReturn(commitlog.DecodeUpdate(entries[len(entries)-1].Payload))
}

func readLastMove(r *Remote, index int, name string) commitlog.Move {
	return readLastUpdate(r, index, name).GetLastMove()
}

// appendMove moves the ref name on one server, without any check. edit changes a copy of the last move of main.
func appendMove(r *Remote, index int, name string, edit func(*commitlog.Move)) {
	update, ref := readLastUpdate(r, index, "heads/main"), commitlog.GetRefID(name)
	move := update.GetLastMove()
	move.Sequence, move.Previous = move.Sequence+1, slice.Abbreviate(move.Head)
	edit(&move)
	update.Name, update.Moves, update.IsRepeat = name, []commitlog.Move{move}, false
	path := getStorePath(r, index, filepath.Join(replica.BranchDirectory, ref.Digest.String()[:2], ref.Digest.String()))
	data, _ := os.ReadFile(path) // The ref may be new.
	data = append(data, commitlog.EncodeBarrier(codec.ID{1})...)
	base := commitlog.Position{Offset: int64(len(data)), Anchor: commitlog.GetAnchor(codec.ID{1})}
	MustSucceed(os.MkdirAll(filepath.Dir(path), 0o755))
	MustSucceed(os.WriteFile(path, append(data, MustReturn(commitlog.EncodeEntry(codec.ID{2}, base, update.Encode()))...), 0o644))
	r.EditFiles(index, fmt.Sprintf("%s*/%s/%x-*", replica.StorePrefix, replica.FeedDirectory, ref.GetFeed()), func(data []byte) []byte {
		return append(data, commitlog.Note{Ref: ref, Nonce: codec.ID{3}}.Encode()...)
	})
}

// appendUpload gives main on the first server the head commit, in a new slice with records that links to the last one.
func appendUpload(r *Remote, head bkv.Hash, generation int64, records []slice.Record, paths ...reuse.Path) {
	link := catchup.NewLink(commitlog.GetRefID("heads/main"), readLastMove(r, 0, "heads/main"))
	header := slice.Header{Links: []slice.Link{link}}
	for _, path := range paths {
		header.ReusePaths = map[codec.ID]reuse.Path{slice.Abbreviate(head): path}
	}
	encoded := MustReturn(slice.Encode(header, records))
	encoded.SetLocation(codec.ID{7}, 0)
	path := getPackPath(r, 0, encoded.Address, packstore.DataSuffix)
	MustSucceed(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, encoded.Data, 0o644)))
	appendMove(r, 0, "heads/main", func(move *commitlog.Move) { move.Head, move.Generation, move.Slice = head, generation, encoded.Address })
}

// listAddedRecords returns the standalone records of commit and of the objects that it adds.
func listAddedRecords(t *testing.T, author *bkv.Repository, commit bkv.Hash) (records []slice.Record) {
	addObject := func(hash object.Hash, kind object.Kind) error {
		records = append(records, slice.Record{Hash: hash, Kind: kind, Data: MustReturn(GetStore(author).Local.ReadRecord(hash))})
		return nil
	}
	MustSucceed(errors.Join(objectwalk.WalkCommit(t.Context(), GetStore(author), commit, addObject), addObject(commit, object.KindCommit)))
	return records
}

// corruptSlice changes the byte at offset of the slice at address, and empties the index file, which has a copy of its header and table.
func corruptSlice(r *Remote, index int, address slice.Address, offset int64) {
	EditFile(getPackPath(r, index, address, packstore.DataSuffix), func(data []byte) []byte {
		data[address.Offset+offset] ^= 1
		return data
	})
	EditFile(getPackPath(r, index, address, packstore.IndexSuffix), func([]byte) []byte { return nil })
}

func corruptHeader(r *Remote, index int, address slice.Address) {
	corruptSlice(r, index, address, slice.MarkerSize)
}

// removeFiles removes paths, of which there must be some.
func removeFiles(t *testing.T, paths []string) {
	if len(paths) == 0 {
		t.Fatal("no file matches")
	}
	for _, path := range paths {
		MustSucceed(os.RemoveAll(path))
	}
}

// restoreFiles returns the files of the first server that match pattern below its store directory to their state in backup.
func restoreFiles(r *Remote, backup, pattern string) {
	if len(r.GlobFiles(0, replica.StorePrefix+"*/"+pattern)) == 0 {
		r.T.Fatalf("no file matches %s", pattern)
	}
	r.RestoreFiles(0, backup, replica.StorePrefix+"*/"+pattern)
}

func countLostServers(t *testing.T, clone *bkv.Repository) int {
	return len(MustReturn(clone.GetStatus(t.Context(), "")).LostServers)
}

func expectCorruptRemote(t *testing.T, clone *bkv.Repository) {
	t.Helper()
	if _, err := clone.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("verify = %v, expected ErrCorrupt", err)
	}
}

// getVersion returns an incompressible value that has nothing in common with that of another name.
func getVersion(name string) string {
	var content []byte
	for digest := sha256.Sum256([]byte(name)); len(content) < 600; digest = sha256.Sum256(digest[:]) {
		content = append(content, digest[:]...)
	}
	return string(content)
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

// corruptObject changes a byte of each record of hash on the servers at indexes.
func corruptObject(r *Remote, hash bkv.Hash, indexes ...int) {
	for _, index := range indexes {
		copies := slices.DeleteFunc(r.ListRecords(index), func(stored StoredRecord) bool { return stored.Hash != hash })
		if len(copies) == 0 {
			r.T.Fatalf("server %d has no record of object %s", index, hash)
		}
		for _, stored := range copies {
			stored.EditBytes(func(record []byte) { record[len(record)/2]++ })
		}
	}
}

func corruptVersion(r *Remote, name string, indexes ...int) {
	corruptObject(r, object.ComputeHash(object.KindBlob, []byte(getVersion(name))), indexes...)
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

// cloneEachServer returns, for each server, a new lazy clone that downloads only from that one.
func cloneEachServer(r *Remote) (clones []*bkv.Repository) {
	for _, url := range r.URLs {
		clone := r.CloneLazily()
		MustSucceed(clone.SetRemoteURLs(r.T.Context(), bkv.DefaultRemote, url))
		clones = append(clones, clone)
	}
	return clones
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

// listRecoveredHeads returns the heads of the recovered branches of the first server.
func listRecoveredHeads(r *Remote) (heads []bkv.Hash) {
	for name, head := range r.ReadHeads(0) {
		if strings.HasPrefix(name, "heads/recovered/") {
			heads = append(heads, head)
		}
	}
	slices.SortFunc(heads, bkv.Hash.Compare)
	return heads
}

// expectValues checks the values of a revision in a new lazy clone.
func expectValues(r *Remote, revision string, expected map[string]string) {
	r.T.Helper()
	if actual := ReadAllValues(r.T, r.CloneLazily(), revision); !maps.Equal(actual, expected) {
		r.T.Errorf("%s has other values: %d keys, expected %d", revision, len(actual), len(expected))
	}
}

// createEmptyClone returns a repository that has the remote, and has never contacted it.
func createEmptyClone(r *Remote) *bkv.Repository {
	repository := MustReturn(bkv.Init(r.T.TempDir(), r.Options))
	r.T.Cleanup(func() { MustSucceed(repository.Close()) })
	MustSucceed(repository.AddRemote(r.T.Context(), bkv.DefaultRemote, r.URLs...))
	return repository
}

// reopenClone returns a new handle of clone. A handle caches the slices that it has read.
func reopenClone(servers *Remote, clone *bkv.Repository) *bkv.Repository {
	reopened := MustReturn(bkv.Open(filepath.Dir(GetStoreDirectory(clone)), servers.Options))
	servers.T.Cleanup(func() { MustSucceed(reopened.Close()) })
	return reopened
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

// expectRepair is ExpectRepair with an admission only if a directory is empty, or has been restored since the last repair.
func expectRepair(t *testing.T, repository *bkv.Repository, options bkv.RepairOptions, expectedErr error) bkv.RepairResult {
	t.Helper()
	urls := MustReturn(repository.GetRemote("")).URLs
	listStores := func() (paths []string) {
		for _, url := range urls {
			paths = append(paths, MustReturn(filepath.Glob(filepath.Join(url, replica.StorePrefix+"*")))...)
		}
		return paths
	}
	before := listStores()
	AnnounceReplacements(repository, "")
	options.Admit = options.Admit || !slices.Equal(before, listStores()) || (filepath.IsAbs(urls[0]) && len(before) < len(urls))
	options.RolledBack = options.Admit // The tests also restore servers under their old identities.
	result, err := repository.Repair(t.Context(), options)
	if !errors.Is(err, expectedErr) {
		t.Fatalf("repair = %v with problems %v, expected %v", err, result.Problems, expectedErr)
	}
	return result
}
