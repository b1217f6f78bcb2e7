package ancestry

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// addNext writes the next segment of q, and returns its builder.
func (s *server) addNext(t *testing.T, reader CommitReader, q *Queue, limits Limits) *Builder {
	builder, err := NewBuilder(t.Context(), Open(s.manifest, s.readFile, reader))
	MustSucceed(t, err)
	builder.Limits = limits
	heads, err := builder.AddNext(t.Context(), q)
	MustSucceed(t, err)
	name, file, manifest, err := builder.Finish(t.Context())
	MustSucceed(t, err)
	MustSucceed(t, builder.Confirm(t.Context(), s.manifest, manifest, heads))
	s.files[name], s.manifest = file, manifest
	return builder
}

// addLine adds count commits after parents, and returns the last.
func (h *history) addLine(count int, unixTime int64, parents ...object.Hash) []object.Hash {
	for range count {
		parents = []object.Hash{h.addCommit(unixTime, parents...)}
	}
	return parents
}

func newLocalReader(t *testing.T, h *history) *lazyReader {
	reader := &lazyReader{Memory: &h.objects}
	MustSucceed(t, reader.Prefetch(t.Context(), h.hashes))
	return reader
}

// A new queue replaces the former at random, as after the end of a step.
func TestBoundedSegmentsGiveTheAnswersOfAPlainWalk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 5))
		h, s := newRandomHistory(random, 2+random.IntN(200)), &server{files: map[string][]byte{}}
		heads := slices.Concat(h.drawCommits(random, 4), h.addLine(random.IntN(150), 7, h.drawCommits(random, 2)...))
		limits := Limits{CommitCount: 1 + random.IntN(80), ClockSize: random.IntN(200), MergedSize: random.Int64N(5000)}
		for q := NewQueue(heads); !q.IsEmpty(); {
			if s.addNext(t, &lazyReader{Memory: &h.objects}, q, limits); random.IntN(4) == 0 && !q.IsEmpty() {
				q = NewQueue(heads)
			}
		}
		pair, _ := openPair(h, s, s)
		if count, expected := pair[0].GetCommitCount(), len(h.listAncestors(heads...)); count != int64(expected) {
			t.Errorf("the index has %d commits, expected %d", count, expected)
		}
		for range 6 {
			MustSucceed(t, h.checkAnswers(t, pair, h.drawCommits(random, 3), h.drawCommits(random, 3), math.MaxInt))
		}
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

// The commits of a lab that was offline are within the bounds of every segment.
func TestLongPushTakesBoundedSegmentsAndFewReads(t *testing.T) {
	t.Parallel()
	const commitCount, commitLimit = 6000, 2000
	h, s := &history{}, &server{files: map[string][]byte{}}
	root := h.addLine(1, 1)
	for lab := range 10 {
		s.addNext(t, &lazyReader{Memory: &h.objects}, NewQueue(h.addLine(commitCount*min(lab, 1)/4+10, 9, h.hashes[len(h.hashes)-1])), Limits{math.MaxInt, math.MaxInt, 0})
	}
	q, indexedCount := NewQueue(h.addLine(commitCount, 5, root...)), len(h.hashes)-commitCount
	reader := newLocalReader(t, h)
	for s.readBytes.Store(0); !q.IsEmpty(); {
		builder := s.addNext(t, reader, q, Limits{commitLimit, math.MaxInt, 0})
		if indexedCount += builder.GetAddedCount(); builder.GetAddedCount() > commitLimit || len(builder.isUnstored) > 2*commitLimit {
			t.Errorf("a builder has added %d commits, and has searched %d", builder.GetAddedCount(), len(builder.isUnstored))
		}
	}
	if indexedCount != len(h.hashes) || s.readBytes.Load() > 8*blockSize*commitCount {
		t.Errorf("%d of %d commits are indexed, after reads of %d bytes", indexedCount, len(h.hashes), s.readBytes.Load())
	}
}

// countingReader counts the reads of commits.
type countingReader struct {
	CommitReader
	readCount *int
}

func (r countingReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	*r.readCount++
	return r.CommitReader.Read(ctx, hash)
}

func TestQueueOfManyPushesOfOneBranchReadsEachCommitAFewTimes(t *testing.T) {
	t.Parallel()
	h, s := &history{}, &server{files: map[string][]byte{}}
	var heads []object.Hash
	for range 50 {
		heads = append(heads, h.addLine(100, 1, heads[max(len(heads)-1, 0):]...)...)
	}
	readCount := 0
	reader := countingReader{newLocalReader(t, h), &readCount}
	for q := NewQueue(heads); !q.IsEmpty(); {
		s.addNext(t, reader, q, Limits{350, math.MaxInt, math.MaxInt64})
	}
	if readCount > 12*len(h.hashes) {
		t.Errorf("%d commits took %d reads", len(h.hashes), readCount)
	}
}

// Each step has time for one segment, and starts with a new queue.
func TestEachSegmentOfANewQueueAddsACommit(t *testing.T) {
	t.Parallel()
	h, s := &history{}, &server{files: map[string][]byte{}}
	root := h.addLine(1, 1)
	var heads []object.Hash
	for range 8 {
		heads = append(heads, h.addLine(3, 1, root...)...)
	}
	for isEmpty := false; !isEmpty; {
		q := NewQueue(heads)
		builder := s.addNext(t, newLocalReader(t, h), q, Limits{1, math.MaxInt, math.MaxInt64})
		if isEmpty = q.IsEmpty(); builder.GetAddedCount() == 0 && !isEmpty {
			t.Fatalf("a segment after %d commits has added none", builder.GetCommitCount())
		}
	}
}

func TestQueueEndsDespiteALongLineAfterAWrongGeneration(t *testing.T) {
	t.Parallel()
	h, s := &history{}, &server{files: map[string][]byte{}}
	valid := h.addLine(30, 1)
	commit := &object.Commit{Parents: valid, Generation: 2}
	invalid, _ := h.objects.Write(object.KindCommit, commit.Encode())
	h.commits[invalid] = commit
	q := NewQueue(slices.Concat(h.addLine(40, 1, invalid), h.addLine(25, 1, valid...)))
	for segmentCount := 0; !q.IsEmpty() && segmentCount < 100; segmentCount++ {
		s.addNext(t, &lazyReader{Memory: &h.objects}, q, Limits{8, math.MaxInt, math.MaxInt64})
	}
	if count := Open(s.manifest, s.readFile, nil).GetCommitCount(); count != 55 || !q.IsEmpty() {
		t.Errorf("the index has %d commits, expected 55; IsEmpty = %v", count, q.IsEmpty())
	}
}

// It measures the heap, so it does not run in parallel.
func TestUnindexedCommitsKeepNoMessages(t *testing.T) {
	const commitCount, messageSize = 64, 512 << 10
	h := &history{}
	var heads []object.Hash
	for index := range commitCount {
		head, _ := h.objects.Write(object.KindCommit, (&object.Commit{Parents: heads, Generation: int64(index + 1), Message: strings.Repeat("x", messageSize)}).Encode())
		heads = []object.Hash{head}
	}
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	x, before := Open(nil, nil, &lazyReader{Memory: &h.objects}), measureHeap()
	commits, _, err := x.readUnindexed(t.Context(), heads, math.MaxInt)
	if growth := measureHeap() - before; err != nil || len(commits) != commitCount || growth > commitCount*messageSize/8 {
		t.Errorf("%d commits hold %d bytes; error %v", len(commits), growth, err)
	}
	runtime.KeepAlive(commits)
	runtime.KeepAlive(h)
}

// A fork names each of its chains in 16 bits. The random history has chains whose low bits are equal.
func TestIndexAnswersBeyond65536Chains(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	h := newRandomHistory(random, 200)
	connected := slices.Clone(h.hashes)
	s := newServer(t, random, h, len(connected))
	for range 1<<16 - Open(s.manifest, nil, nil).last.chainCount {
		h.addCommit(1)
	}
	MustSucceed(t, s.addSegment(t.Context(), h, h.hashes))
	h.hashes = connected
	for range 200 {
		h.addCommit(0, h.drawCommits(random, 1+random.IntN(2))...)
	}
	for _, isStored := range []bool{false, true} {
		if isStored {
			MustSucceed(t, s.addSegment(t.Context(), h, h.hashes))
		}
		x := Open(s.manifest, s.readFile, &lazyReader{Memory: &h.objects})
		for range 30 {
			MustSucceed(t, h.checkAnswers(t, Pair{x}, h.drawCommits(random, 3), h.drawCommits(random, 3), math.MaxInt))
		}
		if len(x.tips) <= 1<<16 {
			t.Errorf("the index has only %d chains", len(x.tips))
		}
	}
}

// listRunsAfterChains lists the runs of a history with one fork, in an index that already has chainCount chains. Adding a commit for
// each would take quadratic time.
func listRunsAfterChains(t *testing.T, chainCount int) error {
	h := &history{}
	root := h.addLine(1, 1)
	branch, fork := h.addLine(1, 2, root...), h.addLine(1, 3, root...)
	heads := slices.Concat(h.addLine(1, 4, fork...), h.addLine(1, 5, fork...))
	x := Open(nil, nil, newLocalReader(t, h))
	_, err := x.findNodes(t.Context(), branch, maxUnindexedCount)
	MustSucceed(t, err)
	x.tips = append(x.tips, slices.Repeat(x.tips[:1], chainCount-len(x.tips))...)
	runs, err := Pair{x}.ListRuns(t.Context(), heads, root, nil)
	if expected := h.walkRuns(slices.Concat(fork, heads), nil); !errors.Is(err, errTooManyChains) && !slices.Equal(runs, expected) {
		t.Errorf("after %d chains, ListRuns = %v, %v; expected %v or errTooManyChains", chainCount, runs, err, expected)
	}
	return err
}

func TestQueryBeyondTheLastChainGivesNoWrongRuns(t *testing.T) {
	t.Parallel()
	MustSucceed(t, listRunsAfterChains(t, maxChainCount-2))
	_ = listRunsAfterChains(t, maxChainCount-1)
}

func TestKnownIssueIndexAddsNoCommitBeyondTheLastChain(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "N40", "needs more than", listRunsAfterChains(t, maxChainCount))
}
