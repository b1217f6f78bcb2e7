package upgrade_test

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

const lossFixtureCount = 60

// TestWriteFixtures stores in the archive what the released programs write. A scenario that -run omits keeps its files.
func TestWriteFixtures(t *testing.T) {
	skipWithoutReleases(t)
	output := t.TempDir()
	t.Run("scenario", func(t *testing.T) {
		addScenario := func(name, release string, serverCount int, script func(*site)) {
			extractDirectory(name, filepath.Join(output, name))
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				MustSucceed(os.RemoveAll(filepath.Join(output, name)))
				s := startSite(t, release, serverCount)
				script(s)
				s.recordExpectations()
				for _, path := range MustReturn(filepath.Glob(filepath.Join(s.directory, "*", "reserve"))) {
					MustSucceed(os.Truncate(path, 16)) // its bytes are random
				}
				s.FixtureURLs = s.URLs
				MustSucceed(os.WriteFile(filepath.Join(s.directory, manifestName), MustReturn(json.Marshal(s.manifest)), 0o666))
				MustSucceed(os.CopyFS(filepath.Join(output, name), os.DirFS(s.directory)))
			})
		}
		for _, release := range []string{"0.1", "0.2", "0.3", "0.4"} {
			addScenario("small-"+release, release, 2, (*site).recordLateWrites)
			addScenario("history-"+release, release, 2, func(s *site) { s.pushVariedHistory(); s.leaveUnsavedWork() })
		}
		addScenario("small-single", "0.4", 1, (*site).recordLateWrites)
		addScenario("history-single", "0.4", 1, func(s *site) { s.pushVariedHistory(); s.leaveUnsavedWork() })
		addScenario("history-mixed", "0.1", 2, (*site).pushWithEachRelease)
		addScenario("partial", "0.4", 2, (*site).pushPartially)
		addScenario("rolled-back", "0.4", 2, (*site).loseLastPush)
		for index := range 2 {
			addScenario(fmt.Sprint("restored-", index), "0.4", 2, func(s *site) { s.restoreAndRepair(index) })
			addScenario(fmt.Sprint("long-", 1+index), "0.4", 1+index, (*site).pushLongHistory)
			addScenario(fmt.Sprint("replaced-slice-", 1+index), "0.4", 1+index, (*site).repairCorruptValue)
			addScenario(fmt.Sprint("found-value-", 1+index), "0.4", 1+index, (*site).restoreLostValue)
		}
		addScenario("retired", "0.4", 2, (*site).healRetiredServer)
		addScenario("corrupt-entry", "0.4", 1, (*site).repairCorruptEntry)
		for seed := range uint64(lossFixtureCount) {
			addScenario(fmt.Sprint("loss-", seed), "0.4", 1+int(seed%2), func(s *site) { s.acceptLosses(seed) })
		}
	})
	if t.Failed() {
		return
	}
	file := MustReturn(os.Create(archivePath))
	compressor := MustReturn(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20)))
	archive := tar.NewWriter(compressor)
	MustSucceed(errors.Join(archive.AddFS(os.DirFS(output)), archive.Close(), compressor.Close(), file.Close()))
}

// recordExpectations stores what a new clone of release 0.4 reads.
func (s *site) recordExpectations() {
	s.release = "0.4"
	s.clone("reader")
	s.Reflog, s.Branches = decodeLines[bkv.ReflogEntry](s.run(0, "reader", "reflog", "--json")), decodeLines[namedCommit](s.run(0, "reader", "ls-remote", "--json"))
	var heads []bkv.Hash
	for _, branch := range s.Branches {
		heads = append(heads, branch.Commit)
	}
	reader := MustReturn(bkv.Open(filepath.Join(s.directory, "reader"), bkv.Options{}))
	s.Contents = map[bkv.Hash]string{}
	for _, commit := range s.commits {
		if isReachable, _ := GetStore(reader).Graph.IsAncestorOfAny(s.T.Context(), commit, heads); isReachable {
			s.Contents[commit] = s.summarizeContent(reader, commit)
		}
	}
	MustSucceed(errors.Join(reader.Close(), os.RemoveAll(filepath.Join(s.directory, "reader"))))
}

// copyServers stores the servers' directories under the name prefix.
func (s *site) copyServers(prefix string) {
	for index, root := range s.Roots {
		MustSucceed(os.CopyFS(filepath.Join(s.directory, fmt.Sprint(prefix, "-", index)), os.DirFS(root)))
	}
}

// recordWrites returns the writes of a command in lab, and undoes them.
func (s *site) recordWrites(args ...string) (writes []oldRequest) {
	var mutex sync.Mutex
	restoreBackups, lab, labBackup := s.takeBackups(), filepath.Join(s.directory, "lab"), s.T.TempDir()
	MustSucceed(os.CopyFS(labBackup, os.DirFS(lab)))
	if args[0] == "repair" {
		writes = append(writes, s.flagAsStale(0))
	}
	s.filter.Store(new(func(next oldRequest) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if next.Path == "reserve" {
			next.Body = nil // its bytes are random
		}
		if next.isWrite() {
			writes = append(writes, next)
		}
		return true
	}))
	s.run(0, "lab", args...)
	s.filter.Store(nil)
	restoreBackups()
	MustSucceed(errors.Join(os.RemoveAll(lab), os.CopyFS(lab, os.DirFS(labBackup))))
	return writes
}

func (s *site) recordLateWrites() {
	s.pushSmallHistory()
	s.LateRepair = s.recordWrites("repair")
	s.Heads = []bkv.Hash{s.commit("lab", "Add a late value", "late", "1")}
	s.LatePush = s.recordWrites("push")
}

// pushVariedHistory adds an upload in parts, a numeric table, an edited value, a checkpoint, and an abandoned push.
func (s *site) pushVariedHistory() {
	s.pushSmallHistory()
	var pairs []string
	for index := range 1200 { // each record is incompressible, and the archive has their common bytes once
		pairs = append(pairs, fmt.Sprint("part/", index), fmt.Sprint(index, generateText(5, 4<<10)))
	}
	s.save("lab", pairs...)
	s.Keys = slices.DeleteFunc(s.Keys, func(key string) bool { return strings.HasPrefix(key, "part/") && !strings.HasSuffix(key, "00") })
	var table strings.Builder
	for index := range 500 {
		fmt.Fprintf(&table, "%d,%d.%d\n", 1700000000+10*index, 20+index%3, index%10)
	}
	for index := range 3 {
		s.save("lab", "table.csv", table.String(), "edited", fmt.Sprint(generateText(6, 200<<10), index))
	}
	s.run(0, "lab", "maintain")
	s.clone("abandoned", "--lazy")
	s.commit("abandoned", "Add a value that is never saved", "abandoned", "1")
	s.filter.Store(new(func(next oldRequest) bool {
		isEntry := next.Path == oldformat.LengthsPath && strings.Contains(string(next.Body), "heads/main")
		if isEntry {
			_ = s.process.Load().Kill() // the other server's entry may have ended it
		}
		return !isEntry
	}))
	s.run(-1, "abandoned", "push")
	s.filter.Store(nil)
}

// leaveUnsavedWork gives a full and a lazy clone a commit on a branch of their own, and a staged change.
func (s *site) leaveUnsavedWork() {
	for _, clone := range []string{"full", "lazy"} {
		s.run(0, clone, "switch", "-c", "unsaved/"+clone)
		s.commit(clone, "Add an unsaved value", "unsaved", clone)
		s.run(0, clone, "put", "staged", clone)
	}
}

func (s *site) pushWithEachRelease() {
	s.pushVariedHistory()
	s.leaveUnsavedWork()
	for _, s.release = range []string{"0.2", "0.3", "0.4"} {
		if s.save("lab", "release", s.release); s.release == "0.3" {
			s.run(0, "lab", "remote", "upgrade")
			s.save("lab", "edited", generateText(6, 200<<10))
		}
	}
}

// pushPartially leaves lab/2 on only the second server, and different heads of main.
func (s *site) pushPartially() {
	s.pushSmallHistory()
	s.clone("other")
	s.run(0, "other", "switch", "-c", "lab/2")
	onlySecond := s.pushDuringOutage("other", 0, "second")
	s.run(0, "other", "switch", "main")
	s.Heads = []bkv.Hash{s.pushDuringOutage("lab", 1, "x"), s.pushDuringOutage("other", 0, "y"), onlySecond}
}

// restoreAndRepair keeps the servers as they are between the restore of the one at index and its repair.
func (s *site) restoreAndRepair(index int) {
	s.pushSmallHistory()
	s.clone("other")
	backup := s.BackUp(index)
	s.Heads = []bkv.Hash{s.pushDuringOutage("lab", 1, "x"), s.pushDuringOutage("other", 0, "y")}
	s.run(-1, "lab", "repair") // it reports the diverged heads
	s.run(0, "lab", "sync")
	s.save("lab", "later", "1")
	s.ReplaceDisk(index, backup)
	s.copyServers("unnoticed")
	s.run(0, "lab", "fetch")
	s.copyServers("stale")
	s.run(0, "lab", "repair")
}

// healRetiredServer replaces the second server at another URL. It keeps the first and the retired one as they are after release 0.3 has
// healed that, which the deletion of the derived files permits.
func (s *site) healRetiredServer() {
	s.pushSmallHistory()
	s.clone("other")
	replacementRoot := filepath.Join(s.T.TempDir(), "replacement")
	s.URLs[1] = s.startServer(1, replacementRoot)
	s.run(0, "lab", "remote", "set-url", "origin", s.URLs[0], s.URLs[1])
	s.run(0, "lab", "repair")
	s.save("lab", "later", "1")
	MustSucceed(os.RemoveAll(filepath.Join(s.Roots[0], "buckets")))
	s.release = "0.3"
	s.run(0, "other", "repair")
	s.run(0, "other", "pull")
	s.save("other", "retired", "1")
	s.copyServers("retired")
	s.release = "0.4"
	s.run(0, "lab", "repair")
	MustSucceed(errors.Join(os.RemoveAll(s.Roots[1]), os.CopyFS(s.Roots[1], os.DirFS(replacementRoot))))
}

// loseLastPush restores both servers, so that only lab knows of its last push and of the tag v2.
func (s *site) loseLastPush() {
	s.pushSmallHistory()
	restoreBackups := s.takeBackups()
	s.save("lab", "later", "1")
	s.run(0, "lab", "tag", "v2", "main")
	s.run(0, "lab", "push", "--tags")
	restoreBackups()
}

// pushLongHistory makes more moves than one entry of format 3 holds, and more commits than a lazy clone fetches.
func (s *site) pushLongHistory() {
	for index := range 200 {
		s.commit("lab", fmt.Sprintf("%x", generateText(9, 800)), "day", fmt.Sprint(index))
		s.run(0, "lab", "push")
	}
	s.Heads = s.commits
	s.clone("lazy", "--lazy")
}

func (s *site) repairCorruptValue() {
	s.pushSmallHistory()
	for index := range s.URLs {
		CorruptValue(s.T, s.GlobFiles(index, "packs/*.data"), "a value that rots")
	}
	s.run(0, "lab", "repair")
}

// repairCorruptEntry keeps the server as it is before the repair.
func (s *site) repairCorruptEntry() {
	for index := range 20 {
		s.save("lab", "day", fmt.Sprint(index))
	}
	s.run(0, "lab", "maintain")
	s.EditFiles(0, oldformat.LengthsPath, func(data []byte) []byte {
		copy(data[len(data)/3:], strings.Repeat("x", 1000))
		return data
	})
	s.copyServers("corrupt")
	s.run(0, "lab", "repair")
}

// clearRecords overwrites, on each server, every record for which isLost is true. It returns the hashes of the first server's records.
func (s *site) clearRecords(isLost func(object.Hash, []byte) bool) (hashes []object.Hash) {
	for index, root := range s.Roots {
		for _, next := range s.listSlices(index) {
			EditFile(filepath.Join(root, next.GetDataPath()), func(data []byte) []byte {
				extent := data[next.DataOffset:][:next.DataLength]
				for _, entry := range slices.Collect(pack.ScanRecords(extent)) {
					if record := extent[entry.Offset:][:entry.Length]; isLost(entry.Hash, record) {
						clear(record)
					} else if index == 0 {
						hashes = append(hashes, entry.Hash)
					}
				}
				return data
			})
		}
	}
	return hashes
}

// acceptLosses destroys every copy of some values, tree nodes, commits or whole slices. It keeps the servers as they are before the repair.
func (s *site) acceptLosses(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range 6 {
		if s.commit("lab", "Add a key", fmt.Sprint("key/", index), fmt.Sprintf("%0300d", index)); index != 2 {
			s.run(0, "lab", "push")
		}
	}
	hashes, isLost := s.clearRecords(func(object.Hash, []byte) bool { return false }), map[object.Hash]bool{}
	for range 1 + seed%3 {
		isLost[hashes[random.IntN(len(hashes))]] = true
	}
	s.clearRecords(func(hash object.Hash, _ []byte) bool { return isLost[hash] })
	for index, lostPush := 0, random.IntN(5); seed%5 == 0 && index < len(s.URLs); index++ {
		lost := s.listSlices(index)[lostPush]
		s.EditFiles(index, lost.GetDataPath(), func(data []byte) []byte { clear(data[lost.DataOffset:][:lost.DataLength]); return data })
		s.EditFiles(index, lost.GetIndexPath(), func(data []byte) []byte {
			clear(data[lost.IndexOffset:][:lost.HeaderLength+lost.TableLength])
			return data
		})
	}
	s.copyServers("corrupt")
	s.runAsOperator(0, "repair", "--accept-loss")
	MustSucceed(os.RemoveAll(filepath.Join(s.directory, "lab")))
}

// restoreLostValue lets a push restore one of two accepted losses, in a slice that no move reaches.
func (s *site) restoreLostValue() {
	s.pushSmallHistory()
	s.clone("stranger")
	restored, lost := generateText(7, 400), generateText(8, 400)
	s.Heads = []bkv.Hash{s.save("stranger", "restored", restored, "lost", lost)}
	s.run(0, "stranger", "rm", "restored")
	s.save("stranger", "e", "1")
	s.clearRecords(func(_ object.Hash, record []byte) bool {
		return strings.Contains(string(record), restored) || strings.Contains(string(record), lost)
	})
	s.runAsOperator(0, "repair", "--accept-loss")
	// This clone has one of the values, in a commit that it never pushes.
	s.commit("lab", "Add a copy", "copy", restored)
	s.run(0, "lab", "switch", "-c", "lab/2", "v1")
	s.run(0, "lab", "fetch")
	s.save("lab", "f", "1")
}
