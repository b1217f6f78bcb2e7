package heal

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// I11: a member that lists a slice as replaced has a move that reaches its substitute. No walk notices a replaced slice, and a catch-up
// omits the move of a salvage once a push to both servers has followed it. So the list names that move, and each member checks for it.

// listUnreachedSubstitutes returns the substitutes in absent, the list of m, that no move of m is known to reach. A stale member may
// have lost such a move.
func listUnreachedSubstitutes(m *replica.Member, absent *catchup.Absent) (links []slice.Link) {
	for _, link := range absent.ListSubstitutes() {
		if !absent.HasSlice(link.Address) && (isStale(m) || !absent.HasFact(catchup.Reached, link.Address)) {
			links = append(links, link)
		}
	}
	return links
}

// reachSubstitutes gives m a move to each substitute that it lacks. Unless isCaughtUp is set, it leaves a ref that is behind to the catch-up.
func (t *task) reachSubstitutes(ctx context.Context, m *replica.Member, isCaughtUp bool) error {
	c, err := t.getCopier(ctx, m)
	if err != nil {
		return err
	}
	for _, link := range listUnreachedSubstitutes(m, c.Absent) {
		ref := commitlog.RefID{Digest: link.Ref, IsTag: link.IsTag}
		move, err := m.FindMove(ctx, ref, link.Sequence)
		if err == nil && move.Slice != link.Address {
			if !isCaughtUp && m.GetCachedRecord(ref).GetMove().Sequence < link.Sequence {
				continue
			}
			if err = t.linkSubstitute(ctx, m, c, ref, link.Address); isCaughtUp {
				t.salvageMoveCount++ // The other member gets that move too.
			}
		}
		if errors.Is(err, catchup.ErrNoCopy) && !isCaughtUp {
			continue
		} else if errors.Is(err, catchup.ErrNoCopy) {
			return t.checkClosureWithoutSubstitute(ctx, m)
		} else if err == nil {
			err = c.Absent.AppendFacts(ctx, m, []catchup.Fact{catchup.NewFact(catchup.Reached, link.Address)}, nil, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// linkSubstitute copies what the slice at address reaches to m, and follows the last move of ref by one that also reaches that slice.
// It returns catchup.ErrNoCopy if that is lost, or if ref has no complete move.
func (t *task) linkSubstitute(ctx context.Context, m *replica.Member, c *catchup.Copier, ref commitlog.RefID, address slice.Address) error {
	links := []slice.Link{{Address: address}}
	if err := c.CopyClosure(ctx, links); err != nil {
		return err
	}
	var move commitlog.Move
	_, _, err := m.MoveRef(ctx, replica.Record{Ref: ref}, func(current replica.Record) (_ *commitlog.Update, err error) {
		switch last := current.GetMove(); {
		case last.Head.IsZero() || c.Absent.HasSlice(last.Slice):
			return nil, catchup.ErrNoCopy
		case last.Slice == move.Slice || last.Slice == address:
			return &commitlog.Update{Name: current.Name, IsRepeat: true, Moves: []commitlog.Move{last}}, nil
		default:
			move, err = t.newLinkingMove(ctx, m, current, links)
			return catchup.NewUpdate(current.Name, last.Sequence, []commitlog.Move{move}), err
		}
	})
	return err
}

// newLinkingMove returns a move that keeps the head of record, and whose slice reaches links and all that the last move reaches.
func (t *task) newLinkingMove(ctx context.Context, m *replica.Member, record replica.Record, links []slice.Link) (commitlog.Move, error) {
	last := record.GetMove()
	address, err := t.writeSlice(ctx, m, append([]slice.Link{catchup.NewLink(record.Ref, last)}, links...), nil)
	move := t.newHealingMove(record, last.Head, last.Generation, address)
	if last.Kind == commitlog.MoveRemoval {
		move.Kind = last.Kind
	}
	return move, err
}

// checkClosureWithoutSubstitute runs a salvage of m, which shows whether its heads need the objects of a substitute that is lost.
func (t *task) checkClosureWithoutSubstitute(ctx context.Context, m *replica.Member) (err error) {
	if t.duration == 0 {
		_, err = t.runSalvage(ctx, m, nil, nil)
	} else {
		t.addProblem(m, m.Files.GetPath(replica.AbsentPath), object.Hash{}, "the substitute of a replaced slice may be lost; run `bkv repair`")
	}
	return err
}
