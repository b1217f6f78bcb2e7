package indexer_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/leaktest"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// startPair returns a pair that has the ancestry index from its first object on.
func startPair(t *testing.T, adjust func(*backend.Sizes)) *Remote {
	servers := StartLocal(t, 2)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
		environment.Sizes.AncestryObjectCount = 1
		adjust(&environment.Sizes)
	})
	return servers
}

func countIndexedCommits(servers *Remote, index int) int {
	var manifest []byte
	for _, path := range servers.GlobFiles(index, "buckets/ancestry/manifest") {
		manifest = MustReturn(os.ReadFile(path))
	}
	return int(ancestry.Open(manifest, nil, nil).GetCommitCount())
}

func pushLine(t *testing.T, author *bkv.Repository, commitCount int) {
	for index := range commitCount {
		CommitKey(t, author, "lab/result", fmt.Sprint(index))
	}
	ExpectPush(t, author, bkv.PushSaved, nil)
}

// Each step has time for one piece of work, and no memory of the earlier ones.
func TestShortStepsIndexALongPushInBoundedSegments(t *testing.T) {
	const commitCount, commitLimit = 200, 30
	servers := startPair(t, func(sizes *backend.Sizes) {
		sizes.AncestryCommitCount, sizes.MaxStepDuration = commitLimit, time.Nanosecond
	})
	var counts []int64
	author := servers.WithTransport(0, func(server transport.Transport) transport.Transport { return manifestRecorder{server, &counts} }).CloneFrom()
	pushLine(t, author, commitCount)
	MustSucceed(RunMaintenanceStep(t.Context(), author))
	var previous int64
	for _, count := range counts {
		if count <= previous || count > previous+commitLimit {
			t.Errorf("a segment has extended the index from %d commits to %d", previous, count)
		}
		previous = count
	}
	if previous != commitCount {
		t.Errorf("the index has %d commits, expected %d", previous, commitCount)
	}
}

// manifestRecorder appends the number of commits of each manifest of the ancestry index that is written.
type manifestRecorder struct {
	transport.Transport
	counts *[]int64
}

func (r manifestRecorder) Replace(ctx context.Context, path string, data []byte) error {
	if strings.HasSuffix(path, "/ancestry/manifest") {
		*r.counts = append(*r.counts, ancestry.Open(data, nil, nil).GetCommitCount())
	}
	return r.Transport.Replace(ctx, path, data)
}

func TestMaintenanceIndexesFewPushesWithManyCommits(t *testing.T) {
	servers := startPair(t, func(sizes *backend.Sizes) { sizes.AncestryLagCount = 4 })
	author := servers.CloneFrom()
	for _, round := range []struct{ commitCount, expectedCount int }{{2, 2}, {3, 2}, {130, 135}} {
		pushLine(t, author, round.commitCount)
		MustReturn(author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		if count := countIndexedCommits(servers, 0); count != round.expectedCount {
			t.Errorf("after a push of %d commits the index has %d, expected %d", round.commitCount, count, round.expectedCount)
		}
	}
}

// The entries of a filled server have many moves each.
func TestRebuildOnAFilledServerReadsEachRecordAFewTimes(t *testing.T) {
	const branchCount, pushCount = 24, 60
	servers := startPair(t, func(sizes *backend.Sizes) { sizes.WindowMoveCount = 20 * branchCount })
	author := servers.CloneFrom()
	pushLine(t, author, 1)
	for push := range pushCount {
		for branch := range branchCount {
			MustSucceed(SwitchTo(t.Context(), author, fmt.Sprint("lab/", branch), "main"))
			CommitKey(t, author, "result", fmt.Sprint(push, "-", branch))
			ExpectPush(t, author, bkv.PushSaved, nil)
		}
	}
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	MustReturn(author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	MustSucceed(os.RemoveAll(filepath.Dir(servers.GlobFiles(1, "buckets/ancestry/manifest")[0])))
	var recordBytes int64
	for branch := range branchCount {
		recordBytes += MustReturn(os.Stat(servers.GetRecordPath(1, fmt.Sprint("heads/lab/", branch)))).Size()
	}
	var readBytes atomic.Int64
	clone := servers.WithTransport(1, func(server transport.Transport) transport.Transport { return recordMeter{server, &readBytes} }).OpenClone(true)
	readBytes.Store(0)
	MustSucceed(RunMaintenanceStep(t.Context(), clone))
	t.Logf("%d bytes were read of records with %d", readBytes.Load(), recordBytes)
	if count := countIndexedCommits(servers, 1); count != 1+branchCount*pushCount || readBytes.Load() > 5*recordBytes {
		t.Errorf("%d commits are indexed, after reads of %d bytes from records with %d", count, readBytes.Load(), recordBytes)
	}
}

// recordMeter counts the bytes that are read of the records of branches.
type recordMeter struct {
	transport.Transport
	byteCount *atomic.Int64
}

func (m recordMeter) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	data, err := m.Transport.Read(ctx, path, offset, length)
	if strings.Contains(path, "/heads/") {
		m.byteCount.Add(int64(len(data)))
	}
	return data, err
}
