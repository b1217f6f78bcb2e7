package spill

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
)

// A page beyond the end of the file raises the same signal as one for which a full disk has no block.
func TestInaccessiblePageIsAnError(t *testing.T) {
	if t.Parallel(); runtime.GOOS == "windows" {
		t.Skip("a mapped file cannot be truncated")
	}
	arena := &Arena{Directory: t.TempDir()}
	defer arena.Close()
	values := Make[int](arena, 1)
	if err := arena.Check(); err != nil || arena.file.Truncate(0) != nil {
		t.Fatalf("Check = %v, expected nil and a file that can be truncated", err)
	}
	faultErr := RunGuarded(func() error { values[0]++; return nil })
	_ = arena.file.File.Close() // every fsync then fails
	for _, err := range []error{faultErr, arena.Check()} {
		if !strings.Contains(fmt.Sprint(err), "set TMPDIR") {
			t.Errorf("the error is %v, expected one that names TMPDIR", err)
		}
	}
}

func TestKillLeavesNoFile(t *testing.T) {
	const variable = "BKV_TEST_ARENA_DIRECTORY"
	if directory := os.Getenv(variable); directory != "" {
		arena := &Arena{Directory: directory}
		Make[int](arena, 1)[0] = 1
		fmt.Println("mapped")
		time.Sleep(time.Minute)
		arena.Close()
	}
	t.Parallel()
	directory, child := t.TempDir(), exec.Command(os.Args[0], "-test.run=^TestKillLeavesNoFile$")
	child.Env = append(os.Environ(), variable+"="+directory)
	output, err := child.StdoutPipe()
	if err != nil || child.Start() != nil {
		t.Fatal("the child process has not started: ", err)
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	_, _ = child.Process.Kill(), child.Wait() // the status is that of the kill
	if entries, err := os.ReadDir(directory); line != "mapped\n" || err != nil || len(entries) > 0 {
		t.Errorf("after the line %q, the directory has %v (%v), expected no file", line, entries, err)
	}
}
