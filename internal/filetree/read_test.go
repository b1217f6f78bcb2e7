package filetree

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/object"
)

// hookedObjects calls beforeWrite sequentially before each write, that is, while a file is being read.
type hookedObjects struct {
	object.Memory
	mutex       sync.Mutex
	beforeWrite func()
}

func (o *hookedObjects) Write(kind object.Kind, body []byte) (object.Hash, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.beforeWrite()
	return o.Memory.Write(kind, body)
}

// writeFileAt writes content into the file at path, in place, and sets its modification time.
func writeFileAt(t *testing.T, path string, offset int, content []byte, modified time.Time) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	mustSucceed(t, err)
	_, err = file.WriteAt(content, int64(offset))
	mustSucceed(t, err, file.Close(), os.Chtimes(path, modified, modified))
}

// runPeriodically calls step with 0, 1, 2 and so on, once for each period, until the test ends.
func runPeriodically(t *testing.T, period time.Duration, step func(index int)) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(running.Wait)
	t.Cleanup(cancel)
	running.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			step(index)
			time.Sleep(period)
		}
	})
	synctest.Wait()
}

var oldTime = time.Unix(1e6, 0)

func TestFileThatChangesDuringReadIsReadAgain(t *testing.T) {
	const size = 16 << 20 // more than the chunks in flight
	directory := t.TempDir()
	path := filepath.Join(directory, "scan.bin")
	writeFileAt(t, path, 0, bytes.Repeat([]byte("o"), size), oldTime)
	expected := bytes.Repeat([]byte("n"), size)
	rewrite := sync.OnceFunc(func() { writeFileAt(t, path, 0, expected, oldTime.Add(time.Minute)) })
	result := readSource(t, directory, &hookedObjects{beforeWrite: rewrite})
	if actual := result.contents["scan.bin"]; actual != string(expected) {
		t.Errorf("stored %d bytes, of which %d are old", len(actual), strings.Count(actual, "o"))
	}
}

// The tests below use a fake clock, so their writers set each modification time from it.

func TestFileIsNotReadBetweenWritesOfOneUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize, blockCount = 1 << 20, 8
		directory := t.TempDir()
		path := filepath.Join(directory, "scan.bin")
		writeFileAt(t, path, 0, bytes.Repeat([]byte("o"), blockSize*blockCount), oldTime)
		runPeriodically(t, 151*time.Millisecond, func(index int) {
			if index < blockCount {
				writeFileAt(t, path, index*blockSize, bytes.Repeat([]byte("n"), blockSize), time.Now())
			}
		})
		actual := readSource(t, directory, &object.Memory{}).contents["scan.bin"]
		if actual != strings.Repeat("n", blockSize*blockCount) {
			t.Errorf("stored %d bytes, of which %d are old", len(actual), strings.Count(actual, "o"))
		}
	})
}

func TestBusyFilesAreReadWholeOrSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		getPath := func(name string) string { return filepath.Join(directory, name) }
		writeFileAt(t, getPath("finished.csv"), 0, []byte("1"), oldTime)
		writeFileAt(t, getPath("run.tmp"), 0, []byte("2"), time.Now())
		runPeriodically(t, 7001*time.Microsecond, func(index int) {
			writeFileAt(t, getPath("growing.log"), 5*index, []byte("3\n12."), time.Now())
			writeFileAt(t, getPath("rewritten"), 0, fmt.Append(nil, index, strings.Repeat(" ", index), "\n"), time.Now())
			writeFileAt(t, getPath("status.new"), 0, []byte("ready"), time.Now())
			mustSucceed(t, os.Rename(getPath("status.new"), getPath("status")))
			if index == 1 {
				mustSucceed(t, os.Rename(getPath("run.tmp"), getPath("run.csv")))
			}
		})
		result := readSource(t, directory, &object.Memory{})
		log := result.contents["growing.log"]
		expectedLog := "3\n" + strings.Repeat("12.3\n", max(len(log)/5, 1))
		expected := map[string]string{"finished.csv": "1", "status": "ready", "growing.log": expectedLog}
		if !maps.Equal(result.contents, expected) {
			t.Errorf("read %q, expected %q", result.contents, expected)
		}
		expectedSkipped := map[string]SkipCause{"rewritten": SkipChanging, "run.tmp": SkipRemoved}
		if !maps.Equal(result.skipped, expectedSkipped) {
			t.Errorf("skipped %q, expected %q", result.skipped, expectedSkipped)
		}
		for key, expected := range map[string]bool{
			"rewritten": false, "run.tmp": false, "run.csv": false, "old": true,
		} {
			if result.source.IsMissing(key) != expected {
				t.Errorf("IsMissing(%q) = %t", key, !expected)
			}
		}
	})
}

func TestExcludePatterns(t *testing.T) {
	t.Chdir(t.TempDir())
	const directory = "results"
	absolute, err := filepath.Abs(directory)
	mustSucceed(t, err, os.Mkdir(directory, 0o777), os.Symlink(directory, "link"))
	for _, test := range []struct {
		pattern, path           string
		isDirectory, isExcluded bool
	}{
		{"*.tmp", "day/a.tmp", false, true},
		{"*.tmp", "a.tmp.csv", false, false},
		{"**/private", "private", true, true},
		{"**/private", "a/b/private", true, true},
		{"**/private", "unprivate", true, false},
		{"day/**/a.raw", "day/a.raw", false, true},
		{"[Pp]rivate", "day/private", true, true},
		{"run[0-9].csv", "run7.csv", false, true},
		{"run[a-z0-9_].csv", "run7.csv", false, true},
		{"run[^0-9].csv", "run7.csv", false, false},
		{"run[1].csv", "run[1].csv", false, true},
		{"*.{tmp,bak}", "a.bak", false, true},
		{absolute + "/private", "private", true, true},
		{absolute + "/private", "day/private", true, false},
		{"results/*/private/", "day/private", true, true},
		{"./link//private", "private", true, true},
		{"~$*", "day/~$book.xlsx", false, true},
		{"lost+found", "disk/lost+found", true, true},
		{"cache/", "day/cache", true, true},
		{"cache/", "day/cache", false, false},
		{"/cache", "cache", true, true},
		{"./cache", "day/cache", true, false},
		{"day/*.raw", "day/1/a.raw", false, true},
		{"day/*.raw", "old/day/a.raw", false, false},
		{"Z\u00fcrich", "Zu\u0308rich", true, true},
	} {
		list, err := parseExcludeList("", directory, "exclude", []string{test.pattern})
		if err != nil || (list.findMatch(test.path, test.isDirectory) != "") != test.isExcluded {
			t.Errorf("%+v: wrong result, error %v", test, err)
		}
	}
}
