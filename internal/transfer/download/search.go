package download

import (
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// firstRoundCount is the number of slices in the first round of a search. Each further one has four times as many.
	firstRoundCount = 8
	// With up to fewHeadCount seen branches, their slices are searched before the index, whatever the hashes are.
	fewHeadCount = 4
	// A table above largeTableSize is searched by range reads, until they have cost as much as the whole. A search counts as
	// tableSearchCost bytes for each key, and largeTableSize for its two round trips. Earlier searches count twice, as more will follow.
	largeTableSize  = 16 << 10
	tableSearchCost = 4 << 10
)

// search is the state of the walk through the slices that the index lacks.
type search struct {
	walk      Walk
	isVisited map[sliceID]bool
	// skipped are the slices that skippedBy has, and unreadable those without an intact copy.
	skipped, unreadable []Target
	skippedBy           boundary
	// isUnanswered has those of unreadable whose last read a server has failed.
	isUnanswered map[sliceID]bool
	large        []*largeTable
	// isExhausted has the boundaries with which a lookup has visited every slice.
	isExhausted map[boundary]bool
	// walkedCounts has for each boundary the number of targets that the walk had when it last ran out of them.
	walkedCounts map[boundary]int
	// headsByReference has the seen heads by the trees and the parents of their commits.
	headsByReference map[object.Hash]Target
	isReferenced     map[object.Hash]bool
	// referencedHeads is the last argument of addReferences. fewBranches are its branches, unless they exceed fewHeadCount.
	referencedHeads, fewBranches []Target
}

type largeTable struct {
	*Table
	target     Target
	spentBytes int64
}

// searchSuggestedHeads searches the slice of each seen head of which l needs the commit, its tree or a parent.
func (l *lookup) searchSuggestedHeads(ctx context.Context) error {
	if len(l.missing) == 0 {
		return nil
	} else if !l.searchSlot.TryAcquire(1) {
		return nil // The index answers sooner than a long search ends.
	}
	defer l.searchSlot.Release(1)
	l.addReferences(ctx, l.listHeads())
	suggested := slices.Clone(l.fewBranches)
	for _, hash := range l.missing {
		if head, found := l.headsByReference[hash]; found {
			suggested = append(suggested, head)
		}
	}
	return l.visitSlices(ctx, suggested)
}

func (f *finder) addReferences(ctx context.Context, heads []Target) {
	if len(heads) > 0 && len(heads) == len(f.referencedHeads) && &heads[0] == &f.referencedHeads[0] {
		return
	}
	f.referencedHeads, f.fewBranches = heads, slices.DeleteFunc(slices.Clone(heads), func(t Target) bool { return t.IsTag })
	if len(f.fewBranches) > fewHeadCount {
		f.fewBranches = nil
	}
	if f.headsByReference == nil {
		f.headsByReference, f.isReferenced = map[object.Hash]Target{}, map[object.Hash]bool{}
	}
	for _, head := range heads {
		if f.isReferenced[head.Head] {
			continue
		}
		f.headsByReference[head.Head], f.isReferenced[head.Head] = head, true
		if f.local == nil {
			continue
		}
		if commit, err := object.ReadCommit(ctx, f.local, head.Head); err == nil {
			for _, hash := range append(commit.Parents, commit.Tree) {
				if _, found := f.headsByReference[hash]; !found {
					f.headsByReference[hash] = head
				}
			}
		}
	}
}

// visitSlices reads the tables of those of targets that are new, adds their links to the walk, and reads the objects that l needs.
func (l *lookup) visitSlices(ctx context.Context, targets []Target) error {
	targets = slices.DeleteFunc(slices.Clone(targets), func(t Target) bool {
		wasVisited := l.isVisited[getSliceID(t.Address)] || t.Address.IsZero()
		l.isVisited[getSliceID(t.Address)] = true
		return wasVisited
	})
	if len(targets) == 0 {
		return nil
	}
	tables, err := l.reader.ReadHeaders(ctx, sliceutil.Map(targets, func(t Target) slice.Address { return t.Address }))
	isLarge := func(t *Table) bool { return t.Header != nil && t.Header.TableLength > largeTableSize }
	var links []Target
	for index, t := range tables {
		if t.Header != nil {
			links = append(links, sliceutil.Map(t.Header.Links, targets[index].Follow)...)
		}
	}
	l.addCommitLinks(links)
	if err == nil {
		err = l.reader.ReadEntries(ctx, slices.DeleteFunc(slices.Clone(tables), isLarge))
	}
	l.walk.Add(links...)
	l.addTables(tables)
	largeCount := len(l.large)
	for index, t := range tables {
		if isLarge(t) {
			l.large = append(l.large, &largeTable{Table: t, target: targets[index]})
		} else if !t.HasEntries {
			l.unreadable = append(l.unreadable, targets[index])
			l.isUnanswered[getSliceID(t.Address)] = err != nil || l.reader.GetFailure() != nil
		}
	}
	if err == nil {
		err = l.readLinkedCommits(ctx)
	}
	if err != nil {
		return err
	}
	return l.searchLargeTables(ctx, l.large[largeCount:])
}

// searchLargeTables reads the known copies of the objects that l needs, and then those in tables.
func (l *lookup) searchLargeTables(ctx context.Context, tables []*largeTable) error {
	if err := l.readCandidates(ctx); err != nil || len(l.missing) == 0 {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxPackIndexCount)
	for _, t := range tables {
		if t.spentBytes += t.spentBytes + largeTableSize + int64(len(l.missing))*tableSearchCost; t.spentBytes < t.Header.TableLength {
			group.Go(func() error {
				entries, err := l.reader.searchEntries(groupContext, &Table{Address: t.Address, Header: t.Header}, l.missing)
				for _, entry := range entries {
					l.addCandidate(entry.Hash, catalog.GetLocation(t.Address, entry))
				}
				return err
			})
			continue
		}
		group.Go(func() error {
			whole := []*Table{{Address: t.Address, Header: t.Header}}
			err := l.reader.ReadEntries(groupContext, whole)
			l.addTables(whole)
			t.HasEntries = len(whole[0].Entries) > 0 // A second scan of the records would find no more.
			return err
		})
	}
	err := group.Wait()
	if l.large = slices.DeleteFunc(l.large, func(t *largeTable) bool { return t.HasEntries }); err != nil {
		return err
	}
	return l.readCandidates(ctx)
}

// searchUnindexed searches the slices that searched lacks, until l needs no object.
func (l *lookup) searchUnindexed(ctx context.Context, searched boundary) error {
	if err := l.reader.acquireSlot(ctx, l.searchSlot); err != nil {
		return err
	}
	defer l.searchSlot.Release(1)
	if err := l.searchLargeTables(ctx, l.large); err != nil {
		return err
	}
	if err := l.runWalk(ctx, searched, l.listHeads()); err != nil || len(l.missing) == 0 {
		return err
	}
	// What an operation needs was on the servers when it began, so one pass is enough for all its lookups.
	if l.reader.isOperation && l.isExhausted[searched] {
		l.hasCorruptCopy = l.hasCorruptCopy || len(l.unreadable) > 0
		return nil
	}
	var others []Target
	err := l.reader.run(ctx, searched.server, func(ctx context.Context) (err error) {
		others, err = l.listUnindexed(ctx, searched)
		if errors.Is(err, catalog.ErrCorrupt) {
			searched = boundary{server: searched.server}
			others, err = l.listUnindexed(ctx, searched)
		}
		return err
	})
	if err != nil {
		return err
	}
	// A restore removes the slices of lost heads. That is final once every server has answered, and hides no slice of a move, unless the server has such a move again.
	isUnreferenced := map[sliceID]bool{}
	if !l.isStrict {
		unreferenced := listUnreferenced(l.reader.session)
		for _, target := range unreferenced {
			isUnreferenced[getSliceID(target.Address)] = true
		}
		for _, target := range others {
			delete(isUnreferenced, getSliceID(target.Address))
		}
		others = append(unreferenced, others...)
	}
	mayHideMoves := func(target Target) bool { return !isUnreferenced[getSliceID(target.Address)] }
	needsRetry := func(target Target) bool { return mayHideMoves(target) || l.isUnanswered[getSliceID(target.Address)] }
	retried := slices.DeleteFunc(slices.Clone(l.unreadable), func(target Target) bool { return !needsRetry(target) })
	for _, target := range retried {
		delete(l.isVisited, getSliceID(target.Address))
	}
	l.walk.Restore(retried)
	l.unreadable = slices.DeleteFunc(l.unreadable, needsRetry)
	if err = l.runWalk(ctx, searched, others); err == nil && len(l.missing) > 0 && slices.ContainsFunc(l.unreadable, mayHideMoves) {
		// The links of a lost slice are lost too, so the heads and the index may not lead to the slice of an earlier move.
		if err = l.reader.run(ctx, searched.server, func(ctx context.Context) (err error) {
			others, err = listAllMoves(ctx, searched.server.member)
			return err
		}); err == nil {
			err = l.runWalk(ctx, searched, others)
		}
	}
	l.hasCorruptCopy, l.isExhausted[searched] = l.hasCorruptCopy || len(l.unreadable) > 0, err == nil && len(l.missing) > 0
	return err
}

// listUnindexed returns slices from which every one that searched lacks is reachable.
func (l *lookup) listUnindexed(ctx context.Context, searched boundary) (targets []Target, err error) {
	var progress catalog.Progress
	if searched.index != nil {
		if progress, err = catalog.ReadProgress(ctx, searched.server.member, searched.cursor); err != nil {
			return nil, err
		}
	}
	for _, link := range slices.Concat(progress.NewLinks, progress.Links, progress.Unreadable) {
		targets = append(targets, Target{Link: link})
	}
	if l.skipsOtherRefs {
		return targets, nil
	} else if err := progress.ReadFeeds(ctx, searched.server.member, false); err != nil {
		return nil, err
	}
	moves, err := catalog.ReadMoves(ctx, searched.server.member, progress.Refs)
	for _, move := range moves {
		targets = append(targets, NewTarget(move.Ref, move.Move))
	}
	return targets, err
}

// listAllMoves returns the slice of every accepted move on m.
func listAllMoves(ctx context.Context, m *replica.Member) ([]Target, error) {
	var progress catalog.Progress
	if err := progress.ReadFeeds(ctx, m, true); err != nil {
		return nil, err
	}
	lists := make([][]Target, len(progress.Refs))
	err := replica.RunParallel(ctx, sliceutil.ListIndexes(lists), func(ctx context.Context, index int) error {
		for move, err := range m.IterateMoves(ctx, progress.Refs[index].RefID, math.MaxInt64) {
			if err != nil {
				return err
			}
			lists[index] = append(lists[index], NewTarget(progress.Refs[index].RefID, move))
		}
		return nil
	})
	return slices.Concat(lists...), err
}

// runWalk continues the walk, and adds heads to it. It prefers the links of the visited slices, since those were relevant to earlier lookups.
func (l *lookup) runWalk(ctx context.Context, searched boundary, heads []Target) error {
	// Without a new target, a change between the two servers would only look up all skipped slices again.
	if count, found := l.walkedCounts[searched]; found && count == len(l.walk.isAdded) && l.walk.IsDone() && !slices.ContainsFunc(heads, l.walk.isNew) {
		return nil
	}
	if l.skippedBy != searched {
		near := l.walk.TakeRound(maxRoundCount)
		l.walk.Restore(l.skipped)
		l.walk.Restore(near)
		l.skipped, l.skippedBy = nil, searched
	}
	for count := firstRoundCount; len(l.missing) > 0 && (len(heads) > 0 || !l.walk.IsDone()); count = min(4*count, maxRoundCount) {
		headCount := count / (2 * firstRoundCount)
		if l.walk.IsDone() {
			headCount = count
		}
		for limit := len(l.walk.pending) + headCount; len(heads) > 0 && len(l.walk.pending) < limit; heads = heads[1:] {
			l.walk.Add(heads[0])
		}
		takenCount, moveCount := count, 4*count
		if count == firstRoundCount && object.HasScatteredReads(ctx) { // The links of all visited heads are equally near, and few lead far.
			takenCount, moveCount = maxRequestCount, 0
		}
		round := slices.DeleteFunc(l.walk.TakeRound(takenCount), func(t Target) bool { return l.isVisited[getSliceID(t.Address)] })
		isIndexed := make([]bool, len(round))
		var err error
		if searched.index != nil && len(round) > 0 {
			err = l.reader.run(ctx, searched.server, func(ctx context.Context) error {
				found, err := catalog.FindIndexed(ctx, searched.index, sliceutil.Map(round, func(t Target) slice.Address { return t.Address }))
				copy(isIndexed, found)
				return err
			})
		}
		if err != nil || l.reader.getFailure(searched.server) != nil { // The other server's index takes over.
			l.walk.Restore(round)
			return err
		}
		for index, target := range round {
			if isIndexed[index] {
				l.skipped = append(l.skipped, target)
			}
		}
		round = deleteFlagged(round, isIndexed)
		if err := l.visitSlices(ctx, round); err != nil || len(l.missing) == 0 {
			return err
		}
		pendingCount := len(l.walk.pending)
		if err := l.walk.AddEarlierMoves(ctx, l.reader, round, moveCount); err != nil {
			return err
		}
		l.addCommitLinks(l.walk.pending[pendingCount:])
		if err := l.readLinkedCommits(ctx); err != nil {
			return err
		}
	}
	if l.walk.IsDone() {
		l.walkedCounts[searched] = len(l.walk.isAdded)
	}
	return nil
}
