package repair

import (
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

// lossAcceptance is what acceptLoss has decided for the repeated step.
type lossAcceptance struct {
	// undecidedHeads are earlier heads that an unreadable ancestor has kept from being compared with their refs. They
	// now count as diverged.
	undecidedHeads []remote.Head
	// isIncompleteSource has, by URL, the servers whose slices may be copied without their lost objects.
	isIncompleteSource map[string]bool
}

func (s *step) isLossAccepted() bool { return s.acceptance != nil }

// mayDropLostObjects reports whether the slices of source may be copied without the objects of which no copy is left.
func (s *step) mayDropLostObjects(source *replica) bool {
	return s.isLossAccepted() && s.acceptance.isIncompleteSource[source.server.URL]
}

// acceptLoss runs after a step that has left problems. It moves each ref whose head is lost back to an earlier head. It
// then repeats the step, which copies slices without their lost objects, so that later commits get two copies. If the
// other server is complete, the lost commit was never saved (I8). Its descendants are then discarded too, so that the
// other server keeps the whole closure of each head (I5b).
func (s *step) acceptLoss(ctx context.Context) error {
	s.acceptance = &lossAcceptance{isIncompleteSource: map[string]bool{}}
	for _, r := range s.replicas {
		s.acceptance.isIncompleteSource[r.server.URL] = !r.hasCompletePeer()
		for _, head := range r.listLostHeads() {
			switch {
			case r.isPeerHead(head):
			case errors.Is(r.lostHeads[head], errUndecidedHead):
				s.acceptance.undecidedHeads = append(s.acceptance.undecidedHeads, head)
			default:
				r.server.Warnf("loss accepted: commit %s of %s", head.Commit, head.Name)
				s.result.Superseded = append(s.result.Superseded, head)
			}
		}
		if err := s.moveRefsBack(ctx, r); err != nil {
			return fmt.Errorf("repair %s: %w", r.server.URL, err)
		}
	}
	return s.runWithRestarts(ctx)
}

// dropProblems accepts the loss of the heads and commits that r still lacks, with a warning for each of problems.
func (s *step) dropProblems(ctx context.Context, r *replica, problems []remote.Problem) error {
	for _, problem := range problems {
		r.server.Warnf("loss accepted: %s", problem.Message)
	}
	if r.scrub.hasMissingCommits() && s.mayDropLostObjects(r) {
		// The commits' descendants remain. They have passed the closure check if this clone has their parents' trees.
		for _, next := range s.replicas {
			if err := next.server.CreateLossMarker(ctx, remote.AcceptedLossMarker); err != nil {
				return err
			}
		}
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
	plan := newRefPlan(r, lossAuthor)
	for _, name := range slices.Sorted(maps.Keys(plan.refs)) {
		head := remote.Head{Name: name, Commit: plan.getHead(name)}
		if !r.mayHaveLostHead(head) {
			continue
		}
		earlier, held, err := s.findReadableHead(ctx, r, name)
		if err != nil {
			return err
		}
		if earlier != head.Commit {
			r.server.Warnf("%s moves from the lost commit %s to %s", name, head.Commit, earlier)
			s.result.Superseded = append(s.result.Superseded, head)
			plan.moveRef(remote.Head{Name: name, Commit: earlier}, held)
		}
	}
	_, err := plan.commitUpdates(ctx)
	return err
}

// findReadableHead returns the newest of the last maxBatchCount heads of the ref name that r still holds.
// A ref cannot be deleted, so if there is none, it writes and returns a commit without keys.
func (s *step) findReadableHead(ctx context.Context, r *replica, name string) (object.Hash, *closureSlice, error) {
	var heads []reference
	tables := lengthlog.NewTables()
	err := r.server.ScanRecords(ctx, lengthlog.Position{}, r.summary.Position.Offset, func(record *lengthlog.Record) error {
		if tables.Apply(record) == lengthlog.Accepted && tables.Refs[name].Token == record.Nonce {
			heads = append(heads[max(len(heads)-maxBatchCount, 0):], newReference(r, lengthlog.Slice{}, tables.Refs[name].Head))
		}
		return nil
	})
	if err != nil {
		return object.Hash{}, nil, err
	}
	if r.hasCompletePeer() {
		if heads, err = s.selectCopyableHeads(ctx, r.peer, heads); err != nil {
			return object.Hash{}, nil, err
		}
	}
	closureSlices, err := r.findClosureSlices(ctx, listCommitIDs(heads))
	if err != nil {
		return object.Hash{}, nil, err
	}
	for _, head := range slices.Backward(heads) {
		if found := closureSlices[head.Commit]; found != nil {
			return head.hash, found, nil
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
	return slices.DeleteFunc(heads, func(head reference) bool { return closureSlices[head.Commit] == nil }), err
}

// writeEmptyCommit writes a commit without keys or parents. It is its own closure, so it needs no closure check.
func writeEmptyCommit(ctx context.Context, r *replica) (object.Hash, *closureSlice, error) {
	body := (&object.Commit{Tree: tree.EmptyRoot, Generation: 1, Author: lossAuthor, Message: "Replace a lost history"}).Encode()
	hash := object.ComputeHash(object.KindCommit, body)
	written, err := upload.WriteCopies(ctx, r.server, []upload.SliceCopy{{
		Records: []download.ObjectRecord{{Hash: hash, Record: pack.AppendRecord(nil, object.KindCommit, body)}},
		Commit:  remote.GetCommitID(hash),
	}})
	if err != nil {
		return object.Hash{}, nil, err
	}
	return hash, &closureSlice{written[0], &remote.Header{}}, r.finishWrite(ctx)
}
