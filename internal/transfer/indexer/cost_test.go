package indexer_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transfer/indexer"
	"github.com/cuvela/bkv/internal/transport"
)

func skipUpkeep(string, string, time.Duration) error { return nil }

// Each batch has room for about three of the pushes.
func TestIndexingOfLargePushesReadsEachSliceAFewTimes(t *testing.T) {
	const pushCount, keyCount, maxReadsPerPush = 60, 30, 8
	indexer.SetMaxEntryCount(t, 3*keyCount)
	servers := NewLocal(t, 1)
	servers.Options.Remote.StartUpkeep = skipUpkeep
	author := servers.CloneFrom()
	for push := range pushCount {
		MustSucceed(SwitchTo(t.Context(), author, fmt.Sprint("lab/", push)))
		CommitRandomValues(t, author, fmt.Sprint(push), keyCount, 2000)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	var readCount atomic.Int64
	clone := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if request.Operation == transport.OperationRead && strings.HasSuffix(request.Path, ".data") {
			readCount.Add(1)
		}
		return send(request)
	}).OpenClone(true)
	readCount.Store(0)
	MustReturn(clone.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	t.Logf("%d reads for %d pushes", readCount.Load(), pushCount)
	if runCount := len(servers.GlobFiles(0, "buckets/objects/*-*")); runCount == 0 || readCount.Load() > maxReadsPerPush*pushCount {
		t.Errorf("the index has %d runs, expected some after at most %d reads of packs for each push", runCount, maxReadsPerPush)
	}
}

// A merge begins with a listing of the runs, so denying that makes the merges fall behind.
func TestMaintenanceMergesBeforeItExceedsTheLimitOfRuns(t *testing.T) {
	const pushCount, expectedRunCount = 24, 17
	servers := StartLocal(t, 1)
	servers.Options.Remote.StartUpkeep = skipUpkeep
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	MustReturn(author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	clone := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if request.Operation == transport.OperationList && strings.HasSuffix(request.Path, "buckets/objects") {
			return transport.ErrRejected
		}
		return send(request)
	}).OpenClone(true)
	for push := range pushCount {
		SaveNewCommit(t, author, fmt.Sprint(push))
		if _, err := clone.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); err == nil {
			t.Fatal("the maintenance has succeeded without a listing of the runs")
		}
	}
	if runCount := len(servers.GlobFiles(0, "buckets/objects/*-*")); runCount != expectedRunCount {
		t.Errorf("the index has %d runs, expected %d", runCount, expectedRunCount)
	}
}
