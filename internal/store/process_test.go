package store

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

const childDirectoryVariable = "BKV_STORE_TEST_DIRECTORY"

// incrementCounter adds one commit by compare-and-swap, and returns its number. Commit n is the
// objects [3(n-1), 3n).
func incrementCounter(s *Store) (int, error) {
	for {
		state, err := s.GetState()
		if err != nil {
			return 0, err
		}
		old, _ := state.GetRef("heads/main")
		count, _ := strconv.Atoi(string(state.GetMetadata("count")))
		if err := writeObjects(s, 3*count, 3*count+3); err != nil {
			return 0, err
		}
		err = s.UpdateRefs([]RefUpdate{{"heads/main", &old, getHash(3 * count)}}, WithMetadata("count", []byte(strconv.Itoa(count+1))))
		if !errors.Is(err, ErrRefChanged) {
			return count + 1, err
		}
	}
}

func TestMain(m *testing.M) {
	directory := os.Getenv(childDirectoryVariable)
	if directory == "" {
		leaktest.RunTests(m)
	}
	// The child commits until it is killed, or its parent closes the pipe.
	s, err := openWithSmallLimits(vfs.OS, directory)
	for err == nil {
		var count int
		if count, err = incrementCounter(s); err == nil {
			_, err = fmt.Println(count)
		}
	}
	fmt.Println(err)
	os.Exit(1)
}

// runChild kills a child process after commitCount commits, and returns those it acknowledged.
func runChild(directory string, commitCount int) (acknowledged []int, err error) {
	child := exec.Command(os.Args[0])
	child.Env = append(os.Environ(), childDirectoryVariable+"="+directory)
	child.Stderr = os.Stderr
	output, err := child.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := child.Start(); err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		count, parseError := strconv.Atoi(lines.Text())
		acknowledged, err = append(acknowledged, count), errors.Join(err, parseError)
		if len(acknowledged) == commitCount {
			err = errors.Join(err, child.Process.Kill())
		}
	}
	if waitError := child.Wait(); len(acknowledged) < commitCount {
		err = errors.Join(err, fmt.Errorf("child exited early: %w", waitError))
	}
	return acknowledged, err
}

func TestKilledProcessesLoseNoCommit(t *testing.T) {
	t.Parallel()
	const processCount, roundCount = 4, 6
	directory := t.TempDir()
	requireNoError(t, Init(vfs.OS, directory))
	var results [processCount][]int
	var workers errgroup.Group
	for worker := range processCount {
		workers.Go(func() error {
			for round := range roundCount {
				acknowledged, err := runChild(directory, 1+(worker+3*round)%7)
				if err != nil {
					return err
				}
				results[worker] = append(results[worker], acknowledged...)
			}
			return nil
		})
	}
	finished := make(chan error, 1)
	go func() { finished <- workers.Wait() }()
	for len(finished) == 0 {
		reader, err := Open(vfs.OS, directory)
		requireNoError(t, err)
		head, found, err := reader.GetRef("heads/main")
		if found {
			_, err = object.ReadBody(t.Context(), reader, head, object.KindBlob)
		}
		requireNoError(t, errors.Join(err, reader.Close()))
	}
	requireNoError(t, <-finished)

	s := mustOpenAt(t, vfs.OS, directory)
	finalCount, err := incrementCounter(s)
	requireNoError(t, err)
	seen := map[int]bool{}
	for _, acknowledged := range results {
		for _, count := range acknowledged {
			if seen[count] || count >= finalCount {
				t.Fatalf("commit %d was acknowledged twice or lost; the final count is %d", count, finalCount)
			}
			seen[count] = true
		}
	}
	requireObjects(t, s, 0, 3*finalCount)
	requireIntact(t, s)
}
