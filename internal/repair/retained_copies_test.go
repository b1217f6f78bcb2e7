package repair_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// truncateRetainedPack gives a single server a retained pack whose copy has several files, and truncates it as release 0.3
// does. It returns the writer of the lost push, two lazy clones that have seen it, and the path of the data file.
func truncateRetainedPack(r *Remote) (lab *bkv.Repository, analysts [2]*bkv.Repository, path string) {
	operator, lab := r.CloneLazily(), r.CloneFrom()
	SaveNewCommit(r.T, lab, "first")
	backup := r.BackUp(0)
	CommitRandomValues(r.T, lab, "second", 3, 500_000)
	ExpectPush(r.T, lab, bkv.PushSaved, nil)
	analysts = [2]*bkv.Repository{r.CloneLazily(), r.CloneLazily()}
	r.RestoreFiles(0, backup, "lengths")
	ExpectRepair(r.T, operator, bkv.RepairOptions{}, nil)
	chunks := r.GlobFiles(0, "packs/*.retained/data-*")
	if len(chunks) < 2 {
		r.T.Fatalf("the copy has the files %q, expected several", chunks)
	}
	r.RestoreFiles(0, backup, "packs/*.data")
	r.RestoreFiles(0, backup, "packs/*.index")
	return lab, analysts, strings.TrimSuffix(filepath.Dir(chunks[0]), "retained") + "data"
}

func TestConcurrentRepairsRestoreAPushFromTheCopyOfARetainedPack(t *testing.T) {
	servers := StartOnHTTP(t, 1)
	lab, analysts, path := truncateRetainedPack(servers)
	truncated := MustReturn(os.ReadFile(path))

	var group sync.WaitGroup
	for _, analyst := range analysts {
		// The epoch that one repair starts can make the other fail.
		group.Go(func() { _, _ = analyst.Repair(t.Context(), bkv.RepairOptions{}) })
	}
	group.Wait()
	ExpectRepair(t, analysts[0], bkv.RepairOptions{}, nil)
	expectValues(servers, "main", ReadAllValues(t, lab, "main"))
	if actual := MustReturn(os.ReadFile(path)); !bytes.Equal(actual, truncated) {
		t.Errorf("the retained pack has %d bytes, expected the %d before the repairs", len(actual), len(truncated))
	}
}

func TestDelayedAppendDoesNotPreventTheRestoreFromARetainedPack(t *testing.T) {
	servers := StartOnHTTP(t, 1)
	lab, analysts, path := truncateRetainedPack(servers)
	// The first append to the pack fails for the client, and reaches the file just before the second.
	var attemptCount atomic.Int64
	delaying := servers.WithAppendHook(0, func(appendedPath string, data []byte) error {
		if filepath.Base(appendedPath) != filepath.Base(path) {
			return nil
		}
		switch attemptCount.Add(1) {
		case 1:
			return transport.ErrNoConnection
		case 2:
			EditFile(path, func(content []byte) []byte { return append(content, data...) })
		}
		return nil
	})

	ExpectRepair(t, delaying.CloneLazily(), bkv.RepairOptions{}, nil)
	ExpectRepair(t, analysts[0], bkv.RepairOptions{}, nil)
	expectValues(servers, "main", ReadAllValues(t, lab, "main"))
}

func TestCopyOfARetainedPackDoesNotHideTheLossOfCommittedBytes(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	operator, lab := servers.CloneLazily(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	path := servers.GlobFiles(0, "packs/*.data")[0]
	marker := strings.TrimSuffix(path, "data") + "retained"
	MustSucceed(os.Mkdir(marker, 0o755))
	MustSucceed(os.Rename(path, filepath.Join(marker, "data-0")))

	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

// limitedCopies has room for remainingCount files in the markers of retained packs.
type limitedCopies struct {
	transport.Transport
	remainingCount *atomic.Int64
}

func (l limitedCopies) Replace(ctx context.Context, path string, data []byte) error {
	if strings.Contains(path, ".retained/") && l.remainingCount.Add(-1) < 0 {
		return transport.ErrNoSpace
	}
	return l.Transport.Replace(ctx, path, data)
}

func TestCopyOfRetainedPacksDoesNotLeaveTheDiskFull(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	MustSucceed(os.Remove(filepath.Join(servers.Roots[1], "lengths")))
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	servers.ExpectIntact(lab)

	var remainingCount atomic.Int64
	remainingCount.Store(1)
	operator := servers.WithTransport(1, func(inner transport.Transport) transport.Transport {
		return limitedCopies{inner, &remainingCount}
	}).CloneLazily()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	if chunks := servers.GlobFiles(1, "packs/*.retained/*"); len(chunks) > 0 || remainingCount.Load() >= 0 {
		t.Errorf("the repair has left %q, with room for %d more files; expected a full disk, and no file", chunks, remainingCount.Load())
	}
}
