package upload_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// lockKeepingPipeliner acknowledges the deletion of a lock without performing it.
type lockKeepingPipeliner struct{ transport.Transport }

func (p lockKeepingPipeliner) RunPipeline(ctx context.Context, requests []transport.Request) ([]transport.Reply, error) {
	if operation := requests[0].Operation; operation == transport.OperationDeleteFile || operation == transport.OperationDeleteDirectory {
		return []transport.Reply{{}}, nil
	}
	return transport.SendPipeline(ctx, p.Transport, requests)
}

// Releases 0.1 and 0.2 ignore a lock that is a file.
func TestLockIsAFileOnlyInFormat2AndExpiresInBoth(t *testing.T) {
	for _, version := range []int{1, 2} {
		t.Run(fmt.Sprint("format ", version), func(t *testing.T) {
			r := StartWithFormat(t, 1, version)
			lab := r.WithTransport(0, func(server transport.Transport) transport.Transport {
				return lockKeepingPipeliner{server}
			}).OpenClone(false)
			CommitRandomValues(t, lab, "data", 1, 1000)
			MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
			locks := r.ListFiles(0, "locks")
			if expectsDirectory := version == 1; len(locks) != 1 || locks[0].IsDir() != expectsDirectory {
				t.Fatalf("the locks are %v, expected one with IsDir = %t", locks, expectsDirectory)
			}

			expiredTime := time.Now().Add(-time.Hour)
			for _, path := range append(r.GlobFiles(0, "locks/*"), r.GlobFiles(0, "packs/*")...) {
				MustSucceed(os.Chtimes(path, expiredTime, expiredTime))
			}
			MustReturn(r.OpenClone(false).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			if locks := r.ListFiles(0, "locks"); len(locks) != 0 {
				t.Errorf("maintenance left the expired locks %v", locks)
			}
		})
	}
}
