package upload_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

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

// pushLargeValue pushes one value of 250 KB from a new clone, whose transport to the first server is wrapped by wrap.
func pushLargeValue(t *testing.T, r *Remote, link *Link, seed byte, wrap func(transport.Transport) transport.Transport) error {
	lab := r.WithLinks(link, NewFastLink()).WithTransport(0, wrap).OpenClone(false)
	CommitKey(t, lab, "table", generateValue(seed, 250_000))
	_, err := lab.Push(t.Context(), bkv.PushOptions{})
	return err
}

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
					pieceCount.Add(1)
					return editPiece(prefix)
				})
				content := generateValue(1, 250_000)
				CommitKey(t, lab, "table", content)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				if r.ExpectSaved(lab); pieceCount.Load() == 0 {
					t.Error("no append was interrupted")
				}
			})
		})
	}
}

// The rest of an interrupted append arrives late, and its writeback fails, which only the late fsync of that handle reports.
func TestLateSyncHidesNoWritebackErrorOfALaterAttempt(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var interrupted sync.Map
		lab := r.WithLinks(NewFastLink()).WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if len(request.Data) <= 30_000 {
				return send(request)
			} else if request.Operation == transport.OperationAppend {
				interrupted.Store(request.Path, true)
				MustSucceed(send(request))
			}
			return errReset
		}).OpenClone(false)
		CommitKey(t, lab, "table", generateValue(1, 100_000))
		ExpectPush(t, lab, bkv.PushSaved, nil)
		r.ExpectSaved(lab)
		evictedCount := 0
		for path := range interrupted.Range {
			r.EditFiles(0, path.(string), func(data []byte) []byte {
				evictedCount += len(data)
				return make([]byte, len(data))
			})
		}
		if r.ExpectSaved(lab); evictedCount < 100_000 {
			t.Errorf("%d bytes were evicted, expected the whole append", evictedCount)
		}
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
	if strings.Contains(path, "buckets/objects/") && z.isArmed.Swap(false) {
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
		if size := MustReturn(os.Stat(r.GlobFiles(0, replica.StorePrefix+"*/"+replica.ReservePath)[0])).Size(); size != reserveSize {
			t.Errorf("the reserve has %d bytes, expected %d", size, reserveSize)
		}
		r.ExpectSaved(operator)
	})
}

const reserveSize = 256 << 10

func TestRepairEndsAlthoughNoConnectionOutlastsATable(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab, content := r.CloneThrough(NewFastLink()), generateValue(1, 1000)
		MustSucceed(lab.Put(t.Context(), "table", strings.NewReader(content)))
		CommitRandomValues(t, lab, "data", 4000, 20)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		operator := cloneOnShortConnections(r, 30_000, keepPrefix)
		CorruptValue(t, r.GlobFiles(0, "packs/*.data"), content[100:132])
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		r.ExpectSaved(lab)
	})
}

func TestRepairOfManyTagsEndsOnShortConnections(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab := r.CloneThrough(NewFastLink())
		SaveNewCommit(t, lab, "result")
		operator := cloneOnShortConnections(r, 30_000, keepPrefix)
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		for index := range 200 {
			MustReturn(lab.CreateTag(t.Context(), fmt.Sprint(index, strings.Repeat("x", 200)), "HEAD"))
		}
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		r.ExpectSaved(lab)
	})
}

func TestPushUsesShortPiecesIfEachAttemptLosesTheReplyToItsSync(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var lostCount atomic.Int64
		loseReply := RequestHook(func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if err := send(request); err != nil || len(request.Data) <= 16<<10 {
				return err
			}
			lostCount.Add(1)
			return errReset
		})
		if err := pushLargeValue(t, r, NewFastLink(), 1, func(server transport.Transport) transport.Transport {
			return loseReply.WrapTransport(shortConnectionTransport{server, 100_000, keepPrefix})
		}); err != nil || lostCount.Load() == 0 {
			t.Errorf("push = %v after %d lost replies", err, lostCount.Load())
		}
	})
}

func TestPushOnASlowLinkContinuesAnAppendBeforeItTimesOut(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		pushWithCuts := func(seed byte, maxLength int) error {
			link := NewFastLink()
			link.BytesPerSecond = 20_000
			return pushLargeValue(t, r, link, seed, func(server transport.Transport) transport.Transport {
				return shortConnectionTransport{server, maxLength, keepPrefix}
			})
		}
		if err := pushWithCuts(1, 100_000); err != nil {
			t.Fatalf("push on connections of 5 s = %v", err)
		}
		if err := pushWithCuts(2, 200_000); err != nil {
			t.Errorf("push on connections of 10 s = %v", err)
		}
	})
}

// lateBytesTransport ends each write after 100 KB. A further lateSize bytes of an append arrive just before the next append to
// that file or the next replace, and so after the size check.
type lateBytesTransport struct {
	transport.Transport
	lateSize  int
	lateBytes *sync.Map
}

func (l lateBytesTransport) Append(ctx context.Context, path string, data []byte) error {
	if late, found := l.lateBytes.LoadAndDelete(path); found {
		if err := l.Transport.Append(ctx, path, late.([]byte)); err != nil {
			return err
		}
	}
	if len(data) <= maxLateLength {
		return l.Transport.Append(ctx, path, data)
	}
	l.lateBytes.Store(path, slices.Clone(data[maxLateLength:min(maxLateLength+l.lateSize, len(data))]))
	return errors.Join(l.Transport.Append(ctx, path, data[:maxLateLength]), errReset)
}

const maxLateLength = 100_000

func (l lateBytesTransport) Replace(ctx context.Context, path string, data []byte) error {
	for latePath := range l.lateBytes.Range {
		if err := l.Append(ctx, latePath.(string), nil); err != nil {
			return err
		}
	}
	return shortConnectionTransport{l.Transport, maxLateLength, keepPrefix}.Replace(ctx, path, data)
}

func TestPushEndsIfTheLastBytesOfEachConnectionArriveLate(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		pushWithLateBytes := func(seed byte, lateSize int) error {
			lateBytes := &sync.Map{}
			defer lateBytes.Range(func(path, _ any) bool {
				t.Errorf("the late bytes of %s have not arrived", path)
				return false
			})
			return pushLargeValue(t, r, NewFastLink(), seed, func(server transport.Transport) transport.Transport {
				return lateBytesTransport{server, lateSize, lateBytes}
			})
		}
		if err := pushWithLateBytes(1, 0); err != nil {
			t.Fatalf("push without late bytes = %v", err)
		}
		if err := pushWithLateBytes(2, 10_000); err != nil {
			t.Errorf("push with late bytes = %v", err)
		}
	})
}

func TestLostReplyToAShortPieceRepeatsOnlyThatPiece(t *testing.T) {
	for _, interval := range []int64{2, 3, 10, 20} {
		t.Run(fmt.Sprint("one reply in ", interval), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				const maxPieceCount = 200
				var pieceCount atomic.Int64
				loseReply := RequestHook(func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
					// The first reply is lost, so that the fault happens however few pieces the value needs.
					if err := send(request); err != nil || len(request.Data) < 4<<10 || pieceCount.Add(1)%interval != 1 {
						return err
					}
					return errReset
				})
				lateBytes := &sync.Map{}
				if err := pushLargeValue(t, r, NewFastLink(), 1, func(server transport.Transport) transport.Transport {
					return loseReply.WrapTransport(lateBytesTransport{server, 10_000, lateBytes})
				}); err != nil || pieceCount.Load() < 2 || pieceCount.Load() > maxPieceCount {
					t.Errorf("push = %v after %d pieces, expected 2 to %d", err, pieceCount.Load(), maxPieceCount)
				}
			})
		})
	}
}

// cuttingTransport ends each read of a data file after maxLength bytes, like a connection that is reset.
type cuttingTransport struct {
	transport.Transport
	maxLength int64
	cutCount  *atomic.Int64
}

func (c cuttingTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if !strings.HasSuffix(path, ".data") || length <= c.maxLength {
		return c.Transport.Read(ctx, path, offset, length)
	}
	c.cutCount.Add(1)
	data, err := c.Transport.Read(ctx, path, offset, c.maxLength)
	return data, errors.Join(err, errors.New("connection reset"))
}

func TestReadBackResumesOnConnectionsShorterThanAChunk(t *testing.T) {
	servers := StartLocal(t, 1).SetReadBackSize(0)
	var cutCount atomic.Int64
	lab := servers.WithTransport(0, func(server transport.Transport) transport.Transport {
		return cuttingTransport{server, 5000, &cutCount}
	}).CloneFrom()
	content := generateValue(1, 2_000_000)
	CommitKey(t, lab, "log", content)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	CommitKey(t, lab, "log", content+"line")
	if sent := ExpectPush(t, lab, bkv.PushSaved, nil).DataBytes; sent > 300_000 || cutCount.Load() < 300 {
		t.Errorf("the push sent %d bytes with %d cut reads, expected it to read the unchanged chunks", sent, cutCount.Load())
	}
	expectValueOnEachServer(t, servers, "log", content+"line")
}
