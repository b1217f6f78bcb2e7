package heal

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// mergeDiverged returns the move that follows own, the unsaved head of the stale member m, which has diverged from other, the head of the
// member in service. That is their merge under the stored rules, as a sync makes it, or else the move of other.
func (t *task) mergeDiverged(ctx context.Context, m *replica.Member, c *catchup.Copier, own, other replica.Record) (commitlog.Move, error) {
	ownMove, otherMove := own.GetMove(), other.GetMove()
	if own.Ref.IsTag || c.Absent.HasSlice(ownMove.Slice) || otherMove.Kind == commitlog.MoveRemoval {
		return otherMove, nil
	}
	cache := objectcache.NewOverlay(t.session.Config.Local.Store)
	defer cache.Close()
	d := download.NewDownloader(t.session, cache, download.Options{Members: t.listMembers(), Heads: listTargets([]replica.Record{own, other}), IsQuiet: true})
	history, result := d.NewGraph(), merge.Result{}
	isDiscarded, err := addsDiscardedCommit(ctx, history, c.Absent.ListEntries(), ownMove.Head, otherMove.Head)
	if errors.Is(err, failure.ErrCorrupt) { // The history of a discarded head is lost, so the slices decide.
		isDiscarded, err = t.reachesListedSlice(ctx, m, c, catchup.NewLink(own.Ref, ownMove))
	}
	if err == nil && !isDiscarded {
		result, err = merge.Merge(ctx, treeEditor{d, cache}, history, otherMove.Head, []merge.Head{{Commit: ownMove.Head}}, merge.Options{IsLazy: true})
	}
	if err == nil && !isDiscarded && result.Status == merge.StatusFastForward {
		return ownMove, nil // Another healer has merged the heads since they were compared.
	} else if err == nil && (isDiscarded || result.Status != merge.StatusMerged) {
		return otherMove, nil
	}
	var records []slice.Record
	addRecord := func(hash object.Hash, _ object.Kind) error {
		kind, body, err := d.Read(ctx, hash)
		records = append(records, slice.Record{Hash: hash, Kind: kind, Data: pack.AppendRecord(nil, kind, body)})
		return err
	}
	var commit *object.Commit
	if err == nil {
		commit, err = object.ReadCommit(ctx, d, result.Commit)
	}
	if err == nil {
		err = errors.Join(addRecord(result.Commit, object.KindCommit), objectwalk.WalkCommit(ctx, d, result.Commit, addRecord))
	}
	var address slice.Address
	if err == nil {
		address, err = t.writeSlice(ctx, m, []slice.Link{catchup.NewLink(own.Ref, ownMove), catchup.NewLink(own.Ref, otherMove)}, records)
	}
	// After a lost object, a gap that may hide the merge base, unrelated histories, invalid rules or a merge above slice.MaxLength, the member must still return.
	if failure.IsUnavailable(err) || errors.Is(err, failure.ErrInvalid) {
		return otherMove, nil
	} else if err != nil {
		return otherMove, err
	}
	return t.newHealingMove(other, result.Commit, commit.Generation, address), nil
}

// addsDiscardedCommit reports whether head has a commit that base lacks, and that is in the history of a head which losses have discarded.
func addsDiscardedCommit(ctx context.Context, history *graph.Graph, losses []loss.Entry, head, base object.Hash) (bool, error) {
	for _, entry := range losses {
		if entry.Ref == "" {
			continue
		}
		shared, err := history.FindMergeBases(ctx, head, entry.Commit)
		isContained := true
		for index := 0; err == nil && isContained && index < len(shared); index++ {
			isContained, err = history.IsAncestor(ctx, shared[index], base)
		}
		if err != nil || !isContained {
			return true, err
		}
	}
	return false, nil
}

// reachesListedSlice reports whether root, which is on m, reaches a slice that is lost, or that either member lists as absent. It
// follows no link that a move on the other member proves.
func (t *task) reachesListedSlice(ctx context.Context, m *replica.Member, c *catchup.Copier, root slice.Link) (isListed bool, _ error) {
	absent, err := catchup.ReadAbsent(ctx, m.GetPeer())
	if err != nil {
		return true, catchup.WrapSourceError(err)
	}
	closure, err := catchup.Walk{Visit: newHeaderVisitor(t.session, m), SelectLinks: func(ctx context.Context, links []slice.Link) ([]slice.Link, error) {
		if isListed = slices.ContainsFunc(links, func(link slice.Link) bool {
			return absent.HasSlice(link.Address) || c.Absent.HasSlice(link.Address)
		}); isListed {
			return nil, nil
		}
		links, err := catchup.SelectUnproven(ctx, m.GetPeer(), absent, links)
		return links, catchup.WrapSourceError(err)
	}}.Run(ctx, []slice.Link{root})
	return isListed || len(closure.ListLost()) > 0, err
}
