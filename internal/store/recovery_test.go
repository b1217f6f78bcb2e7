package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

// getCorruptions returns the ways to corrupt a file at an offset. Each may modify data.
func getCorruptions() map[string]func(data []byte, offset int) []byte {
	return map[string]func([]byte, int) []byte{
		"truncated":   func(data []byte, offset int) []byte { return data[:offset] },
		"zeroed tail": func(data []byte, offset int) []byte { clear(data[offset:]); return data },
		"zeroed head": func(data []byte, offset int) []byte { clear(data[:offset]); return data },
		"bit flip":    func(data []byte, offset int) []byte { data[offset] ^= 0x40; return data },
	}
}

// newDiskWithCommits returns a closed store whose manifest has one edit for each commit.
func newDiskWithCommits(t *testing.T, commitCount int) *vfs.Memory {
	disk := newInitializedDisk(t)
	s := mustOpen(t, disk)
	for commit := 1; commit <= commitCount; commit++ {
		requireNoError(t, writeCommit(s, commit))
	}
	requireNoError(t, s.Close())
	return disk
}

// forEachCorruption calls check with a copy of original for each corruption at each offset of path.
func forEachCorruption(t *testing.T, original *vfs.Memory, path string, check func(*testing.T, *vfs.Memory)) {
	for name, corrupt := range getCorruptions() {
		t.Run(fmt.Sprint(path, " ", name), func(t *testing.T) {
			t.Parallel()
			for offset := range mustReadPath(t, original, path) {
				disk := original.Clone()
				requireNoError(t, vfs.ReplaceFile(disk, path, corrupt(mustReadPath(t, disk, path), offset), true))
				check(t, disk)
			}
		})
	}
}

func TestCorruptionOfEitherManifestFileLosesNothing(t *testing.T) {
	original := newDiskWithCommits(t, 2)
	for _, path := range []string{testManifestPath, testManifestCopyPath} {
		forEachCorruption(t, original, path, func(t *testing.T, disk *vfs.Memory) {
			mustCommitObjects(t, mustOpen(t, disk), 1000, 1001)
			requireConsistent(t, disk, 2)
			if !bytes.Equal(mustReadPath(t, disk, testManifestPath), mustReadPath(t, disk, testManifestCopyPath)) {
				t.Fatal("the write did not restore the corrupt file")
			}
		})
	}
}

func TestLostManifestFileIsReportedAndRestored(t *testing.T) {
	for name, loseFile := range map[string]func(*vfs.Memory) error{
		"missing": func(disk *vfs.Memory) error { return disk.Remove(testManifestPath) },
		"truncated": func(disk *vfs.Memory) error {
			return vfs.ReplaceFile(disk, testManifestPath, mustReadPath(t, disk, testManifestPath)[:200], true)
		},
		"unreadable": func(disk *vfs.Memory) error {
			disk.SetFaultHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationRename {
					disk.SetFaultHook(nil)
				} else if operation == vfs.OperationRead && path == testManifestPath {
					return syscall.EIO
				}
				return nil
			})
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newDiskWithCommits(t, 3)
			s := mustOpen(t, disk)
			requireNoError(t, loseFile(disk))
			requireErrorIs(t, Init(disk, testDirectory), fs.ErrExist)
			requireObjects(t, mustOpen(t, disk), 0, getObjectCount(3))
			report, err := s.Verify(t.Context())
			if err != nil || len(report.Problems) != 1 || report.Problems[0].Path != s.Files.getPath(manifestName) {
				t.Fatalf("report is %v, error %v", report, err)
			}
			_, err = s.Maintain(t.Context())
			requireNoError(t, err)
			requireConsistent(t, disk.Crash(nil), 3)
		})
	}
}

func TestOlderVersionOfEitherManifestFileLosesNothing(t *testing.T) {
	for _, path := range []string{testManifestPath, testManifestCopyPath} {
		for olderCommit := range 9 {
			disk := newInitializedDisk(t)
			openAndRunWorkload(disk, 0, olderCommit)
			older := mustReadPath(t, disk, path)
			openAndRunWorkload(disk, olderCommit, 9)
			requireNoError(t, vfs.ReplaceFile(disk, path, older, true))
			mustCommitObjects(t, mustOpen(t, disk), 1000, 1001)
			requireConsistent(t, disk, 9)
		}
	}
}

func TestFaultAtEveryOperationOfRecoveryFromTheCopy(t *testing.T) {
	initial := newDiskWithCommits(t, 3)
	data := mustReadPath(t, initial, testManifestPath)
	clear(data[len(data)-512:])
	requireNoError(t, vfs.ReplaceFile(initial, testManifestPath, data, true))
	for name, mode := range getFaultModes() {
		t.Run(name, func(t *testing.T) {
			forEachFault(t, initial, mode, func(process *vfs.Memory, faultIndex int) func() {
				acknowledged := openAndRunWorkload(process, 3, 4)
				return func() {
					disk := process.Crash(newRandom(faultIndex))
					requireNoError(t, mustOpen(t, disk).Flush())
					requireConsistent(t, disk, acknowledged)
				}
			})
		})
	}
}

// A power loss during a write can also destroy the synced bytes of the same sector.
func TestPowerLossThatDestroysOneManifestFileLosesNothing(t *testing.T) {
	t.Parallel()
	forEachFault(t, newInitializedDisk(t), killProcess, func(process *vfs.Memory, faultIndex int) func() {
		acknowledged := openAndRunWorkload(process, 0, 5)
		return func() {
			crashed := process.Crash(newRandom(faultIndex))
			for _, path := range []string{testManifestPath, testManifestCopyPath} {
				disk := crashed.Clone()
				requireNoError(t, vfs.ReplaceFile(disk, path, nil, true))
				requireNoError(t, mustOpen(t, disk).Flush())
				requireConsistent(t, disk, acknowledged)
			}
		}
	})
}

// An earlier release leaves a manifest without a copy, whose corrupt tail can look like a torn one.
func TestCorruptManifestWithoutCopyKeepsPackBytes(t *testing.T) {
	original := newDiskWithCommits(t, 2)
	requireNoError(t, original.Remove(testManifestCopyPath))
	packPath := newStore(original, testDirectory).Files.getNumberedPath(packDirectory, 0)
	committed := mustReadPath(t, original, packPath)
	forEachCorruption(t, original, testManifestPath, func(t *testing.T, disk *vfs.Memory) {
		for id := 1000; id < 1002; id++ {
			s, err := Open(disk, testDirectory)
			if errors.Is(err, failure.ErrCorrupt) {
				return
			}
			requireNoError(t, err)
			mustCommitObjects(t, s, id, id+1)
			requireNoError(t, s.Close())
		}
		if !bytes.HasPrefix(mustReadPath(t, disk, packPath), committed) {
			t.Fatal("a write destroyed committed bytes")
		}
	})
}

func TestZeroedEditOfManifestWithoutCopyIsReported(t *testing.T) {
	disk := newDiskWithCommits(t, 2)
	requireNoError(t, disk.Remove(testManifestCopyPath))
	data := mustReadPath(t, disk, testManifestPath)
	clear(data[len(data)-100:])
	requireNoError(t, vfs.ReplaceFile(disk, testManifestPath, data, true))
	_, err := Open(disk, testDirectory)
	requireErrorIs(t, err, failure.ErrCorrupt)
}

func TestBytesOfAKilledWriterAreReclaimed(t *testing.T) {
	disk := newDiskWithCommits(t, 1)
	process := disk.NewProcess()
	killed := mustOpen(t, process)
	requireNoError(t, writeObjects(killed, 1000, 40_000))
	process.Kill()
	packPath := killed.Files.getNumberedPath(packDirectory, 0)
	sizeBefore := len(mustReadPath(t, disk, packPath))
	requireNoError(t, writeCommit(mustOpen(t, disk), 2))
	if size := len(mustReadPath(t, disk, packPath)); size >= sizeBefore {
		t.Fatalf("the pack has %d bytes, expected fewer than %d", size, sizeBefore)
	}
}

func TestWriteSupersedesCorruptRecord(t *testing.T) {
	original := newDiskWithCommits(t, 2)
	packPath := newStore(original, testDirectory).Files.getNumberedPath(packDirectory, 0)
	forEachCorruption(t, original, packPath, func(t *testing.T, disk *vfs.Memory) {
		s := mustOpen(t, disk)
		for id := range getObjectCount(1) {
			requireNoError(t, s.WriteRecord(getHash(id), pack.AppendRecord(nil, object.KindBlob, makeBody(id))))
		}
		mustCommitObjects(t, s, getObjectCount(1), getObjectCount(2))
		requireConsistent(t, disk, 2)
	})
}

func TestUnreadableSectorOfAPackIsCorruption(t *testing.T) {
	disk := newDiskWithCommits(t, 1)
	s := mustOpen(t, disk)
	disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})
	_, err := s.ReadRecord(getHash(0))
	requireErrorIs(t, err, failure.ErrCorrupt)
}

// networkClient models one host's mount of a network file system whose caches never expire. Stat
// repeats its first result, and an open file keeps the size that it had when it was opened.
type networkClient struct {
	vfs.FS
	attributes map[string]vfs.Info
}

func (c *networkClient) Stat(path string) (info vfs.Info, err error) {
	info, isCached := c.attributes[path]
	if !isCached {
		info, err = c.FS.Stat(path)
	}
	if err == nil {
		c.attributes[path] = info
	}
	return info, err
}

func (c *networkClient) OpenFile(path string, flag int) (vfs.File, error) {
	if flag != os.O_RDONLY {
		return c.FS.OpenFile(path, flag)
	}
	file, info, err := vfs.OpenCurrent(c.FS, path)
	if err != nil {
		return nil, err
	}
	c.attributes[path] = info
	return cachedFile{file, info}, nil
}

type cachedFile struct {
	vfs.File
	info vfs.Info
}

func (f cachedFile) Stat() (vfs.Info, error) { return f.info, nil }

func (f cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return io.NewSectionReader(f.File, 0, f.info.Size).ReadAt(buffer, offset)
}

func TestTwoHostsShareAStoreOverANetworkFileSystem(t *testing.T) {
	for seed := range 20 {
		disk, random := newInitializedDisk(t), newRandom(seed)
		openHost := func() *Store { return mustOpenSmall(t, &networkClient{disk.NewProcess(), map[string]vfs.Info{}}) }
		hosts := []*Store{openHost(), openHost()}
		for commit := 1; commit <= 20; commit++ {
			hostIndex := random.IntN(len(hosts))
			s := hosts[hostIndex]
			if random.IntN(2) == 0 {
				requireLockHolderSeesCommit(t, s, commit-1)
			}
			requireNoError(t, writeCommit(s, commit))
			requireObjects(t, s, 0, getObjectCount(commit))
			requireConsistent(t, disk, commit)
			if random.IntN(3) == 0 {
				requireNoError(t, s.Close()) // The other host may now acquire this one's pack.
				hosts[hostIndex] = openHost()
			}
		}
	}
}

func requireLockHolderSeesCommit(t *testing.T, s *Store, expected int) {
	t.Helper()
	unlock, err := s.Lock(t.Context(), "write")
	requireNoError(t, err)
	defer unlock()
	value, err := s.GetMetadata("commit")
	if commit, _ := strconv.Atoi(string(value)); err != nil || commit != expected {
		t.Fatalf("the lock's holder sees commit %d, expected %d; error %v", commit, expected, err)
	}
}

func TestReadsKeepFewPacksOpen(t *testing.T) {
	s := mustOpenSmall(t, newInitializedDisk(t))
	s.maxPackReaderCount = 2
	mustCommitObjects(t, s, 0, 300)
	requireObjects(t, s, 0, 300)
	openCount := 0
	for range s.packReaders.Range {
		openCount++
	}
	if packCount := len(mustListDirectory(t, s, packDirectory)); openCount != 2 || packCount < 10 {
		t.Fatalf("%d of %d packs are open, expected 2 of at least 10", openCount, packCount)
	}
}

// Truncating a mapped file makes its pages fault, as a bad sector does.
func TestUnreadablePageOfARunIsCorruption(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, Init(vfs.OS, directory))
	s := mustOpenAt(t, vfs.OS, directory)
	mustCommitObjects(t, s, 0, 2000)
	if err := os.Truncate(s.getManifest().runs[0].path, 0); err != nil {
		t.Skipf("this system cannot truncate a mapped file: %v", err)
	}
	_, err := s.Has(getHash(0))
	requireErrorIs(t, err, failure.ErrCorrupt)
	_, err = s.Maintain(t.Context())
	requireNoError(t, err)
	requireObjects(t, s, 0, 2000)
}
