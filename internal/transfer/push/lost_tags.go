package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

// refuseLostTags follows round trip 1. A saved tag keeps its name while every server has lost its record, so a new tag of that name
// at another commit has diverged. It sends no request unless the snapshot shows such a loss.
func (a *attempt) refuseLostTags(ctx context.Context) error {
	isNewTag := func(r *ref) bool {
		return backend.IsTag(r.Name) && slices.ContainsFunc(a.servers, func(s *server) bool { return s.refs[r.index].relation == isBehind })
	}
	if !a.session.MayHaveLostMarks() || !slices.ContainsFunc(a.refs, isNewTag) {
		return nil
	}
	var lost []commitlog.Mark
	err := a.session.RunFirst(ctx, func(ctx context.Context, m *replica.Member) (err error) {
		lost, err = m.Files.ReadLostMarks(ctx)
		return err
	})
	for _, r := range a.refs {
		id := commitlog.GetRefID(r.Name)
		if isNewTag(r) && slices.ContainsFunc(lost, func(mark commitlog.Mark) bool { return mark.Ref == id && mark.Head != r.Commit }) {
			for _, s := range a.servers {
				s.refs[r.index].relation = hasDiverged
			}
		}
	}
	return err
}
