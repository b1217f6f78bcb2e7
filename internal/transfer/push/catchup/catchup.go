// Package catchup stands in for package internal/catchup, which is under construction. It copies nothing, so a push sends the commits
// that a server has missed from the clone.
package catchup

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

var (
	ErrNoCopy       = failure.Errorf(failure.ErrCorrupt, "a server lacks a slice")
	ErrSourceFailed = errors.New("cannot copy from the other server")
)

type Copier struct{ target *replica.Member }

func New(_ *replica.Session, _, target *replica.Member) *Copier { return &Copier{target} }

func (*Copier) CatchUp(context.Context, []commitlog.RefID) error { return ErrNoCopy }

func (c *Copier) CopyClosure(ctx context.Context, links []slice.Link) error {
	if unproven, err := SelectUnproven(ctx, c.target, nil, links); err != nil || len(unproven) == 0 {
		return err
	}
	return ErrNoCopy
}

func SelectUnproven(ctx context.Context, m *replica.Member, _ *Absent, links []slice.Link) (unproven []slice.Link, _ error) {
	for _, link := range links {
		if move, err := m.FindMove(ctx, commitlog.RefID{Digest: link.Ref, IsTag: link.IsTag}, link.Sequence); err != nil {
			return nil, err
		} else if move.Slice != link.Address {
			unproven = append(unproven, link)
		}
	}
	return unproven, nil
}

func NewLink(ref commitlog.RefID, move commitlog.Move) slice.Link {
	return slice.Link{Address: move.Slice, Commit: slice.Abbreviate(move.Head), Ref: ref.Digest, IsTag: ref.IsTag, Sequence: move.Sequence}
}

func IsAncestor(ctx context.Context, s *replica.Session, _ *replica.Member, ancestor object.Hash, _ int64, move commitlog.Move) (bool, error) {
	if isStored, err := s.Config.Local.Store.Has(move.Head); !isStored {
		return false, err
	}
	return s.Config.Local.Graph.IsAncestor(ctx, ancestor, move.Head)
}

type Absent struct{}

func ReadAbsent(context.Context, *replica.Member) (*Absent, error) { return nil, nil }

func (*Absent) HasSlice(slice.Address) bool { return false }

func (*Absent) ListEntries() []loss.Entry { return nil }
