package verify

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/store"
)

const (
	// auditBatchSize is the number of bytes of slices whose tables are in memory at once.
	auditBatchSize = 24 << 20
	// recheckBatchCount is the number of uploads that recheckUnheld checks at once.
	recheckBatchCount = 1000
	// maxProblemCount is the number of corrupt objects beyond which only one is recorded for each slice.
	maxProblemCount = 100_000
)

// contentAudit replays a record from offset 0, hashes every committed slice, and runs the closure check on every
// upload. It then reports each ancestor of a head that no readable and complete upload has, and each lost object
// that a push could still link to.
type contentAudit struct {
	*audit
	metadata     *store.Temporary
	deltaChecker *fetch.DeltaChecker
	// hasEntry has the remote.GetSliceID of each committed slice, and isHeld the remote.GetCommitID of each commit that
	// has passed the closure check.
	hasEntry, isHeld map[lengthlog.ID]bool
	// unheld are the links whose commits had not passed when the link was read.
	unheld []remote.Link
	// causes says why a commit has not passed.
	causes map[lengthlog.ID][]remote.Problem
	// losses are the server's accepted losses. lostObjects has those of each commit that has passed only because of them.
	losses      *loss.Set
	lostObjects map[lengthlog.ID][]object.Hash

	mutex                   sync.Mutex
	corrupt                 map[lengthlog.Slice][]remote.Problem
	corruptCount            int
	lostHeaders, isReplaced map[lengthlog.Slice]bool
	// isListed has the slices in corrupt whose objects are all known.
	isListed map[lengthlog.Slice]bool
}

// checkContent sets problems for the slices and refs of the record up to endOffset.
func (a *audit) checkContent(ctx context.Context, endOffset int64, temporaryDirectory string) error {
	metadata, err := store.OpenTemporary(temporaryDirectory)
	if err != nil {
		return err
	}
	defer metadata.Remove()
	entries, _, err := a.server.ReadLosses(ctx, 0)
	if err != nil {
		return err
	}
	a.tables = lengthlog.NewTables()
	content := &contentAudit{
		audit: a, metadata: metadata, hasEntry: map[lengthlog.ID]bool{}, isHeld: map[lengthlog.ID]bool{},
		causes: map[lengthlog.ID][]remote.Problem{}, corrupt: map[lengthlog.Slice][]remote.Problem{},
		lostHeaders: map[lengthlog.Slice]bool{}, isReplaced: map[lengthlog.Slice]bool{}, isListed: map[lengthlog.Slice]bool{},
		deltaChecker: fetch.NewDeltaChecker(a.session, metadata), losses: loss.NewSet(entries...), lostObjects: map[lengthlog.ID][]object.Hash{},
	}
	for {
		records, err := closure.ReadBatch(ctx, a.server, a.replayed, endOffset, auditBatchSize)
		if a.wasRecordShort = remote.IsLoss(err); err != nil {
			return err
		}
		if len(records) == 0 {
			break
		}
		for index := range records {
			a.tables.Apply(&records[index])
		}
		if err := content.checkRecords(ctx, records); err != nil {
			return err
		}
		a.replayed = records[len(records)-1].After
	}
	if err := content.recheckUnheld(ctx); err != nil {
		return err
	}
	if err := content.reportUnheldAncestors(ctx); err != nil {
		return err
	}
	return content.reportUnreachedObjects(ctx)
}

func (a *contentAudit) checkRecords(ctx context.Context, records []lengthlog.Record) error {
	batch, err := closure.HashBatch(ctx, a.server, a.tables, records, a.addSlice)
	if err != nil {
		return err
	}
	wrongDeltas, err := batch.FindWrongDeltas(ctx, a.deltaChecker)
	if err != nil {
		return err
	}
	for slice, targets := range wrongDeltas {
		for _, hash := range targets {
			message := fmt.Sprintf("the delta of object %s does not match its hash", hash)
			a.corrupt[slice] = append(a.corrupt[slice], remote.Problem{Object: hash, Path: remote.GetDataPath(slice.Pack), Message: message})
		}
	}
	var links []remote.Link
	for _, update := range batch.Updates {
		links = append(links, remote.NewLink(update.Slice, update.Head))
	}
	for _, info := range batch.Infos {
		a.hasEntry[remote.GetSliceID(info.Slice)] = true
		switch {
		case info.Header == nil:
			a.lostHeaders[info.Slice] = true
		case !info.Header.IsReplacement():
			links = append(links, info.Header.ListCommitLinks()...)
		case a.corrupt[info.Slice] == nil && remote.IsWholeReplacement(info.Slice, info.Header.Skips[0].Slice):
			a.isReplaced[info.Header.Skips[0].Slice] = true
		}
	}
	checks := batch.NewChecks()
	for _, check := range checks {
		for _, head := range check.Heads {
			links = append(links, remote.NewLink(check.Info.Slice, head))
		}
	}
	err = a.checkUploads(ctx, checks)
	a.unheld = append(a.unheld, slices.DeleteFunc(links, a.hasPassed)...)
	return err
}

func (a *contentAudit) hasPassed(link remote.Link) bool { return a.isHeld[link.Commit] }

// addSlice is safe for concurrent use.
func (a *contentAudit) addSlice(checked *download.CheckedSlice) error {
	a.objectCount.Add(int64(len(checked.Records) - len(checked.ListCorrupt())))
	if problems := listContentProblems(checked); len(problems) > 0 {
		a.mutex.Lock()
		if a.corruptCount >= maxProblemCount {
			problems = slices.Clone(problems[:1])
		}
		a.corrupt[checked.Slice], a.isListed[checked.Slice] = problems, checked.IsListed
		a.corruptCount += len(problems)
		a.mutex.Unlock()
	}
	for _, next := range checked.Records {
		if !pack.IsDelta(next.Record) {
			continue
		}
		if err := a.metadata.AddRecord(next.Hash, next.Record); err != nil {
			return err
		}
	}
	return closure.StoreMetadata(checked.Records, a.metadata.AddRecord)
}

// listSliceProblems returns what makes any of selected unreadable.
func (a *contentAudit) listSliceProblems(selected ...lengthlog.Slice) (problems []remote.Problem) {
	for _, slice := range selected {
		if !a.hasEntry[remote.GetSliceID(slice)] {
			problems = append(problems, newEntryProblem(slice))
		}
		if a.lostHeaders[slice] {
			problems = append(problems, newHeaderProblem(slice))
		}
		if !a.isReplaced[slice] {
			problems = append(problems, a.corrupt[slice]...)
		}
	}
	return problems
}

// checkUploads runs checks, and adds each of their commits to isHeld or to causes.
func (a *contentAudit) checkUploads(ctx context.Context, checks []*closure.Check) error {
	const maxGapCount = 1000
	for _, check := range checks {
		check.MaxGapCount = maxGapCount
	}
	if err := closure.RunChecks(ctx, a.metadata, checks); err != nil {
		return err
	}
	for _, check := range checks {
		sliceProblems := a.listSliceProblems(check.Info.ListSlices()...)
		gapProblems := map[object.Hash][]remote.Problem{}
		lostObjects := map[object.Hash][]object.Hash{}
		for _, next := range check.Gaps {
			if a.losses.MayLack(next.Commit, next.Hash) {
				lostObjects[next.Commit] = append(lostObjects[next.Commit], next.Hash)
			} else {
				gapProblems[next.Commit] = append(gapProblems[next.Commit], next.GetProblem())
			}
		}
		for _, commit := range check.Commits {
			switch id := remote.GetCommitID(commit); {
			case len(sliceProblems) > 0:
				a.causes[id] = sliceProblems
			case len(gapProblems[commit]) > 0:
				a.causes[id] = gapProblems[commit]
			case len(lostObjects[commit]) == 0:
				a.isHeld[id] = true
				delete(a.lostObjects, id)
			case !a.isHeld[id]:
				a.isHeld[id], a.lostObjects[id] = true, lostObjects[commit]
			}
		}
	}
	return nil
}

// recheckUnheld checks the uploads of unheld again, since a repair appends what an earlier upload lacks.
func (a *contentAudit) recheckUnheld(ctx context.Context) error {
	for links := range slices.Chunk(sliceutil.RemoveDuplicates(a.unheld), recheckBatchCount) {
		links = slices.DeleteFunc(links, a.hasPassed)
		for _, link := range links {
			if a.causes[link.Commit] == nil {
				a.causes[link.Commit] = a.listSliceProblems(link.Slice)
			}
		}
		checks, err := closure.NewChecks(ctx, a.server, links)
		if err != nil {
			return err
		}
		if err := a.checkUploads(ctx, checks); err != nil {
			return err
		}
	}
	return nil
}

func (a *contentAudit) reportUnheldAncestors(ctx context.Context) error {
	var queue []object.Hash
	for _, name := range slices.Sorted(maps.Keys(a.tables.Refs)) {
		queue = append(queue, a.tables.Refs[name].Head)
	}
	isVisited, isReported := map[lengthlog.ID]bool{}, map[remote.Problem]bool{}
	var problems []remote.Problem
	var accepted []object.Hash
	for ; len(queue) > 0; queue = queue[1:] {
		hash, id := queue[0], remote.GetCommitID(queue[0])
		if isVisited[id] {
			continue
		}
		isVisited[id] = true
		if commit, err := object.ReadCommit(ctx, a.metadata, hash); err == nil {
			queue = append(queue, commit.Parents...)
		} else if !remote.IsUnavailable(err) {
			return err
		} else if gap, isGap := a.losses.FindGap(hash); isGap {
			queue = append(queue, gap.Ancestors...)
			accepted = append(accepted, hash)
			continue
		}
		if accepted = append(accepted, a.lostObjects[id]...); a.isHeld[id] {
			continue
		}
		if len(a.causes[id]) == 0 {
			problems = append(problems, remote.Problem{Object: hash, Message: fmt.Sprintf("no intact slice holds commit %s", hash)})
		}
		for _, problem := range a.causes[id] {
			if !isReported[problem] {
				isReported[problem] = true
				problems = append(problems, problem)
			}
		}
	}
	a.commitCount, a.problems = int64(len(isVisited)), removeRepeatedObjects(problems)
	for _, hash := range sliceutil.RemoveDuplicates(accepted) {
		a.accepted = append(a.accepted, remote.Problem{Object: hash, Message: fmt.Sprintf("object %s is missing, and its loss has been accepted", hash)})
	}
	return context.Cause(ctx)
}
