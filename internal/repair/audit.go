package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// audit is the verification of one server. It replays the record from offset 0, hashes every committed
// slice, and then walks the closure of each head through the intact objects.
type audit struct {
	server  *remote.Server
	objects *inventory
	// replayed is the state after the records read so far, and tables the refs and packs at that position.
	replayed lengthlog.Summary
	tables   lengthlog.Tables

	mutex sync.Mutex
	// corrupt has the problems of the corrupt slices, up to maxGapCount of them.
	corrupt      map[lengthlog.Slice][]remote.Problem
	corruptCount int
	// corruptParts has the corrupt parts of each slice that has some, and lostHeaders the slices without a header.
	corruptParts map[lengthlog.Slice][]lengthlog.Slice
	lostHeaders  map[lengthlog.Slice]bool
	isReplaced   map[lengthlog.Slice]bool
	// brokenLinks lead to slices that are corrupt, or have corrupt parts.
	brokenLinks []remote.Link

	objectCount atomic.Int64
	commitCount int64
	problems    []remote.Problem
}

// checkServer checks a server as far as it goes, and returns the reason not to use it, if there is one.
func (a *audit) checkServer(ctx context.Context, loaded mirror.LoadedServer, options VerifyOptions) error {
	a.server = loaded.Server
	if loaded.Err != nil && !remote.IsLoss(loaded.Err) {
		return loaded.Err
	}
	loss := loaded.Err
	var state remote.State
	if loss == nil {
		loss = a.server.CheckPackSizes(ctx)
	}
	if loss == nil && !options.IsQuick {
		state, loss = a.server.Resolve(ctx, lengthlog.Selection{AllRefs: true})
	}
	err := loss
	if summary := a.server.GetSummary(); !options.IsQuick && summary.Position.Offset > 0 && (loss == nil || remote.IsLoss(loss)) {
		err = a.checkContent(ctx, summary.Position.Offset, options.TemporaryDirectory)
		if loss != nil {
			err = loss
		} else if err == nil || remote.IsLoss(err) {
			err = a.confirmFindings(ctx, summary.Position, cmp.Or(err, a.compareState(summary, state.Refs)))
		}
	}
	if !remote.IsLoss(err) && errors.Is(err, fs.ErrNotExist) && remote.IsLoss(a.server.Refresh(ctx)) {
		return errRecordChanged // its disk was replaced meanwhile
	}
	if err != nil && loaded.Err == nil {
		return fmt.Errorf("%s: %w", a.server.URL, err)
	}
	return err
}

// compareState returns a *remote.LossError unless the replay has given the same state as the checkpoint
// and the records after it.
func (a *audit) compareState(summary lengthlog.Summary, refs map[string]lengthlog.Ref) error {
	hasEqualHead := func(first, second lengthlog.Ref) bool { return first.Head == second.Head }
	if a.replayed.Position.Hash == summary.Position.Hash && maps.EqualFunc(a.tables.Refs, refs, hasEqualHead) {
		return nil
	}
	return &remote.LossError{Cause: errors.New("the length record does not give the state that its checkpoint has")}
}

// confirmFindings returns loss, or errRecordChanged if the findings may be due to provisional entries up to
// position that the server no longer has.
func (a *audit) confirmFindings(ctx context.Context, position lengthlog.Position, loss error) error {
	if loss == nil && len(a.problems) == 0 {
		return nil
	}
	isUnchanged, err := a.server.RefreshAndFind(ctx, position)
	if err == nil && !isUnchanged {
		return errRecordChanged
	}
	return cmp.Or(err, loss)
}

// checkContent sets problems for the slices and refs of the record up to endOffset.
func (a *audit) checkContent(ctx context.Context, endOffset int64, temporaryDirectory string) (err error) {
	if a.objects, err = openInventory(temporaryDirectory); err != nil {
		return err
	}
	defer a.objects.remove()
	a.tables = lengthlog.NewTables()
	a.corrupt, a.corruptParts = map[lengthlog.Slice][]remote.Problem{}, map[lengthlog.Slice][]lengthlog.Slice{}
	a.lostHeaders, a.isReplaced = map[lengthlog.Slice]bool{}, map[lengthlog.Slice]bool{}
	for {
		records, err := readBatch(ctx, a.server, a.replayed, endOffset, auditBatchSize)
		if err != nil {
			return err
		}
		if len(records) == 0 {
			break
		}
		for index := range records {
			a.tables.Apply(&records[index])
		}
		if err := a.checkSlices(ctx, listCommittedSlices(a.tables, records)); err != nil {
			return err
		}
		a.replayed = records[len(records)-1].After
	}

	var heads []object.Hash
	for _, name := range slices.Sorted(maps.Keys(a.tables.Refs)) {
		ref := a.tables.Refs[name]
		heads = append(heads, ref.Head)
		a.checkLink(remote.NewLink(ref.Slice, ref.Head))
	}
	gaps, commits, err := a.objects.checkClosures(ctx, heads)
	if err != nil {
		return err
	}
	a.commitCount = int64(len(commits))
	a.brokenLinks = slices.DeleteFunc(a.brokenLinks, func(link remote.Link) bool { return !commits[link.Commit] })
	if err := a.reportBrokenLinks(ctx); err != nil {
		return err
	}
	isReported := map[object.Hash]bool{}
	for _, problem := range a.problems {
		isReported[problem.Object] = true
	}
	a.problems = append(a.problems, slices.DeleteFunc(gaps, func(gap remote.Problem) bool { return isReported[gap.Object] })...)
	return nil
}

// auditBatchSize is the number of bytes of slices whose tables are in memory at once.
const auditBatchSize = 64 << 20

func (a *audit) checkSlices(ctx context.Context, committed []lengthlog.Slice) error {
	headers, err := a.server.ReadHeaders(ctx, committed)
	if err != nil {
		return err
	}
	if _, err := listCorruptSlices(ctx, a.server, committed, a.addSlice); err != nil {
		return err
	}
	for index, header := range headers {
		slice := committed[index]
		if header == nil {
			a.lostHeaders[slice] = true
			a.addProblems(slice, remote.NewHeaderProblem(slice))
		} else if header.IsReplacement() && a.corrupt[slice] == nil {
			a.isReplaced[header.Skips[0].Slice] = true
		}
	}
	// The slices of one entry may depend on each other in any order.
	for index, header := range headers {
		if header != nil {
			parts := slices.DeleteFunc(header.ListParts(), func(part lengthlog.Slice) bool { return a.corrupt[part] == nil })
			if len(parts) > 0 {
				a.corruptParts[committed[index]] = parts
			}
		}
	}
	for _, header := range headers {
		if header != nil {
			for _, link := range header.ListCommitLinks() {
				a.checkLink(link)
			}
		}
	}
	return nil
}

// addSlice is safe for concurrent use.
func (a *audit) addSlice(checked *remote.CheckedSlice) error {
	a.addProblems(checked.Slice, checked.ListProblems()...)
	for _, next := range checked.Records {
		if next.Record == nil {
			continue
		}
		a.objectCount.Add(1)
		if err := a.objects.addRecord(next.Hash, next.Record); err != nil {
			return err
		}
	}
	return nil
}

func (a *audit) addProblems(slice lengthlog.Slice, problems ...remote.Problem) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(problems) > 0 && a.corruptCount < maxGapCount {
		a.corrupt[slice] = append(a.corrupt[slice], problems...)
		a.corruptCount += len(problems)
	}
}

func (a *audit) checkLink(link remote.Link) {
	if len(a.listUnrepaired(link.Slice)) > 0 && len(a.brokenLinks) < maxGapCount {
		a.brokenLinks = append(a.brokenLinks, link)
	}
}

// listUnrepaired returns those of slice and its parts that are corrupt, unless a replacement stands for them.
func (a *audit) listUnrepaired(slice lengthlog.Slice) []lengthlog.Slice {
	return slices.DeleteFunc(append(slices.Clone(a.corruptParts[slice]), slice), func(next lengthlog.Slice) bool {
		return a.corrupt[next] == nil || (a.isReplaced[next] && !a.lostHeaders[next])
	})
}

// reportBrokenLinks adds the problems behind each broken link whose commit has no other, intact holder.
func (a *audit) reportBrokenLinks(ctx context.Context) error {
	if len(a.brokenLinks) == 0 {
		return nil
	}
	index, err := a.server.OpenCurrentSliceIndex(ctx)
	if err != nil {
		return err
	}
	commits := make([]lengthlog.ID, len(a.brokenLinks))
	for position, link := range a.brokenLinks {
		commits[position] = link.Commit
	}
	holders, err := index.Find(ctx, commits, a.tables)
	isIntact := func(slice lengthlog.Slice) bool { return len(a.listUnrepaired(slice)) == 0 }
	var unrepaired []lengthlog.Slice
	for _, link := range a.brokenLinks {
		if !slices.ContainsFunc(holders[link.Commit], isIntact) {
			unrepaired = append(unrepaired, a.listUnrepaired(link.Slice)...)
		}
	}
	for _, slice := range removeDuplicates(unrepaired) {
		a.problems = append(a.problems, a.corrupt[slice]...)
	}
	return err
}
