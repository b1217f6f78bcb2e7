package reflog_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transfer/reflog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/vfs"
)

const mainRef = "heads/main"

// lab pushes real commits, and remembers when.
type lab struct {
	*bkv.Repository
	t           *testing.T
	config      backend.Config
	clockOffset time.Duration
	heads       []object.Hash
	times       []time.Time
}

func newLab(t *testing.T, remote *replicatest.Remote) *lab {
	l := &lab{Repository: MustReturn(bkv.Init("/lab", WithFileSystem(bkv.Options{Author: "lab@machine"}, vfs.NewMemory()))), t: t}
	t.Cleanup(func() { MustSucceed(l.Close()) })
	objects := GetStore(l.Repository)
	l.config = backend.Config{
		Name: "origin", URLs: remote.URLs, Environment: remote.Environment, Files: objects.Local, IsExclusive: true,
		Local: backend.Local{Store: objects.Local, Graph: objects.Graph, Reader: objects},
	}
	l.config.Environment.Now = func() time.Time { return time.Now().Add(l.clockOffset) }
	return l
}

// pushCommit makes and pushes a commit, an hour after the previous one.
func (l *lab) pushCommit() {
	time.Sleep(time.Hour)
	head, session := CommitRandomValues(l.t, l.Repository, fmt.Sprint(len(l.heads)), 1, 10), MustReturn(replica.Open(l.config))
	defer session.Close()
	l.heads, l.times = append(l.heads, head), append(l.times, time.Now())
	if result, err := push.New(session).Push(l.t.Context(), backend.PushRequest{Heads: []backend.Head{{Name: mainRef, Commit: head}}}); !result.Status.IsAccepted() {
		l.t.Fatal(err)
	}
}

func findHead(clone *replicatest.Clone, date time.Time) (object.Hash, error) {
	session := clone.Open()
	defer session.Close()
	return reflog.NewReader(session).FindHeadAtDate(clone.T.Context(), mainRef, backend.Date{Text: "date", Resolve: func(time.Time) time.Time { return date }})
}

// countRefusals asks for a date between each two pushes, and fails for any wrong head.
func (l *lab) countRefusals(reader *replicatest.Clone) (count int) {
	l.t.Helper()
	for index, expected := range append([]object.Hash{{}}, l.heads...) {
		date := l.times[0].Add(-30 * time.Minute)
		if index > 0 {
			date = l.times[index-1].Add(30 * time.Minute)
		}
		if head, err := findHead(reader, date); errors.Is(err, bkv.ErrInvalid) {
			count++
		} else if err != nil || head != expected {
			l.t.Fatalf("the head after push %d is that of push %d, with error %v", index, slices.Index(l.heads, head)+1, err)
		}
	}
	return count
}

func TestDateGivesTheRightHeadOrARefusal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			random, serverCount := rand.New(rand.NewPCG(seed, 0)), min(2, 1+int(seed%4))
			remote := replicatest.New(t, serverCount)
			l, hasWrongClocks, hasOutages := newLab(t, remote), seed%3 != 0, serverCount == 2 && seed%2 == 1
			hasWrongClient := false
			for range 12 {
				// One of the clocks is wrong by up to 10 hours.
				offset, wrongIndex := time.Duration(random.IntN(21)-10)*time.Hour, random.IntN(serverCount+2)
				if l.clockOffset = 0; hasWrongClocks && wrongIndex == serverCount && seed%12 != 2 {
					l.clockOffset, hasWrongClient = offset, true
				}
				downIndex := random.IntN(5)
				for index, server := range remote.Servers {
					if server.ClockOffset.Store(0); hasWrongClocks && wrongIndex == index {
						server.ClockOffset.Store(int64(offset))
					}
					server.IsDown.Store(hasOutages && index == downIndex)
				}
				l.pushCommit()
			}
			for _, server := range remote.Servers {
				server.IsDown.Store(false)
			}
			// The client and one server outvote the other server.
			if count := l.countRefusals(remote.NewClone()); count > 0 && (!hasWrongClocks || (serverCount == 2 && !hasOutages && !hasWrongClient)) {
				t.Errorf("seed %d: %d dates are refused", seed, count)
			}
		})
	}
}

func TestClocksThatAgreeOnAWrongTimeAreContradictedByTheNextPush(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		remote := replicatest.New(t, 1)
		l := newLab(t, remote)
		for _, offset := range []time.Duration{0, 0, 3 * time.Hour, 0, 0, 0, 0} {
			l.clockOffset = offset
			remote.Servers[0].ClockOffset.Store(int64(offset))
			l.pushCommit()
		}
		for index, expected := range map[int]object.Hash{0: l.heads[0], 3: {}, 4: {}, 6: l.heads[6]} {
			if head, err := findHead(remote.NewClone(), l.times[index].Add(time.Minute)); head != expected || expected.IsZero() != errors.Is(err, bkv.ErrInvalid) {
				t.Errorf("the head after push %d is %.8s, with error %v", index, head, err)
			}
		}
	})
}

func TestLostPushesAreAGap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		remote := replicatest.New(t, 1)
		l := newLab(t, remote)
		l.pushCommit()
		l.pushCommit()
		backup := remote.Servers[0].Backup()
		l.pushCommit()
		time.Sleep(45 * time.Minute)
		remote.Servers[0].Restore(backup)
		s := remote.NewClone().Open()
		MustSucceed(s.RunOperation(t.Context(), func(ctx context.Context) error {
			_ = s.Refresh(ctx, nil)
			MustReturn(s.Admit(ctx, false))
			return s.FinishRepair(ctx, MustReturn(s.BeginRepair(ctx, commitlog.StaleLoss, s.Members...)), s.Members...)
		}))
		if count := l.countRefusals(remote.NewClone()); count != 2 {
			t.Errorf("%d dates are refused; expected those between the backup's last push and the repair", count)
		}
		l.pushCommit()
		moves := MustReturn(reflog.NewReader(s).ListMoves(t.Context(), backend.Patterns{"*"}, 0))
		if l.countRefusals(remote.NewClone()) != 2 || len(moves) != 3 || !moves[0].FollowsGap || moves[0].Previous != l.heads[1] || moves[1].FollowsGap {
			t.Errorf("the moves are %+v", moves)
		}
	})
}

func TestDateDuringASplitIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		remote := replicatest.New(t, 2)
		labs := []*lab{newLab(t, remote), newLab(t, remote)}
		for index, l := range labs {
			remote.Servers[1-index].IsDown.Store(true)
			CommitRandomValues(t, l.Repository, fmt.Sprint("lab", index), 1, 10)
			l.pushCommit()
			remote.Servers[1-index].IsDown.Store(false)
		}
		_, err := findHead(remote.NewClone(), time.Now().Add(time.Minute))
		for _, text := range []string{"diverged", labs[0].heads[0].String()[:12], labs[1].heads[0].String()[:12]} {
			if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), text) {
				t.Errorf("the error is %v; expected %q", err, text)
			}
		}
	})
}

func TestRelativeDateNeedsAServersClock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		remote := replicatest.New(t, 2)
		l, reader := newLab(t, remote), remote.NewClone()
		for range 3 {
			l.pushCommit()
		}
		remote.Servers[0].ClockOffset.Store(int64(24 * time.Hour))
		date := backend.Date{Text: "90 minutes ago", Resolve: func(now time.Time) time.Time { return now.Add(-90 * time.Minute) }}
		if head, err := reflog.NewReader(reader.Open()).FindHeadAtDate(t.Context(), mainRef, date); head != l.heads[0] {
			t.Errorf("the head is %.8s, with error %v", head, err)
		}
		reader.Config.Environment.Now = func() time.Time { return time.Now().Add(48 * time.Hour) }
		if _, err := reflog.NewReader(reader.Open()).FindHeadAtDate(t.Context(), mainRef, date); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("with a wrong clock, the error is %v", err)
		}
		for _, server := range remote.Servers {
			server.SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
				if request.Operation == replicatest.OperationReplace {
					return transport.Reply{}, transport.ErrRejected
				}
				return apply(request)
			})
		}
		if _, err := reflog.NewReader(reader.Open()).FindHeadAtDate(t.Context(), mainRef, date); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("without write access, the error is %v", err)
		}
	})
}
