package vfs

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// requireErrorIs also accepts a nil expected error.
func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireContents(t *testing.T, fsys FS, path, expected string) {
	t.Helper()
	if data, err := ReadFile(fsys, path); err != nil || string(data) != expected {
		t.Fatalf("%s holds %q, error %v; expected %q", path, data, err, expected)
	}
}

func runOnBothFileSystems(t *testing.T, test func(t *testing.T, fsys FS, directory string)) {
	for name, fsys := range map[string]FS{"os": OS, "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "child")
			requireErrorIs(t, MkdirAll(fsys, directory, true), nil)
			test(t, fsys, directory)
		})
	}
}

func TestFileOperations(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fsys FS, directory string) {
		path := filepath.Join(directory, "file")
		_, err := fsys.OpenFile(path, os.O_RDWR)
		requireErrorIs(t, err, fs.ErrNotExist)
		requireErrorIs(t, fsys.Mkdir(directory), fs.ErrExist)
		requireErrorIs(t, ReplaceFile(fsys, path, []byte("first"), true), nil)
		_, err = fsys.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
		requireErrorIs(t, err, fs.ErrExist)

		file, err := fsys.OpenFile(path, os.O_RDWR)
		requireErrorIs(t, err, nil)
		defer file.Close()
		requireErrorIs(t, file.Truncate(2), nil)
		_, err = file.WriteAt([]byte("x"), 3)
		requireErrorIs(t, err, nil)
		requireContents(t, fsys, path, "fi\x00x")
		if tail, err := ReadRange(file, 3, 10); err != nil || string(tail) != "x" {
			t.Fatalf("ReadRange is %q, %v", tail, err)
		}

		mapped, unmap, err := MapFile(fsys, path)
		requireErrorIs(t, err, nil)
		defer unmap()
		opened, _ := file.Stat()
		before, _ := fsys.Stat(path)
		requireErrorIs(t, ReplaceFile(fsys, path, []byte("second"), false), nil)
		after, _ := fsys.Stat(path)
		if string(mapped) != "fi\x00x" || !opened.IsSameFile(before) || opened.IsSameFile(after) || after.Size != 6 {
			t.Fatalf("mapping %q; opened %v, before %v, after %v", mapped, opened, before, after)
		}
		if names, err := fsys.ListDirectory(directory); err != nil || !slices.Equal(names, []string{"file"}) {
			t.Fatalf("ListDirectory is %v, %v", names, err)
		}
		requireErrorIs(t, fsys.Remove(path), nil)
		requireErrorIs(t, fsys.Remove(path), fs.ErrNotExist)
	})
}

func TestLockExcludesAndCanBeCanceled(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fsys FS, directory string) {
		path := filepath.Join(directory, "lock")
		unlock, err := fsys.Lock(t.Context(), path)
		requireErrorIs(t, err, nil)
		_, err = fsys.TryLock(path)
		requireErrorIs(t, err, ErrLocked)
		canceled, cancel := context.WithCancel(t.Context())
		time.AfterFunc(100*time.Millisecond, cancel) // while Lock waits
		_, err = fsys.Lock(canceled, path)
		requireErrorIs(t, err, context.Canceled)
		go unlock()
		unlockAgain, err := fsys.Lock(t.Context(), path)
		requireErrorIs(t, err, nil)
		unlockAgain()
	})
}

func TestNameLockExcludesOnlyItsName(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fsys FS, directory string) {
		if fsys == OS && runtime.GOOS != "linux" {
			t.Skip("only Linux has name locks")
		}
		for range 2 {
			unlockFirst, err := fsys.TryLockName(directory, "first")
			requireErrorIs(t, err, nil)
			unlockSecond, err := fsys.TryLockName(directory, "second")
			requireErrorIs(t, err, nil)
			unlockSecond()
			for range 2 { // a failed attempt must not release the lock
				_, err = fsys.TryLockName(directory, "first")
				requireErrorIs(t, err, ErrLocked)
			}
			unlockFirst()
		}
	})
}

func TestKillReleasesLocksAndCrashWakesWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder := NewMemory()
		_, err := holder.TryLock("lock")
		requireErrorIs(t, err, nil)
		results := make(chan error)
		for range 2 {
			go func() {
				_, err := holder.NewProcess().Lock(t.Context(), "lock")
				results <- err
			}()
		}
		synctest.Wait()
		holder.Kill()
		requireErrorIs(t, holder.Mkdir("directory"), ErrKilled)
		requireErrorIs(t, <-results, nil)
		holder.Crash(nil)
		requireErrorIs(t, <-results, ErrKilled)
	})
}

func TestCrashKeepsSyncedDataAndVariesTheRest(t *testing.T) {
	disk, appended := NewMemory(), strings.Repeat("x", 4*sectorSize)
	requireErrorIs(t, ReplaceFile(disk, "log", []byte("synced"), true), nil)
	file, _ := disk.OpenFile("log", os.O_RDWR)
	_, err := file.WriteAt([]byte(appended), 6)
	requireErrorIs(t, err, nil)
	requireErrorIs(t, CreateFile(disk, "new", true, func(File) error { return nil }), nil)

	requireContents(t, disk.Crash(nil), "log", "synced")
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		recovered := disk.Crash(rand.New(rand.NewPCG(seed, 0)))
		data, err := ReadFile(recovered, "log")
		tail, hasPrefix := strings.CutPrefix(string(data), "synced")
		if err != nil || !hasPrefix {
			t.Fatalf("seed %d: log holds %q, error %v", seed, data, err)
		}
		_, err = recovered.Stat("new")
		for outcome, occurred := range map[string]bool{
			"dropped": tail == "", "kept": tail == appended, "hole": strings.Contains(tail, "\x00x"),
			"entry lost": err != nil, "entry kept": err == nil,
		} {
			if occurred {
				outcomes[outcome] = true
			}
		}
	}
	if len(outcomes) != 5 {
		t.Fatalf("outcomes are %v", outcomes)
	}
}

func TestFailedWriteIsPartialAndFailedSyncLosesData(t *testing.T) {
	disk, injected := NewMemory(), errors.New("injected")
	requireErrorIs(t, ReplaceFile(disk, "file", nil, true), nil)
	file, _ := disk.OpenFile("file", os.O_RDWR)
	disk.SetFaultHook(func(Operation, string) error { return injected })
	_, err := file.WriteAt([]byte("abcd"), 0)
	requireErrorIs(t, err, injected)
	requireErrorIs(t, file.Sync(), injected)
	disk.SetFaultHook(nil)
	requireErrorIs(t, file.Sync(), nil)
	requireContents(t, disk, "file", "ab")
	requireContents(t, disk.Crash(nil), "file", "\x00\x00")
}
