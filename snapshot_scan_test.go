package bkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// commitValuesOfEverySize commits 1,000 small values under "k/", among which are some at each size limit.
func commitValuesOfEverySize(t *testing.T, repository *Repository) map[string][]byte {
	values, random := map[string][]byte{}, rand.NewChaCha8([32]byte{})
	largeSizes := map[int]int{100: value.MaxBlobSize + 1, 200: tree.GroupSize, 300: tree.GroupSize + 1, 301: 8 << 20}
	mustSucceed(repository.Update(t.Context(), func(batch *Batch) error {
		for index := range 1000 {
			key, content := fmt.Sprintf("k/%03d", index), make([]byte, max(index, largeSizes[index]))
			mustReturn(random.Read(content))
			mustSucceed(batch.PutBytes(key, content))
			values[key] = content
		}
		return nil
	}))
	mustReturn(repository.Commit(t.Context(), "values"))
	return values
}

func expectScan(t *testing.T, snapshot *Snapshot, expected map[string][]byte) {
	t.Helper()
	var keys []string
	for item, err := range snapshot.Scan(t.Context(), "k/") {
		mustSucceed(err)
		keys = append(keys, item.Key)
		if content := mustReturn(io.ReadAll(item.Value)); !bytes.Equal(content, expected[item.Key]) || item.Size != int64(len(content)) {
			t.Errorf("key %q has %d wrong bytes, and Size %d", item.Key, len(content), item.Size)
		}
	}
	if !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) {
		t.Errorf("Scan yielded %d keys, expected %d in byte order", len(keys), len(expected))
	}
}

func TestScanAndOpenValueReadValuesOfEverySize(t *testing.T) {
	repository := mustInit(t)
	values := commitValuesOfEverySize(t, repository)
	snapshot := mustReturn(repository.OpenSnapshot(t.Context(), "main"))
	expectScan(t, snapshot, values)
	for _, key := range []string{"k/000", "k/099", "k/100", "k/200", "k/300"} {
		reader := mustReturn(snapshot.OpenValue(t.Context(), key))
		if err := errors.Join(iotest.TestReader(reader, values[key]), reader.Close()); err != nil {
			t.Errorf("key %q: %.200v", key, err)
		}
	}
}

func TestACanceledReadIsAnErrorAndNotAShortValue(t *testing.T) {
	repository := mustInit(t)
	commitValuesOfEverySize(t, repository)
	snapshot := mustReturn(repository.OpenSnapshot(t.Context(), "main"))
	ctx, cancel := context.WithCancel(t.Context())
	reader := mustReturn(snapshot.OpenValue(ctx, "k/301"))
	defer reader.Close()
	cancel()
	if byteCount, err := io.Copy(io.Discard, reader); !errors.Is(err, context.Canceled) {
		t.Errorf("the read returned %d bytes and %v, expected context.Canceled", byteCount, err)
	}
	var errs []error
	for _, err := range snapshot.Scan(ctx, "") {
		errs = append(errs, err)
	}
	if len(errs) != 1 || !errors.Is(errs[0], context.Canceled) {
		t.Errorf("Scan yielded the errors %v, expected only context.Canceled", errs)
	}
}

func TestScanOfALazyClone(t *testing.T) {
	ctx, urls, author := t.Context(), []string{t.TempDir()}, mustInit(t)
	mustSucceed(InitRemote(ctx, urls, RemoteOptions{}))
	mustSucceed(author.AddRemote(ctx, "origin", urls...))
	values := commitValuesOfEverySize(t, author)
	mustReturn(author.Push(ctx, PushOptions{}))
	mustReturn(author.PerformMaintenance(ctx, MaintenanceOptions{}))
	openLazySnapshot := func() *Snapshot {
		clone, _, err := Clone(ctx, urls, t.TempDir(), CloneOptions{Lazy: true})
		mustSucceed(err)
		t.Cleanup(func() { mustSucceed(clone.Close()) })
		return mustReturn(clone.OpenSnapshot(ctx, "main"))
	}

	// The first scan reads no value, so it cancels the downloads of the large ones.
	snapshot := openLazySnapshot()
	collectItems(snapshot.Scan(ctx, ""))
	expectScan(t, snapshot, values)
	if requestCount := snapshot.repository.objects.GetCounters().RequestCount; requestCount > int64(len(values)/5) {
		t.Errorf("two scans of %d values made %d requests, expected batches", len(values), requestCount)
	}

	snapshot = openLazySnapshot()
	mustReturn(snapshot.Stat(ctx, "k/301"))
	for _, directory := range append(mustReturn(filepath.Glob(urls[0]+"/store-*/packs")), urls[0]+"/packs") {
		mustSucceed(os.RemoveAll(directory))
	}
	reader := mustReturn(snapshot.OpenValue(ctx, "k/301"))
	defer reader.Close()
	if content, err := io.ReadAll(reader); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the read of a lost value returned %d bytes and %v, expected ErrCorrupt", len(content), err)
	}
}
