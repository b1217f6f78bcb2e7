package upload_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

var errReset = errors.New("connection reset")

// shortConnectionTransport ends each write after maxLength bytes, and passes those of an append through editPrefix.
type shortConnectionTransport struct {
	transport.Transport
	maxLength  int
	editPrefix func(prefix []byte) []byte
}

func (s shortConnectionTransport) Append(ctx context.Context, path string, data []byte) error {
	if len(data) <= s.maxLength {
		return s.Transport.Append(ctx, path, data)
	}
	return errors.Join(s.Transport.Append(ctx, path, s.editPrefix(data[:s.maxLength])), errReset)
}

func (s shortConnectionTransport) Replace(ctx context.Context, path string, data []byte) error {
	if len(data) > s.maxLength {
		return errReset
	}
	return s.Transport.Replace(ctx, path, data)
}

func cloneOnShortConnections(r *Remote, maxLength int, editPrefix func([]byte) []byte) *bkv.Repository {
	return r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
		return shortConnectionTransport{server, maxLength, editPrefix}
	}).OpenClone(false)
}

func keepPrefix(prefix []byte) []byte { return prefix }

func TestPushEndsAlthoughNoConnectionOutlastsAnObject(t *testing.T) {
	for name, editPiece := range map[string]func([]byte) []byte{
		"intact pieces":               keepPrefix,
		"a power loss zeroes a piece": func(prefix []byte) []byte { return make([]byte, len(prefix)) },
		"a late write follows one":    func(prefix []byte) []byte { return append(slices.Clone(prefix), "late"...) },
	} {
		t.Run(name, func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				var pieceCount atomic.Int64
				lab := cloneOnShortConnections(r, 30_000, func(prefix []byte) []byte {
					if pieceCount.Add(1) == 7 { // after four whole attempts, and two pieces of the first continued one
						return editPiece(prefix)
					}
					return prefix
				})
				content := generateValue(1, 250_000)
				CommitKey(t, lab, "table", content)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				r.ExpectSaved(lab)
			})
		})
	}
}

// lateWriteTransport delivers the last piece of one continued append twice, and stores the range of the first copy.
type lateWriteTransport struct {
	shortConnectionTransport
	isContinued        *atomic.Bool
	lateStart, lateEnd *atomic.Int64
}

func (l lateWriteTransport) Append(ctx context.Context, path string, data []byte) error {
	if strings.HasSuffix(path, ".data") && len(data) <= l.maxLength && l.isContinued.Load() && l.lateEnd.Load() == 0 {
		l.lateStart.Store(MustReturn(l.Stat(ctx, path)).Size)
		l.lateEnd.Store(l.lateStart.Load() + int64(len(data)))
		MustSucceed(l.Transport.Append(ctx, path, data))
	}
	return l.shortConnectionTransport.Append(ctx, path, data)
}

func TestContinuedAppendDoesNotCommitALateWriteWhoseSyncFailed(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var isContinued atomic.Bool
		var pieceCount, lateStart, lateEnd atomic.Int64
		lab := r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
			return lateWriteTransport{shortConnectionTransport{server, 30_000, func(prefix []byte) []byte {
				isContinued.Store(pieceCount.Add(1) > 4)
				return prefix
			}}, &isContinued, &lateStart, &lateEnd}
		}).OpenClone(false)
		CommitKey(t, lab, "table", generateValue(1, 100_000))
		ExpectPush(t, lab, bkv.PushSaved, nil)
		if lateEnd.Load() == 0 {
			t.Fatal("no append was continued")
		}
		r.EditFiles(0, "packs/*.data", func(data []byte) []byte { // the eviction of the unsynced bytes
			if int64(len(data)) >= lateEnd.Load() {
				clear(data[lateStart.Load():lateEnd.Load()])
			}
			return data
		})
		r.ExpectSaved(lab)
	})
}

func TestRepairReplacesAnExtentThatNoConnectionOutlasts(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab, content := r.CloneThrough(NewFastLink()), generateValue(1, 250_000)
		CommitKey(t, lab, "table", content)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		operator := cloneOnShortConnections(r, 30_000, keepPrefix)
		CorruptValue(t, r.GlobFiles(0, "packs/*.data"), content[1000:1032])
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		r.ExpectSaved(lab)
	})
}

// zeroingTransport appends zeros in place of the next piece of an index file, once isArmed is set.
type zeroingTransport struct {
	transport.Transport
	isArmed *atomic.Bool
}

func (z zeroingTransport) Append(ctx context.Context, path string, data []byte) error {
	if strings.HasPrefix(path, "buckets/objects/") && z.isArmed.Swap(false) {
		data = make([]byte, len(data))
	}
	return z.Transport.Append(ctx, path, data)
}

func TestMaintenanceEndsAlthoughNoConnectionOutlastsAnIndexFile(t *testing.T) {
	for _, zeroesPiece := range []bool{false, true} {
		t.Run(fmt.Sprint("zeroed piece ", zeroesPiece), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				var zeroesNextPiece atomic.Bool
				lab := r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
					return shortConnectionTransport{zeroingTransport{server, &zeroesNextPiece}, 30_000, keepPrefix}
				}).OpenClone(false)
				CommitRandomValues(t, lab, "data", 5000, 20)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				zeroesNextPiece.Store(zeroesPiece)
				MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				var longest []byte
				for _, path := range r.GlobFiles(0, "buckets/objects/*") {
					if content := MustReturn(os.ReadFile(path)); len(content) > len(longest) {
						longest = content
					}
				}
				if len(longest) <= 30_000 || bytes.Contains(longest, make([]byte, 10_000)) {
					t.Errorf("the longest index file has %d bytes, expected more than 30000 and no zeroed piece", len(longest))
				}
				r.ExpectSaved(lab)
			})
		})
	}
}

func TestReplacementEndsAlthoughNoConnectionOutlastsTheReserve(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		operator := cloneOnShortConnections(r, 200_000, keepPrefix)
		SaveNewCommit(t, operator, "result")
		r.ReplaceDisk(0, "")
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		if size := MustReturn(os.Stat(filepath.Join(r.Roots[0], remote.ReservePath))).Size(); size != remote.ReserveSize {
			t.Errorf("the reserve has %d bytes, expected %d", size, remote.ReserveSize)
		}
		r.ExpectSaved(operator)
	})
}

// lostSyncReplyTransport loses the reply to each append that is longer than a short piece.
type lostSyncReplyTransport struct{ transport.Transport }

func (l lostSyncReplyTransport) Append(ctx context.Context, path string, data []byte) error {
	err := l.Transport.Append(ctx, path, data)
	if err == nil && len(data) > 16<<10 {
		return errReset
	}
	return err
}

func TestPushUsesShortPiecesIfEachAttemptLosesTheReplyToItsSync(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		if err := pushLargeValue(t, r, NewFastLink(), 1, func(server transport.Transport) transport.Transport {
			return lostSyncReplyTransport{shortConnectionTransport{server, 100_000, keepPrefix}}
		}); err != nil {
			t.Errorf("push = %v", err)
		}
	})
}
