package indexer

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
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
	// recordBytesPerSlice, times the slice limit, is about what one segment reads of all records. minRecordBytes is that of one.
	recordBytesPerSlice = 1 << 10
	minRecordBytes      = 4 << 10
	// maxEntrySize exceeds the append of any entry.
	maxEntrySize = 32 << 10
)

func (u *update) readAncestryFile(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return download.ReadAncestryFile(ctx, u.member, name, offset, length)
}

func (u *update) needsAncestry() bool {
	losses, _ := u.session.Config.Local.Graph.GetLosses().ListEntries() // No descendant of a lost commit can be indexed.
	return len(u.session.GetSnapshot().Members) == 2 && u.index.GetStats().EntryCount >= cmp.Or(u.session.GetSizes().AncestryObjectCount, minAncestryEntryCount) && !slices.ContainsFunc(losses, loss.Entry.IsGap)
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
	overlay := objectcache.NewOverlay(nil)
	defer overlay.Close()
	d := download.NewDownloader(u.session, overlay, download.Options{Members: u.members, IsQuiet: true, ReducesCache: true})
	index := ancestry.Open(manifest, u.readAncestryFile, d)
	if u.Verifies && !u.hasVerifiedAncestry {
		if err := index.Verify(ctx); err != nil {
			return nil, false, err
		}
		u.hasVerifiedAncestry = true
	}
	builder, err := ancestry.NewBuilder(ctx, index)
	if err != nil {
		return nil, false, err
	}
	state, isContinued := catalog.DecodeBatch(builder.Progress, 0)
	if len(state.Refs) == 0 { // New notes wait for the end of a backlog.
		if lag, err := state.MeasureLag(ctx, u.member); err != nil || isContinued && lag < cmp.Or(u.session.GetSizes().AncestryLagCount, minAncestryLag)*commitlog.NoteSize {
			return nil, false, err
		} else if err := state.ReadFeeds(ctx, u.member, !isContinued); err != nil {
			return nil, false, err
		}
		// Nobody continues a tag, so readers add the few commits that only tags reach.
		state.Refs = slices.DeleteFunc(state.Refs, func(ref catalog.ChangedRef) bool { return ref.IsTag })
		for index := 0; index < len(state.Refs) && !isContinued; index++ {
			state.Refs[index].BaseOffset = 1
		}
	}
	heads, err := u.takeOldestMoves(ctx, &state.Progress)
	if err == nil {
		err = d.FetchSliceCommits(ctx, heads)
	}
	commits := sliceutil.Map(heads, func(head download.Target) object.Hash { return head.Head })
	if err == nil {
		err = builder.Add(ctx, commits)
	}
	if err != nil {
		return nil, false, err
	}
	builder.Progress = state.Encode()
	u.raiseSliceLimit()
	name, file, next, err := builder.Finish(ctx)
	if err == nil {
		err = builder.Confirm(ctx, manifest, next, commits)
	}
	if err == nil {
		err = u.writeAncestryFile(ctx, name, file)
	}
	return next, len(state.Refs) > 0, err
}

// recordedMove is the last move of the entry that ends at end.
type recordedMove struct {
	commitlog.Move
	end int64
}

// takeOldestMoves removes moves from progress.Refs, and returns them. They precede the remaining ones in the order of all refs, so the
// parents of their commits are usually indexed already. Of a ref whose new entries are unknown, it takes only the last.
func (u *update) takeOldestMoves(ctx context.Context, progress *catalog.Progress) (heads []download.Target, _ error) {
	refs := progress.Refs
	lists, isCut := make([][]recordedMove, len(refs)), make([]bool, len(refs))
	size := int64(max(u.sliceLimit*recordBytesPerSlice/max(len(refs), 1), minRecordBytes))
	err := replica.RunParallel(ctx, sliceutil.ListIndexes(refs), func(ctx context.Context, index int) (err error) {
		if refs[index].BaseOffset == 0 {
			moves, err := catalog.ReadMoves(ctx, u.member, refs[index:index+1])
			lists[index] = sliceutil.Map(moves, func(move catalog.Move) recordedMove { return recordedMove{Move: move.Move} })
			return err
		}
		if lists[index], isCut[index], err = u.readMovesFrom(ctx, refs[index], size); isCut[index] && len(lists[index]) == 0 {
			lists[index], isCut[index], err = u.readMovesFrom(ctx, refs[index], 2*maxEntrySize)
		}
		return err
	})
	var maxOrder int64 = math.MaxInt64
	getMaxOrder := func(moves []recordedMove) int64 {
		return slices.Max(sliceutil.Map(moves, func(move recordedMove) int64 { return move.Order }))
	}
	for index, moves := range lists {
		if isCut[index] && len(moves) > 0 {
			maxOrder = min(maxOrder, getMaxOrder(moves))
		}
	}
	progress.Refs = nil
	for index, moves := range lists {
		if len(moves) == 0 {
			refs[index].BaseOffset += maxEntrySize
		}
		for ; len(moves) > 0 && moves[0].Order <= maxOrder; moves = moves[1:] {
			if refs[index].BaseOffset = moves[0].end; moves[0].Kind != commitlog.MoveRemoval {
				heads = append(heads, download.NewTarget(refs[index].RefID, moves[0].Move))
			}
		}
		if isCut[index] || len(moves) > 0 {
			progress.Refs = append(progress.Refs, refs[index])
		}
	}
	return heads, err
}

// readMovesFrom returns the moves in about size bytes from ref.BaseOffset, and whether the record may be longer.
func (u *update) readMovesFrom(ctx context.Context, ref catalog.ChangedRef, size int64) (moves []recordedMove, isCut bool, _ error) {
	extent, err := u.member.Files.ReadExtent(ctx, u.member.Files.GetRecordPath(ref.RefID), max(ref.BaseOffset-commitlog.LookbehindSize, 0), size)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	for _, entry := range extent.Decode().Accepted {
		if update, err := commitlog.DecodeUpdate(entry.Payload); err == nil && entry.Start >= ref.BaseOffset {
			moves = append(moves, recordedMove{update.GetLastMove(), entry.Start + 1})
		}
	}
	return moves, int64(len(extent.Data)) == size, err
}
