package remote

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// Head is a ref with the commit that it should point at.
type Head struct {
	// Name includes lengthlog.BranchPrefix or lengthlog.TagPrefix.
	Name   string
	Commit object.Hash
}

// holder is a slice that holds the closure of a commit: one in Memory, or one that a plan writes.
type holder struct {
	KnownRef
	// name is the key in Memory.Refs, if there is one.
	name string
}

// plan says which commits each head of a push needs on one server.
type plan struct {
	steps []*planStep
	// relied are the holders from Memory whose objects the plan leaves out.
	relied []*holder
}

type planStep struct {
	Head
	commits      []object.Hash
	dependencies []planDependency
	// result holds the closure of Commit once the step is written.
	result *holder
}

type planDependency struct {
	commit object.Hash
	holder *holder
}

// newPlan plans the upload of heads from what Memory says that the server holds.
func (s *Server) newPlan(ctx context.Context, local Local, heads []Head) (*plan, error) {
	holders := map[object.Hash]*holder{}
	var known []object.Hash
	addHolder := func(candidate *holder) {
		previous := holders[candidate.Head]
		if previous == nil {
			known = append(known, candidate.Head)
		}
		if previous == nil || candidate.Epoch > previous.Epoch ||
			(candidate.Epoch == previous.Epoch && candidate.IsDurable() && !previous.IsDurable()) {
			holders[candidate.Head] = candidate
		}
	}
	// Among equal holders the pushed refs come first, so that their chains continue.
	names := make([]string, len(heads))
	for index, head := range heads {
		names[index] = head.Name
	}
	for _, name := range append(names, slices.Sorted(maps.Keys(s.Memory.Refs))...) {
		if ref, found := s.Memory.Refs[name]; found {
			addHolder(&holder{KnownRef: ref, name: name})
		}
	}
	for _, ref := range s.Memory.Unreferenced {
		addHolder(&holder{KnownRef: ref})
	}

	result, isListed := &plan{}, map[*holder]bool{}
	for _, head := range heads {
		commits, boundary, err := local.Graph.ListNew(ctx, []object.Hash{head.Commit}, known)
		if err != nil {
			return nil, err
		}
		step := &planStep{Head: head, commits: commits}
		for _, edge := range boundary {
			source := holders[edge.Known]
			step.dependencies = append(step.dependencies, planDependency{edge.Commit, source})
			if !isListed[source] {
				isListed[source], result.relied = true, append(result.relied, source)
			}
		}
		if len(commits) == 0 {
			step.result = step.dependencies[0].holder
		} else {
			step.result = &holder{KnownRef: KnownRef{Ref: lengthlog.Ref{Head: head.Commit}}, name: head.Name}
			isListed[step.result] = true
			addHolder(step.result)
		}
		result.steps = append(result.steps, step)
	}
	return result, nil
}

// getStep returns the step for a ref, or nil.
func (p *plan) getStep(name string) *planStep {
	if index := slices.IndexFunc(p.steps, func(step *planStep) bool { return step.Name == name }); index >= 0 {
		return p.steps[index]
	}
	return nil
}

// needsBarrier reports whether the plan relies on an entry after the durable position.
func (p *plan) needsBarrier(durable lengthlog.Position) bool {
	return slices.ContainsFunc(p.relied, func(h *holder) bool { return h.Epoch == durable.Epoch && h.End > durable.Offset })
}

// confirmPlan reports whether every slice that p relies on is durably committed (I4, I5). If not, it
// corrects Memory, so that another plan gets further.
func (s *Server) confirmPlan(ctx context.Context, local Local, p *plan) (bool, error) {
	if lost, err := s.listLostHolders(ctx, p); err != nil {
		return false, err
	} else if len(lost) > 0 {
		return false, s.replaceHolders(ctx, local, lost)
	}
	// The durable prefix may be empty, or end in an earlier epoch.
	epoch := s.GetSummary().Position.Epoch
	if p.needsBarrier(lengthlog.Position{Epoch: epoch, Offset: s.view.getDurableSummary().Position.Offset}) {
		if err := s.appendBarrier(ctx); err != nil {
			return false, err
		}
	}
	isConfirmed := make([]bool, len(p.relied))
	var ranges []fileRange
	durable, records := s.view.getDurableSummary().Position, s.view.replay.Records
	for index, relied := range p.relied {
		switch count := s.view.replay.CountRecordsBefore(relied.End); {
		case relied.Epoch != epoch || relied.End > durable.Offset:
		case relied.IsDurable():
			isConfirmed[index] = true
		case count > 0:
			isConfirmed[index] = records[count-1].Nonce == relied.Token && records[count-1].End == relied.End
		default:
			ranges = append(ranges, fileRange{path: lengthsPath, offset: relied.Start, length: relied.End - relied.Start, index: index})
		}
	}
	err := s.readRanges(ctx, ranges, maxBucketGap, func(frame fileRange, data []byte) error {
		isConfirmed[frame.index] = lengthlog.HasNonce(data, p.relied[frame.index].Token)
		return nil
	})
	if err != nil {
		return false, err
	}

	var unconfirmed []*holder
	for index, relied := range p.relied {
		if !isConfirmed[index] {
			unconfirmed = append(unconfirmed, relied)
		} else if stored, found := s.Memory.Refs[relied.name]; found && stored.Token == relied.Token {
			stored.Start, stored.End, stored.MayBeRefused = 0, 0, stored.MayBeRefused || stored.End != 0
			s.Memory.Refs[relied.name] = stored
		}
	}
	return len(unconfirmed) == 0, s.replaceHolders(ctx, local, unconfirmed)
}

// listLostHolders returns the durable, unreferenced holders of p whose slices are no longer committed. If
// the entry of a refused push is corrupted before a checkpoint includes it, no ref shows that loss.
func (s *Server) listLostHolders(ctx context.Context, p *plan) ([]*holder, error) {
	var holders []*holder
	var selection lengthlog.Selection
	for _, relied := range p.relied {
		if relied.name == "" && relied.IsDurable() {
			holders = append(holders, relied)
			selection.Packs = append(selection.Packs, relied.Slice.Pack)
		}
	}
	if len(holders) == 0 {
		return nil, nil
	}
	state, err := s.Resolve(ctx, selection)
	if err != nil {
		return nil, err
	}
	isCommitted := func(h *holder) bool { return state.Packs[h.Slice.Pack].Covers(h.Slice.GetLengths()) }
	return slices.DeleteFunc(holders, isCommitted), nil
}

// replaceHolders replaces unconfirmed holders in Memory by what the server's refs hold now.
func (s *Server) replaceHolders(ctx context.Context, local Local, holders []*holder) error {
	var selection lengthlog.Selection
	for _, stale := range holders {
		if stale.name == "" {
			s.Memory.Unreferenced = slices.DeleteFunc(s.Memory.Unreferenced, func(ref KnownRef) bool { return ref.Token == stale.Token })
		} else {
			selection.Refs = append(selection.Refs, stale.name)
		}
	}
	if len(selection.Refs) == 0 {
		return nil
	}
	state, err := s.Resolve(ctx, selection)
	if err != nil {
		return err
	}
	for _, name := range selection.Refs {
		previous := s.Memory.Refs[name]
		current, found := state.Refs[name]
		if !found {
			delete(s.Memory.Refs, name)
			continue
		}
		order, err := s.compareHead(ctx, local, current, previous.Head)
		if errors.Is(err, errVanishedEntry) {
			return nil // the next plan comes here again
		} else if err != nil {
			return err
		}
		if order == serverHasCommit {
			current.Head = previous.Head // the newer head may be absent here, and could not end a walk
		}
		s.RememberRef(name, current)
	}
	return nil
}
