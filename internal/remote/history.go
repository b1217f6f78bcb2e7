package remote

import (
	"cmp"
	"context"
	"fmt"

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
// if local lacks that.
func (s *Server) compareHead(ctx context.Context, local Local, ref lengthlog.Ref, commit object.Hash) (headOrder, error) {
	if ref.Head == commit {
		return serverHasCommit, nil
	}
	history := local.Graph
	if !local.hasHistory(ref.Head) {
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

// readHistory returns a reader of the local objects and the commits from ref back to local ones.
func (s *Server) readHistory(ctx context.Context, local Local, ref lengthlog.Ref, commit object.Hash) (object.Reader, error) {
	known := s.ListReadableHeads(local)
	if local.hasHistory(commit) {
		known = append(known, commit)
	}
	hasCommit := local.newCommitFilter(known)
	walked, err := s.WalkSlices(ctx, []Link{NewLink(ref.Slice, ref.Head)}, func(link Link) bool {
		return link.HasCommits && !hasCommit(link)
	}, 0)
	if err != nil {
		return nil, err
	}
	commits := &object.Memory{Base: local.Reader}
	err = s.readCommits(ctx, walked, 0, func(_ object.Hash, record []byte) error {
		kind, body, err := pack.DecodeRecord(record)
		if err == nil {
			_, err = commits.Write(kind, body)
		}
		return err
	})
	return commits, cmp.Or(err, findDamage(walked))
}

// ListReadableHeads returns the remembered heads that a lazy clone has, whether or not it has their
// ancestors. A full clone needs none of them, as its graph contains them.
func (s *Server) ListReadableHeads(local Local) (heads []object.Hash) {
	if !local.IsLazy {
		return nil
	}
	for _, ref := range s.Memory.Refs {
		if local.has(ref.Head) {
			heads = append(heads, ref.Head)
		}
	}
	return heads
}

// HasVanished reports whether the entry behind ref, which an earlier read showed, is now absent.
func (s *Server) HasVanished(ref lengthlog.Ref) bool {
	count := s.view.replay.CountRecordsBefore(ref.End)
	return ref.End > s.view.replay.Base.Position.Offset && (count == 0 || s.view.replay.Records[count-1].Nonce != ref.Token)
}
