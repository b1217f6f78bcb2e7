package gc_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/leaktest"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

const valueSize = 20_000

func startPair(t *testing.T) *Remote {
	t.Parallel()
	remote := StartOnHTTP(t, 2)
	remote.Options.Remote.RetryTimeout = time.Second
	return remote
}

// saveDays saves dayCount commits of 200 KB, whose keys sort in the reverse order of their age.
func saveDays(t *testing.T, repository *bkv.Repository, dayCount int) {
	for day := range dayCount {
		CommitRandomValues(t, repository, fmt.Sprint("day", 99-day), 10, valueSize)
		ExpectPush(t, repository, bkv.PushSaved, nil)
	}
}

func expectCollection(t *testing.T, repository *bkv.Repository, options bkv.GCOptions, expectedErr error) bkv.GCResult {
	t.Helper()
	result, err := repository.CollectGarbage(t.Context(), options)
	if !errors.Is(err, expectedErr) {
		t.Fatalf("gc %+v: %v, expected %v", options, err, expectedErr)
	}
	return result
}

func expectValues(t *testing.T, repository *bkv.Repository, revision string, expected map[string]string) {
	t.Helper()
	if actual := ReadAllValues(t, repository, revision); !maps.Equal(actual, expected) {
		t.Fatalf("%s has %d values that differ from the %d expected ones", revision, len(actual), len(expected))
	}
	MustReturn(repository.Verify(t.Context()))
}

func listLocalKeys(t *testing.T, repository *bkv.Repository) (keys []string) {
	for _, entry := range CollectItems(MustReturn(repository.OpenSnapshot(t.Context(), bkv.Staged)).List(t.Context(), "")) {
		if MustReturn(GetStore(repository).Has(entry.Hash)) {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

func TestDroppedCommitIsFreedAndCanBeFetchedByAProcessThatHadIndexedIt(t *testing.T) {
	remote := startPair(t)
	remote.Options.Author, remote.Options.GetTime = "lab", func() time.Time { return time.Unix(1e9, 0) }
	lab := remote.OpenClone(false)
	saveDays(t, lab, 1)
	twin, saved := remote.OpenClone(false), ReadAllValues(t, lab, "HEAD")
	dropped := CommitRandomValues(t, lab, "mistake", 50, valueSize)
	MustReturn(lab.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}))
	other := MustReturn(bkv.Open(lab.Directory(), remote.Options))
	defer other.Close()
	estimate, result := expectCollection(t, other, bkv.GCOptions{DryRun: true}, nil), expectCollection(t, other, bkv.GCOptions{}, nil)
	if min(estimate.FreedBytes, result.FreedBytes) < 50*valueSize || result.Size > 12*valueSize || result.EvictedCount > 0 || GetStore(lab).IsLazy() {
		t.Fatalf("gc returned %+v after the estimate %+v, expected to free only the dropped commit", result, estimate)
	}
	expectValues(t, lab, "HEAD", saved)

	if CommitRandomValues(t, twin, "mistake", 50, valueSize) != dropped {
		t.Fatal("the two clones have made different commits")
	}
	SaveNewCommit(t, twin, "later")
	MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
	expectValues(t, lab, "HEAD", ReadAllValues(t, twin, "HEAD"))
}

func TestOldestSavedValuesAreFreedDownToTheLimit(t *testing.T) {
	lab := startPair(t).OpenClone(false)
	saveDays(t, lab, 10)
	expected := ReadAllValues(t, lab, "HEAD")
	for _, dayCount := range []int64{6, 3} {
		maxSize := dayCount * 10 * valueSize
		result, keys := expectCollection(t, lab, bkv.GCOptions{MaxSize: maxSize}, nil), listLocalKeys(t, lab)
		if size := lab.MeasureSize(); size != result.Size || size > maxSize || size < maxSize-3*valueSize {
			t.Fatalf("the size is %d after %+v, expected a little below %d", size, result, maxSize)
		}
		if last := keys[len(keys)-1]; !strings.HasPrefix(last, fmt.Sprint("day", 89+dayCount)) || len(keys) <= int(dayCount-1)*10 {
			t.Fatalf("the clone has %q, expected the last %d days", keys, dayCount)
		}
	}
	expectValues(t, lab, "HEAD", expected)
}

func TestUnsavedAndStagedValuesStayEvenIfASavedCommitHasThem(t *testing.T) {
	remote := startPair(t)
	lab := remote.OpenClone(false)
	saveDays(t, lab, 2)
	saved := ReadAllValues(t, lab, "HEAD")
	CommitKey(t, lab, "unsaved copy", saved["day99/0"])
	CommitRandomValues(t, lab, "unsaved", 1, 1<<20)
	MustSucceed(lab.PutBytes(t.Context(), "staged copy", []byte(saved["day99/1"])))
	expectCollection(t, lab, bkv.GCOptions{MaxSize: 1}, nil)
	if keys := fmt.Sprint(listLocalKeys(t, lab)); keys != "[day99/0 day99/1 staged copy unsaved copy unsaved/0]" {
		t.Fatalf("the clone has %s", keys)
	}
	MustReturn(lab.Commit(t.Context(), "staged"))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	remote.ExpectIntact(lab)
}

// A copy of the unsaved data would double the clone during an outage, when its disk is fullest.
func TestPackOfUnsavedDataIsNotCopiedForAFewBytes(t *testing.T) {
	lab := startPair(t).OpenClone(false)
	MustSucceed(errors.Join(lab.PutBytes(t.Context(), "key", []byte("discarded")), lab.Reset(t.Context())))
	CommitRandomValues(t, lab, "unsaved", 10, valueSize)
	expectCollection(t, lab, bkv.GCOptions{MaxSize: valueSize}, nil)
	MustReturn(os.Stat(filepath.Join(GetStoreDirectory(lab), "packs", "000000")))
}

func TestNoValueIsFreedUnlessEveryServerReturnsIt(t *testing.T) {
	for name, fault := range map[string]struct {
		inject      func(remote *Remote, backup, value string)
		expectedErr error
	}{
		"down":     {func(r *Remote, _, _ string) { r.Servers[1].Close() }, bkv.ErrPartial},
		"empty":    {func(r *Remote, _, _ string) { r.ReplaceDisk(1, "") }, bkv.ErrCorrupt},
		"restored": {func(r *Remote, backup, _ string) { r.ReplaceDisk(1, backup) }, bkv.ErrCorrupt},
		"corrupt":  {func(r *Remote, _, value string) { CorruptValue(r.T, r.GlobFiles(1, "packs/*.data"), value) }, bkv.ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			remote := startPair(t)
			lab := remote.OpenClone(false)
			SaveNewCommit(t, lab, "first")
			backup := remote.BackUp(1)
			saveDays(t, lab, 2)
			keyCount := len(listLocalKeys(t, lab))
			fault.inject(remote, backup, ReadAllValues(t, lab, "HEAD")["day99/3"])
			if _, err := lab.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}); !errors.Is(err, fault.expectedErr) && !errors.Is(err, bkv.ErrPartial) {
				t.Errorf("gc: %v, expected %v", err, fault.expectedErr)
			}
			if keys := listLocalKeys(t, lab); len(keys) != keyCount || GetStore(lab).IsLazy() {
				t.Errorf("the clone has %d of its %d values", len(keys), keyCount)
			}
		})
	}
}

func TestCorruptionThatAReadHasFoundKeepsUnreachableCommitsAndFailsNoCollection(t *testing.T) {
	ctx, remote := t.Context(), startPair(t)
	lab, reader := remote.OpenClone(false), remote.OpenClone(false)
	saveDays(t, lab, 2)
	for index := range 2 { // The reader asks either server first.
		CorruptValue(t, remote.GlobFiles(index, "packs/*.data"), ReadAllValues(t, lab, "HEAD")[fmt.Sprint("day99/", index)])
	}
	MustSucceed(SwitchTo(ctx, reader, "dropped"))
	dropped := CommitKey(t, reader, "dropped", "value")
	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))
	MustSucceed(SwitchTo(ctx, reader, "other", "origin/main"))
	MustReturn(reader.DeleteBranch(ctx, "dropped", true))
	if status := MustReturn(reader.GetStatus(ctx, "")); len(status.LostServers) == 0 {
		t.Fatal("the status has no lost server, expected one")
	}
	MustReturn(reader.CollectGarbage(ctx, bkv.GCOptions{}))
	ExpectValue(t, reader, dropped.String(), "dropped", "value")
}

func TestImportsAndExportsContinueOfflineAfterACollection(t *testing.T) {
	remote := startPair(t)
	lab, directory, exported := remote.OpenClone(false), t.TempDir(), t.TempDir()
	files, random := map[string]string{}, rand.New(rand.NewPCG(1, 2))
	importDay := func(day int) {
		data := make([]byte, 600_000)
		MustReturn(rand.NewChaCha8([32]byte{byte(day)}).Read(data))
		files[fmt.Sprint(day, ".bin")], files["state.bin"] = string(data[:valueSize]), string(data)
		for range 500 {
			files["run.log"] += fmt.Sprintln(random.Int())
		}
		for name, content := range files {
			MustSucceed(os.WriteFile(filepath.Join(directory, name), []byte(content), 0o666))
		}
		MustReturn(lab.ImportDirectory(t.Context(), directory, bkv.ImportOptions{AppendOnly: []string{"*.log"}, CommitMessage: "import", UseStatCache: true}))
	}
	export := func() {
		MustReturn(MustReturn(lab.OpenSnapshot(t.Context(), "HEAD")).ExportDirectory(t.Context(), exported, bkv.ExportOptions{}))
	}
	for day := range 3 {
		importDay(day)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		export()
		export() // it deletes the files that the first has displaced
		if result := expectCollection(t, lab, bkv.GCOptions{MaxSize: 1}, nil); result.Size > 3*valueSize {
			t.Fatalf("gc returned %+v", result)
		}
	}
	remote.Servers[0].Close()
	remote.Servers[1].Close()
	export()
	importDay(3)
	remote.RestartServer(0)
	remote.RestartServer(1)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	expectValues(t, remote.OpenClone(false), "HEAD", files)
}

func TestCollectionWaitsForABatchThatReusesAnUnreachableValue(t *testing.T) {
	lab, content := startPair(t).OpenClone(false), []byte(strings.Repeat("discarded ", 100))
	MustSucceed(errors.Join(lab.PutBytes(t.Context(), "key", content), lab.Reset(t.Context())))
	var collection sync.WaitGroup
	MustSucceed(lab.Update(t.Context(), func(batch *bkv.Batch) error {
		err := batch.PutBytes("key", content)
		collection.Go(func() { MustReturn(lab.CollectGarbage(t.Context(), bkv.GCOptions{})) })
		time.Sleep(300 * time.Millisecond)
		return err
	}))
	collection.Wait()
	expectValues(t, lab, bkv.Staged, map[string]string{"key": string(content)})
}

func TestBatchFailsIfItsPinWasDeletedDuringACollection(t *testing.T) {
	lab, content := startPair(t).OpenClone(false), []byte(strings.Repeat("discarded ", 100))
	MustSucceed(errors.Join(lab.PutBytes(t.Context(), "key", content), lab.Reset(t.Context())))
	other := MustReturn(bkv.Open(lab.Directory(), bkv.Options{}))
	defer other.Close()
	if err := lab.Update(t.Context(), func(batch *bkv.Batch) error {
		MustSucceed(errors.Join(batch.PutBytes("key", content), os.Remove(filepath.Join(GetStoreDirectory(lab), "locks", "pins.0.shared"))))
		expectCollection(t, other, bkv.GCOptions{}, nil)
		return nil
	}); err == nil {
		t.Error("the batch has staged a value that was freed")
	}
	expectValues(t, lab, bkv.Staged, map[string]string{})
}

func TestReadersWritersAndPushesRunBesideCollections(t *testing.T) {
	remote := startPair(t)
	lab := remote.OpenClone(false)
	saveDays(t, lab, 3)
	first, expected := MustReturn(lab.Resolve(t.Context(), "HEAD")), ReadAllValues(t, lab, "HEAD")
	var isDone atomic.Bool
	var processes sync.WaitGroup
	for _, repeat := range []func(*bkv.Repository){
		func(r *bkv.Repository) { MustReturn(r.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1})) },
		func(r *bkv.Repository) { expectValues(t, r, first.String(), expected) },
		func(r *bkv.Repository) { MustReturn(r.Push(t.Context(), bkv.PushOptions{})) },
	} {
		repository := MustReturn(bkv.Open(lab.Directory(), remote.Options))
		processes.Go(func() {
			for !isDone.Load() {
				repeat(repository)
			}
			MustSucceed(repository.Close())
		})
	}
	// A panic of this goroutine cancels t.Context(). The others must have ended by then, or their panics would hide it.
	defer processes.Wait()
	defer isDone.Store(true)
	final := maps.Clone(expected)
	for index := range 60 {
		key := fmt.Sprint("copy/", index)
		final[key] = expected[fmt.Sprint("day99/", index%10)] + strings.Repeat("x", index%2)
		CommitKey(t, lab, key, final[key])
		time.Sleep(20 * time.Millisecond)
	}
	isDone.Store(true)
	processes.Wait()
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
	expectValues(t, remote.OpenClone(false), "HEAD", final)
}

func TestKillOrPowerLossAtEachFileOperationLosesNothing(t *testing.T) {
	remote, disk := startPair(t), vfs.NewMemory()
	lab, _, err := bkv.Clone(t.Context(), remote.URLs, "/lab", bkv.CloneOptions{Options: WithFileSystem(remote.Options, disk)})
	MustSucceed(err)
	saveDays(t, lab, 1)
	CommitRandomValues(t, lab, "unsaved", 2, valueSize)
	CommitRandomValues(t, lab, "dropped", 5, valueSize)
	MustReturn(lab.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}))
	MustSucceed(lab.PutBytes(t.Context(), "staged", []byte("value")))
	expected, options := ReadAllValues(t, lab, bkv.Staged), bkv.GCOptions{MaxSize: 6 * valueSize}
	MustSucceed(lab.Close())
	for limit, isComplete := int64(1), false; !isComplete; limit++ {
		process := disk.Clone()
		lab := MustReturn(bkv.Open("/lab", WithFileSystem(remote.Options, process)))
		var operationCount atomic.Int64
		process.SetFaultHook(func(operation vfs.Operation, _ string) error {
			if operationCount.Load() >= limit || (operation != vfs.OperationRead && operation != vfs.OperationStat && operationCount.Add(1) >= limit) {
				return errors.New("killed")
			}
			return nil
		})
		_, _ = lab.CollectGarbage(t.Context(), options)
		isComplete = operationCount.Load() < limit
		process.Kill()
		_ = lab.Close()
		for _, survivor := range []*vfs.Memory{process.Clone(), process.Crash(rand.New(rand.NewPCG(uint64(limit), 0)))} {
			lab := MustReturn(bkv.Open("/lab", WithFileSystem(remote.Options, survivor)))
			expectValues(t, lab, bkv.Staged, expected)
			if result := expectCollection(t, lab, options, nil); result.Size > options.MaxSize {
				t.Fatalf("after %d operations, the next gc returned %+v", limit, result)
			}
			MustSucceed(lab.Close())
		}
	}
}

func TestValuesBelowADeferredHistoryAreFreed(t *testing.T) {
	remote := startPair(t)
	writer := remote.OpenClone(false)
	saveDays(t, writer, 2)
	lab := remote.OpenClone(true)
	expected := ReadAllValues(t, lab, "HEAD")
	for round := range 2 {
		for index := range 200 {
			CommitKey(t, writer, "counter", fmt.Sprint(round, index))
		}
		for day := range 2 {
			CommitRandomValues(t, writer, fmt.Sprint("round", round, "/day", day), 10, valueSize)
		}
		CommitKey(t, writer, "day99/0", fmt.Sprint("replaced ", round))
		ExpectPush(t, writer, bkv.PushSaved, nil)
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{DeferHistory: true}))
		if MustReturn(GetStore(lab).Has(MustReturn(writer.Resolve(t.Context(), "HEAD~100")))) {
			t.Fatal("the fetch has not deferred the history")
		}
	}
	CommitRandomValues(t, lab, "unsaved", 1, valueSize)
	expectCollection(t, lab, bkv.GCOptions{MaxSize: 1}, nil)
	if keys := fmt.Sprint(listLocalKeys(t, lab)); keys != "[unsaved/0]" {
		t.Fatalf("the clone has %s, expected only the unsaved value", keys)
	}
	expectValues(t, lab, "HEAD~1", expected)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	remote.ExpectIntact(lab)
}

func TestValuesOfAHeadFromAnOutageAreFreedBelowADeferredHistory(t *testing.T) {
	for downIndex := range 2 {
		t.Run(fmt.Sprint(downIndex), func(t *testing.T) {
			remote := NewLocal(t, 2)
			remote.Options.Remote.RetryTimeout = time.Second
			writer := remote.OpenClone(false)
			saveDays(t, writer, 1)
			lab := remote.OpenClone(true)
			remote.Servers[downIndex].IsDown.Store(true)
			CommitRandomValues(t, writer, "outage", 10, valueSize)
			ExpectPush(t, writer, bkv.PushPartial, bkv.ErrPartial)
			if _, err := lab.Pull(t.Context(), bkv.PullOptions{}); !errors.Is(err, bkv.ErrPartial) {
				MustSucceed(err)
			}
			expected := ReadAllValues(t, lab, "HEAD")
			remote.Servers[downIndex].IsDown.Store(false)
			for index := range 200 {
				CommitKey(t, writer, "counter", fmt.Sprint(index))
			}
			ExpectPush(t, writer, bkv.PushSaved, nil)
			MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{DeferHistory: true}))
			expectCollection(t, lab, bkv.GCOptions{MaxSize: 1}, nil)
			if keys := listLocalKeys(t, lab); len(keys) > 0 || len(expected) != 20 {
				t.Fatalf("the clone has %q of %d keys, expected none of 20", keys, len(expected))
			}
			expectValues(t, lab, "HEAD", expected)
		})
	}
}

func TestExportedValueBelowADeferredHistoryIsFreedAfterAnEarlierCollection(t *testing.T) {
	remote := startPair(t)
	writer, lab := remote.OpenClone(false), remote.OpenClone(true, "lab")
	fetchHead := func() {
		for index := range 200 {
			CommitKey(t, writer, "counter", fmt.Sprint(index))
		}
		ExpectPush(t, writer, bkv.PushSaved, nil)
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"main"}, Lazy: true, DeferHistory: true}))
	}
	directory := t.TempDir()
	for _, size := range []int{1, valueSize} { // the record keeps the tree of its first export
		CommitRandomValues(t, writer, "calibration", 10, size)
		fetchHead()
		MustReturn(MustReturn(lab.OpenSnapshot(t.Context(), "origin/main")).ExportDirectory(t.Context(), directory, bkv.ExportOptions{Prefix: "calibration/"}))
	}
	for index := range 10 {
		CommitKey(t, writer, fmt.Sprint("calibration/", index), "replaced")
	}
	fetchHead()
	expectCollection(t, lab, bkv.GCOptions{}, nil)
	if result := expectCollection(t, lab, bkv.GCOptions{MaxSize: 1}, nil); result.Size > 3*valueSize {
		t.Fatalf("gc returned %+v, expected it to free the exported values", result)
	}
}
