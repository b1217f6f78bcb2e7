package losstest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

var mainRecordName = commitlog.GetRefID("heads/main").Digest.String()

// unreadableFileTransport cannot read the first sector of the file whose path ends with path while hasBadSector is set. A replacement of the
// file clears that.
type unreadableFileTransport struct {
	transport.Transport
	path         string
	hasBadSector *atomic.Bool
	failureCount *atomic.Int64
}

func (b unreadableFileTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if strings.HasSuffix(path, b.path) && offset < 512 && b.hasBadSector.Load() {
		b.failureCount.Add(1)
		return nil, transport.ErrUnreadable
	}
	return b.Transport.Read(ctx, path, offset, length)
}

func (b unreadableFileTransport) Replace(ctx context.Context, path string, data []byte) error {
	if strings.HasSuffix(path, b.path) {
		b.hasBadSector.Store(false)
	}
	return b.Transport.Replace(ctx, path, data)
}

// repairBadSector makes the first sector of a file of the first server unreadable, and returns the first error of a
// repair, a verification and a push.
func repairBadSector(t *testing.T, r *Remote, path string) error {
	var hasBadSector atomic.Bool
	var failureCount atomic.Int64
	ctx, lab := t.Context(), r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
		return unreadableFileTransport{server, path, &hasBadSector, &failureCount}
	}).OpenClone(false)
	PushCommits(t, lab, "key", 3, 100)
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	hasBadSector.Store(true)
	CommitKey(t, lab, "later", "1")
	_, err := lab.Repair(ctx, bkv.RepairOptions{})
	if err == nil {
		_, err = lab.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{})
	}
	if err == nil {
		_, err = lab.Push(ctx, bkv.PushOptions{})
	}
	if failureCount.Load() == 0 {
		t.Errorf("%s was never read", path)
	}
	return err
}

func TestUnreadableFileCountsAsCorrupt(t *testing.T) {
	for _, path := range []string{"buckets/sweeps", "manifest", "buckets/scrub", "format"} {
		t.Run(path, func(t *testing.T) {
			runOnLinks(t, func(t *testing.T, r *Remote) {
				if err := repairBadSector(t, r, path); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestUnreadableSectorOfTheLengthRecordIsHealed(t *testing.T) {
	runOnLinks(t, func(t *testing.T, r *Remote) {
		MustSucceed(repairBadSector(t, r, mainRecordName))
	})
}

// badRangeTransport cannot read the length record between start and end.
type badRangeTransport struct {
	transport.Transport
	start, end *atomic.Int64
}

func (b badRangeTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	data, err := b.Transport.Read(ctx, path, offset, length)
	if strings.HasSuffix(path, mainRecordName) && offset < b.end.Load() && offset+int64(len(data)) > b.start.Load() {
		return nil, transport.ErrUnreadable
	}
	return data, err
}

func TestBadSectorAnywhereInTheLengthRecordGivesNoOldHeadAndIsHealed(t *testing.T) {
	const sectorSize = 512
	for _, percent := range []int64{0, 40, 70, 100} {
		t.Run(fmt.Sprint(percent, " percent"), func(t *testing.T) {
			runOnLinks(t, func(t *testing.T, r *Remote) {
				var start, end atomic.Int64
				r = r.WithLinks(NewFastLink(), NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
					return badRangeTransport{server, &start, &end}
				})
				ctx, lab, operator := t.Context(), r.OpenClone(false), r.OpenClone(true)
				PushCommits(t, lab, "key", 6, 10)
				size := getRecordSize(r, 0, "heads/main")
				start.Store((size - sectorSize/2) * percent / 100 / sectorSize * sectorSize)
				end.Store(start.Load() + 2*sectorSize)

				// A reader needs only the end of the record, and the second frame of an entry stands in for the first.
				options := r.Options.Remote
				options.AllowPartial = true
				if listed, err := bkv.ListRemote(ctx, r.URLs[:1], options); !errors.Is(err, bkv.ErrCorrupt) &&
					(len(listed.Branches) != 1 || listed.Branches[0].Commit != MustReturn(lab.Resolve(ctx, "main"))) {
					t.Errorf("ListRemote = %+v, %v; expected ErrCorrupt or the saved head", listed, err)
				}
				MustReturn(operator.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
				head := SaveNewCommit(t, lab, "later")
				MustReturn(lab.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}))
				MustReturn(operator.Fetch(ctx, bkv.FetchOptions{}))
				ExpectRevision(t, operator, "origin/main", head)
			})
		})
	}
}

func TestBadSectorInTheWitnessesOrALeaseStopsNoCommand(t *testing.T) {
	for _, path := range []string{"feeds/witness-0", "lease-step"} {
		t.Run(path, func(t *testing.T) {
			runOnLinks(t, func(t *testing.T, r *Remote) {
				var hasBadSector atomic.Bool
				var failureCount atomic.Int64
				ctx, lab := t.Context(), r.WithLinks(NewFastLink(), NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
					return unreadableFileTransport{server, path, &hasBadSector, &failureCount}
				}).OpenClone(false)
				SaveNewCommit(t, lab, "first")
				MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
				hasBadSector.Store(true)
				startTime := time.Now()
				MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
				CommitKey(t, lab, "later", "1")
				MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
				MustSucceed(RunMaintenanceStep(ctx, lab))
				if elapsed := time.Since(startTime); failureCount.Load() == 0 || elapsed >= 10*time.Second {
					t.Errorf("%d reads have failed in %s of simulated time, expected some, and no retry timeout", failureCount.Load(), elapsed)
				}
			})
		})
	}
}
