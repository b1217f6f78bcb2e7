package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// latestCheckpointPath holds a copy of the root of the latest checkpoint file.
	latestCheckpointPath = BucketsDirectory + "/checkpoint"
	checkpointPrefix     = "checkpoint-"
	// Sessions in progress read superseded checkpoints. The newest minKeptCount stay, and up to maxKeptCount if they
	// were written within keptDuration of the newest.
	minKeptCount = 8
	maxKeptCount = 48
	keptDuration = 10 * time.Second
	// maxRejectedCount is the number of unusable checkpoints after which a session replays from offset 0.
	maxRejectedCount = 4
	// A view moves to a newer checkpoint only after minAdvanceAge, and by minAdvanceIntervalCount intervals.
	minAdvanceAge           = time.Second
	minAdvanceIntervalCount = 8
	// With pipelining that costs a round trip, as it separates the read-back from the append. So the age must also exceed
	// what minAdvanceRoundTripCount round trips and an upload at minAdvanceRate explain, up to maxAdvanceAge.
	minAdvanceRoundTripCount = 10
	minAdvanceRate           = 256 << 10 // bytes per second
	maxAdvanceAge            = 4 * time.Second
)

var errUnusableCheckpoint = errors.New("unusable checkpoint")

// getCheckpointName returns a file name that, within an epoch, sorts by position.
func getCheckpointName(position lengthlog.Position) string {
	return fmt.Sprintf("%s%06d-%015d-%x", checkpointPrefix, position.Epoch, position.Offset, position.Hash)
}

// parseCheckpointEpoch returns the epoch in a result of getCheckpointName, or 0 for any other name.
func parseCheckpointEpoch(name string) (epoch int64) {
	_, _ = fmt.Sscanf(name, checkpointPrefix+"%17d-", &epoch)
	return epoch
}

func (s *Server) isOfEarlierEpoch(checkpointName string) bool {
	return parseCheckpointEpoch(checkpointName) < s.GetSummary().Position.Epoch
}

// checkpointBase is a checkpoint with the buckets loaded so far. Without a Checkpoint, tables is the
// complete result of a replay. The zero value is the empty state at offset 0.
type checkpointBase struct {
	*lengthlog.Checkpoint
	tables lengthlog.Tables
	loaded map[int]bool
	// rejected names the checkpoints that this session could not use.
	rejected []string
}

func newCheckpointBase(checkpoint *lengthlog.Checkpoint) checkpointBase {
	return checkpointBase{Checkpoint: checkpoint, tables: lengthlog.NewTables(), loaded: map[int]bool{}}
}

func (b *checkpointBase) getSummary() lengthlog.Summary {
	if b.Checkpoint == nil {
		return lengthlog.Summary{}
	}
	return b.Summary
}

func (b *checkpointBase) cloneTables() lengthlog.Tables {
	if b.tables.Refs == nil {
		return lengthlog.NewTables()
	}
	return lengthlog.Tables{Refs: maps.Clone(b.tables.Refs), Packs: maps.Clone(b.tables.Packs)}
}

func (s *Server) readLatestCheckpoint(ctx context.Context) (checkpointBase, error) {
	return s.readCheckpoint(ctx, latestCheckpointPath)
}

// readCheckpoint returns the zero value for a file that is missing or corrupt (I7).
func (s *Server) readCheckpoint(ctx context.Context, path string) (checkpointBase, error) {
	data, err := s.Client.ReadReplaceable(ctx, path, 0, lengthlog.MaxRootSize)
	if err != nil {
		return checkpointBase{}, IgnoreAbsence(err)
	}
	if checkpoint, err := lengthlog.DecodeCheckpoint(data); err == nil {
		return newCheckpointBase(checkpoint), nil
	}
	return checkpointBase{}, nil
}

func compareCheckpointNames(first, second string) int {
	return cmp.Or(cmp.Compare(parseCheckpointEpoch(first), parseCheckpointEpoch(second)), cmp.Compare(first, second))
}

// listCheckpointFiles returns the checkpoint files, newest first.
func (s *Server) listCheckpointFiles(ctx context.Context) ([]transport.FileInfo, error) {
	files, err := s.Client.List(ctx, BucketsDirectory)
	files = slices.DeleteFunc(files, func(file transport.FileInfo) bool {
		return !strings.HasPrefix(file.Name, checkpointPrefix) || strings.ContainsAny(file.Name, `/\`)
	})
	slices.SortFunc(files, func(first, second transport.FileInfo) int { return compareCheckpointNames(second.Name, first.Name) })
	return files, IgnoreAbsence(err)
}

// listCheckpoints returns the names of listCheckpointFiles.
func (s *Server) listCheckpoints(ctx context.Context) (names []string, _ error) {
	files, err := s.listCheckpointFiles(ctx)
	for _, file := range files {
		names = append(names, file.Name)
	}
	return names, err
}

// readLongTail follows a read that has ended with errLongTail. It continues that read, unless a checkpoint is beyond it.
func (s *Server) readLongTail(ctx context.Context) error {
	if s.view.base.Checkpoint != nil {
		names, err := s.listCheckpoints(ctx)
		if err != nil {
			return err
		}
		if len(names) > 0 && compareCheckpointNames(names[0], getCheckpointName(s.GetSummary().Position)) < 0 {
			return s.readRecords(ctx, &s.view.replay, keepEntries)
		}
	}
	return s.replaceCheckpoint(ctx, false)
}

// replaceCheckpoint moves the view to the newest usable checkpoint file, or to offset 0, and reads
// the records after it. With isRejected, the current checkpoint is not usable.
func (s *Server) replaceCheckpoint(ctx context.Context, isRejected bool) error {
	rejected, durable := s.view.base.rejected, s.view.getDurableSummary().Position
	if isRejected {
		rejected = append(rejected, getCheckpointName(s.view.replay.Base.Position))
	}
	names, err := s.listCheckpoints(ctx)
	if err != nil {
		return err
	}
	var base checkpointBase
	for _, name := range names {
		if base.Checkpoint != nil || len(rejected) >= maxRejectedCount {
			break
		}
		if slices.Contains(rejected, name) {
			continue
		}
		if base, err = s.readCheckpoint(ctx, BucketsDirectory+"/"+name); err != nil {
			return err
		}
		if base.Checkpoint == nil || base.Server != s.view.format.Server {
			base, rejected = checkpointBase{}, append(rejected, name)
		}
	}
	base.rejected = rejected
	s.view = view{format: s.view.format, base: base, replay: lengthlog.Replay{Base: base.getSummary()}}
	if base.Checkpoint == nil {
		return s.replayRecord(ctx, durable)
	}
	if err := s.readRecords(ctx, &s.view.replay, keepEntries); err != nil {
		return err
	}
	if s.restoreDurable(durable) != nil {
		// A checkpoint from before a repair may include entries that the record has lost.
		return s.replayRecord(ctx, durable)
	}
	return nil
}

// mayAdvanceCheckpoint reports whether the view is old enough for startCheckpointAdvance.
func (s *Server) mayAdvanceCheckpoint() bool {
	minAge := minAdvanceAge
	if s.Client.CanPipeline() {
		uploadTime := time.Duration(s.dataBytes.Load()/minAdvanceRate) * time.Second
		minAge = min(max(minAge, minAdvanceRoundTripCount*s.Client.GetTiming().GetRoundTripTime())+uploadTime, maxAdvanceAge)
	}
	return !s.view.loadedAt.IsZero() && time.Since(s.view.loadedAt) >= minAge
}

// startCheckpointAdvance looks, concurrently with the caller's append, for a checkpoint far beyond that of an old
// view. apply moves the view to it, so that the read-back of a slow push under contention skips what the
// others have appended meanwhile. The caller must not use the view before apply or stop.
func (s *Server) startCheckpointAdvance(ctx context.Context, selection lengthlog.Selection) (apply, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	durable, epoch := s.view.getDurableSummary().Position, s.getEpoch()
	minOffset := durable.Offset + minAdvanceIntervalCount*s.environment.Sizes.CheckpointInterval
	var next checkpointBase
	var search sync.WaitGroup
	search.Go(func() {
		// Errors are ignored. The view then stays unchanged, and the read-back reports a persistent error.
		latest, _ := s.readLatestCheckpoint(ctx)
		summary := latest.getSummary()
		if summary.Position.Offset < minOffset || summary.Position.Epoch != epoch || latest.Server != s.view.format.Server {
			return
		}
		if durable.Offset > 0 {
			if hasAnchor, _ := s.readAnchor(ctx, durable); !hasAnchor {
				return
			}
		}
		if s.loadBuckets(ctx, &latest, selection) == nil {
			next = latest
		}
	})
	apply = sync.OnceFunc(func() {
		if search.Wait(); next.Checkpoint != nil {
			s.view = view{
				format: s.view.format, base: next, replay: lengthlog.Replay{Base: next.Summary},
				loadedAt: time.Now(), pending: s.view.pending,
			}
		}
	})
	return apply, func() { cancel(); search.Wait() }
}

// loadBuckets adds the buckets for selection to base, from ServerState's cache where a digest matches.
func (s *Server) loadBuckets(ctx context.Context, base *checkpointBase, selection lengthlog.Selection) error {
	if base.Checkpoint == nil {
		return nil
	}
	path := BucketsDirectory + "/" + getCheckpointName(base.Summary.Position)
	indexes := slices.DeleteFunc(base.SelectBuckets(selection), func(index int) bool { return base.loaded[index] })
	contents := make([][]byte, len(indexes))
	var ranges []FileRange
	for position, index := range indexes {
		bucket := base.Buckets[index]
		if contents[position] = s.State.Buckets[bucket.Digest]; contents[position] == nil && bucket.Length > 0 {
			ranges = append(ranges, FileRange{Path: path, Offset: bucket.Offset, Length: bucket.Length, Index: position})
		}
	}
	err := s.ReadRanges(ctx, ranges, MaxRangeGap, func(part FileRange, data []byte) error {
		contents[part.Index] = data
		return nil
	})
	if err != nil {
		return err
	}
	for position, index := range indexes {
		if err := base.LoadBucket(index, contents[position], base.tables); err != nil {
			return fmt.Errorf("%w: %w", errUnusableCheckpoint, err)
		}
		base.loaded[index] = true
	}
	if selection.AllRefs {
		s.cacheBuckets(base, indexes, contents)
	}
	return nil
}

// cacheBuckets keeps the ref buckets of base, so that the next session reads only those that differ.
func (s *Server) cacheBuckets(base *checkpointBase, indexes []int, contents [][]byte) {
	cache := map[lengthlog.ID][]byte{}
	for _, index := range base.SelectBuckets(lengthlog.Selection{AllRefs: true}) {
		digest := base.Buckets[index].Digest
		if position, found := slices.BinarySearch(indexes, index); found {
			cache[digest] = contents[position]
		} else if content, found := s.State.Buckets[digest]; found {
			cache[digest] = content
		}
	}
	s.State.Buckets = cache
}

// writeCheckpoint writes a checkpoint at the end of the durable prefix, and deletes superseded ones.
func (s *Server) writeCheckpoint(ctx context.Context) error {
	state, err := s.ResolveDurablePrefix(ctx, lengthlog.Selection{AllRefs: true, AllPacks: true})
	if err != nil {
		return err
	}
	summary := s.view.getDurableSummary()
	if summary.Position.Offset == 0 {
		return nil // the view was read again after another client had started an epoch
	}
	if summary.DamageOffset != 0 {
		return failure.Errorf(failure.ErrCorrupt, "%q has no intact durable prefix to checkpoint", LengthsPath)
	}
	file, rootLength := lengthlog.EncodeCheckpoint(s.view.format.Server, summary, state.Tables)
	name := getCheckpointName(summary.Position)
	if err := s.makeDirectory(ctx, BucketsDirectory); err != nil {
		return err
	}
	if err := s.Client.Replace(ctx, BucketsDirectory+"/"+name, file); err != nil {
		return err
	}
	// Another client's newer checkpoint keeps the pointer. This is only an optimization: a late
	// replace can still move the pointer back.
	latest, err := s.readLatestCheckpoint(ctx)
	if err != nil {
		return err
	}
	if latest.getSummary().Position.Compare(summary.Position) < 0 || latest.Server != s.view.format.Server {
		if err := s.Client.Replace(ctx, latestCheckpointPath, file[:rootLength]); err != nil {
			return err
		}
	}
	return s.deleteSupersededCheckpoints(ctx)
}

func (s *Server) deleteSupersededCheckpoints(ctx context.Context) error {
	files, err := s.listCheckpointFiles(ctx)
	if err != nil {
		return err
	}
	if s.IsStale() { // the checkpoints of earlier epochs may have heads that the record has lost
		files = slices.DeleteFunc(files, func(file transport.FileInfo) bool { return s.isOfEarlierEpoch(file.Name) })
	}
	var paths []string
	for index, file := range files {
		isRecent := files[0].ModTime.Sub(file.ModTime).Abs() < keptDuration
		if index >= maxKeptCount || (index >= minKeptCount && !isRecent) {
			paths = append(paths, BucketsDirectory+"/"+file.Name)
		}
	}
	return ForEach(ctx, paths, s.Client.Delete)
}

// AdvanceCheckpoint writes a checkpoint and moves the view to it, if the view's durable prefix has at
// least minLength bytes after its checkpoint.
func (s *Server) AdvanceCheckpoint(ctx context.Context, minLength int64) error {
	if s.GetDurableSummary().Position.Offset-s.view.replay.Base.Position.Offset < minLength {
		return nil
	}
	if err := s.writeCheckpoint(ctx); err != nil {
		return err
	}
	return s.checkRecords(ctx, s.replaceCheckpoint(ctx, false))
}

// RenewCheckpoint is WriteCheckpoint, and also records the checkpoint's position on the other server.
func (s *Server) RenewCheckpoint(ctx context.Context) error {
	// Each client checks the other server's latest peer position, which costs a round trip if that precedes the
	// checkpoint.
	var peerWrite sync.WaitGroup
	defer peerWrite.Wait()
	if position := s.GetDurableSummary().Position; s.RecordOnPeer != nil {
		peerWrite.Go(func() { _ = s.RecordOnPeer(ctx, position) })
	}
	if err := s.writeCheckpoint(ctx); err != nil || s.GetTailLength() <= ReadWindow {
		return err
	}
	// The entries of a long tail take much memory, and the new checkpoint makes them unnecessary.
	return s.checkRecords(ctx, s.replaceCheckpoint(ctx, false))
}
