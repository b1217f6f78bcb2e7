package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/upload"
	"github.com/cuvela/bkv/internal/transport"
)

// A key that is written again with the bytes of a value whose loss has been accepted changes no tree, so no commit adds that value.
// A push sends such values in a new move of one of its branches, even if the head is the same.

// readLosses is part of round trip 1. It reads the accepted losses of s if those have grown.
func (a *attempt) readLosses(ctx context.Context, s *server) error {
	replies, err := s.Client.RunBatch(ctx, 0, transport.Request{Operation: transport.OperationStat, Path: s.Files.GetPath(replica.AbsentPath), IsOptional: true})
	losses := a.local.Graph.GetLosses()
	if err != nil || losses == nil || replies[0].Info.Size == a.state.AbsentSizes[s.index] {
		return err
	}
	absent, err := catchup.ReadAbsent(ctx, s.Member)
	if err == nil {
		err = losses.Add(absent.ListEntries()...)
	}
	if err == nil {
		a.uploader.UpdateState(func(*upload.State) { a.state.AbsentSizes[s.index] = replies[0].Info.Size })
	}
	return err
}

// assignFoundValues follows round trip 1. It sends no request unless the clone has other lost values than before.
func (a *attempt) assignFoundValues(ctx context.Context) error {
	losses := a.local.Graph.GetLosses()
	canMove := func(r *ref) bool {
		return !backend.IsTag(r.Name) && !slices.ContainsFunc(a.servers, func(s *server) bool {
			return s.refs[r.index].relation != isBehind && s.refs[r.index].record.GetMove().Head != r.Commit
		})
	}
	index := slices.IndexFunc(a.refs, canMove)
	hasGoneAlone := a.sending != a.early || slices.ContainsFunc(a.servers, func(s *server) bool { return s.hasClosures })
	if index < 0 || losses == nil || a.IsUploadOnly || !a.session.IsEveryServerUsable() || hasGoneAlone {
		return nil
	}
	found, err := a.listFoundValues(ctx)
	digest := codec.ComputeDigest(slices.Concat(sliceutil.Map(found, func(next object.Reference) []byte { return next.Hash[:] })...))
	if err != nil || len(found) == 0 || digest == a.state.FoundDigest {
		return err
	}
	hashes, isUnreadable := sliceutil.Map(found, func(next object.Reference) object.Hash { return next.Hash }), map[object.Hash]bool{}
	if err := a.runRound(ctx, a.servers, func(ctx context.Context, s *server) error {
		unreadable, err := a.newReadBack(s.Member)(ctx, hashes)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, hash := range unreadable {
			isUnreadable[hash] = true
		}
		return err
	}, waitsForPeer); err != nil {
		return err
	}
	if found = slices.DeleteFunc(found, func(next object.Reference) bool { return !isUnreadable[next.Hash] }); len(found) > 0 {
		a.refs[index].found = sliceutil.RemoveDuplicates(slices.Concat(a.refs[index].found, found))
		for _, s := range a.servers {
			s.refs[index].relation, s.refs[index].isDone = isBehind, false
		}
		a.sending = nil // the early upload lacks them
	} else if a.session.IsEveryServerUsable() {
		a.state.FoundDigest = digest
	}
	return nil
}

// recordUnpublished follows readLosses, and precedes every entry and offer.
func (a *attempt) recordUnpublished(ctx context.Context) {
	if !a.local.Graph.GetLosses().IsEmpty() {
		listCommits := func(heads []backend.Head) []object.Hash {
			return sliceutil.Map(heads, func(head backend.Head) object.Hash { return head.Commit })
		}
		_ = a.local.Graph.RecordUnpublished(ctx, listCommits(a.Heads), listCommits(a.Tracked)) // A merge across the gap is then refused.
	}
}

// listFoundValues returns the objects of the lost values that the clone has whole. A lost tree node may hide other losses, so only checkLostNodes restores it.
func (a *attempt) listFoundValues(ctx context.Context) (found []object.Reference, _ error) {
	for _, hash := range slices.SortedFunc(slices.Values(a.local.Graph.GetLosses().ListLostObjects()), object.Hash.Compare) {
		kind, _, err := a.local.Store.Read(ctx, hash)
		if err != nil || kind != object.KindBlob && kind != object.KindChunkList {
			continue
		}
		hashes, err := objectwalk.AppendValueObjects(ctx, a.local.Store, nil, object.Reference{Hash: hash, Kind: kind})
		var whole []object.Reference
		for index := 0; err == nil && index < len(hashes); index++ {
			kind, _, err = a.local.Store.Read(ctx, hashes[index])
			whole = append(whole, object.Reference{Hash: hashes[index], Kind: kind})
		}
		if err == nil {
			found = append(found, whole...)
		} else if !failure.IsUnavailable(err) {
			return nil, err
		}
	}
	return sliceutil.RemoveDuplicates(found), nil
}
