package reflog_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

const day = 24 * time.Hour

// datedRemote is a local remote under a simulated clock, with the true history of its branch main.
type datedRemote struct {
	*Remote
	samples    []headSample
	cloneCount int
}

// headSample is the head that main really had at a time.
type headSample struct {
	time time.Time
	head bkv.Hash
}

// skewedClone is a clone on a machine whose clock is wrong by clockOffset.
type skewedClone struct {
	*bkv.Repository
	clockOffset time.Duration
	// omissionWarningCount counts the warnings about omitted pushes.
	omissionWarningCount atomic.Int64
}

func runDatedRemote(t *testing.T, name string, serverCount int, run func(*testing.T, *datedRemote)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			d := &datedRemote{Remote: NewLocal(t, serverCount)}
			d.AnnouncesReplacements = true
			d.addSample(bkv.Hash{})
			run(t, d)
		})
	})
}

func (d *datedRemote) openSkewedClone(clockOffset time.Duration) *skewedClone {
	clone := &skewedClone{Repository: d.OpenClone(false), clockOffset: clockOffset}
	d.cloneCount++
	GetOptions(clone.Repository).Author = fmt.Sprint("lab@machine", d.cloneCount)
	// Background maintenance reads the options, so they must not change later.
	GetOptions(clone.Repository).Remote.OnWarning = func(message string) {
		if strings.Contains(message, "may omit pushes") {
			clone.omissionWarningCount.Add(1)
		}
	}
	AdjustEnvironment(&GetOptions(clone.Repository).Remote, func(environment *backend.Environment) {
		environment.Now = func() time.Time { return time.Now().Add(clone.clockOffset) }
	})
	return clone
}

// addSample lets an hour pass, and records head for the middle of it.
func (d *datedRemote) addSample(head bkv.Hash) headSample {
	d.samples = append(d.samples, headSample{time.Now().Add(30 * time.Minute), head})
	time.Sleep(time.Hour)
	return d.samples[len(d.samples)-1]
}

// pushVersion moves main to a new commit on the reachable servers, and returns the sample that follows.
func (d *datedRemote) pushVersion(clone *skewedClone) headSample {
	MustReturn(clone.Pull(d.T.Context(), bkv.PullOptions{}))
	head := CommitKeys(d.T, clone.Repository, "version", len(d.samples), len(d.samples)+1)
	if _, err := clone.Push(d.T.Context(), bkv.PushOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
		d.T.Fatal(err)
	}
	return d.addSample(head)
}

// backUp copies the server at index. The restore takes a minute, and gives all files its own time. The next runRepair announces it.
func (d *datedRemote) backUp(index int) (restore func()) {
	backup := d.BackUp(index)
	return func() {
		d.ReplaceDisk(index, backup)
		MustSucceed(filepath.WalkDir(d.Roots[index], func(path string, _ os.DirEntry, err error) error {
			return errors.Join(err, os.Chtimes(path, time.Now(), time.Now()))
		}))
		time.Sleep(time.Minute)
	}
}

func (d *datedRemote) runRepair(clone *skewedClone) {
	d.T.Helper()
	ExpectRepair(d.T, clone.Repository, bkv.RepairOptions{}, nil)
}

func (s headSample) formatAbsolute() string { return "main@{" + s.time.Format(time.RFC3339) + "}" }

func (s headSample) formatRelative() string {
	return fmt.Sprintf("main@{%d seconds ago}", time.Since(s.time)/time.Second)
}

// checkRevision fails the test if revision resolves to anything but expected. It returns the error of an
// ambiguous revision, and otherwise nil.
func (c *skewedClone) checkRevision(t *testing.T, revision string, expected bkv.Hash) error {
	t.Helper()
	actual, err := c.Resolve(t.Context(), revision)
	if errors.Is(err, bkv.ErrInvalid) && strings.Contains(err.Error(), "ambiguous") {
		return err
	}
	if actual != expected || errors.Is(err, bkv.ErrNotFound) != expected.IsZero() {
		t.Fatalf("%s = %.12s (%v), expected %.12s", revision, actual, err, expected)
	}
	return nil
}

func (c *skewedClone) expectAnswers(t *testing.T, samples ...headSample) {
	t.Helper()
	for _, sample := range samples {
		if err := c.checkRevision(t, sample.formatAbsolute(), sample.head); err != nil {
			t.Error(err)
		}
	}
}

func (c *skewedClone) expectAmbiguity(t *testing.T, revision string, messageParts ...string) {
	t.Helper()
	_, err := c.Resolve(t.Context(), revision)
	for _, part := range messageParts {
		if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), part) {
			t.Errorf("%s: %v, expected ErrInvalid with %q", revision, err, part)
		}
	}
}

// readReflog returns one line for each move, and whether there was a warning about omitted pushes.
func (c *skewedClone) readReflog(t *testing.T) (lines []string, hasWarned bool) {
	t.Helper()
	c.omissionWarningCount.Store(0)
	entries, err := c.ReadReflog(t.Context(), "")
	if err != nil && !errors.Is(err, bkv.ErrPartial) {
		t.Fatal(err)
	}
	for _, entry := range entries {
		lines = append(lines, fmt.Sprintln(entry.Time, entry.Name, entry.Previous, entry.Commit, entry.Author))
	}
	return lines, c.omissionWarningCount.Load() > 0
}
