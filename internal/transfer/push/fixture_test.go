package push_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

const (
	mainRef, tagRef = "heads/main", "tags/v1"
	roundTripTime   = 40 * time.Millisecond
)

type applyFunc = func(transport.Request) (transport.Reply, error)

type fixture struct {
	*replicatest.Remote
	t *testing.T
}

// runOnServers runs test in parallel with others, under a simulated clock.
func runOnServers(t *testing.T, serverCount int, test func(*testing.T, *fixture)) {
	t.Parallel()
	runSimulated(t, serverCount, test)
}

func runSimulated(t *testing.T, serverCount int, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{replicatest.New(t, serverCount), t}
		f.RoundTripTime, f.Environment.RetryTimeout = roundTripTime, 0
		test(t, f)
	})
}

// lab is a repository in memory.
type lab struct {
	*bkv.Repository
	f      *fixture
	config backend.Config
}

func (f *fixture) newLab() *lab {
	repository := MustReturn(bkv.Init("/lab", WithFileSystem(bkv.Options{Author: "lab@machine"}, vfs.NewMemory())))
	return f.adoptLab(repository)
}

func (f *fixture) adoptLab(repository *bkv.Repository) *lab {
	f.t.Cleanup(func() { MustSucceed(repository.Close()) })
	objects := GetStore(repository)
	return &lab{repository, f, backend.Config{
		Name: "origin", URLs: f.URLs, Environment: f.Environment, Files: objects.Local, IsExclusive: true,
		Local: backend.Local{Store: objects.Local, Graph: objects.Graph, Reader: objects},
	}}
}

// copyDisk returns a function that opens what the disk of l holds now.
func (l *lab) copyDisk() (open func() *lab) {
	options := WithFileSystem(*GetOptions(l.Repository), CopyFileSystem(*GetOptions(l.Repository)))
	return func() *lab { return l.f.adoptLab(MustReturn(bkv.Open("/lab", options))) }
}

// commit adds three values of 2 KB to main.
func (l *lab) commit(prefix string) backend.Head { return l.commitValues(prefix, 3, 2000) }

func (l *lab) commitValues(prefix string, count, size int) backend.Head {
	return backend.Head{Name: mainRef, Commit: CommitRandomValues(l.f.t, l.Repository, prefix, count, size)}
}

// run is one command.
func (l *lab) run(ctx context.Context, request push.Request) (push.Result, backend.Counters, error) {
	session := MustReturn(replica.Open(l.config))
	result, err := push.New(session).Run(ctx, request)
	session.Close()
	return result, session.GetCounters(), err
}

func newRequest(heads ...backend.Head) push.Request {
	return push.Request{PushRequest: backend.PushRequest{Heads: heads}}
}

var statusErrors = map[backend.PushStatus]error{backend.Partial: bkv.ErrPartial, backend.Refused: bkv.ErrRefused, backend.Unknown: bkv.ErrUnreachable}

func (l *lab) expectPush(expected backend.PushStatus, heads ...backend.Head) backend.Counters {
	l.f.t.Helper()
	result, counters, err := l.run(l.f.t.Context(), newRequest(heads...))
	if result.Status != expected || !errors.Is(err, statusErrors[expected]) {
		l.f.t.Fatalf("the push has returned %q and %v, expected %q", result.Status, err, expected)
	}
	return counters
}

func (l *lab) save(prefix string) backend.Head {
	l.f.t.Helper()
	head := l.commit(prefix)
	l.expectPush(backend.Saved, head)
	return head
}

// pushWithout pushes while the server at index is down.
func (l *lab) pushWithout(index int, expected backend.PushStatus, heads ...backend.Head) {
	l.f.t.Helper()
	l.f.Servers[index].IsDown.Store(true)
	defer l.f.Servers[index].IsDown.Store(false)
	l.expectPush(expected, heads...)
}

func rename(head backend.Head, name string) backend.Head {
	return backend.Head{Name: name, Commit: head.Commit}
}

// listMoves returns the accepted moves of a ref on the server at index, without their repeats. It uses no code of a session.
func (f *fixture) listMoves(index int, name string) (moves []commitlog.Move) {
	directory, digest := strings.Split(name, "/")[0], commitlog.GetRefID(name).Digest.String()
	data, _ := os.ReadFile(f.Servers[index].GetPath(filepath.Join(directory, digest[:2], digest)))
	for _, entry := range (commitlog.Extent{Data: data}).Decode().Accepted {
		for _, move := range MustReturn(commitlog.DecodeUpdate(entry.Payload)).Moves {
			if len(moves) == 0 || moves[len(moves)-1].Sequence != move.Sequence {
				moves = append(moves, move)
			}
		}
	}
	return moves
}

// listPackFiles returns the files of the server at index whose names match pattern.
func (f *fixture) listPackFiles(index int, pattern string) []string {
	return MustReturn(filepath.Glob(f.Servers[index].GetPath("packs/*/" + pattern)))
}

// readSlice returns an intact copy of the slice at address on the server at index, or nil.
func (f *fixture) readSlice(index int, address slice.Address) []byte {
	assembled := make([]byte, address.Length)
	for _, path := range f.listPackFiles(index, address.Pack.String()+".*") {
		data, start := MustReturn(os.ReadFile(path)), int64(0)
		if file, isRange := packstore.ParseRangeFile(filepath.Base(path)); isRange {
			start = file.From
		} else if !strings.HasSuffix(path, ".data") {
			start = address.Offset
		}
		offset := address.Offset - start
		if offset >= 0 && offset+address.Length <= int64(len(data)) && slice.Verify(address, data[offset:][:address.Length]) == nil {
			return data[offset:][:address.Length]
		} else if isFragment := strings.Count(filepath.Base(path), "-") == 2; isFragment && offset <= 0 && -offset < address.Length {
			copy(assembled[-offset:], data)
		}
	}
	if slice.Verify(address, assembled) != nil {
		return nil
	}
	return assembled
}

// readHead returns the head of a ref on the server at index, or zero. It fails the test unless the slices that the last move reaches on
// that server are intact, and hold the whole closure.
func (f *fixture) readHead(index int, name string) object.Hash {
	f.t.Helper()
	moves := f.listMoves(index, name)
	if len(moves) == 0 {
		return object.Hash{}
	}
	ctx, last, objects := f.t.Context(), moves[len(moves)-1], objectcache.NewOverlay(nil)
	defer objects.Close()
	var deltas [][]byte
	isVisited := map[slice.Address]bool{}
	for queue := []slice.Address{last.Slice}; len(queue) > 0; queue = queue[1:] {
		if isVisited[queue[0]] {
			continue
		}
		isVisited[queue[0]] = true
		header, entries, records, err := slice.Decode(queue[0], f.readSlice(index, queue[0]))
		if err != nil {
			f.t.Fatalf("%s on server %d reaches a missing or corrupt slice: %v", name, index, err)
		}
		for _, link := range header.Links {
			queue = append(queue, link.Address)
		}
		for _, entry := range entries {
			if record := records[entry.Offset:][:entry.Length]; entry.Base.IsZero() {
				MustSucceed(objects.WriteRecord(entry.Hash, record))
			} else {
				deltas = append(deltas, record)
			}
		}
	}
	for range pack.MaxDeltaDepth {
		for _, record := range deltas {
			delta := MustReturn(pack.DecodeDelta(record))
			if _, base, err := objects.Read(ctx, delta.Base); err == nil && !MustReturn(objects.Has(delta.Target)) {
				MustReturn(objects.Write(object.KindBlob, MustReturn(pack.ApplyDeltas(base, delta))))
			}
		}
	}
	isChecked := map[object.Hash]bool{}
	for queue := []object.Hash{last.Head}; len(queue) > 0; queue = queue[1:] {
		if isChecked[queue[0]] {
			continue
		}
		isChecked[queue[0]] = true
		if isStored, err := objectwalk.HasAddedObjects(ctx, objects, queue[0]); !isStored {
			f.t.Fatalf("%s on server %d lacks an object of commit %s: %v", name, index, queue[0], err)
		}
		queue = append(queue, MustReturn(object.ReadCommit(ctx, objects, queue[0])).Parents...)
	}
	return last.Head
}

// expectHeads checks that every server has each of heads, with its closure.
func (f *fixture) expectHeads(heads ...backend.Head) {
	f.t.Helper()
	for index := range f.Servers {
		for _, head := range heads {
			if actual := f.readHead(index, head.Name); actual != head.Commit {
				f.t.Fatalf("server %d has %s at %s, expected %s", index, head.Name, actual, head.Commit)
			}
		}
	}
}

// failOnce passes the first request to the server at index that isSelected accepts to fail.
func (f *fixture) failOnce(index int, isSelected func(transport.Request) bool, fail replicatest.Hook) {
	var mutex sync.Mutex
	hasFailed := false
	f.Servers[index].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		mutex.Lock()
		isFailing := !hasFailed && isSelected(request)
		hasFailed = hasFailed || isFailing
		if mutex.Unlock(); isFailing {
			return fail(request, apply)
		}
		return apply(request)
	})
}

var errReset = errors.New("connection reset")

func isDataAppend(request transport.Request) bool {
	return request.Operation == transport.OperationAppend && strings.HasSuffix(request.Path, ".data")
}

func isEntry(request transport.Request) bool {
	isRecord := strings.Contains(request.Path, "/heads/") || strings.Contains(request.Path, "/tags/")
	return request.Operation == transport.OperationAppend && isRecord && len(request.Data) > 2*commitlog.WindowSize
}

func tearAppend(request transport.Request, apply applyFunc) (transport.Reply, error) {
	request.Data = request.Data[:len(request.Data)/2]
	_, _ = apply(request)
	return transport.Reply{}, errReset
}

func loseReply(request transport.Request, apply applyFunc) (transport.Reply, error) {
	_, _ = apply(request)
	return transport.Reply{}, errReset
}

// updateSnapshot changes the remote's snapshot as another client.
func (f *fixture) updateSnapshot(change func(*commitlog.Snapshot)) {
	session := f.NewClone().Open()
	MustSucceed(session.RunOperation(f.t.Context(), func(ctx context.Context) error {
		if err := session.Refresh(ctx, nil); err != nil {
			return err
		}
		return session.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
			change(next)
			return nil
		})
	}))
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func expectAtMost[T int | int64 | time.Duration](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if t.Logf("%s is %v", name, actual); actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

// returnToService admits a restored single server, which needs no repair.
func (f *fixture) returnToService() {
	session := f.NewClone().Open()
	MustSucceed(session.RunOperation(f.t.Context(), func(ctx context.Context) error {
		if err := session.Refresh(ctx, nil); errors.Is(err, replica.ErrChanged) {
			return err
		} else if _, err := session.Admit(ctx, true); err != nil {
			return err
		}
		begun, err := session.BeginRepair(ctx, commitlog.StaleAdmission, session.Members...)
		if err != nil {
			return err
		}
		return session.FinishRepair(ctx, begun, session.Members...)
	}))
}
