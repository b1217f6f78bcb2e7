package bkv

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mergecommand"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// mergeRemotes implements mergecommand.Remotes.
type mergeRemotes struct{ repository *Repository }

func (m mergeRemotes) ListNames() (names []string, defaultName string, err error) {
	remotes, err := m.repository.ListRemotes()
	target, _ := m.repository.GetRemote("") // there need not be a default
	return sliceutil.Map(remotes, func(source Remote) string { return source.Name }), target.Name, err
}

var errNotContacted = errors.New("it was not contacted")

func (m mergeRemotes) ReadRecords(ctx context.Context, remoteName string, isOnline bool) ([]mergecommand.ServerRecord, error) {
	r := m.repository
	target, err := r.GetRemote(remoteName)
	if errors.Is(err, ErrInvalid) || remoteName == "" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	states, err := mirror.ReadStates(r.store, target.Name, target.URLs)
	if err != nil {
		return nil, err
	}
	records := make([]mergecommand.ServerRecord, len(states))
	for index, state := range states {
		records[index] = mergecommand.ServerRecord{URL: target.URLs[index], LastSeenHeads: map[string]Hash{}, HasSeenLoss: state.HasSeenLoss(), ReadErr: errNotContacted}
		for name, ref := range state.Refs {
			if branch, isBranch := strings.CutPrefix(name, branchNamespace); isBranch {
				records[index].LastSeenHeads[branch] = ref.Head
			}
		}
	}
	if len(states) < states[0].Format.Count {
		records = append(records, mergecommand.ServerRecord{URL: "of the pair", ReadErr: failure.Errorf(ErrPartial, "this clone lacks its URL")})
	}
	if !isOnline {
		return records, nil
	}
	session, err := r.openReadOnlySession(remoteName)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	reflogs, err := fetch.ListMovesByServer(ctx, session, fetch.Patterns{branchNamespace + "*", tagNamespace + "*"})
	for _, member := range session.Members {
		record := &records[slices.Index(target.URLs, member.URL)]
		if record.ReadErr = err; err == nil && !slices.Contains(session.ListUsable(), member) {
			record.ReadErr = cmp.Or(session.CheckReadComplete(), failure.Errorf(ErrUnreachable, "it is unreachable, or has lost data"))
		}
		if record.ReadErr != nil {
			continue
		}
		reflog := reflogs[slices.Index(session.Members, member)]
		record.LossCount = reflog.LossCount
		for _, move := range reflog.Moves {
			branch, isBranch := strings.CutPrefix(move.Name, branchNamespace)
			if !isBranch {
				branch = ""
			}
			record.Moves = append(record.Moves, mergecommand.Move{Branch: branch, Commit: move.Commit, Order: move.EntryID, LossCount: move.LossCount})
		}
	}
	return records, ctx.Err()
}
