package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// audit is the verification of one server.
type audit struct {
	session *mirror.Session
	server  *remote.Server
	// replayed is the state after the records read so far, and tables the refs and packs at that position.
	replayed lengthlog.Summary
	tables   lengthlog.Tables
	// wasRecordShort is set if the record has ended before the position that the load had reached.
	wasRecordShort bool

	objectCount atomic.Int64
	commitCount int64
	problems    []remote.Problem
	// unreached are those of problems on which no ref depends.
	unreached []remote.Problem
	// accepted are the further problems, which no repair reports, as their loss has been accepted.
	accepted []remote.Problem
}

// checkServer checks as much of a server as can be read. It returns the loss or the failure that makes it unusable.
func (a *audit) checkServer(ctx context.Context, loaded mirror.LoadedServer, options Options) error {
	a.server = loaded.Server
	if loaded.Err != nil && !remote.IsLoss(loaded.Err) {
		return loaded.Err
	}
	loss := loaded.Err
	var state remote.ResolvedState
	if loss == nil {
		loss = a.server.CheckPackSizes(ctx)
	}
	if loss == nil && options.IsQuick {
		loss = a.server.CheckPackEnds(ctx)
	} else if loss == nil {
		state, loss = a.server.Resolve(ctx, lengthlog.Selection{AllRefs: true, AllPacks: true})
	}
	err := loss
	if summary := a.server.GetSummary(); !options.IsQuick && summary.Position.Offset > 0 && (loss == nil || remote.IsLoss(loss)) {
		err = a.checkContent(ctx, summary.Position.Offset, options.TemporaryDirectory)
		if loss != nil {
			err = loss
		} else if err == nil || remote.IsLoss(err) {
			err = a.confirmFindings(ctx, summary.Position, cmp.Or(err, a.compareState(summary, state.Tables)))
		}
	}
	if !remote.IsLoss(err) && errors.Is(err, fs.ErrNotExist) && remote.IsLoss(a.server.Refresh(ctx)) {
		return errRecordChanged // its disk was replaced meanwhile
	}
	if err != nil && loaded.Err == nil {
		return fmt.Errorf("%s: %w", a.server.URL, err)
	}
	return err
}

// listReachedProblems returns the problems on which a ref may depend. The others concern no saved commit, and no repair
// needs to restore them.
func (a *audit) listReachedProblems() []remote.Problem {
	isUnreached := map[remote.Problem]bool{}
	for _, problem := range a.unreached {
		isUnreached[problem] = true
	}
	return slices.DeleteFunc(slices.Clone(a.problems), func(problem remote.Problem) bool { return isUnreached[problem] })
}

// compareState returns a *remote.LossError unless the replay has given the same state as the checkpoint
// and the records after it.
func (a *audit) compareState(summary lengthlog.Summary, tables lengthlog.Tables) error {
	if a.replayed.Position.Hash == summary.Position.Hash && remote.AreTablesEqual(a.tables, tables) {
		return nil
	}
	return &remote.LossError{Cause: errors.New("the length record does not give the state that its checkpoint has")}
}

// confirmFindings returns loss. If there is a loss or a problem, it first reads the record again, and returns
// errRecordChanged if that no longer has position: a power loss has then removed provisional entries that were checked.
// So has it if a short record has position again, because the author of a removed entry appends the same bytes.
func (a *audit) confirmFindings(ctx context.Context, position lengthlog.Position, loss error) error {
	if loss == nil && len(a.problems) == 0 {
		return nil
	}
	isUnchanged, err := a.server.RefreshAndFind(ctx, position)
	if err == nil && (!isUnchanged || a.wasRecordShort) {
		return errRecordChanged
	}
	return cmp.Or(err, loss)
}
