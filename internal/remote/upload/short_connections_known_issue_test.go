package upload_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// maxLossyPieceCount is the number of short pieces after which lostReplyTransport loses no reply, so that a push ends.
const maxLossyPieceCount = 200

// lostReplyTransport loses the reply to every interval-th append of 16 KiB, which is the length of a short piece.
type lostReplyTransport struct {
	transport.Transport
	interval   int64
	pieceCount *atomic.Int64
}

func (l lostReplyTransport) Append(ctx context.Context, path string, data []byte) error {
	err := l.Transport.Append(ctx, path, data)
	if err != nil || len(data) != 16<<10 {
		return err
	}
	if count := l.pieceCount.Add(1); count <= maxLossyPieceCount && count%l.interval == 0 {
		return errReset
	}
	return nil
}

// The value needs 16 short pieces.
func TestKnownIssueLostReplyToAShortPieceRestartsTheAppend(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		pushWithLostReplies := func(seed byte, interval int64) error {
			lateBytes, pieceCount := &sync.Map{}, &atomic.Int64{}
			err := pushLargeValue(t, r, NewFastLink(), seed, func(server transport.Transport) transport.Transport {
				return lostReplyTransport{lateBytesTransport{server, 10_000, lateBytes}, interval, pieceCount}
			})
			if pieceCount.Load() > maxLossyPieceCount {
				t.Fatalf("the push ended only when no reply was lost, after %d pieces", pieceCount.Load())
			}
			return err
		}
		if err := pushWithLostReplies(1, 20); err != nil {
			t.Fatalf("push that loses one reply in 20 = %v", err)
		}
		knownissue.ExpectFailure(t, "TA6", "the reply to an fsync was lost", pushWithLostReplies(2, 10))
	})
}

// lateSyncTransport withholds the reply to the first continued append. The fsync of that append runs after the next interrupted
// piece, and fails. failedStart and failedEnd are the range of that piece, whose writeback error no later handle receives.
type lateSyncTransport struct {
	shortConnectionTransport
	wasInterrupted, isSyncPending *atomic.Bool
	failedStart, failedEnd        *atomic.Int64
}

func (l lateSyncTransport) Append(ctx context.Context, path string, data []byte) error {
	err := l.shortConnectionTransport.Append(ctx, path, data)
	switch {
	case !strings.HasSuffix(path, ".data") || l.failedEnd.Load() > 0:
	case err != nil && l.isSyncPending.Load():
		l.failedEnd.Store(MustReturn(l.Stat(ctx, path)).Size)
		l.failedStart.Store(l.failedEnd.Load() - int64(l.maxLength))
	case err != nil:
		l.wasInterrupted.Store(true)
	case l.wasInterrupted.Load():
		l.isSyncPending.Store(true)
		return errReset
	}
	return err
}

func TestKnownIssueLateSyncHidesTheWritebackErrorOfTheNextAttempt(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var wasInterrupted, isSyncPending atomic.Bool
		var failedStart, failedEnd atomic.Int64
		lab := r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
			return lateSyncTransport{shortConnectionTransport{server, 30_000, keepPrefix}, &wasInterrupted, &isSyncPending, &failedStart, &failedEnd}
		}).OpenClone(false)
		CommitKey(t, lab, "table", generateValue(1, 100_000))
		ExpectPush(t, lab, bkv.PushSaved, nil)
		r.ExpectSaved(lab)
		r.EditFiles(0, "packs/*.data", func(data []byte) []byte { // the eviction of the bytes whose writeback has failed
			if int64(len(data)) >= failedEnd.Load() {
				clear(data[failedStart.Load():failedEnd.Load()])
			}
			return data
		})
		_, err := r.CloneThrough(NewFastLink()).VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
		knownissue.ExpectFailure(t, "TA7", "the remote has problems", err)
	})
}

func TestKnownIssueRepairFailsIfNoConnectionOutlastsACheckpoint(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab := r.CloneThrough(NewFastLink())
		SaveNewCommit(t, lab, "result")
		operator := cloneOnShortConnections(r, 30_000, keepPrefix)
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		for index := range 200 {
			MustReturn(lab.CreateTag(t.Context(), fmt.Sprint(index, strings.Repeat("x", 200)), "HEAD"))
		}
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))

		_, failure := operator.Repair(t.Context(), bkv.RepairOptions{})
		knownissue.ExpectFailure(t, "KB27", errReset.Error(), failure)
		if failure != nil && !errors.Is(failure, bkv.ErrUnreachable) {
			t.Errorf("repair = %v, expected ErrUnreachable", failure)
		}
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		r.ExpectSaved(lab)
	})
}
