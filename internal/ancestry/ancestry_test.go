package ancestry

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// history is a commit graph, and answers queries by a plain walk.
type history struct {
	objects object.Memory
	hashes  []object.Hash
	commits map[object.Hash]*object.Commit
	// descendants are further heads whose ancestors end a run.
	descendants []object.Hash
}

func (h *history) addCommit(unixTime int64, parents ...object.Hash) object.Hash {
	parents = slices.Compact(slices.SortedFunc(slices.Values(parents), object.Hash.Compare))
	commit := &object.Commit{Parents: parents, Generation: 1, Time: unixTime, Message: fmt.Sprint(len(h.hashes))}
	for _, parent := range parents {
		commit.Generation = max(commit.Generation, h.commits[parent].Generation+1)
	}
	hash, _ := h.objects.Write(object.KindCommit, commit.Encode())
	if h.commits == nil {
		h.commits = map[object.Hash]*object.Commit{}
	}
	h.hashes, h.commits[hash] = append(h.hashes, hash), commit
	return hash
}

// newRandomHistory has several roots, forks of old commits, merges of up to six heads, and clocks that jump.
func newRandomHistory(random *rand.Rand, commitCount int) *history {
	h := &history{}
	heads := []object.Hash{h.addCommit(1)}
	for len(h.hashes) < commitCount {
		index, unixTime := random.IntN(len(heads)), int64(len(h.hashes)*random.IntN(40)/20)
		switch choice := random.IntN(100); {
		case choice < 1:
			heads = append(heads, h.addCommit(unixTime))
		case choice < 7:
			heads = append(heads, h.addCommit(unixTime, h.drawCommits(random, 1)...))
		case choice < 30:
			heads[index] = h.addCommit(0, heads[index], heads[random.IntN(len(heads))])
		case choice < 35:
			heads[index] = h.addCommit(0, append(h.drawCommits(random, 5), heads[index])...)
		default:
			heads[index] = h.addCommit(unixTime, heads[index])
		}
	}
	h.descendants = heads[:1]
	return h
}

func (h *history) drawCommits(random *rand.Rand, maxCount int) (hashes []object.Hash) {
	for range 1 + random.IntN(maxCount) {
		hashes = append(hashes, h.hashes[max(random.IntN(len(h.hashes)), random.IntN(len(h.hashes)))])
	}
	return hashes
}

func (h *history) listAncestors(heads ...object.Hash) map[object.Hash]bool {
	isAncestor := map[object.Hash]bool{}
	for queue := slices.Clone(heads); len(queue) > 0; queue = queue[1:] {
		if !isAncestor[queue[0]] {
			isAncestor[queue[0]], queue = true, append(queue, h.commits[queue[0]].Parents...)
		}
	}
	return isAncestor
}

// answers are the results of all queries about two sets.
type answers struct {
	bases, own []object.Hash
	// areAncestors is about the first of the right set.
	areAncestors []bool
}

func (h *history) walkAnswers(lefts, rights []object.Hash) (expected answers) {
	isLeft, isRight, isCovered := h.listAncestors(lefts...), h.listAncestors(rights...), map[object.Hash]bool{}
	for _, hash := range slices.Backward(h.hashes) {
		if isLeft[hash] && isRight[hash] {
			if !isCovered[hash] {
				expected.bases = append(expected.bases, hash)
			}
			for _, parent := range h.commits[hash].Parents {
				isCovered[parent] = true
			}
		} else if isLeft[hash] {
			expected.own = append(expected.own, hash)
		}
	}
	slices.SortFunc(expected.bases, object.Hash.Compare)
	slices.SortFunc(expected.own, func(a, b object.Hash) int {
		return compareCommits(newUnindexedCommit(a, h.commits[a]), newUnindexedCommit(b, h.commits[b]))
	})
	isAncestor := h.listAncestors(rights[0])
	expected.areAncestors = sliceutil.Map(lefts, func(left object.Hash) bool { return isAncestor[left] })
	return expected
}

// walkRuns returns the runs of own.
func (h *history) walkRuns(own, descendants []object.Hash) (runs []Run) {
	children := map[object.Hash][]object.Hash{}
	for _, hash := range sliceutil.RemoveDuplicates(slices.AppendSeq(slices.Clone(own), maps.Keys(h.listAncestors(descendants...)))) {
		for _, parent := range h.commits[hash].Parents {
			children[parent] = append(children[parent], hash)
		}
	}
	isOrdinary := func(hash object.Hash) bool { return slices.Contains(own, hash) && len(h.commits[hash].Parents) < 2 }
	isContinued := func(hash object.Hash) bool {
		return isOrdinary(hash) && len(children[hash]) == 1 && isOrdinary(children[hash][0])
	}
	for _, last := range slices.SortedFunc(slices.Values(own), object.Hash.Compare) {
		if !isOrdinary(last) {
			runs = append(runs, Run{Last: last, IsMerge: true})
		} else if !isContinued(last) {
			parent := last
			for isFirst := true; isFirst || isContinued(parent); isFirst = false {
				parent = append(slices.Clone(h.commits[parent].Parents), object.Hash{})[0]
			}
			runs = append(runs, Run{Parent: parent, Last: last})
		}
	}
	return runs
}

// checkAnswers fails t for a wrong answer of pair, and returns the errors of the queries.
func (h *history) checkAnswers(t testing.TB, pair Pair, lefts, rights []object.Hash, limit int) error {
	expected := h.walkAnswers(lefts, rights)
	bases, basesErr := pair.FindMergeBases(t.Context(), lefts, rights)
	count, ownErr := pair.CountOwnCommits(t.Context(), lefts, rights, limit)
	var own []object.Hash
	isWithinLimit := count <= limit
	if ownErr == nil && isWithinLimit {
		own, ownErr = pair.ListOwnCommits(t.Context(), lefts, rights)
	}
	for _, descendants := range [][]object.Hash{nil, slices.Concat(lefts, rights, h.descendants)} {
		if ownErr != nil || !isWithinLimit {
			break
		}
		var runs []Run
		if runs, ownErr = pair.ListRuns(t.Context(), lefts, rights, descendants); ownErr == nil && !slices.Equal(runs, h.walkRuns(expected.own, descendants)) {
			t.Errorf("the runs with the descendants %.8s are %v, expected %v", descendants, runs, h.walkRuns(expected.own, descendants))
		}
	}
	areAncestors, ancestorsErr := pair.AreAncestors(t.Context(), sliceutil.Map(lefts, func(left object.Hash) [2]object.Hash { return [2]object.Hash{left, rights[0]} }))
	if basesErr == nil && !slices.Equal(bases, expected.bases) {
		t.Errorf("the bases are %.8s, expected %.8s", bases, expected.bases)
	}
	if ownErr == nil && (isWithinLimit != (len(expected.own) <= limit) || isWithinLimit && (count != len(own) || !slices.Equal(own, expected.own))) {
		t.Errorf("the own commits with the limit %d are %.8s, expected %.8s", limit, own, expected.own)
	}
	if ancestorsErr == nil && !slices.Equal(areAncestors, expected.areAncestors) {
		t.Errorf("areAncestors is %v, expected %v", areAncestors, expected.areAncestors)
	}
	return errors.Join(basesErr, ownErr, ancestorsErr)
}

// lazyReader is a clone that starts without commits.
type lazyReader struct {
	*object.Memory
	isLocal       sync.Map
	downloadCount atomic.Int64
}

func (r *lazyReader) NeedsDownload(hash object.Hash) bool {
	_, found := r.isLocal.Load(hash)
	return !found
}

func (r *lazyReader) Prefetch(_ context.Context, hashes []object.Hash) error {
	for _, hash := range hashes {
		if _, found := r.isLocal.LoadOrStore(hash, true); !found {
			r.downloadCount.Add(1)
		}
	}
	return nil
}

func (r *lazyReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	_ = r.Prefetch(ctx, []object.Hash{hash})
	return r.Memory.Read(ctx, hash)
}

func (r *lazyReader) PrefetchHistory(context.Context, []object.Hash, int64) {}

// server has the files of one index.
type server struct {
	manifest  []byte
	files     map[string][]byte
	readBytes atomic.Int64
}

func (s *server) readFile(_ context.Context, name string, offset, length int64) ([]byte, error) {
	size := int64(len(s.files[name]))
	s.readBytes.Add(min(length, size))
	return s.files[name][min(offset, size):min(offset+length, size)], nil
}

func (s *server) addSegment(ctx context.Context, h *history, heads []object.Hash) error {
	builder, err := NewBuilder(ctx, Open(s.manifest, s.readFile, &lazyReader{Memory: &h.objects}))
	if err == nil {
		err = builder.Add(ctx, heads)
	}
	if err != nil {
		return err
	}
	name, file, manifest, err := builder.Finish(ctx)
	if err == nil {
		err = builder.Confirm(ctx, s.manifest, manifest, heads)
	}
	if err == nil {
		s.files[name], s.manifest = file, manifest
	}
	return err
}

// newServer indexes about the first commitCount commits of h, in random steps.
func newServer(t testing.TB, random *rand.Rand, h *history, commitCount int) *server {
	s := &server{files: map[string][]byte{}}
	for start := 0; start < commitCount; start += random.IntN(1 + commitCount/8 + 1) {
		MustSucceed(t, s.addSegment(t.Context(), h, h.hashes[start:min(start+random.IntN(20), commitCount)]))
	}
	return s
}

func openPair(h *history, first, second *server) (Pair, *lazyReader) {
	reader := &lazyReader{Memory: &h.objects}
	return Pair{Open(first.manifest, first.readFile, reader), Open(second.manifest, second.readFile, reader)}, reader
}

// The two indexes have different chains, and are missing, stale or complete.
func TestAnswersEqualThoseOfAPlainWalk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newRandomHistory(random, 2+random.IntN(300))
		getCount := func() int { return min(random.IntN(2*len(h.hashes)), len(h.hashes)) }
		pair, reader := openPair(h, newServer(t, random, h, getCount()), newServer(t, random, h, getCount()))
		_ = reader.Prefetch(t.Context(), h.drawCommits(random, 2*len(h.hashes)))
		var group sync.WaitGroup
		for range 12 {
			lefts, rights, limit := h.drawCommits(random, 3), h.drawCommits(random, 3), []int{random.IntN(30), math.MaxInt}[random.IntN(2)]
			group.Go(func() {
				if err := h.checkAnswers(t, pair, lefts, rights, limit); err != nil {
					t.Error(err)
				}
			})
		}
		if group.Wait(); t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

// forgeBytes changes the file of a segment at offset, and with isSigned also the checksum.
func (s *server) forgeBytes(segmentIndex, offset int, mask byte, isSigned bool) {
	segments := decodeManifest(s.manifest)
	target := segments[segmentIndex%len(segments)]
	file := s.files[target.id.String()]
	offset %= len(file)
	if file[offset] ^= mask; isSigned {
		block := file[offset/blockSize*blockSize:]
		binary.LittleEndian.PutUint32(block[payloadSize:], target.computeChecksum(int64(offset/blockSize), block[:payloadSize]))
	}
}

func TestForgedIndexChangesNoAnswer(t *testing.T) {
	t.Parallel()
	disagreementCount := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := newRandomHistory(random, 60)
		servers := []*server{newServer(t, random, h, 60), newServer(t, random, h, 60)}
		for range 1 + random.IntN(200) {
			servers[seed%2].forgeBytes(random.IntN(8), random.IntN(1<<20), 1<<random.IntN(3), true)
		}
		for range 10 {
			pair, _ := openPair(h, servers[0], servers[1])
			if errors.Is(h.checkAnswers(t, pair, h.drawCommits(random, 2), h.drawCommits(random, 2), 40), ErrDisagreement) {
				disagreementCount++
			}
		}
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
	if disagreementCount < 20 {
		t.Errorf("only %d forged answers have passed the decoder", disagreementCount)
	}
}

// The same corruption on both servers leaves only the checksums. A builder then continues from the intact segments.
func TestCorruptIndexIsDetectedAndRebuilt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 2))
		h := newRandomHistory(random, 100)
		s := newServer(t, random, h, 100)
		if name := ListSegments(s.manifest)[0]; seed%4 == 0 {
			s.files[name] = s.files[name][:random.IntN(len(s.files[name]))]
		}
		for range 1 + random.IntN(30) {
			s.forgeBytes(random.IntN(8), random.IntN(1<<20), byte(1+random.IntN(255)), false)
		}
		for range 10 {
			pair, _ := openPair(h, s, s)
			_ = h.checkAnswers(t, pair, h.drawCommits(random, 2), h.drawCommits(random, 2), 40)
		}
		truncated, isTruncated := TruncateManifest(s.manifest, Open(s.manifest, s.readFile, nil).Verify(t.Context()), func(string) bool { return true })
		if s.manifest = truncated; !isTruncated || t.Failed() {
			t.Fatalf("seed %d: isTruncated is %v", seed, isTruncated)
		}
		MustSucceed(t, s.addSegment(t.Context(), h, h.hashes))
		pair, _ := openPair(h, s, s)
		MustSucceed(t, errors.Join(pair[0].Verify(t.Context()), h.checkAnswers(t, pair, h.drawCommits(random, 2), h.drawCommits(random, 2), 40)))
	}
}

func TestWrongGenerationExcludesOnlyItsDescendants(t *testing.T) {
	t.Parallel()
	h, s := newRandomHistory(rand.New(rand.NewPCG(1, 3)), 20), &server{files: map[string][]byte{}}
	invalid, _ := h.objects.Write(object.KindCommit, (&object.Commit{Parents: h.hashes[19:], Generation: 2}).Encode())
	MustSucceed(t, s.addSegment(t.Context(), h, append([]object.Hash{invalid}, h.hashes...)))
	pair, _ := openPair(h, s, s)
	if _, err := pair.FindMergeBases(t.Context(), []object.Hash{invalid}, h.hashes[:1]); err == nil || pair[0].GetCommitCount() != 20 {
		t.Errorf("the index has %d commits, and the query's error is %v", pair[0].GetCommitCount(), err)
	}
}

// Of 30 labs, one never pulls, one has stopped pushing, and the others pull daily. Each day also has a branch of one commit.
func TestCostDoesNotGrowWithAge(t *testing.T) {
	t.Parallel()
	h, s := &history{}, &server{files: map[string][]byte{}}
	main := h.addCommit(1)
	labs := slices.Repeat([]object.Hash{main}, 30)
	var costs []int64
	for day := 1; day <= 400; day++ {
		main = h.addCommit(0, append(labs[:30:30], main, h.addCommit(int64(len(h.hashes)), main))...)
		for index := range labs {
			if index > 1 {
				labs[index] = h.addCommit(0, h.addCommit(int64(len(h.hashes)), labs[index]), main)
			}
			for range 3 {
				if index > 0 || day == 1 {
					labs[index] = h.addCommit(int64(len(h.hashes)), labs[index])
				}
			}
		}
		MustSucceed(t, s.addSegment(t.Context(), h, labs))
		if day == 40 || day == 400 {
			s.readBytes.Store(0)
			pair, reader := openPair(h, s, s)
			_ = reader.Prefetch(t.Context(), append(labs[:30:30], main))
			for _, lab := range labs {
				MustSucceed(t, h.checkAnswers(t, pair, []object.Hash{lab}, []object.Hash{main}, 100))
			}
			costs = append(costs, s.readBytes.Load(), reader.downloadCount.Load(), pair[0].last.chainCount)
		}
	}
	if 2*costs[3] > 3*costs[0] || costs[4] > costs[1] || costs[5] > costs[2] {
		t.Errorf("the bytes, downloads and chains are %v on day 40, and %v on day 400", costs[:3], costs[3:])
	}
}

// FuzzForgedIndex changes one index, with valid checksums, and runs the queries and a builder on it.
func FuzzForgedIndex(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 4))
	h := newRandomHistory(random, 50)
	intact := newServer(f, random, h, 40)
	f.Add([]byte{0, 3, 7, 1, 255, 0, 2, 4})
	f.Fuzz(func(t *testing.T, edits []byte) {
		forged := &server{manifest: intact.manifest, files: maps.Clone(intact.files)}
		for name, file := range forged.files {
			forged.files[name] = slices.Clone(file)
		}
		for ; len(edits) >= 4 && len(decodeManifest(forged.manifest)) > 0; edits = edits[4:] {
			if segments := decodeManifest(forged.manifest); edits[0] < 200 {
				forged.forgeBytes(int(edits[0]), int(edits[1])<<8|int(edits[2]), edits[3], true)
			} else {
				*segments[int(edits[0])%len(segments)].listFields()[edits[1]%8] = int64(edits[2]) << (edits[3] % 40)
				forged.manifest = encodeManifest(segments)
			}
		}
		decodeManifest(edits)
		for index := 3; index < len(h.hashes); index += 5 {
			pair, _ := openPair(h, forged, intact)
			_ = h.checkAnswers(t, pair, h.hashes[index:index+2], h.hashes[index-3:index-1], 30)
		}
		_ = forged.addSegment(t.Context(), h, h.hashes)
	})
}
