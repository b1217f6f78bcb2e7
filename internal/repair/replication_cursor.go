package repair

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	replicationCursorPrefix = "replication-"
	// cursorIntervalCount is the number of checkpoint intervals by which a cursor advances before it is
	// stored, unless something was copied.
	cursorIntervalCount = 12
	// Of the older cursors, about one is kept for each power of cursorSpacing in their distance from the newest.
	cursorSpacing = 4
)

// replicationCursor is stored on a server, and says how far the other server's record has been copied.
// If the other record has the prefix Source and this one has the prefix Target, this server holds the
// commits that the other one's refs had at Source.
//
// The cursor only orders the work. Whether a server lacks a head is decided by comparing the refs.
type replicationCursor struct {
	Source lengthlog.Summary
	Target lengthlog.Position
	// Refs are the other server's refs at Source, without their slices.
	Refs map[string]cursorRef
	// IsRestarted is set while the replay that replicateFromStart has begun continues.
	IsRestarted bool `json:",omitempty"`
}

type cursorRef struct {
	Head  object.Hash
	Token lengthlog.ID
}

func newReplicationCursor(source lengthlog.Summary, refs map[string]lengthlog.Ref) *replicationCursor {
	cursor := &replicationCursor{Source: source, Refs: make(map[string]cursorRef, len(refs))}
	for name, ref := range refs {
		cursor.Refs[name] = cursorRef{ref.Head, ref.Token}
	}
	return cursor
}

// applyUpdates applies the updates of record, which has committed its slices, to Refs. It returns their moves, or nil if
// they are refused.
func (c *replicationCursor) applyUpdates(record *lengthlog.Record) (moves []sourceMove) {
	if slices.ContainsFunc(record.Updates, func(update lengthlog.Update) bool { return c.Refs[update.Name].Token != update.Expected }) {
		return nil
	}
	for _, update := range record.Updates {
		moves = append(moves, sourceMove{remote.Head{Name: update.Name, Commit: update.Head}, c.Refs[update.Name].Head})
		c.Refs[update.Name] = cursorRef{update.Head, record.Nonce}
	}
	return moves
}

func getCursorInterval(server *remote.Server) int64 {
	return cursorIntervalCount * server.GetSizes().CheckpointInterval
}

func getCursorName(offset int64) string {
	return fmt.Sprintf("%s%015d", replicationCursorPrefix, offset)
}

// listCursorOffsets returns the Source offsets of server's replication cursors, highest first.
func listCursorOffsets(ctx context.Context, server *remote.Server) (offsets []int64, err error) {
	files, err := server.ListCursors(ctx)
	for _, file := range files {
		offset, _ := strconv.ParseInt(strings.TrimPrefix(file.Name, replicationCursorPrefix), 10, 64)
		if offset > 0 && file.Name == getCursorName(offset) {
			offsets = append(offsets, offset)
		}
	}
	slices.Sort(offsets)
	slices.Reverse(offsets)
	return offsets, err
}

// readReplicationCursor returns the newest of target's cursors whose positions both records still have,
// or nil if there is none.
func readReplicationCursor(ctx context.Context, target *replica) (*replicationCursor, error) {
	offsets, err := listCursorOffsets(ctx, target.server)
	if err != nil {
		return nil, err
	}
	for _, offset := range offsets {
		cursor := &replicationCursor{}
		isValid, err := target.server.ReadCursor(ctx, getCursorName(offset), cursor)
		if isValid {
			isValid, err = target.server.HasPosition(ctx, cursor.Target)
		}
		if isValid {
			isValid, err = target.peer.server.HasPosition(ctx, cursor.Source.Position)
		}
		if err != nil {
			return nil, err
		}
		if isValid && cursor.Refs != nil {
			return cursor, nil
		}
		if err := target.server.DeleteCursor(ctx, getCursorName(offset)); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// writeReplicationCursor stores cursor on target, unless isOptional is set and a recent one exists. It
// keeps exponentially fewer of the older cursors, which serve after a restore of either server.
func writeReplicationCursor(ctx context.Context, target *replica, cursor *replicationCursor, isOptional bool) error {
	offsets, err := listCursorOffsets(ctx, target.server)
	if err != nil {
		return err
	}
	offset := cursor.Source.Position.Offset
	offsets = slices.DeleteFunc(offsets, func(other int64) bool { return other > offset })
	if isOptional && offset-append(offsets, 0)[0] < getCursorInterval(target.server) {
		return nil
	}
	cursor.Target = target.summary.Position
	if err := target.server.WriteCursor(ctx, getCursorName(offset), cursor); err != nil {
		return ignoreFullDisk(err)
	}
	// A cursor is deleted if the next older one that stays is less than cursorSpacing times as far back.
	keptDistance := int64(math.MaxInt64)
	for _, older := range slices.Backward(offsets) {
		if distance := offset - older; distance <= keptDistance/cursorSpacing {
			keptDistance = distance
		} else if err := target.server.DeleteCursor(ctx, getCursorName(older)); err != nil {
			return err
		}
	}
	return nil
}
