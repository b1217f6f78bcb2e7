package rev

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/keyindex"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// errUnexpectedValue means that a merge has dropped a write although no other write was concurrent with it.
var errUnexpectedValue = errors.New("a commit lacks the value of its latest write")

// event is a commit that writes a key, a foreign merge, or a merge whose parents have two concurrent latest events. Any other commit has one latest event
// among its ancestors, and a three-way merge gives it that event's value. So the events suffice to trace the key.
type event struct {
	number   int
	position uint32
	// concurrent has a bit for each lower number whose event is no ancestor, so it is empty if one branch makes all writes.
	concurrent big.Int
	// latest has the latest events among the ancestors, or one nil. parentIndexes has a parent of the commit with each of them.
	latest        []*event
	parentIndexes []int
}

func (e *event) descendsFrom(other *event) bool {
	return e.number >= other.number && e.concurrent.Bit(other.number) == 0
}

// eventFinder receives, by position, each writer and each commit whose only parent is not its predecessor on its chain.
type eventFinder struct {
	events []*event
	// wordCount is the total size of event.concurrent.
	wordCount int
	// chains has the positions of each chain from which it has another latest event.
	chains map[uint32][]chainEvent
}

type chainEvent struct {
	position uint32
	latest   *event
}

func newEventFinder() *eventFinder { return &eventFinder{chains: map[uint32][]chainEvent{}} }

// findEvents returns the finder that has received starts and writers, which are by position, or nil if it needs more than maxWordCount.
func findEvents(starts []ancestry.RunStart, writers []keyindex.Candidate, maxWordCount int) *eventFinder {
	f := newEventFinder()
	for len(starts)+len(writers) > 0 {
		if f.wordCount > maxWordCount {
			return nil
		} else if len(writers) > 0 && (len(starts) == 0 || writers[0].Position < starts[0].Position) {
			f.addCommit(ancestry.RunStart{Ref: writers[0].Ref, Parents: []ancestry.Ref{writers[0].Ref}}, true)
			writers = writers[1:]
			continue
		}
		isWriter := len(writers) > 0 && writers[0].Position == starts[0].Position
		if f.addCommit(starts[0], isWriter); isWriter {
			writers = writers[1:]
		}
		starts = starts[1:]
	}
	return f
}

// findLatest returns the latest event among commit and its ancestors, or nil.
func (f *eventFinder) findLatest(commit ancestry.Ref) *event {
	list := f.chains[commit.Chain]
	if count := sort.Search(len(list), func(index int) bool { return list[index].position > commit.Position }); count > 0 {
		return list[count-1].latest
	}
	return nil
}

func (f *eventFinder) addCommit(commit ancestry.RunStart, isWriter bool) {
	next, inherited := &event{number: len(f.events), position: commit.Position}, sliceutil.Map(commit.Parents, f.findLatest)
	for index, candidate := range inherited {
		if candidate != nil && !slices.Contains(next.latest, candidate) && !slices.ContainsFunc(inherited, func(other *event) bool {
			return other != nil && other != candidate && other.descendsFrom(candidate)
		}) {
			next.latest, next.parentIndexes = append(next.latest, candidate), append(next.parentIndexes, index)
		}
	}
	if len(next.latest) == 0 {
		next.latest, next.parentIndexes = []*event{nil}, []int{0}
	}
	// A merge of three or more heads can have a conflict between two events although a third follows both.
	ordered := slices.DeleteFunc(inherited, func(e *event) bool { return e == nil })
	slices.SortFunc(ordered, func(a, b *event) int { return a.number - b.number })
	isEvent := isWriter
	for index := 1; index < len(ordered); index++ {
		isEvent = isEvent || !ordered[index].descendsFrom(ordered[index-1])
	}
	if !isEvent {
		next = next.latest[0]
	} else {
		for index, earlier := range next.latest {
			var lacked big.Int
			start := 0
			if earlier != nil {
				start = earlier.number + 1
				lacked.Set(&earlier.concurrent)
			}
			if start < next.number {
				ones := new(big.Int).SetBit(new(big.Int), next.number-start, 1)
				lacked.Or(&lacked, ones.Lsh(ones.Sub(ones, big.NewInt(1)), uint(start)))
			}
			if index > 0 {
				lacked.And(&lacked, &next.concurrent)
			}
			next.concurrent.SetBits(slices.Clone(lacked.Bits()))
		}
		f.events, f.wordCount = append(f.events, next), f.wordCount+len(next.concurrent.Bits())
	}
	if next != f.findLatest(commit.Ref) {
		f.chains[commit.Chain] = append(f.chains[commit.Chain], chainEvent{commit.Position, next})
	}
}

// readVersions returns the versions of key in the events and in heads, parents first. It checks the value of each head, and of the
// parents with which the events are compared. readCommits describes positions.
func (f *eventFinder) readVersions(
	ctx context.Context, r *Resolver, key string, heads []ancestry.Ref, readCommits func(context.Context, []uint32) ([]ancestry.Commit, error),
) ([]version, error) {
	positions := sliceutil.Map(f.events, func(e *event) uint32 { return e.position })
	described, err := readCommits(ctx, append(positions, sliceutil.Map(heads, func(head ancestry.Ref) uint32 { return head.Position })...))
	if err != nil {
		return nil, err
	}
	commits, err := r.loadCommits(ctx, sliceutil.Map(described, func(commit ancestry.Commit) Hash { return commit.Hash }))
	if err != nil {
		return nil, err
	}
	// expected has the event whose value each of heads and of parents must have.
	expected, parents := sliceutil.Map(heads, f.findLatest), []Hash(nil)
	for _, e := range f.events {
		for index := 0; index < len(e.latest) && e.parentIndexes[index] < len(commits[e.number].Parents); index++ {
			expected, parents = append(expected, e.latest[index]), append(parents, commits[e.number].Parents[e.parentIndexes[index]])
		}
	}
	var parentValues []value.Ref
	var group errgroup.Group
	group.Go(func() error {
		parentCommits, err := r.loadCommits(ctx, parents)
		if err == nil {
			parentValues, err = r.getValues(ctx, parentCommits, key)
		}
		return err
	})
	values, err := r.getValues(ctx, commits, key)
	if err == nil {
		err = r.prefetchValues(ctx, values)
	}
	if err := cmp.Or(err, group.Wait()); err != nil {
		return nil, err
	}
	values = append(values, parentValues...)
	for index, e := range expected {
		if actual := values[len(f.events)+index]; e == nil && !actual.IsZero() || e != nil && actual != values[e.number] {
			return nil, errUnexpectedValue
		}
	}
	order := sliceutil.ListIndexes(commits)
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(compareAge(commits[a], commits[b]), a-b) })
	order = slices.CompactFunc(order, func(a, b int) bool { return commits[a].Hash == commits[b].Hash })
	versions, indexes := make([]version, len(order)), make([]int, len(commits))
	for index, number := range order {
		indexes[number], versions[index] = index, version{Commit: commits[number], stored: values[number]}
		versions[index].Time = repo.ConvertTime(described[number].Time)
		latest := expected[max(number-len(f.events), 0):][:1]
		if number < len(f.events) {
			latest = f.events[number].latest
		}
		for _, e := range latest {
			if e != nil {
				versions[index].parentIndexes = append(versions[index].parentIndexes, indexes[e.number])
			}
		}
	}
	return versions, nil
}

func (r *Resolver) getValues(ctx context.Context, commits []repo.Commit, key string) ([]value.Ref, error) {
	return tree.GetInTrees(ctx, r.Objects, sliceutil.Map(commits, func(commit repo.Commit) Hash { return commit.Tree }), []byte(key))
}

func (r *Resolver) loadCommits(ctx context.Context, hashes []Hash) (commits []repo.Commit, err error) {
	commits, err = make([]repo.Commit, len(hashes)), r.Objects.Prefetch(ctx, sliceutil.RemoveDuplicates(slices.Clone(hashes)))
	for index := 0; index < len(hashes) && err == nil; index++ {
		commits[index], err = r.LoadCommit(ctx, hashes[index])
	}
	return commits, err
}
