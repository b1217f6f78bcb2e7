package indexer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// A remote with fewer than minAncestryEntryCount objects has no ancestry index, since its whole history is small.
	minAncestryEntryCount = 16 << 10
	// minAncestryLag is the number of pushes that readers add in memory, before an update is worth its fixed cost.
	minAncestryLag = 128
	// An update without a time limit also indexes fewer pushes, if they have as many commits as minAncestryLag pushes of largePushCommitCount.
	largePushCommitCount = 32
	// recordBytesPerSlice, times the slice limit, is about what one segment reads of all records.
	recordBytesPerSlice = 1 << 10
	// progressReadSize covers the progress of a segment that has left no backlog.
	progressReadSize = 512
)

// getAncestryLimits keeps the two builds of a segment within about 100 MiB, or in a watcher 15.
func (u *update) getAncestryLimits() ancestry.Limits {
	limits := pipeline.SelectBufferSize(ancestry.Limits{CommitCount: 32 << 10, ClockSize: 4 << 20, MergedSize: 16 << 20},
		ancestry.Limits{CommitCount: 4 << 10, ClockSize: 512 << 10, MergedSize: 3 << 20})
	limits.CommitCount = cmp.Or(u.session.GetSizes().AncestryCommitCount, limits.CommitCount)
	return limits
}

// ancestryPlan is what the consecutive segments of an update share.
type ancestryPlan struct {
	// manifest is the one that the plan continues.
	manifest []byte
	// state precedes the moves of commits, so a segment that ends inside a push makes the next update take that push again.
	state   catalog.Batch
	moves   *moveQueue
	commits *ancestry.Queue
	// minCommitCount is the number of commits that make the first segment due.
	minCommitCount int
}

func (u *update) readAncestryFile(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return download.ReadAncestryFile(ctx, u.member, name, offset, length)
}

func (u *update) needsAncestry() bool {
	losses, _ := u.session.Config.Local.Graph.GetLosses().ListEntries() // No descendant of a lost commit can be indexed.
	return u.index.GetStats().EntryCount >= cmp.Or(u.session.GetSizes().AncestryObjectCount, minAncestryEntryCount) && !slices.ContainsFunc(losses, loss.Entry.IsGap)
}

// extendAncestry adds a segment to the ancestry index if one is due, or removes the corrupt ones. It reports whether work remains.
func (u *update) extendAncestry(ctx context.Context) (hasMore bool, _ error) {
	if !u.needsAncestry() {
		return false, nil
	}
	manifest, err := u.readAncestryFile(ctx, download.ManifestName, 0, 0)
	if err != nil {
		return false, err
	}
	files, err := u.member.Client.List(ctx, u.getAncestryDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	names := sliceutil.Map(files, func(file transport.FileInfo) string { return file.Name })
	slices.Sort(names)
	isPresent := func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}
	next, hasMore := ancestry.TruncateManifest(manifest, nil, isPresent)
	if !hasMore {
		next, hasMore, err = u.writeSegment(ctx, manifest)
	}
	if err != nil || next == nil {
		u.plan = nil
	}
	if truncated, isTruncated := ancestry.TruncateManifest(manifest, err, isPresent); isTruncated && !u.hasTruncated {
		next, hasMore, u.hasTruncated = truncated, true, true
	} else if errors.Is(err, failure.ErrCorrupt) && !errors.Is(err, failure.ErrServerLost) || errors.Is(err, failure.ErrInvalid) {
		return false, nil // A commit is unreadable, which the scrub reports, or the index is full.
	} else if err != nil || next == nil {
		return false, err
	}
	if err := u.writeAncestryFile(ctx, download.ManifestName, next); err != nil {
		return false, err
	}
	// The segments of the previous manifest stay for its readers.
	kept := slices.Concat(ancestry.ListSegments(manifest), ancestry.ListSegments(next), []string{download.ManifestName})
	return hasMore, replica.RunParallel(ctx, names, func(ctx context.Context, name string) error {
		if slices.Contains(kept, name) || strings.Contains(name, ".") { // The scrub deletes old temporary files.
			return nil
		}
		return u.member.Client.Delete(ctx, u.member.Files.GetPath(download.AncestryDirectory+name))
	})
}

func (u *update) getAncestryDirectory() string {
	return u.member.Files.GetPath(strings.TrimSuffix(download.AncestryDirectory, "/"))
}

func (u *update) writeAncestryFile(ctx context.Context, name string, data []byte) error {
	return u.runWrite(ctx, func() error {
		if err := u.member.Client.Mkdir(ctx, u.getAncestryDirectory()); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		return u.member.Client.Replace(ctx, u.member.Files.GetPath(download.AncestryDirectory+name), data)
	})
}

// writeSegment indexes the oldest pushes that manifest lacks, and returns its successor, or nil if too few are new.
func (u *update) writeSegment(ctx context.Context, manifest []byte) (next []byte, hasMore bool, err error) {
	d := u.getDownloader()
	index := ancestry.Open(manifest, u.readAncestryFile, d)
	if u.Verifies && !u.hasVerifiedAncestry {
		if err := index.Verify(ctx); err != nil {
			return nil, false, err
		}
		u.hasVerifiedAncestry = true
	}
	if u.plan == nil || !bytes.Equal(u.plan.manifest, manifest) {
		if u.plan, err = u.planAncestry(ctx, index); u.plan == nil {
			return nil, false, err
		}
	}
	builder, err := ancestry.NewBuilder(ctx, index)
	if err != nil {
		return nil, false, err
	}
	builder.Limits = u.getAncestryLimits()
	plan := u.plan
	if plan.commits == nil {
		targets, heads, err := plan.moves.takeOldest(ctx, (builder.Limits.CommitCount+1)/2, int64(u.sliceLimit*recordBytesPerSlice))
		if err == nil {
			err = d.FetchSliceCommits(ctx, targets)
		}
		if err != nil {
			return nil, false, err
		}
		plan.commits = ancestry.NewQueue(heads)
	}
	heads, err := builder.AddNext(ctx, plan.commits)
	if err != nil {
		return nil, false, err
	} else if plan.commits.IsEmpty() {
		plan.commits, plan.state.Refs = nil, plan.moves.listRefs()
	}
	if hasMore = len(plan.state.Refs) > 0; !hasMore {
		u.plan = nil
		if builder.GetAddedCount() < plan.minCommitCount {
			return nil, false, nil
		}
	}
	builder.Progress = plan.state.Encode()
	u.raiseSliceLimit()
	name, file, next, err := builder.Finish(ctx)
	if err == nil {
		err = builder.Confirm(ctx, manifest, next, heads)
	}
	if err == nil {
		err = u.writeAncestryFile(ctx, name, file)
	}
	plan.manifest, plan.minCommitCount = next, 0
	return next, hasMore, err
}

// planAncestry continues from the progress of the last segment. It returns nil if too few pushes are new.
func (u *update) planAncestry(ctx context.Context, index *ancestry.Index) (*ancestryPlan, error) {
	progress, err := index.ReadStateEnd(ctx, progressReadSize)
	if err == nil {
		progress, err = index.ReadStateEnd(ctx, catalog.GetLastFrameSize(progress))
	}
	if err != nil {
		return nil, err
	}
	state, isContinued := catalog.DecodeBatch(progress, 0)
	plan := &ancestryPlan{}
	if len(state.Refs) == 0 { // New notes wait for the end of a backlog.
		lag, err := state.MeasureLag(ctx, u.member)
		if minCount := cmp.Or(u.session.GetSizes().AncestryLagCount, minAncestryLag); isContinued && lag < minCount*commitlog.NoteSize {
			plan.minCommitCount = int(minCount) * largePushCommitCount
		}
		if err != nil || plan.minCommitCount > 0 && (lag == 0 || u.Duration > 0) {
			return nil, err
		} else if err := state.ReadFeeds(ctx, u.member, !isContinued); err != nil {
			return nil, err
		}
		// Nobody continues a tag, so readers add the few commits that only tags reach.
		state.Refs = slices.DeleteFunc(state.Refs, func(ref catalog.ChangedRef) bool { return ref.IsTag })
		for index := 0; index < len(state.Refs) && !isContinued; index++ {
			state.Refs[index].BaseOffset = 1
		}
	}
	plan.state, plan.moves = state, newMoveQueue(u.member, state.Refs)
	return plan, nil
}
