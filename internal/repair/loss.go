package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/remote/upload"
	"github.com/cuvela/bkv/internal/tree"
)

// lossAuthor is the author of an entry that accepts the loss of a head, and moves its ref back.
const lossAuthor = lengthlog.CopyAuthor + " --accept-loss"

// listProblems returns the heads and commits that r lacks, and that the step could not restore.
func (r *replica) listProblems(ctx context.Context) (problems []remote.Problem, err error) {
	isReported := map[lengthlog.ID]bool{}
	for _, head := range r.listLostHeads() {
		isReported[remote.GetCommitID(head.Commit)] = true
		message := fmt.Sprintf("%s cannot be restored to commit %s: %v", head.Name, head.Commit, r.lostHeads[head])
		problems = append(problems, remote.Problem{Object: head.Commit, Message: message})
	}
	if len(r.scrub.Missing) == 0 {
		return problems, nil
	}
	// If the other server holds every head, their closures have been copied from it. No ref then reaches the missing
	// commits.
	if isCovered, err := r.isCoveredByPeer(ctx); err != nil || isCovered {
		return problems, err
	}
	for _, missing := range r.scrub.Missing {
		if !isReported[missing.Link.Commit] {
			message := fmt.Sprintf("commit %s cannot be restored: %s", missing.Link.Commit, missing.Cause)
			problems = append(problems, remote.Problem{Object: missing.Hash, Message: message})
		}
	}
	return problems, nil
}

func (r *replica) listLostHeads() []remote.Head {
	return slices.SortedFunc(maps.Keys(r.lostHeads), func(a, b remote.Head) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.Commit.Compare(b.Commit))
	})
}

// storeLostHeadCount updates LostHeadCount on a stale server, so that its status shows why it stays stale.
func (r *replica) storeLostHeadCount(ctx context.Context) error {
	commits := map[lengthlog.ID]bool{}
	for head, cause := range r.lostHeads {
		if !errors.Is(cause, errUndecidedHead) || len(r.scrub.Missing) == 0 {
			commits[remote.GetCommitID(head.Commit)] = true
		}
	}
	for _, missing := range r.scrub.Missing {
		delete(commits, missing.Link.Commit)
	}
	if !r.server.IsStale() || len(commits) == r.scrub.LostHeadCount {
		return nil
	}
	r.scrub.LostHeadCount = len(commits)
	return r.writeScrubCursor(ctx)
}

// hasCompletePeer reports whether the other server is intact, and has no missing commits.
func (r *replica) hasCompletePeer() bool { return r.hasIntactPeer() && len(r.peer.scrub.Missing) == 0 }

// isCoveredByPeer reports whether the other server is intact, and holds all of r's heads and none of its
// missing commits.
func (r *replica) isCoveredByPeer(ctx context.Context) (bool, error) {
	if !r.hasCompletePeer() {
		return false, nil
	}
	var heads, missing []lengthlog.ID
	for _, name := range slices.Sorted(maps.Keys(r.tables.Refs)) {
		if head := r.tables.Refs[name].Head; head != r.peer.tables.Refs[name].Head {
			heads = append(heads, remote.GetCommitID(head))
		}
	}
	for _, next := range r.scrub.Missing {
		missing = append(missing, next.Link.Commit)
	}
	closureSlices, err := r.peer.findClosureSlices(ctx, slices.Concat(heads, missing))
	isHeld := func(commit lengthlog.ID) bool { return closureSlices[commit].header != nil }
	return len(slices.DeleteFunc(heads, isHeld)) == 0 && !slices.ContainsFunc(missing, isHeld), err
}

// acceptLoss runs after a step that has left problems. It moves each ref whose head is lost back to an earlier head. It
// then repeats the step, which copies slices without their lost objects, so that later commits get two copies. If the
// other server is complete, the lost commit was never saved (I8). Its descendants are then discarded too, so that the
// other server keeps the whole closure of each head (I5).
func (s *step) acceptLoss(ctx context.Context) error {
	s.dropsLostObjects = map[string]bool{}
	for _, r := range s.replicas {
		s.dropsLostObjects[r.server.URL] = !r.hasCompletePeer()
		for _, head := range r.listLostHeads() {
			switch {
			case r.peer != nil && r.peer.tables.Refs[head.Name].Head == head.Commit:
			case errors.Is(r.lostHeads[head], errUndecidedHead):
				s.undecidedHeads = append(s.undecidedHeads, head)
			default:
				r.server.Warnf("loss accepted: commit %s of %s", head.Commit, head.Name)
				s.result.Superseded = append(s.result.Superseded, head)
			}
		}
		if err := s.moveRefsBack(ctx, r); err != nil {
			return fmt.Errorf("repair %s: %w", r.server.URL, err)
		}
	}
	s.isLossAccepted = true
	return s.runWithRestarts(ctx)
}

// dropProblems accepts the loss of the heads and commits that r still lacks, with a warning for each of problems.
func (s *step) dropProblems(ctx context.Context, r *replica, problems []remote.Problem) error {
	for _, problem := range problems {
		r.server.Warnf("loss accepted: %s", problem.Message)
	}
	s.result.Superseded = append(s.result.Superseded, r.listLostHeads()...)
	clear(r.lostHeads)
	r.scrub.Missing, r.scrub.HasMoreMissing = nil, false
	return r.writeScrubCursor(ctx)
}

// dropLostObjects returns the records of checked, a slice of r, without those of which no copy is left.
// It returns nil if one of those is a commit, as the slice would then not hold it.
func dropLostObjects(ctx context.Context, r *replica, checked *download.CheckedSlice) ([]download.ObjectRecord, error) {
	headers, err := r.server.ReadHeaders(ctx, []lengthlog.Slice{checked.Slice})
	if err != nil || headers[0] == nil {
		return nil, err
	}
	var records []download.ObjectRecord
	var commitLength int64
	for _, next := range checked.Records {
		if next.Record == nil {
			continue
		}
		records = append(records, next)
		if pack.GetRecordKind(next.Record) == object.KindCommit {
			commitLength += int64(len(next.Record))
		}
	}
	if commitLength != headers[0].CommitLength || len(records) == 0 {
		return nil, nil
	}
	for _, hash := range checked.ListCorrupt() {
		r.server.Warnf("loss accepted: object %s", hash)
	}
	return records, nil
}

// mayHaveLostHead reports whether r may lack head, or could not supply its closure to a complete peer.
func (r *replica) mayHaveLostHead(head remote.Head) bool {
	isHead := func(missing missingCommit) bool { return missing.Hash == head.Commit }
	return r.scrub.HasMoreMissing || slices.ContainsFunc(r.scrub.Missing, isHead) ||
		(r.hasCompletePeer() && r.peer.lostHeads[head] != nil)
}

// moveRefsBack moves each ref whose head r has lost to its newest readable head.
func (s *step) moveRefsBack(ctx context.Context, r *replica) error {
	updates := map[string]lengthlog.Update{}
	for _, name := range slices.Sorted(maps.Keys(r.tables.Refs)) {
		ref := r.tables.Refs[name]
		if !r.mayHaveLostHead(remote.Head{Name: name, Commit: ref.Head}) {
			continue
		}
		earlier, err := s.findReadableHead(ctx, r, name)
		if err != nil {
			return err
		}
		if earlier.Head != ref.Head {
			r.server.Warnf("%s moves from the lost commit %s to %s", name, ref.Head, earlier.Head)
			s.result.Superseded = append(s.result.Superseded, remote.Head{Name: name, Commit: ref.Head})
			updates[name] = lengthlog.Update{Name: name, Expected: ref.Token, Head: earlier.Head, Slice: earlier.Slice}
		}
	}
	_, err := r.moveRefs(ctx, updates, lossAuthor)
	return err
}

// findReadableHead returns the newest of the last maxBatchCount heads of the ref name that r still holds.
// A ref cannot be deleted, so if there is none, it writes and returns a commit without keys.
func (s *step) findReadableHead(ctx context.Context, r *replica, name string) (lengthlog.Ref, error) {
	var heads []reference
	tables := lengthlog.NewTables()
	err := r.server.ScanRecords(ctx, lengthlog.Position{}, r.summary.Position.Offset, func(record *lengthlog.Record) error {
		if tables.Apply(record) == lengthlog.Accepted && tables.Refs[name].Token == record.Nonce {
			heads = append(heads[max(len(heads)-maxBatchCount, 0):], newReference(r, lengthlog.Slice{}, tables.Refs[name].Head))
		}
		return nil
	})
	if err != nil {
		return lengthlog.Ref{}, err
	}
	if r.hasCompletePeer() {
		if heads, err = s.selectCopyableHeads(ctx, r.peer, heads); err != nil {
			return lengthlog.Ref{}, err
		}
	}
	closureSlices, err := r.findClosureSlices(ctx, listCommitIDs(heads))
	if err != nil {
		return lengthlog.Ref{}, err
	}
	for _, head := range slices.Backward(heads) {
		if found := closureSlices[head.Commit]; found.header != nil {
			return lengthlog.Ref{Head: head.hash, Slice: found.slice}, nil
		}
	}
	return writeEmptyCommit(ctx, r)
}

// selectCopyableHeads copies the closures of heads to target, and returns the heads that target then holds.
func (s *step) selectCopyableHeads(ctx context.Context, target *replica, heads []reference) ([]reference, error) {
	// A plan is too large only if replicateHeads has left that many descendants of a lost commit.
	if _, err := s.copyClosures(ctx, target, heads); err != nil && !errors.Is(err, errPlanTooLarge) {
		return nil, err
	}
	closureSlices, err := target.findClosureSlices(ctx, listCommitIDs(heads))
	return slices.DeleteFunc(heads, func(head reference) bool { return closureSlices[head.Commit].header == nil }), err
}

func writeEmptyCommit(ctx context.Context, r *replica) (lengthlog.Ref, error) {
	body := (&object.Commit{Tree: tree.EmptyRoot, Generation: 1, Author: lossAuthor, Message: "Replace a lost history"}).Encode()
	hash := object.ComputeHash(object.KindCommit, body)
	written, err := upload.WriteCopies(ctx, r.server, []upload.SliceCopy{{
		Records: []download.ObjectRecord{{Hash: hash, Record: pack.AppendRecord(nil, object.KindCommit, body)}},
		Commit:  remote.GetCommitID(hash),
	}})
	if err != nil {
		return lengthlog.Ref{}, err
	}
	return lengthlog.Ref{Head: hash, Slice: written[0]}, r.finishWrite(ctx)
}
