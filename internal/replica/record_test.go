package replica_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestPushesAreReadByNameAndByGlob(t *testing.T) {
	t.Parallel()
	for name, create := range map[string]func(*testing.T) *replicatest.Remote{
		"single": func(t *testing.T) *replicatest.Remote { return replicatest.New(t, 1) },
		"pair":   func(t *testing.T) *replicatest.Remote { return replicatest.New(t, 2) },
		"sftp":   func(t *testing.T) *replicatest.Remote { return replicatest.NewOnSFTP(t, 2, nil) },
		"no pipelines": func(t *testing.T) *replicatest.Remote {
			remote := replicatest.New(t, 2)
			remote.LacksPipelines = true
			return remote
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			remote := create(t)
			writers, reader := []*replicatest.Clone{remote.NewClone(), remote.NewClone()}, remote.NewClone()
			expectHeads(t, reader, "*", nil)
			MustSucceed(t, push(writers[0], "tags/v1", 1))
			for number := 1; number <= 12; number++ {
				MustSucceed(t, push(writers[number/3%2], mainName, number))
				expectHeads(t, reader, "heads/*", map[string]int{mainName: number})
			}
			expectHeads(t, remote.NewClone(), mainName, map[string]int{mainName: 12})
			expectHeads(t, reader, "*", map[string]int{mainName: 12, "tags/v1": 1})
			expectHeads(t, reader, "heads/absent", nil)
		})
	}
}

func TestWarmPushTakesThreeRoundTrips(t *testing.T) {
	t.Parallel()
	for serverCount := 1; serverCount <= 2; serverCount++ {
		synctest.Test(t, func(t *testing.T) {
			remote := replicatest.New(t, serverCount)
			remote.RoundTripTime = 40 * time.Millisecond
			clone := remote.NewClone()
			for number := 1; number <= 5; number++ {
				MustSucceed(t, push(clone, mainName, number))
				MustSucceed(t, push(remote.NewClone(), "heads/other", number))
			}
			s, start, syncCount := clone.Open(), time.Now(), remote.Servers[0].SyncCount.Load()
			MustSucceed(t, pushInSession(t.Context(), s, mainName, 6))
			roundTripCount, byteCount := time.Since(start)/remote.RoundTripTime, s.GetCounters().IndexBytes
			// The slice takes one more fsync, and up to 1 KB.
			if syncCount = remote.Servers[0].SyncCount.Load() - syncCount; roundTripCount != 3 || byteCount > 3100 || syncCount != int64(4-serverCount) {
				t.Errorf("%d servers: %d round trips, %d bytes, %d fsyncs on one", serverCount, roundTripCount, byteCount, syncCount)
			}
			t.Log(s.GetCounters())
		})
	}
}

func TestRacingWritersEachSeeTheirPredecessor(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		const writerCount, pushCount = 8, 6
		remote.RoundTripTime = 10 * time.Millisecond
		var requestCount atomic.Int64
		remote.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if request.Operation != transport.OperationAppend || requestCount.Add(1)%7 != 0 {
				return apply(request)
			}
			// Other appends land between two pieces of this one, and every other reply is lost.
			split, rest := int(requestCount.Load()*31)%len(request.Data), request
			request.Data, rest.Data = request.Data[:split], request.Data[split:]
			_, _ = apply(request)
			time.Sleep(3 * time.Millisecond)
			if reply, err := apply(rest); split%2 == 0 {
				return reply, err
			}
			return transport.Reply{}, io.ErrUnexpectedEOF
		})
		var group sync.WaitGroup
		for range writerCount {
			clone := remote.NewClone()
			group.Go(func() {
				for range pushCount {
					if err := inspect(clone, func(ctx context.Context, s *replica.Session) error {
						_, _, err := s.Members[0].MoveRef(ctx, replica.Record{Ref: commitlog.GetRefID(mainName)}, func(base replica.Record) (*commitlog.Update, error) {
							number := base.GetMove().Generation + 1
							return &commitlog.Update{Name: mainName, Moves: []commitlog.Move{newMove(s, "", int(number), base)}}, nil
						})
						return err
					}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
		var sequences []int64
		MustSucceed(t, inspect(lab, func(ctx context.Context, s *replica.Session) error {
			record, err := s.Members[0].ReadRecord(ctx, commitlog.GetRefID(mainName))
			for entry, err := range s.Members[0].Files.IterateEntries(ctx, record.Ref, record.Entry) {
				MustSucceed(t, err)
				sequences = append(sequences, entry.GetMove().Sequence)
			}
			return err
		}))
		if count := len(sequences); count <= writerCount*pushCount || sequences[0] != int64(count) || len(slices.Compact(sequences)) != count {
			t.Errorf("the accepted moves are %v", sequences)
		}
	})
}

// writeLongRecord replaces the record of main by one whose moves have the even sequences up to 2*moveCount, with entries of
// any length, void entries and invalid bytes.
func writeLongRecord(t *testing.T, server *replicatest.Server, random *rand.Rand, moveCount int) {
	var data []byte
	newNonce := func() codec.ID { return codec.ComputeDigest(fmt.Append(nil, random.Uint64())) }
	for number := 1; number <= moveCount; {
		nonce, update := newNonce(), commitlog.Update{Name: mainName}
		data = append(data, commitlog.EncodeBarrier(nonce)...)
		base := commitlog.Position{Offset: int64(len(data)), Anchor: commitlog.GetAnchor(nonce)}
		for range max(1, random.IntN(1000)-900) {
			if number <= moveCount {
				update.Moves = append(update.Moves, commitlog.Move{Kind: commitlog.MovePush, Sequence: int64(2 * number), Head: newHead(number), Slice: testSlice})
				number++
			}
		}
		for range 1 + random.IntN(2) {
			entry, err := commitlog.EncodeEntry(newNonce(), base, update.Encode())
			MustSucceed(t, err)
			data = append(data, entry...)
			update.Moves = []commitlog.Move{{Kind: commitlog.MovePush, Sequence: 1, Head: newHead(0), Slice: testSlice}}
		}
		data = append(data, make([]byte, max(0, random.IntN(100_000)-95_000))...)
	}
	MustSucceed(t, os.WriteFile(getRecordPath(server, mainName), data, 0o666))
}

func TestMovesAreFoundInALongRecord(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, _ *replicatest.Clone) {
		MustSucceed(t, os.Remove(remote.Servers[0].GetPath("feeds/witness-0")))
		for seed, moveCount := range []int{1, 2, 30, 300, 20_000} {
			random, ref := rand.New(rand.NewPCG(uint64(seed), 0)), commitlog.GetRefID(mainName)
			writeLongRecord(t, remote.Servers[0], random, moveCount)
			MustSucceed(t, inspect(remote.NewClone(), func(ctx context.Context, s *replica.Session) error {
				for range 40 {
					sequence := random.IntN(2*moveCount + 3)
					move, err := s.Members[0].FindMove(ctx, ref, int64(sequence))
					if exists := sequence%2 == 0 && sequence > 0 && sequence <= 2*moveCount; err != nil || exists != (move.Head == newHead(sequence/2)) {
						t.Fatalf("move %d of %d is %+v, with error %v", sequence, moveCount, move, err)
					}
				}
				for _, maxSequence := range []int{moveCount, 3 * moveCount} {
					expected := min(maxSequence/2, moveCount)
					for move, err := range s.Members[0].IterateMoves(ctx, ref, int64(maxSequence)) {
						if err != nil || move.Head != newHead(expected) {
							t.Fatalf("move %d of %d is %+v, with error %v", expected, moveCount, move, err)
						}
						expected--
					}
					if expected != 0 {
						t.Errorf("the first %d of %d moves are missing", expected, moveCount)
					}
				}
				return nil
			}))
		}
	})
}

func TestFenceVoidsAnEntryInTransit(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		MustSucceed(t, inspect(lab, func(ctx context.Context, s *replica.Session) error {
			base, err := s.Members[0].TakeBase(ctx, commitlog.GetRefID(mainName), false)
			MustSucceed(t, errors.Join(err, inspect(remote.NewClone(), func(ctx context.Context, s *replica.Session) error {
				err := s.Members[0].Fence(ctx, base.Ref)
				return err
			})))
			update := commitlog.Update{Name: mainName, Moves: []commitlog.Move{newMove(s, "", 2, base)}}
			record, outcome, err := s.Members[0].Commit(ctx, base, update)
			if outcome != replica.Void || record.GetMove().Head != newHead(1) {
				t.Errorf("the outcome is %d, with %+v", outcome, record.Entry)
			}
			return err
		}))
	})
}

func TestServerThatStopsAnsweringTimesOutEarly(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		lab.Config.Environment.RetryTimeout = time.Minute
		remote.Servers[0].IsDown.Store(true)
		start := time.Now()
		ExpectError(t, push(lab, mainName, 2), failure.ErrPartial, "cannot connect")
		_, err := read(lab, "*")
		if ExpectError(t, err, failure.ErrPartial, "--allow-partial"); time.Since(start) > 2*time.Second {
			t.Errorf("two commands have taken %v of simulated time", time.Since(start))
		}
		remote.Servers[1].IsDown.Store(true)
		if err := push(lab, mainName, 3); !errors.Is(err, failure.ErrUnreachable) {
			t.Errorf("a push to no server gives %v", err)
		}
	})
}
