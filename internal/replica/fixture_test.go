package replica_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

const mainName = "heads/main"

// newHead returns a commit hash that stands for number.
func newHead(number int) object.Hash { return object.Hash{1, byte(number), byte(number >> 8)} }

// pushInSession is a push without objects, and without the check for a fast-forward.
func pushInSession(ctx context.Context, s *replica.Session, name string, number int) error {
	return s.RunOperation(ctx, func(ctx context.Context) error {
		var records [2]replica.Record
		if err := s.Refresh(ctx, func(ctx context.Context, m *replica.Member) (err error) {
			records[m.GetIndex()], err = m.TakeBase(ctx, commitlog.GetRefID(name), false)
			return err
		}); err != nil {
			return err
		}
		update := commitlog.Update{Name: name, Moves: []commitlog.Move{newMove(s, name, number, records[:]...)}}
		for _, m := range s.ListUsable() {
			if err := s.RunOn(ctx, []*replica.Member{m}, func(ctx context.Context, m *replica.Member) (err error) {
				records[m.GetIndex()], _, err = m.MoveRef(ctx, records[m.GetIndex()], func(base replica.Record) (*commitlog.Update, error) {
					update.IsRepeat = base.GetMove().Head == newHead(number)
					return &update, nil
				})
				return err
			}); err != nil {
				return err
			}
			if update.IsOnPeer = m.GetError() == nil; update.IsOnPeer {
				_, update.Moves[0].LatestTime = s.GetTimeBounds()
			}
		}
		if err := s.CheckLosses(ctx); err != nil {
			return err
		} else if !s.IsEveryServerUsable() {
			return s.NewPartialError(s.ListUsable()[0], "partial")
		}
		s.SendWitness(records[:len(s.Members)]...)
		return nil
	})
}

func push(clone *replicatest.Clone, name string, number int) error {
	s := clone.Open()
	defer s.Close()
	return pushInSession(clone.T.Context(), s, name, number)
}

// readInSession returns the heads of each usable member, by the index of its URL.
func readInSession(ctx context.Context, s *replica.Session, patterns ...string) (heads [2]map[string]object.Hash, _ error) {
	err := s.RunOperation(ctx, func(ctx context.Context) error {
		refs, err := s.ReadRefs(ctx, patterns)
		if err == nil {
			err = s.CheckLosses(ctx)
		}
		for index, m := range s.Members {
			if heads[index] = nil; m.GetError() == nil {
				heads[index] = map[string]object.Hash{}
				for name, record := range refs[m] {
					heads[index][name] = record.GetMove().Head
				}
			}
		}
		return err
	})
	if err == nil {
		err = s.CheckReadComplete()
	}
	return heads, err
}

func read(clone *replicatest.Clone, patterns ...string) ([2]map[string]object.Hash, error) {
	s := clone.Open()
	defer s.Close()
	return readInSession(clone.T.Context(), s, patterns...)
}

// expectHeads checks that every server is in service, and has exactly the heads with the expected numbers.
func expectHeads(t *testing.T, clone *replicatest.Clone, pattern string, expected map[string]int) {
	t.Helper()
	heads, err := read(clone, pattern)
	MustSucceed(t, err)
	for index := range clone.Config.URLs {
		if heads[index] == nil || !maps.EqualFunc(heads[index], expected, func(head object.Hash, number int) bool { return head == newHead(number) }) {
			t.Fatalf("server %d has the heads %.6v for %q; expected %v", index, heads[index], pattern, expected)
		}
	}
}

// inspect runs operation after a Refresh, also if no member is usable.
func inspect(clone *replicatest.Clone, operation func(context.Context, *replica.Session) error) error {
	s := clone.Open()
	defer s.Close()
	return s.RunOperation(clone.T.Context(), func(ctx context.Context) error {
		if err := s.Refresh(ctx, nil); errors.Is(err, replica.ErrChanged) {
			return err
		}
		return operation(ctx, s)
	})
}

// expectMemberError checks the error of the server at index in a new session.
func expectMemberError(t *testing.T, clone *replicatest.Clone, index int, class error, texts ...string) {
	t.Helper()
	s := clone.Open()
	defer s.Close()
	_, _ = readInSession(t.Context(), s, mainName)
	ExpectError(t, s.Members[index].GetError(), class, texts...)
}

type applyFunc = func(transport.Request) (transport.Reply, error)

// interceptOnce calls hook for the first request to server with the given operation whose path contains part.
func interceptOnce(server *replicatest.Server, operation transport.Operation, part string, hook replicatest.Hook) {
	var hasMatched atomic.Bool
	server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		if request.Operation == operation && strings.Contains(request.Path, part) && !hasMatched.Swap(true) {
			return hook(request, apply)
		}
		return apply(request)
	})
}

// rejectWrites makes every write to a path that contains part fail.
func rejectWrites(server *replicatest.Server, part string) {
	server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		if request.Operation.IsWrite() && strings.Contains(request.Path, part) {
			return transport.Reply{}, transport.ErrRejected
		}
		return apply(request)
	})
}

func getRecordPath(server *replicatest.Server, name string) string {
	digest := commitlog.GetRefID(name).Digest.String()
	return server.GetPath(path.Join(strings.Split(name, "/")[0], digest[:2], digest))
}

func getFeedPath(server *replicatest.Server, name string) string {
	return server.GetPath(fmt.Sprintf("feeds/%x-0", commitlog.GetRefID(name).GetFeed()))
}

func editFile(t *testing.T, path string, edit func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	MustSucceed(t, err)
	MustSucceed(t, os.WriteFile(path, edit(data), 0o666))
}

// keepFile returns a function that gives the file its current content again.
func keepFile(t *testing.T, path string) (restore func()) {
	t.Helper()
	data, err := os.ReadFile(path)
	MustSucceed(t, err)
	return func() { MustSucceed(t, os.WriteFile(path, data, 0o666)) }
}

// runSimulated runs test in parallel, on a simulated clock, with a remote whose branch main has head 1 from lab.
func runSimulated(t *testing.T, serverCount int, test func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		remote := replicatest.New(t, serverCount)
		lab := remote.NewClone()
		MustSucceed(t, push(lab, mainName, 1))
		test(t, remote, lab)
	})
}

// newPartialClone returns a clone that has only the URL at index, and accepts that.
func newPartialClone(remote *replicatest.Remote, index int) *replicatest.Clone {
	clone := remote.NewClone()
	clone.Config.URLs, clone.Config.AllowPartial = remote.URLs[index:index+1], true
	return clone
}

// testSlice is the address of every move. This package reads no slice.
var testSlice = slice.Address{Length: 100}

func newMove(s *replica.Session, name string, number int, records ...replica.Record) commitlog.Move {
	move := s.NewMove(backend.Head{Name: name, Commit: newHead(number)}, int64(number), records...)
	move.Slice = testSlice
	return move
}
