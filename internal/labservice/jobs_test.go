package labservice

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestFollowerReadsLittleMoreThanTheApprovedCalibration(t *testing.T) {
	const labCount, maxApprovalBytes = 50, 25_000
	remote := StartLocal(t, 2)
	analyst, directory := remote.OpenClone(true), t.TempDir()
	var readBytes, readCount atomic.Int64
	follower := remote.WithTransport(0, countReads(&readBytes, &readCount)).WithTransport(1, countReads(&readBytes, &readCount)).OpenClone(true, "lab/follower")
	service := &Service{Repository: follower, Remote: MustReturn(follower.GetRemote("")), Interval: time.Second, Logger: slog.New(slog.DiscardHandler)}
	job := &exportJob{generation: service.newGeneration(), config: ExportConfig{Directory: directory, Branch: "approved", Prefix: "calibration/"}, poller: Poller{Repository: follower}}
	CommitKey(t, analyst, "calibration/offset", "0")
	for day := range 3 {
		for lab := 0; day > 0 && lab < labCount; lab++ {
			MustSucceed(SwitchTo(t.Context(), analyst, fmt.Sprint("lab/", lab), "main"))
			for run := range 4 {
				CommitKeys(t, analyst, fmt.Sprintf("lab/%d/%d/%d", lab, day, run), 0, 6)
			}
			ExpectPush(t, analyst, bkv.PushSaved, nil)
		}
		MustReturn(analyst.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) // the watchers of a fleet keep its index current
		if MustSucceed(SwitchTo(t.Context(), analyst, "main")); day > 0 {
			MustReturn(analyst.Merge(t.Context(), []string{"lab/*"}, bkv.MergeOptions{}))
		}
		CommitKey(t, analyst, "calibration/gain", GetRevision(2000, day))
		MustReturn(analyst.Push(t.Context(), bkv.PushOptions{Branches: []string{"main", "main:approved"}}))
		readBytes.Store(0)
		MustSucceed(job.exportFiles(t.Context()).err)
		if t.Logf("day %d: %d bytes", day, readBytes.Load()); readBytes.Load() > maxApprovalBytes {
			t.Errorf("the approval of day %d cost %d bytes, expected at most %d", day, readBytes.Load(), maxApprovalBytes)
		}
		if actual := MustReturn(os.ReadFile(filepath.Join(directory, "gain"))); string(actual) != GetRevision(2000, day) {
			t.Fatalf("the calibration of day %d was not exported", day)
		}
		MustSucceed(job.exportFiles(t.Context()).err) // the first approval precedes any known version
		readCount.Store(0)
		if MustSucceed(job.exportFiles(t.Context()).err); readCount.Load() > 0 {
			t.Errorf("an idle poll made %d reads", readCount.Load())
		}
	}
}

type readCounter struct {
	transport.Transport
	byteCount, readCount *atomic.Int64
}

func countReads(byteCount, readCount *atomic.Int64) func(transport.Transport) transport.Transport {
	return func(inner transport.Transport) transport.Transport { return readCounter{inner, byteCount, readCount} }
}

func (c readCounter) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	data, err := c.Transport.Read(ctx, path, offset, length)
	c.byteCount.Add(int64(len(data)))
	c.readCount.Add(1)
	return data, err
}
