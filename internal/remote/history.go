package remote

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// headOrder is the relation between a server's head and a local commit.
type headOrder int

const (
	serverHasCommit headOrder = iota // the head equals the commit or descends from it
	commitIsNewer
	headsDiverge
)

// compareHead relates a server's head to commit. It reads the head's history, without storing it,
// if local lacks that. After errVanishedEntry the caller resolves the ref again.
func (s *Server) compareHead(ctx context.Context, local Local, ref lengthlog.Ref, commit object.Hash) (headOrder, error) {
	order, err := s.compareHeadOnce(ctx, local, ref, commit)
	if errors.Is(err, object.ErrMissing) {
		// A commit that was damaged in a reply can still decode, and then has another hash.
		order, err = s.compareHeadOnce(ctx, local, ref, commit)
	}
	return order, s.checkVanished(ctx, ref, err)
}

func (s *Server) compareHeadOnce(ctx context.Context, local Local, ref lengthlog.Ref, commit object.Hash) (headOrder, error) {
	if ref.Head == commit {
		return serverHasCommit, nil
	}
	history := local.Graph
	if !local.HasHistory(ref.Head) {
		if merged, err := s.ListMerged(ctx, local, ref); err != nil || merged[commit] {
			return serverHasCommit, err
		}
		commits, err := s.readHistory(ctx, local, ref, commit)
		if err != nil {
			return 0, fmt.Errorf("read the history of %s: %w", ref.Head, err)
		}
		history = graph.New(commits)
	}
	if isAncestor, err := history.IsAncestor(ctx, ref.Head, commit); err != nil || isAncestor {
		return commitIsNewer, err
	}
	if isAncestor, err := history.IsAncestor(ctx, commit, ref.Head); err != nil || isAncestor {
		return serverHasCommit, err
	}
	return headsDiverge, nil
}

func ignoreDamage(err error) error {
	if errors.Is(err, failure.ErrCorrupt) {
		return nil
	}
	return err
}

func newMemoryWriter(objects *object.Memory) recordFunc {
	return func(_ object.Hash, record []byte) error { return pack.CopyRecord(objects, record) }
}

// readHistory returns a reader of the local objects and the commits from ref back to local ones.
func (s *Server) readHistory(ctx context.Context, local Local, ref lengthlog.Ref, commit object.Hash) (object.Reader, error) {
	known := s.ListReadableHeads(local)
	if local.HasHistory(commit) {
		known = append(known, commit)
	}
	commits := &object.Memory{Base: local.Reader}
	return commits, s.walkCommits(ctx, local, []Link{NewLink(ref.Slice, ref.Head)}, CommitOptions{Known: known}, newMemoryWriter(commits))
}

// ListReadableHeads returns the remembered heads that a lazy clone has, whether or not it has their
// ancestors. A full clone needs none of them, as its graph contains them.
func (s *Server) ListReadableHeads(local Local) (heads []object.Hash) {
	if !local.IsLazy {
		return nil
	}
	for _, ref := range slices.AppendSeq(slices.Clone(s.Memory.Unreferenced), maps.Values(s.Memory.Refs)) {
		if local.has(ref.Head) {
			heads = append(heads, ref.Head)
		}
	}
	return heads
}

// checkVanished returns errVanishedEntry if err, from a read of ref's objects, is explained by a power
// loss that has removed the provisional entry behind ref (I4). It may refresh the view.
func (s *Server) checkVanished(ctx context.Context, ref lengthlog.Ref, err error) error {
	if !IsUnavailable(err) || s.IsDurable(ref) {
		return err
	}
	if err := s.Refresh(ctx); err != nil {
		return err
	}
	if s.HasVanished(ref) {
		return errVanishedEntry
	}
	return err
}

var errVanishedEntry = errors.New("a provisional entry has vanished")

// HasVanished reports whether the entry behind ref, which an earlier read showed, is now absent.
func (s *Server) HasVanished(ref lengthlog.Ref) bool {
	count := s.view.replay.CountRecordsBefore(ref.End)
	return ref.End > s.view.replay.Base.Position.Offset && (count == 0 || s.view.replay.Records[count-1].Nonce != ref.Token)
}
