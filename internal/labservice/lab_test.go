package labservice

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
)

const testBranch, testPrefix = "lab/17", "lab/17/"

// testLab runs the import of a watcher, and its syncs, one step at a time.
type testLab struct {
	t          *testing.T
	remote     *Remote
	repository *bkv.Repository
	directory  string
	log        strings.Builder
	job        *importJob
}

// runAtOffset runs test under a simulated clock that starts at this offset from the times of the files that it writes.
func runAtOffset(t *testing.T, offset time.Duration, test func(*testing.T)) {
	// The process-wide compressor must not create its channels under that clock.
	_, _, err := pack.DecodeRecord(pack.AppendRecord(nil, object.KindBlob, make([]byte, 1000)))
	MustSucceed(err)
	startTime := time.Now().Add(offset)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime))
		test(t)
	})
}

// runWithOldFiles makes each file older than min-age as soon as it is written.
func runWithOldFiles(t *testing.T, test func(*testing.T)) { runAtOffset(t, 2*time.Hour, test) }

// runWithRecentFiles keeps the times of each file younger than min-age.
func runWithRecentFiles(t *testing.T, test func(*testing.T)) { runAtOffset(t, -24*time.Hour, test) }

// newTestRemote returns a remote whose clones are real directories.
func newTestRemote(t *testing.T, serverCount int) *Remote {
	remote := NewLocal(t, serverCount)
	remote.Options = WithFileSystem(remote.Options, nil)
	remote.Options.Remote.AllowPartial = false
	return remote
}

// newTestLab returns a lazy lab whose watch.toml has globalSettings and one import.
func newTestLab(t *testing.T, remote *Remote, globalSettings string) *testLab {
	l := &testLab{t: t, remote: remote, repository: remote.OpenClone(true, testBranch), directory: t.TempDir()}
	l.writeConfig(globalSettings, "")
	l.restartService()
	return l
}

func (l *testLab) writeConfig(globalSettings, importSettings string) {
	MustSucceed(os.WriteFile(getStorePath(l.repository.Directory(), configFileName), fmt.Appendf(nil,
		"%s\n[[import]]\ndirectory = '%s'\nprefix = '%s'\nappend-only = ['*.log']\n%s\n", globalSettings, l.directory, testPrefix, importSettings), 0o666))
}

func (l *testLab) restartService() {
	service := &Service{
		Repository: l.repository, Remote: MustReturn(l.repository.GetRemote("")), Interval: 30 * time.Second, Logger: slog.New(slog.NewTextHandler(&l.log, nil)),
	}
	g := service.newGeneration()
	MustSucceed(g.configErr)
	service.current.Store(g)
	l.job = &importJob{generation: g, config: g.config.Imports[0]}
}

func (l *testLab) getPath(name string) string { return filepath.Join(l.directory, name) }

func (l *testLab) writeFile(name, content string) {
	MustSucceed(os.MkdirAll(filepath.Dir(l.getPath(name)), 0o777))
	MustSucceed(os.WriteFile(l.getPath(name), []byte(content), 0o666))
}

func (l *testLab) renameFile(oldName, newName string) {
	MustSucceed(os.Rename(l.getPath(oldName), l.getPath(newName)))
}

// scanFiles runs the job once, after the pause of a small directory, and stores its state.
func (l *testLab) scanFiles() error {
	time.Sleep(minScanDelay)
	state, result := l.job.states.listJobs()[0], l.job.importFiles(l.t.Context())
	state.recordRun(result, time.Now(), l.job.Interval)
	MustSucceed(l.job.states.storeJob(0, state))
	return result.err
}

func (l *testLab) syncBranch() error {
	time.Sleep(time.Millisecond)
	startTime := time.Now()
	_, err := l.repository.Sync(l.t.Context(), bkv.SyncOptions{})
	l.job.FinishSync(l.t.Context(), startTime, err)
	return err
}

func (l *testLab) saveFiles() {
	l.t.Helper()
	if scanErr, syncErr := l.scanFiles(), l.syncBranch(); scanErr != nil || syncErr != nil {
		l.t.Fatalf("the scan returned %v, and the sync %v", scanErr, syncErr)
	}
}

func (l *testLab) setOutage(isDown bool) {
	for _, server := range l.remote.Servers {
		server.IsDown.Store(isDown)
	}
}

func (l *testLab) listUnsavedFiles() UnsavedFiles {
	config := MustReturn(ReadConfig(l.repository.Directory()))
	return ListUnsavedFiles(l.t.Context(), l.repository, "", config.Imports[0], config.ReadStates(l.repository.Directory())[0])
}

// expectUnsaved compares the unsaved files, each as "PATH:CAUSE", with expected.
func (l *testLab) expectUnsaved(expected ...string) {
	l.t.Helper()
	unsaved := l.listUnsavedFiles()
	var actual []string
	for _, file := range unsaved.Files {
		actual = append(actual, file.Path+":"+string(file.Cause))
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) || unsaved.ListingError != "" {
		l.t.Fatalf("the unsaved files are %+v, expected %q", unsaved, expected)
	}
}

func (l *testLab) expectValue(name, expected string) {
	l.t.Helper()
	ExpectValue(l.t, l.repository, "HEAD", testPrefix+name, expected)
}

func (l *testLab) expectScanError(expected string) {
	l.t.Helper()
	if err := l.scanFiles(); !strings.Contains(fmt.Sprint(err), expected) || !strings.Contains(fmt.Sprint(l.job.GetJobError()), expected) {
		l.t.Fatalf("the scan returned %v, and GetJobError %v; expected %q", err, l.job.GetJobError(), expected)
	}
}

// limitDisk gives the clone a disk of *capacity bytes. The test must not be parallel.
func (l *testLab) limitDisk(capacity *int64) {
	original := readSpace
	readSpace = func(string) (int64, int64) { return *capacity - l.repository.MeasureSize(), *capacity }
	l.t.Cleanup(func() { readSpace = original })
}
