package fetch_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/fetch"
	"github.com/cuvela/bkv/internal/transfer/indexer"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

const mainName = "heads/main"

var allRefs = backend.Patterns{"*"}

func mustReturn[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

// fleet writes slices and moves directly, so that a test decides their layout, and can write what no push would.
type fleet struct {
	*replicatest.Remote
	t       testing.TB
	objects object.Memory
	session *replica.Session
	// links has the link to each pushed commit, and lastSlices the last slice in the pack of each ref.
	links      map[object.Hash]slice.Link
	lastSlices map[string]slice.Address
	heads      map[string]object.Hash
	// partSize, if not 0, is the size of the records at which an upload starts another part.
	partSize int
	// servers are the indexes of those that get the next push.
	servers []int
	// omitsConfirmation ends a push as if its writer were killed after the last entry.
	omitsConfirmation bool
}

func newFleet(t testing.TB, serverCount int) *fleet {
	return newFleetOn(t, replicatest.New(t, serverCount))
}

func newFleetOn(t testing.TB, remote *replicatest.Remote) *fleet {
	f := &fleet{
		Remote: remote, t: t, servers: []int{0, 1}[:len(remote.Servers)],
		links: map[object.Hash]slice.Link{}, lastSlices: map[string]slice.Address{}, heads: map[string]object.Hash{},
	}
	f.session = mustReturn(replica.Open(backend.Config{URLs: f.URLs, Environment: f.Environment}))
	t.Cleanup(f.session.Close)
	MustSucceed(t, f.session.RunOperation(t.Context(), func(ctx context.Context) error { return f.session.Refresh(ctx, nil) }))
	return f
}

// commit returns a commit that sets values in the tree of its first parent.
func (f *fleet) commit(values map[string][]byte, parents ...object.Hash) object.Hash {
	commit := object.Commit{Tree: tree.EmptyRoot, Generation: 1, Author: "lab@machine", Time: 1_800_000_000, Message: "Add the readings"}
	for _, parent := range slices.Backward(parents) {
		if !parent.IsZero() {
			decoded := mustReturn(object.ReadCommit(f.t.Context(), &f.objects, parent))
			commit.Tree, commit.Generation = decoded.Tree, max(commit.Generation, decoded.Generation+1)
			commit.Parents = slices.Insert(commit.Parents, 0, parent)
		}
	}
	var edits []tree.Entry
	for _, key := range slices.Sorted(maps.Keys(values)) {
		edits = append(edits, tree.Entry{Key: []byte(key), Value: mustReturn(value.WriteBytes(&f.objects, values[key]))})
	}
	commit.Tree = mustReturn(tree.Apply(f.t.Context(), &f.objects, commit.Tree, pipeline.IterateSlice(edits)))
	return mustReturn(f.objects.Write(object.KindCommit, commit.Encode()))
}

// newValues returns count values of size bytes that no other prefix has.
func newValues(prefix string, count, size int) map[string][]byte {
	values := map[string][]byte{}
	for index := range count {
		key := fmt.Sprintf("%s/%06d", prefix, index)
		seed := codec.ComputeDigest([]byte(key))
		values[key] = append(seed[:], GenerateBytes(seed[0], size-len(seed))...)
	}
	return values
}

// pushValues pushes a child of the head of name, and of others, with count new values.
func (f *fleet) pushValues(name string, count, size int, others ...object.Hash) object.Hash {
	prefix := fmt.Sprintf("%s/%06d", name, len(f.links))
	return f.push(name, f.commit(newValues(prefix, count, size), append([]object.Hash{f.heads[name]}, others...)...))
}

// listRecords returns the records of the commits of head that no push has sent, and the links to their parents.
func (f *fleet) listRecords(head object.Hash) (records []slice.Record, links []slice.Link, commits []object.Hash) {
	var mutex sync.Mutex
	isListed := map[object.Hash]bool{}
	addRecord := func(hash object.Hash, kind object.Kind) error {
		mutex.Lock()
		defer mutex.Unlock()
		if _, body, err := f.objects.Read(f.t.Context(), hash); err == nil && !isListed[hash] {
			isListed[hash], records = true, append(records, slice.Record{Hash: hash, Kind: kind, Data: pack.AppendPlainRecord(nil, kind, body)})
		}
		return nil
	}
	for stack := []object.Hash{head}; len(stack) > 0; stack = stack[1:] {
		if link, isPushed := f.links[stack[0]]; isPushed {
			links = append(links, link)
		} else if !slices.Contains(commits, stack[0]) {
			MustSucceed(f.t, objectwalk.WalkCommit(f.t.Context(), &f.objects, stack[0], addRecord))
			commits, stack = append(commits, stack[0]), append(stack, mustReturn(object.ReadCommit(f.t.Context(), &f.objects, stack[0])).Parents...)
		}
	}
	for _, commit := range commits {
		MustSucceed(f.t, addRecord(commit, object.KindCommit))
	}
	return records, links, commits
}

func (f *fleet) push(name string, head object.Hash) object.Hash {
	records, links, commits := f.listRecords(head)
	for size, count := 0, 0; f.partSize > 0 && count < len(records) && records[count].Kind != object.KindCommit; {
		if size, count = size+len(records[count].Data), count+1; size >= f.partSize {
			links = append(links, slice.Link{Address: f.writeSlice("", nil, records[:count])})
			records, size, count = records[count:], 0, 0
		}
	}
	address := f.links[head].Address
	if len(records) > 0 {
		address = f.writeSlice(name, links, records)
	}
	move, ref := f.moveRef(name, head, address), commitlog.GetRefID(name)
	for _, commit := range commits {
		f.links[commit] = slice.Link{Address: address, Commit: slice.Abbreviate(commit), Ref: ref.Digest, IsTag: ref.IsTag, Sequence: move.Sequence}
	}
	return head
}

// writeSlice appends to the pack of the ref name, or to a new one for the empty name.
func (f *fleet) writeSlice(name string, links []slice.Link, records []slice.Record) slice.Address {
	next, last := mustReturn(slice.Encode(slice.Header{Nonce: f.session.GenerateID(), Links: links}, records)), f.lastSlices[name]
	if last.IsZero() || last.GetEnd() > slice.MaxOffset {
		last = slice.Address{Pack: f.session.GenerateID()}
	}
	next.SetLocation(last.Pack, last.GetEnd())
	for _, index := range f.servers {
		packs := f.session.Members[index].Files.GetPacks()
		if packs.Append(f.t.Context(), next, packstore.AppendOptions{}) != nil {
			MustSucceed(f.t, packs.WriteSideFile(f.t.Context(), next.Address, next.Data))
		}
	}
	if name != "" {
		f.lastSlices[name] = next.Address
	}
	return next.Address
}

func (f *fleet) moveRef(name string, head object.Hash, address slice.Address) (move commitlog.Move) {
	var generation int64 = 1
	if commit, err := object.ReadCommit(f.t.Context(), &f.objects, head); err == nil {
		generation = commit.Generation
	}
	var records []replica.Record
	for _, index := range f.servers {
		records = append(records, mustReturn(f.session.Members[index].TakeBase(f.t.Context(), commitlog.GetRefID(name), false)))
	}
	move = f.session.NewMove(backend.Head{Name: name, Commit: head}, generation, records...)
	move.Slice, move.IsMirrored = address, len(f.servers) == 2
	for position, index := range f.servers {
		var err error
		records[position], _, err = f.session.Members[index].MoveRef(f.t.Context(), records[position], func(replica.Record) (*commitlog.Update, error) {
			return &commitlog.Update{Name: name, IsOnPeer: position > 0, Moves: []commitlog.Move{move}}, nil
		})
		MustSucceed(f.t, err)
	}
	for _, index := range f.servers {
		if m, record := f.session.Members[index], records[0]; len(records) == len(f.Servers) && !f.omitsConfirmation {
			extent := mustReturn(m.Files.ReadExtent(f.t.Context(), m.Files.GetRecordPath(record.Ref), max(records[index].Start-commitlog.LookbehindSize, 0), 1<<20))
			accepted := extent.Decode().Accepted
			MustSucceed(f.t, m.Client.Append(f.t.Context(), m.Files.GetRecordPath(record.Ref), commitlog.EncodeConfirmation(m.Random.GenerateID(), accepted[len(accepted)-1].Nonce, 1)))
		}
	}
	f.heads[name] = head
	return move
}

// getPackPath returns the local path of a file of the pack of address.
func (f *fleet) getPackPath(serverIndex int, address slice.Address, suffix string) string {
	return filepath.Join(f.Servers[serverIndex].Root, f.session.Members[serverIndex].Files.GetPacks().GetPackPath(address.Pack, suffix))
}

func flipByte(t testing.TB, path string, offset int64) {
	data := mustReturn(os.ReadFile(path))
	data[offset] ^= 0x10
	MustSucceed(t, os.WriteFile(path, data, 0o666))
}

// updateIndexes returns the counters of one session that has updated the index of every server.
func (f *fleet) updateIndexes(options indexer.Options) (counters backend.Counters, hasMore bool) {
	f.t.Helper()
	s := mustReturn(replica.Open(backend.Config{URLs: f.URLs, Environment: f.Environment}))
	defer s.Close()
	var results [2]bool
	MustSucceed(f.t, s.RunOperation(f.t.Context(), func(ctx context.Context) error {
		return s.Refresh(ctx, func(ctx context.Context, m *replica.Member) (err error) {
			results[m.GetIndex()], err = indexer.Update(ctx, s, m, options)
			return err
		})
	}))
	for _, m := range s.Members {
		MustSucceed(f.t, m.GetError())
	}
	return s.GetCounters(), results[0] || results[1]
}

// clone runs each command in a session of its own.
type clone struct {
	*replicatest.Clone
	fleet *fleet
	// counters and readErr, the result of CheckReadComplete, are those of the last command.
	counters backend.Counters
	readErr  error

	mutex    sync.Mutex
	warnings []string
}

func (f *fleet) newClone(isLazy bool) *clone {
	c := &clone{Clone: f.NewClone(), fleet: f}
	c.Config.Local.IsLazy = isLazy
	c.Config.Environment.OnWarning = func(message string) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.warnings = append(c.warnings, message)
	}
	return c
}

func (c *clone) run(command func(context.Context, fetch.Client) error) error {
	s := mustReturn(replica.Open(c.Config))
	defer s.Close()
	err := command(c.T.Context(), fetch.NewClient(s))
	c.counters, c.readErr = s.GetCounters(), s.CheckReadComplete()
	return err
}

func (c *clone) fetch(patterns backend.Patterns, expected ...backend.Head) (result backend.FetchResult, err error) {
	return result, c.run(func(ctx context.Context, client fetch.Client) error {
		result, err = client.Fetch(ctx, patterns, expected)
		return err
	})
}

// mustFetch checks that the selected refs have their last pushed heads, which a full clone must then have whole.
func (c *clone) mustFetch(patterns ...string) backend.FetchResult {
	c.T.Helper()
	result, err := c.fetch(patterns)
	MustSucceed(c.T, err)
	expected := maps.Clone(c.fleet.heads)
	maps.DeleteFunc(expected, func(name string, _ object.Hash) bool { return !backend.Patterns(patterns).NewMatcher()(name) })
	for _, ref := range result.Refs {
		if ref.Head != expected[ref.Name] || !ref.SplitHead.IsZero() {
			c.T.Fatalf("fetched %+v, expected the head %s", ref, expected[ref.Name])
		}
	}
	if len(result.Refs) != len(expected) || len(result.Missing) > 0 {
		c.T.Fatalf("fetched %d refs with the missing heads %v, expected %d", len(result.Refs), result.Missing, len(expected))
	}
	if !c.Config.Local.IsLazy {
		MustSucceed(c.T, readClosure(c.T.Context(), c.Store, slices.Collect(maps.Values(expected))...))
	}
	return result
}

// readClosure reads every object of heads and their ancestors.
func readClosure(ctx context.Context, reader object.Reader, heads ...object.Hash) error {
	isRead := map[object.Hash]bool{}
	for ; len(heads) > 0; heads = heads[1:] {
		if isRead[heads[0]] {
			continue
		}
		isRead[heads[0]] = true
		commit, err := object.ReadCommit(ctx, reader, heads[0])
		if err == nil {
			err = objectwalk.WalkCommit(ctx, reader, heads[0], func(hash object.Hash, kind object.Kind) error {
				_, err := object.ReadBody(ctx, reader, hash, kind)
				return err
			})
		}
		if err != nil {
			return err
		}
		heads = append(heads, commit.Parents...)
	}
	return nil
}

// download runs read with a Downloader whose cache starts with the clone's objects, and is then discarded.
func (c *clone) download(read func(context.Context, object.Reader) error) error {
	return c.run(func(ctx context.Context, client fetch.Client) error {
		overlay := objectcache.NewOverlay(c.Store)
		defer overlay.Close()
		return read(ctx, client.NewDownloader(overlay).(object.Reader))
	})
}

// downloadClosure reads every object of heads by hash.
func (c *clone) downloadClosure(heads ...object.Hash) error {
	return c.download(func(ctx context.Context, reader object.Reader) error { return readClosure(ctx, reader, heads...) })
}

// export reads the values with prefix in head, as the command does, and returns their number.
func (c *clone) export(head object.Hash, prefix string) (count int) {
	c.T.Helper()
	MustSucceed(c.T, c.download(func(ctx context.Context, reader object.Reader) error {
		var hashes []object.Hash
		for entry, err := range tree.Scan(ctx, reader, mustReturn(object.ReadCommit(ctx, reader, head)).Tree, []byte(prefix)) {
			if err != nil {
				return err
			}
			hashes = append(hashes, entry.Value.Hash)
		}
		count = len(hashes)
		return reader.Prefetch(ctx, hashes)
	}))
	return count
}

func expectAtMost(t testing.TB, subject string, actual, limit int64) {
	t.Helper()
	if t.Logf("%s: %d", subject, actual); actual > limit {
		t.Errorf("%s: %d, expected at most %d", subject, actual, limit)
	}
}
