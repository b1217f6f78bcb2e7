package mirror

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// Problem is damage on one server.
type Problem struct {
	URL string
	remote.Problem
}

// auditedMember is a server whose whole length record has been read.
type auditedMember struct {
	*remote.Audit
	member *member
	// peer is nil if there is no other server, or if it could not be read.
	peer *auditedMember
}

// startAudits begins an operation: it reads every server, trusted or not, and checks the two against
// each other. A server that cannot be read becomes unusable.
func (s *Session) startAudits(ctx context.Context) ([]*auditedMember, error) {
	s.clearErrors()
	audits := make([]*auditedMember, len(s.members))
	s.runAll(ctx, func(ctx context.Context, m *member) error {
		audit, err := m.StartAudit(ctx)
		if err == nil {
			audits[slices.Index(s.members, m)] = &auditedMember{Audit: audit, member: m}
		}
		return err
	})
	if audits = slices.DeleteFunc(audits, func(a *auditedMember) bool { return a == nil }); len(audits) == 0 {
		return nil, s.getFailure(ctx)
	}
	isNew := func(a *auditedMember) bool { return a.GetFormat().IsZero() && a.Memory.Format.IsZero() }
	if !slices.ContainsFunc(audits, func(a *auditedMember) bool { return !isNew(a) || !remote.IsUninitialized(a.Loss) }) {
		return nil, s.failWithLosses(ctx, audits)
	}
	if len(audits) == 1 {
		return audits, nil
	}
	first, second := audits[0], audits[1]
	first.peer, second.peer = second, first
	if !first.GetFormat().IsZero() && !second.GetFormat().IsZero() {
		if err := checkPair(first.member, second.member); err != nil {
			return nil, err
		}
	}
	for _, a := range audits {
		if err := a.CheckPeer(ctx, a.peer.GetSummary()); err != nil {
			a.member.setError(err)
			return nil, a.member.getError()
		}
	}
	return audits, nil
}

// failWithLosses returns the error of an operation that the losses of audits, and the failures of
// other servers, prevent.
func (s *Session) failWithLosses(ctx context.Context, audits []*auditedMember) error {
	for _, a := range audits {
		if a.Loss != nil {
			a.member.setError(a.Loss)
		}
	}
	return s.getFailure(ctx)
}

func (a *auditedMember) listHeads() (heads []object.Hash) {
	for _, ref := range a.ListRefs() {
		heads = append(heads, ref.Commit)
	}
	return heads
}

// listProblems returns the damage in the slices, and then the gaps in the closures that it does not name.
func (a *auditedMember) listProblems(gaps []remote.Problem) (problems []Problem) {
	isNamed := map[object.Hash]bool{}
	for _, problem := range append(a.ListProblems(), gaps...) {
		if problem.Object.IsZero() || !isNamed[problem.Object] {
			isNamed[problem.Object], problems = true, append(problems, Problem{a.URL, problem})
		}
	}
	return problems
}
