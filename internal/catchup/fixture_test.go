package catchup

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
	"github.com/cuvela/bkv/internal/tree"
)

// fixture is a pair whose first server is the source. It writes slices and moves itself, so that a test can omit any step of a push.
type fixture struct {
	*replicatest.Remote
	session *replica.Session
	// ends has the open pack of each ref, as the address of its last slice.
	ends      map[string]slice.Address
	valueSize int
	pushCount int
	// partLinks are added to the header of the next slice.
	partLinks []slice.Link
}

type testPush struct {
	commitlog.Move
	name  string
	slice *slice.Slice
}

func (p testPush) getLink() slice.Link { return NewLink(commitlog.GetRefID(p.name), p.Move) }

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Remote: replicatest.New(t, 2), ends: map[string]slice.Address{}, valueSize: 1000}
	f.session = f.openSession()
	return f
}

func (f *fixture) openSession() *replica.Session {
	session := f.NewClone().Open()
	MustSucceed(f.T, session.RunOperation(f.T.Context(), func(ctx context.Context) error { return session.Refresh(ctx, nil) }))
	return session
}

// newCopier returns a Copier of a new client.
func (f *fixture) newCopier() *Copier {
	session := f.openSession()
	return New(session, session.Members[0], session.Members[1])
}

func newRecord(kind object.Kind, body []byte) slice.Record {
	return slice.Record{Hash: object.ComputeHash(kind, body), Kind: kind, Data: pack.AppendRecord(nil, kind, body)}
}

// prepare encodes a commit with one value. Its first parent, if any, is the previous push of name.
func (f *fixture) prepare(name string, parents ...testPush) testPush {
	f.pushCount++
	commit, header := object.Commit{Tree: tree.EmptyRoot, Generation: 1, Message: fmt.Sprint(f.pushCount)}, slice.Header{Nonce: f.session.GenerateID(), Links: f.partLinks}
	next := testPush{name: name, Move: commitlog.Move{Kind: commitlog.MovePush, Sequence: 1, EarliestTime: int64(f.pushCount), Author: "lab"}}
	for _, parent := range parents {
		commit.Parents, commit.Generation = append(commit.Parents, parent.Head), max(commit.Generation, parent.Generation+1)
		if header.Links = append(header.Links, parent.getLink()); parent.name == name {
			next.Sequence = max(next.Sequence, parent.Sequence+1)
		}
	}
	records := []slice.Record{newRecord(object.KindCommit, commit.Encode()), newRecord(object.KindBlob, GenerateBytes(byte(f.pushCount), f.valueSize))}
	var err error
	next.slice, err = slice.Encode(header, records)
	MustSucceed(f.T, err)
	if f.ends[name].IsZero() {
		f.ends[name] = slice.Address{Pack: f.session.GenerateID()}
	}
	next.slice.SetLocation(f.ends[name].Pack, f.ends[name].GetEnd())
	f.ends[name], next.Slice, next.Head, next.Generation = next.slice.Address, next.slice.Address, records[0].Hash, commit.Generation
	return next
}

// writeData puts the slice at its address in the data file of a server.
func (f *fixture) writeData(index int, p testPush) {
	path := f.getDataPath(index, p.Slice.Pack)
	MustSucceed(f.T, os.MkdirAll(filepath.Dir(path), 0o777))
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o666)
	MustSucceed(f.T, err)
	defer file.Close()
	_, err = file.WriteAt(p.slice.Data, p.Slice.Offset)
	MustSucceed(f.T, err)
}

func (f *fixture) getDataPath(index int, packID codec.ID) string {
	return filepath.Join(f.Servers[index].Root, f.session.Members[index].Files.GetPacks().GetPackPath(packID, ".data"))
}

// push writes the slice and the move to the servers at indexes.
func (f *fixture) push(p testPush, indexes ...int) testPush {
	for _, index := range indexes {
		f.writeData(index, p)
		_, _, err := f.session.Members[index].MoveRef(f.T.Context(), replica.Record{Ref: commitlog.GetRefID(p.name)},
			func(replica.Record) (*commitlog.Update, error) {
				return &commitlog.Update{Name: p.name, Moves: []commitlog.Move{p.Move}}, nil
			})
		MustSucceed(f.T, err)
	}
	return p
}

// pushChain pushes count commits of name to the source only.
func (f *fixture) pushChain(name string, count int, parents ...testPush) (pushes []testPush) {
	for range count {
		parents = []testPush{f.push(f.prepare(name, parents...), 0)}
		pushes = append(pushes, parents[0])
	}
	return pushes
}

func (f *fixture) catchUp(c *Copier, names ...string) error {
	var refs []commitlog.RefID
	for _, name := range names {
		refs = append(refs, commitlog.GetRefID(name))
	}
	return c.CatchUp(f.T.Context(), refs)
}

// expectMoves checks the moves of name on the target, and that it has an intact copy of every slice that they reach.
func (f *fixture) expectMoves(name string, expected ...testPush) {
	f.T.Helper()
	target := f.openSession().Members[1]
	var heads []backend.Head
	var roots []slice.Link
	for move, err := range target.IterateMoves(f.T.Context(), commitlog.GetRefID(name), math.MaxInt64) {
		MustSucceed(f.T, err)
		heads, roots = append(heads, backend.Head{Commit: move.Head}), append(roots, slice.Link{Address: move.Slice})
	}
	slices.Reverse(heads)
	if !slices.EqualFunc(heads, expected, func(head backend.Head, p testPush) bool { return head.Commit == p.Head }) {
		f.T.Fatalf("the target has %d moves of %s, expected %d others: %v", len(heads), name, len(expected), heads)
	}
	_, err := Walk{
		SelectLinks: func(_ context.Context, links []slice.Link) ([]slice.Link, error) { return links, nil },
		Visit: func(ctx context.Context, addresses []slice.Address) (headers []*slice.Header, err error) {
			for _, address := range addresses {
				var header *slice.Header
				if _, err := target.Files.GetPacks().ReadRange(ctx, address, 0, address.Length, func(data []byte) (err error) {
					header, err = VerifySlice(address, data)
					return err
				}); err != nil {
					return nil, err
				}
				headers = append(headers, header)
			}
			return headers, nil
		},
	}.Run(f.T.Context(), roots)
	MustSucceed(f.T, err)
}

func expectCopiedBytes(t *testing.T, c *Copier, pushes ...testPush) {
	t.Helper()
	var expected int64
	for _, p := range pushes {
		expected += p.Slice.Length
	}
	if actual := c.CopiedBytes.Load(); actual != expected {
		t.Errorf("CopiedBytes is %d, expected %d", actual, expected)
	}
}
