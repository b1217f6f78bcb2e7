package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

// The closure check of an upload of millions of objects takes longer than a step. It therefore runs in segments, and
// a cursor file keeps its progress and its result. Each loss and each repair starts an epoch, which voids that file.

const (
	// partBytesPerSegmentObject gives a segment about as many objects as a table of the size of a part lists.
	partBytesPerSegmentObject = 32
	// An upload is large if its tables exceed the size of largeUploadPartCount parts.
	largeUploadPartCount = 2
)

// checkCursor is the progress of a segmentedCheck.
type checkCursor struct {
	Epoch int64
	// NamedGroupCount is the number of groups of parts whose entries have been found.
	NamedGroupCount uint
	// CommitCount commits have passed, and the next one up to LastKey.
	CommitCount uint
	LastKey     []byte
	// TableGroupIndex is closure.ObjectList.GroupIndex.
	TableGroupIndex int
	IsComplete      bool
}

// segmentedCheck runs the check of a large upload, or of its copy, that target is to use as a closure slice.
type segmentedCheck struct {
	*closure.Check
	target *replica
	cursor checkCursor
}

func (r *replica) isLargeUpload(check *closure.Check) bool {
	return check.GetTableBytes() > int64(largeUploadPartCount*r.server.GetSizes().Part)
}

// checkLargeUpload runs check, and reports whether every object has passed. It returns errStepTimeout between two
// segments. parts are those whose entries r must have.
func (r *replica) checkLargeUpload(ctx context.Context, check *closure.Check, parts []lengthlog.Slice,
) (hasPassed bool, err error) {
	// With all of the upload's commits, the checks for different heads share one cursor.
	check.Heads = append(check.Heads, check.Info.ListHeldCommits([]lengthlog.Update{{Slice: check.Info.Slice}})...)
	if err := check.FindCommits(ctx, r.step.metadata); err != nil {
		return false, err
	}
	c, name := &segmentedCheck{Check: check, target: r}, check.GetCursorName()
	isValid, err := r.server.ReadCursor(ctx, name, &c.cursor)
	if err != nil {
		return false, err
	}
	if r.step.mode == foundCommitsMode && slices.ContainsFunc(check.Commits, r.step.lossList.IsIncomplete) {
		isValid = false // the upload may have passed in a clone that could not restore its commit
	}
	if epoch := r.summary.Position.Epoch; !isValid || c.cursor.Epoch != epoch {
		c.cursor = checkCursor{Epoch: epoch}
	}
	partGroups := closure.SplitByTableSize(parts, r.step.budget.maxBatchSize)
	check.Objects.GroupIndex = c.cursor.TableGroupIndex
	for !c.cursor.IsComplete {
		r.step.budget.extendByOverrun()
		if hasPassed, err := c.checkSegment(ctx, partGroups); err != nil || !hasPassed {
			return false, err
		}
		c.cursor.TableGroupIndex = check.Objects.GroupIndex
		if err = r.server.WriteCursor(ctx, name, &c.cursor); err == nil && !c.cursor.IsComplete {
			err = r.step.budget.checkTime()
		}
		if err := ignoreFullDisk(err); err != nil {
			return false, err
		}
	}
	return true, nil
}

// recordCopy records that copied, which r has just committed, has passed check.
func (r *replica) recordCopy(ctx context.Context, check *closure.Check, copied *closureSlice) error {
	r.addCompleteLinks(copied.slice, check.Commits)
	if !r.isLargeUpload(check) {
		return nil
	}
	check.Objects = closure.ObjectList{Unread: append(copied.header.ListParts(), copied.slice)}
	cursor := checkCursor{Epoch: r.summary.Position.Epoch, IsComplete: true}
	return ignoreFullDisk(r.server.WriteCursor(ctx, check.GetCursorName(), cursor))
}

// checkSegment advances the cursor by one segment, and reports whether that has passed.
func (c *segmentedCheck) checkSegment(ctx context.Context, partGroups [][]lengthlog.Slice) (hasPassed bool, err error) {
	switch cursor := &c.cursor; {
	case cursor.NamedGroupCount < uint(len(partGroups)):
		lacksEntry, err := c.target.findPartsWithoutEntry(ctx, partGroups[cursor.NamedGroupCount])
		cursor.NamedGroupCount++
		return !slices.Contains(slices.Collect(maps.Values(lacksEntry)), true), err
	case cursor.CommitCount < uint(len(c.Commits)):
		err = c.walkNextSegment(ctx)
	default:
		cursor.IsComplete = true
		err = c.LookUpCommits(ctx)
	}
	gaps := c.Gaps
	c.Gaps = nil
	if err != nil || len(gaps) == 0 {
		return true, err
	}
	return c.target.step.areLossesAccepted(ctx, gaps)
}

// walkNextSegment checks several small commits, or one range of the keys of a large one.
func (c *segmentedCheck) walkNextSegment(ctx context.Context) (err error) {
	cursor, reader, partSize := &c.cursor, c.target.step.metadata, c.target.server.GetSizes().Part
	remaining := c.Commits[cursor.CommitCount:]
	if commitCount := int(int64(len(c.Commits)) * int64(partSize) / c.GetTableBytes()); commitCount >= closure.MaxParallelWalkCount {
		batch := remaining[:min(commitCount, len(remaining))]
		cursor.CommitCount += uint(len(batch))
		if err := c.WalkCommits(ctx, reader, batch); err != nil {
			return err
		}
		return c.LookUpPending(ctx)
	}
	segment := tree.Segment{After: cursor.LastKey, ObjectCount: max(partSize/partBytesPerSegmentObject, 1)}
	if cursor.LastKey, err = c.WalkSegment(ctx, reader, remaining[0], segment); err != nil {
		return err
	}
	if err = c.LookUpPending(ctx); err == nil && len(c.Gaps) > 0 {
		err = c.confirmGaps(ctx, remaining[0])
	}
	if cursor.LastKey == nil {
		cursor.CommitCount++
	}
	return err
}

// confirmGaps decides the gaps of a segment of commit. A push omits a chunk that a parent has under another changed
// key, which the segment may not include. So if the server has every one of those objects, the whole walk decides.
func (c *segmentedCheck) confirmGaps(ctx context.Context, commit object.Hash) error {
	hashes := make([]object.Hash, len(c.Gaps))
	for index, next := range c.Gaps {
		hashes[index] = next.Hash
	}
	discardRecord := func(object.Hash, []byte) error { return nil }
	absent, _, err := download.NewUncountedFinder(c.target.server).Download(ctx, sliceutil.RemoveDuplicates(hashes), nil, discardRecord)
	if err != nil || len(absent) > 0 {
		return err
	}
	c.Gaps, c.cursor.LastKey = nil, nil
	if err := c.WalkCommits(ctx, c.target.step.metadata, []object.Hash{commit}); err != nil {
		return err
	}
	return c.LookUpPending(ctx)
}
