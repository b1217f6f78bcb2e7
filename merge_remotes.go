package bkv

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mergecommand"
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

func (m mergeRemotes) ReadRecords(ctx context.Context, remoteName string, branches []string, isOldest mergecommand.IsOldestFunc) ([]mergecommand.ServerRecord, error) {
	r := m.repository
	target, err := r.GetRemote(remoteName)
	if errors.Is(err, ErrInvalid) || remoteName == "" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	seen, err := r.remotes.readSeenState(target)
	if err != nil {
		return nil, err
	}
	records := make([]mergecommand.ServerRecord, len(seen.Servers))
	for index, heads := range seen.Servers {
		records[index] = mergecommand.ServerRecord{URL: target.URLs[index], LastSeenHeads: map[string]Hash{}, HasSeenLoss: seen.HasSeenLoss, ReadErr: errNotContacted}
		for name, head := range heads {
			if branch, isBranch := strings.CutPrefix(name, branchNamespace); isBranch {
				records[index].LastSeenHeads[branch] = head
			}
		}
	}
	if len(records) < seen.ServerCount {
		records = append(records, mergecommand.ServerRecord{URL: "of the pair", ReadErr: failure.Errorf(ErrPartial, "this clone lacks its URL")})
	}
	if isOldest == nil {
		return records, nil
	}
	var reflogs []backend.ServerMoves
	var partialErr error
	names := sliceutil.Map(branches, func(branch string) string { return branchNamespace + branch })
	err = r.remotes.runSession(ctx, remoteName, agent.Foreground, func(ctx context.Context, session backend.Session) (err error) {
		if reflogs, err = session.ListServerMoves(ctx, names, func(head backend.Head, generation int64, hasLoss bool) bool {
			return isOldest(convertMove(backend.OrderedMove{Head: head}), generation, hasLoss)
		}); err == nil {
			partialErr = session.CheckReadComplete()
		}
		return err
	})
	for index := range target.URLs {
		record := &records[index]
		if record.ReadErr = err; err == nil && !reflogs[index].IsUsable {
			record.ReadErr = cmp.Or(partialErr, failure.Errorf(ErrUnreachable, "it is unreachable, or has lost data"))
		}
		if record.ReadErr != nil {
			continue
		}
		reflog := reflogs[index]
		record.LossCount = reflog.LossCount
		for _, move := range reflog.Moves {
			record.Moves = append(record.Moves, convertMove(move))
		}
	}
	return records, ctx.Err()
}

func convertMove(move backend.OrderedMove) mergecommand.Move {
	branch, isBranch := strings.CutPrefix(move.Name, branchNamespace)
	if !isBranch {
		branch = ""
	}
	return mergecommand.Move{Branch: branch, Commit: move.Commit, Order: move.Order, LossCount: move.LossCount}
}

// isRemote implements rev.Resolver.IsRemote.
func (r *Repository) isRemote(name string) bool {
	_, err := r.GetRemote(name)
	return name != "" && !errors.Is(err, ErrInvalid)
}
