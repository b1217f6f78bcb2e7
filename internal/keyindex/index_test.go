package keyindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// memorySource lacks the object hidden.
type memorySource struct {
	object.Memory
	hidden object.Hash
}

func (s *memorySource) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if hash == s.hidden {
		return 0, nil, object.NewMissingError(hash)
	}
	return s.Memory.Read(ctx, hash)
}

func (*memorySource) NeedsDownload(object.Hash) bool                        { return false }
func (*memorySource) PrefetchHistory(context.Context, []object.Hash, int64) {}

func (*memorySource) FetchNodes(context.Context, []object.Hash, int64) (map[object.Hash]objectindex.Location, error) {
	return nil, nil
}

// indexedHistory is one branch with an ancestry index.
type indexedHistory struct {
	t            *testing.T
	source       *memorySource
	directory    string
	roots, heads []object.Hash
	server       Server
}

// createHistory makes one commit for each of keyLists, which are sorted.
func createHistory(t *testing.T, keyLists [][]string) *indexedHistory {
	ctx, h := t.Context(), &indexedHistory{t: t, source: &memorySource{}, directory: t.TempDir(), roots: []object.Hash{tree.EmptyRoot}}
	for index, keys := range keyLists {
		ref, err := value.WriteBytes(h.source, fmt.Append(nil, index))
		MustSucceed(t, err)
		entries := sliceutil.Map(keys, func(key string) tree.Entry { return tree.Entry{Key: []byte(key), Value: ref} })
		root, err := tree.Apply(ctx, h.source, h.roots[index], pipeline.IterateSlice(entries))
		MustSucceed(t, err)
		head, err := h.source.Write(object.KindCommit, (&object.Commit{Tree: root, Parents: h.heads, Generation: int64(index + 1), Time: 1}).Encode())
		MustSucceed(t, err)
		h.roots, h.heads = append(h.roots, root), []object.Hash{head}
	}
	builder, err := ancestry.NewBuilder(ctx, ancestry.Open(nil, nil, h.source))
	MustSucceed(t, err)
	MustSucceed(t, builder.Add(ctx, h.heads))
	_, file, manifest, err := builder.Finish(ctx)
	MustSucceed(t, err)
	readFile := func(_ context.Context, _ string, offset, length int64) ([]byte, error) {
		return file[offset:][:length], nil
	}
	h.server = Server{
		Transport: local.NewUnsynced(h.directory, transport.Options{}), Path: Directory,
		OpenAncestry: func(context.Context) (*ancestry.Index, error) {
			return ancestry.Open(manifest, readFile, h.source), nil
		},
	}
	return h
}

func (h *indexedHistory) openIndex() *Index {
	x, err := Open(h.t.Context(), h.server)
	MustSucceed(h.t, err)
	return x
}

func (h *indexedHistory) addCommits(x *Index, limit int) bool {
	hasWorked, err := x.Update(h.t.Context(), h.source, limit, func(context.Context) error { return nil })
	if !failure.IsUnavailable(err) {
		MustSucceed(h.t, err)
	}
	return hasWorked
}

func (h *indexedHistory) repairIndex(limit int) {
	x := h.openIndex()
	for MustSucceed(h.t, x.Verify(h.t.Context())); h.addCommits(x, limit); {
	}
}

func (h *indexedHistory) removeRun(number int) {
	paths, _ := filepath.Glob(filepath.Join(h.directory, Directory, "0-*"))
	MustSucceed(h.t, os.Remove(paths[number]))
}

// findCandidates returns positions, which are negative for candidates that are not listed.
func (h *indexedHistory) findCandidates(key string) ([]int, error) {
	candidates, _, err := h.openIndex().Find(h.t.Context(), h.heads, Key+Term(key))
	return sliceutil.Map(candidates, func(c Candidate) int { return map[bool]int{true: 1, false: -1}[c.IsListed] * int(c.Position) }), err
}

// Commit number n of 40 writes the key n % 10.
func TestUncoveredCommitsAreCandidatesAndAGapIsAnError(t *testing.T) {
	t.Parallel()
	var keyLists [][]string
	for number := 1; number <= 40; number++ {
		keyLists = append(keyLists, []string{fmt.Sprint(number % 10)})
	}
	h := createHistory(t, keyLists)
	expectCandidates := func(name string, expected ...int) {
		if actual, err := h.findCandidates("3"); !slices.Equal(actual, expected) || (err == nil) != (expected != nil) {
			t.Errorf("%s: the candidates are %v, %v; expected %v", name, actual, err, expected)
		}
	}
	expectCandidates("no index")
	h.addCommits(h.openIndex(), 10)
	expectCandidates("a quarter of the commits")
	h.source.hidden = h.roots[37]
	h.repairIndex(30)
	expectCandidates("an unavailable tree", 3, 13, 23, 33, -37, -38, -39, -40)
	h.source.hidden = object.Hash{}
	h.addCommits(h.openIndex(), 2)
	expectCandidates("a stale index", 3, 13, 23, 33, -39, -40)
	h.removeRun(0)
	expectCandidates("a missing run")
	h.repairIndex(3)
	expectCandidates("a repaired index", 3, 13, 23, 33)
}

// The entries of the commit fill two runs, of which one is lost and built again while the commit's tree is unavailable.
func TestRebuildDuringAnUnavailableTreeOmitsNoCommit(t *testing.T) {
	t.Parallel()
	keys := make([]string, 180_000)
	for index := range keys {
		keys[index] = fmt.Sprintf("%06d", index)
	}
	h := createHistory(t, [][]string{keys})
	for number := range 2 {
		h.source.hidden = object.Hash{}
		MustSucceed(t, os.RemoveAll(filepath.Join(h.directory, Directory)))
		h.repairIndex(1)
		h.removeRun(number)
		h.source.hidden = h.roots[1]
		h.repairIndex(1)
		for _, key := range keys[:10] {
			if positions, err := h.findCandidates(key); err == nil && len(positions) != 1 {
				t.Fatalf("after the loss of run %d, the candidates for key %s are %v, expected the commit or an error", number, key, positions)
			}
		}
	}
}

// A leaf has 32 keys on average, so the second commit exceeds largeNodeLimit.
func TestCommitBeyondTheNodeLimitIsACandidateForEveryKey(t *testing.T) {
	t.Parallel()
	keys := make([]string, 40*largeNodeLimit)
	for index := range keys {
		keys[index] = fmt.Sprintf("%06d", index)
	}
	h := createHistory(t, [][]string{{"first"}, keys})
	h.repairIndex(2)
	for key, expected := range map[string][]int{"first": {1, -2}, keys[0]: {-2}} {
		if actual, err := h.findCandidates(key); !slices.Equal(actual, expected) || err != nil {
			t.Errorf("the candidates for key %s are %v, %v; expected %v", key, actual, err, expected)
		}
	}
}

// The commit has 100,000 terms in a few tree nodes.
func TestTermsOfDeepKeysAreNotHeldInMemory(t *testing.T) {
	t.Parallel()
	keys := make([]string, 1000)
	for index := range keys {
		keys[index] = fmt.Sprintf("%04d/%s", index, strings.Repeat("d/", 98)) + "file"
	}
	h := createHistory(t, [][]string{keys})
	var terms termList
	defer terms.clear()
	if isListed, err := terms.addCommit(t.Context(), h.source, h.heads[0], smallLimits); isListed || err != nil || terms.getCount() > 0 {
		t.Errorf("with smallLimits, addCommit = %v, %v, and has left %d terms", isListed, err, terms.getCount())
	}
	if isListed, err := terms.addCommit(t.Context(), h.source, h.heads[0], largeLimits); !isListed || terms.getCount() != 100_001 || cap(terms.buffer) > 2*termBufferSize {
		t.Errorf("with largeLimits, addCommit = %v, %v, and has %d terms and a buffer of %d bytes", isListed, err, terms.getCount(), cap(terms.buffer))
	}
	h.repairIndex(1)
	for _, key := range []string{keys[0], keys[500], keys[999]} {
		if positions, err := h.findCandidates(key); !slices.Equal(positions, []int{1}) {
			t.Errorf("the candidates for key %.8s are %v, %v; expected the commit", key, positions, err)
		}
	}
}

// countingSource counts the commits whose nodes are requested.
type countingSource struct {
	*memorySource
	commitCount int
}

func (s *countingSource) FetchNodes(_ context.Context, commits []object.Hash, _ int64) (map[object.Hash]objectindex.Location, error) {
	locations := map[object.Hash]objectindex.Location{}
	for _, hash := range commits {
		locations[hash], s.commitCount = objectindex.Location{Length: 100}, s.commitCount+1
	}
	return locations, nil
}

func TestUpdateDownloadsOnlyTheCommitsThatItIndexes(t *testing.T) {
	t.Parallel()
	keyLists := make([][]string, 400)
	for commit := range keyLists {
		for index := range 50 {
			keyLists[commit] = append(keyLists[commit], fmt.Sprintf("%02d/%sfile", index, strings.Repeat("d/", 98)))
		}
	}
	h := createHistory(t, keyLists)
	x, source := h.openIndex(), &countingSource{memorySource: h.source}
	_, err := x.Update(t.Context(), source, len(keyLists), func(context.Context) error { return nil })
	if indexedCount := int(x.runs.GetCursor().Offset); err != nil || indexedCount == len(keyLists) || source.commitCount > indexedCount+2 {
		t.Errorf("Update has downloaded %d commits, and indexed %d of %d; error %v", source.commitCount, indexedCount, len(keyLists), err)
	}
}

// The run has valid checksums, and one flipped bit in the term of the first commit.
func TestKnownIssueWrongEntryOfTheKeyIndexOmitsACommit(t *testing.T) {
	t.Parallel()
	h := createHistory(t, [][]string{{"key"}})
	x := h.openIndex()
	entry := objectindex.Entry{Hash: (Key + "key").computeHash()}
	entry.Hash[0], entry.Slice[6] = entry.Hash[0]^1, 1
	cursor, err := x.readCursor(t.Context(), 1)
	MustSucceed(t, err)
	MustSucceed(t, x.runs.Add(t.Context(), objectindex.Cursor{}, cursor, []objectindex.Entry{entry}))
	h.repairIndex(1)
	var omission error
	if positions, err := h.findCandidates("key"); err == nil && len(positions) == 0 {
		omission = errors.New("the index omits the commit")
	}
	knownissue.ExpectFailure(t, "N16", "omits the commit", omission)
}

// flippingSource changes the name of a key in each tree node, from read number firstFaultyRead to lastFaultyRead.
type flippingSource struct {
	*memorySource
	readCount, firstFaultyRead, lastFaultyRead int
}

func (s *flippingSource) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	kind, body, err := s.memorySource.Read(ctx, hash)
	if kind == object.KindNode {
		if s.readCount++; s.firstFaultyRead <= s.readCount && s.readCount <= s.lastFaultyRead {
			body = bytes.Replace(body, []byte("key"), []byte("kex"), 1)
		}
	}
	return kind, body, err
}

func TestMemoryFaultOfTheIndexingMachineStoresNoWrongEntry(t *testing.T) {
	t.Parallel()
	for _, faultyReads := range [][2]int{{1, 2}, {3, 4}, {1, 100}} {
		h := createHistory(t, [][]string{{"key", "last"}})
		source := &flippingSource{memorySource: h.source, firstFaultyRead: faultyReads[0], lastFaultyRead: faultyReads[1]}
		if _, err := h.openIndex().Update(t.Context(), source, 1, func(context.Context) error { return nil }); !errors.Is(err, ancestry.ErrNotReproducible) {
			t.Errorf("with the faulty reads %v, Update returned %v, expected ErrNotReproducible", faultyReads, err)
		}
		h.repairIndex(1)
		if positions, err := h.findCandidates("key"); len(positions) != 1 {
			t.Errorf("with the faulty reads %v, the candidates are %v, %v; expected one", faultyReads, positions, err)
		}
	}
}

func TestRunWhoseBuildsDifferIsNotStored(t *testing.T) {
	t.Parallel()
	h := createHistory(t, [][]string{{"key"}})
	x, entry := h.openIndex(), objectindex.Entry{}
	cursor, err := x.readCursor(t.Context(), 1)
	MustSucceed(t, err)
	err = x.runs.AddFrom(t.Context(), objectindex.Cursor{}, cursor, 1, func(visit func(*objectindex.Entry)) error {
		entry.Hash[0] ^= 1
		visit(&entry)
		return nil
	})
	if offset := h.openIndex().runs.GetCursor().Offset; !errors.Is(err, objectindex.ErrNotReproducible) || offset != 0 {
		t.Errorf("AddFrom returned %v, and the cursor is at %d; expected ErrNotReproducible and 0", err, offset)
	}
}

// Release 0.5 lists such a commit. A repair that marked it as unlisted would leave neither its terms nor the mark in the runs that a lookup reads.
func TestNumberOfTermsMakesNoCommitUnlisted(t *testing.T) {
	t.Parallel()
	const keyCount, termsPerKey = 1 << 14, 513
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("%04x%sf", index, strings.Repeat("/", termsPerKey-1))
	}
	h := createHistory(t, [][]string{keys})
	var terms termList
	defer terms.clear()
	if isListed, err := terms.addCommit(t.Context(), h.source, h.heads[0], largeLimits); !isListed || terms.getCount() != keyCount*termsPerKey+1 {
		t.Errorf("addCommit = %v, %v, and has %d terms; expected %d", isListed, err, terms.getCount(), keyCount*termsPerKey+1)
	}
}
