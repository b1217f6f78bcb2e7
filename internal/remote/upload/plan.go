package upload

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// closureSlice is a slice that holds the closure of a commit: one in ServerState, or one that a plan writes.
type closureSlice struct {
	remote.KnownRef
	// name is the key in ServerState.Refs, if there is one.
	name string
}

// Plan says which commits each head of a push needs on one server.
type Plan struct {
	steps []*planStep
	// relied are the closure slices from ServerState whose objects the plan leaves out.
	relied []*closureSlice
	// lossCount is the number of accepted losses that the plan has considered.
	lossCount int
}

type planStep struct {
	remote.Head
	commits      []object.Hash
	dependencies []planDependency
	// result holds the closure of Commit once the step is written.
	result *closureSlice
}

type planDependency struct {
	commit       object.Hash
	closureSlice *closureSlice
}

// NewPlan plans the upload of heads from what ServerState says that the server holds. A lazy clone first fetches its
// deferred history, if the new commits do not lead to heads of this server.
func NewPlan(ctx context.Context, server *remote.Server, local remote.Local, heads []remote.Head) (*Plan, error) {
	return buildPlan(ctx, server, local, heads, true)
}

// NewEarlyPlan is NewPlan before the server's refs have been read. It returns nil instead of fetching history.
func NewEarlyPlan(ctx context.Context, server *remote.Server, local remote.Local, heads []remote.Head) (*Plan, error) {
	return buildPlan(ctx, server, local, heads, false)
}

func buildPlan(ctx context.Context, server *remote.Server, local remote.Local, heads []remote.Head, mayFetch bool) (*Plan, error) {
	closureSlices := map[object.Hash]*closureSlice{}
	var known []object.Hash
	addClosureSlice := func(candidate *closureSlice) {
		previous := closureSlices[candidate.Head]
		if previous == nil {
			known = append(known, candidate.Head)
		}
		if previous == nil || candidate.Epoch > previous.Epoch ||
			(candidate.Epoch == previous.Epoch && candidate.IsDurable() && !previous.IsDurable()) {
			closureSlices[candidate.Head] = candidate
		}
	}
	// Among equal closure slices the pushed refs come first, so that their chains continue.
	names, headCommits := make([]string, len(heads)), make([]object.Hash, len(heads))
	for index, head := range heads {
		names[index], headCommits[index] = head.Name, head.Commit
	}
	for _, name := range append(names, slices.Sorted(maps.Keys(server.State.Refs))...) {
		if ref, found := server.State.Refs[name]; found && !ref.IsMissing {
			addClosureSlice(&closureSlice{KnownRef: ref, name: name})
		}
	}
	for _, ref := range server.State.Unreferenced {
		addClosureSlice(&closureSlice{KnownRef: ref})
	}
	if history, mayBeDeferred := local.Reader.(remote.DeferredHistory); mayBeDeferred && mayFetch {
		if err := history.EnsureHistoryUntil(ctx, headCommits, known); err != nil {
			return nil, err
		}
	} else if mayBeDeferred {
		if isLacking, err := history.LacksHistoryUntil(ctx, headCommits, known); isLacking || err != nil {
			return nil, err
		}
	}

	hasObjects := func(ctx context.Context, commit object.Hash) (bool, error) {
		return hasAddedObjects(ctx, local, commit)
	}
	result, isListed := &Plan{lossCount: local.Graph.GetLosses().CountEntries()}, map[*closureSlice]bool{}
	for _, head := range heads {
		commits, boundary, err := local.Graph.ListUnsent(ctx, head.Name, head.Commit, server.State.Refs[head.Name].Head, known, hasObjects)
		if err != nil {
			return nil, err
		}
		step := &planStep{Head: head, commits: commits}
		for _, edge := range boundary {
			source := closureSlices[edge.Known]
			step.dependencies = append(step.dependencies, planDependency{edge.Commit, source})
			if !isListed[source] {
				isListed[source], result.relied = true, append(result.relied, source)
			}
		}
		if len(commits) == 0 {
			step.result = step.dependencies[0].closureSlice
		} else {
			step.result = &closureSlice{KnownRef: remote.KnownRef{Ref: lengthlog.Ref{Head: head.Commit}}, name: head.Name}
			isListed[step.result] = true
			addClosureSlice(step.result)
		}
		result.steps = append(result.steps, step)
	}
	return result, nil
}

// hasAddedObjects reports whether the clone stores every object that commit adds to its parents. It downloads nothing.
func hasAddedObjects(ctx context.Context, local remote.Local, commit object.Hash) (bool, error) {
	err := remote.WalkCommit(ctx, local.Store, commit, func(hash object.Hash, _ object.Kind) error {
		if !local.Has(hash) {
			return object.NewMissingError(hash)
		}
		return nil
	})
	if remote.IsUnavailable(err) {
		return false, nil
	}
	return err == nil, err
}

// getStep returns the step for a ref, or nil.
func (p *Plan) getStep(name string) *planStep {
	if index := slices.IndexFunc(p.steps, func(step *planStep) bool { return step.Name == name }); index >= 0 {
		return p.steps[index]
	}
	return nil
}

// HasCommits reports whether the plan uploads anything.
func (p *Plan) HasCommits() bool {
	return slices.ContainsFunc(p.steps, func(step *planStep) bool { return len(step.commits) > 0 })
}

// IsValidInEpoch reports whether the plan relies only on slices that the server had in epoch.
func (p *Plan) IsValidInEpoch(epoch int64) bool {
	return !slices.ContainsFunc(p.relied, func(relied *closureSlice) bool { return relied.Epoch != epoch })
}

// NeedsTail reports whether the plan relies on a slice that only the tail of the length record can confirm.
func (p *Plan) NeedsTail() bool {
	return slices.ContainsFunc(p.relied, func(relied *closureSlice) bool { return relied.name == "" || !relied.IsDurable() })
}

// NeedsBarrier reports whether the plan relies on an entry after the durable position.
func (p *Plan) NeedsBarrier(durable lengthlog.Position) bool {
	return slices.ContainsFunc(p.relied, func(h *closureSlice) bool { return h.Epoch == durable.Epoch && h.End > durable.Offset })
}

// ConfirmPlan reports whether every slice that p relies on is durably committed (I4, I5). If not, it
// corrects ServerState, so that another plan gets further.
func ConfirmPlan(ctx context.Context, server *remote.Server, local remote.Local, p *Plan) (bool, error) {
	if err := server.UpdateLosses(ctx, local.Graph.GetLosses()); err != nil || local.Graph.GetLosses().CountEntries() != p.lossCount {
		return false, err
	}
	if lost, err := listLostClosureSlices(ctx, server, p); err != nil {
		return false, err
	} else if len(lost) > 0 {
		return false, replaceClosureSlices(ctx, server, local, lost)
	}
	// The durable prefix may be empty, or end in an earlier epoch.
	epoch := server.GetSummary().Position.Epoch
	if p.NeedsBarrier(lengthlog.Position{Epoch: epoch, Offset: server.GetDurableSummary().Position.Offset}) {
		if err := server.AppendBarrier(ctx); err != nil {
			return false, err
		}
	}
	isConfirmed := make([]bool, len(p.relied))
	var ranges []remote.FileRange
	durable, records := server.GetDurableSummary().Position, server.GetRecords()
	for index, relied := range p.relied {
		switch count := server.CountRecordsBefore(relied.End); {
		case relied.Epoch != epoch || relied.End > durable.Offset:
		case relied.IsDurable():
			isConfirmed[index] = true
		case count > 0:
			isConfirmed[index] = records[count-1].Nonce == relied.Token && records[count-1].End == relied.End
		default:
			ranges = append(ranges, remote.FileRange{Path: remote.LengthsPath, Offset: relied.Start, Length: relied.End - relied.Start, Index: index})
		}
	}
	err := server.ReadRanges(ctx, ranges, remote.MaxRangeGap, func(frame remote.FileRange, data []byte) error {
		isConfirmed[frame.Index] = lengthlog.HasNonce(data, p.relied[frame.Index].Token)
		return nil
	})
	if err != nil {
		return false, err
	}

	var unconfirmed []*closureSlice
	for index, relied := range p.relied {
		if !isConfirmed[index] {
			unconfirmed = append(unconfirmed, relied)
		} else if stored, found := server.State.Refs[relied.name]; found && stored.Token == relied.Token {
			stored.Start, stored.End, stored.MayBeRefused = 0, 0, stored.MayBeRefused || stored.End != 0
			server.State.Refs[relied.name] = stored
		}
	}
	if len(unconfirmed) > 0 {
		return false, replaceClosureSlices(ctx, server, local, unconfirmed)
	}
	return true, nil
}

// listLostClosureSlices returns the durable, unreferenced closure slices of p that are no longer committed. If
// the entry of a refused push is corrupted before a checkpoint includes it, no ref shows that loss.
func listLostClosureSlices(ctx context.Context, server *remote.Server, p *Plan) ([]*closureSlice, error) {
	var closureSlices []*closureSlice
	var selection lengthlog.Selection
	for _, relied := range p.relied {
		if relied.name == "" && relied.IsDurable() {
			closureSlices = append(closureSlices, relied)
			selection.Packs = append(selection.Packs, relied.Slice.Pack)
		}
	}
	if len(closureSlices) == 0 {
		return nil, nil
	}
	state, err := server.Resolve(ctx, selection)
	if err != nil {
		return nil, err
	}
	isCommitted := func(h *closureSlice) bool { return state.Packs[h.Slice.Pack].Covers(h.Slice.GetLengths()) }
	return slices.DeleteFunc(closureSlices, isCommitted), nil
}

// replaceClosureSlices replaces unconfirmed closure slices in ServerState by what the server's refs hold now.
func replaceClosureSlices(
	ctx context.Context, server *remote.Server, local remote.Local, closureSlices []*closureSlice,
) error {
	var selection lengthlog.Selection
	for _, stale := range closureSlices {
		if stale.name == "" {
			// No slice of another epoch can be confirmed, and each would cost a further plan.
			server.State.Unreferenced = slices.DeleteFunc(server.State.Unreferenced, func(ref remote.KnownRef) bool {
				return ref.Token == stale.Token || ref.Epoch != server.GetSummary().Position.Epoch
			})
		} else {
			selection.Refs = append(selection.Refs, stale.name)
		}
	}
	if len(selection.Refs) == 0 {
		return nil
	}
	state, err := server.Resolve(ctx, selection)
	if err != nil {
		return err
	}
	for _, name := range selection.Refs {
		previous := server.State.Refs[name]
		current, found := state.Refs[name]
		if current.Head != previous.Head && server.State.MarkTagMissing(name) {
			continue
		}
		if !found {
			delete(server.State.Refs, name)
			continue
		}
		order, err := download.CompareHead(ctx, server, local, current, previous.Head)
		if errors.Is(err, download.ErrLostEntry) {
			return nil // the next plan comes here again
		} else if err != nil {
			return err
		}
		if order == download.ServerHasCommit {
			current.Head = previous.Head // the newer head may be absent here, and could not end a walk
		}
		server.RecordRef(name, current)
	}
	return nil
}
