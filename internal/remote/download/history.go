package download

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
	"github.com/cuvela/bkv/internal/remote"
)

// HeadOrder is the relation between a server's head and a local commit.
type HeadOrder int

// The results of CompareHead.
const (
	ServerHasCommit HeadOrder = iota // the head equals the commit or descends from it
	CommitIsNewer
	HeadsDiverge
)

// CompareHead relates a server's head to commit. It reads the head's history, without storing it,
// if local lacks that. After ErrLostEntry the caller resolves the ref again.
func CompareHead(
	ctx context.Context, server *remote.Server, local remote.Local, ref lengthlog.Ref, commit object.Hash,
) (HeadOrder, error) {
	// A commit that was corrupt in a reply can still decode, and then has another hash. So the history is read until
	// the same commit is missing twice. The attempts share their objects, which makes each one progress.
	commits, hasOccurred := &object.Memory{Base: local.Reader}, map[string]bool{}
	for {
		order, err := compareHeadOnce(ctx, server, local, ref, commit, commits)
		if !errors.Is(err, object.ErrMissing) || hasOccurred[err.Error()] {
			return order, checkLostEntry(ctx, server, ref, err)
		}
		hasOccurred[err.Error()] = true // the message names the commit
		if err := readHistoryBehindGaps(ctx, server, local, commits); err != nil {
			return 0, err
		}
	}
}

// readHistoryBehindGaps adds the accepted losses of server to those of local, and the ancestors of their gaps to commits.
func readHistoryBehindGaps(ctx context.Context, server *remote.Server, local remote.Local, commits *object.Memory) error {
	entries, _, err := server.ReadLosses(ctx, 0)
	if err == nil {
		err = local.Graph.GetLosses().Add(entries...)
	}
	var ancestors []object.Hash
	for _, entry := range entries {
		ancestors = append(ancestors, entry.Ancestors...)
	}
	ancestors = slices.DeleteFunc(ancestors, func(hash object.Hash) bool { return local.Graph.Contains(hash) || commits.Contains(hash) })
	if err != nil || len(ancestors) == 0 {
		return err
	}
	return ignoreCorruption(FetchAncestors(ctx, server, local.Graph, ancestors, 0, newMemoryWriter(commits)))
}

// compareHeadOnce is one attempt of CompareHead. It adds the history that it reads to commits.
func compareHeadOnce(
	ctx context.Context, server *remote.Server, local remote.Local, ref lengthlog.Ref, commit object.Hash, commits *object.Memory,
) (HeadOrder, error) {
	if ref.Head == commit {
		return ServerHasCommit, nil
	}
	history := local.Graph
	if !local.HasHistory(ref.Head) {
		if merged, err := ListMerged(ctx, server, local, ref); err != nil || merged[commit] {
			return ServerHasCommit, err
		}
		// A link may lead to the upload of a gap. The queries fail if they need a commit of a corrupt slice.
		if err := ignoreCorruption(readHistory(ctx, server, local, ref, commit, commits)); err != nil {
			return 0, fmt.Errorf("read the history of %s: %w", ref.Head, err)
		}
		history = graph.New(newHistoryReader(commits)).WithLosses(local.Graph.GetLosses())
	}
	if isAncestor, err := history.IsAncestor(ctx, ref.Head, commit); err != nil || isAncestor {
		return CommitIsNewer, err
	}
	if isAncestor, err := history.IsAncestor(ctx, commit, ref.Head); err != nil || isAncestor {
		return ServerHasCommit, err
	}
	return HeadsDiverge, nil
}

// memoryReader is a graph.RemoteReader that reads from commits, whose Base is base.
type memoryReader struct {
	*object.Memory
	base graph.RemoteReader
}

// newHistoryReader returns commits, as a graph.RemoteReader if its Base is one.
func newHistoryReader(commits *object.Memory) object.Reader {
	if base, isRemote := commits.Base.(graph.RemoteReader); isRemote {
		return memoryReader{commits, base}
	}
	return commits
}

func (r memoryReader) NeedsDownload(hash object.Hash) bool {
	return !r.Contains(hash) && r.base.NeedsDownload(hash)
}

func (r memoryReader) PrefetchHistory(ctx context.Context, commits []object.Hash, minGeneration int64) {
	r.base.PrefetchHistory(ctx, commits, minGeneration)
}

func ignoreCorruption(err error) error {
	if errors.Is(err, failure.ErrCorrupt) {
		return nil
	}
	return err
}

func newMemoryWriter(objects *object.Memory) recordFunc {
	return func(_ object.Hash, record []byte) error { return pack.CopyRecord(objects, record) }
}

// readHistory adds to commits the history from ref back to local commits.
func readHistory(
	ctx context.Context, server *remote.Server, local remote.Local, ref lengthlog.Ref, commit object.Hash, commits *object.Memory,
) error {
	known := ListReadableHeads(server, local)
	if local.HasHistory(commit) {
		known = append(known, commit)
	}
	return walkCommits(ctx, server, local, []remote.Link{remote.NewLink(ref.Slice, ref.Head)}, CommitOptions{Known: known}, newMemoryWriter(commits))
}

// ListReadableHeads returns the recorded heads that a lazy clone has, whether or not it has their
// ancestors. A full clone needs none of them, as its graph contains them.
func ListReadableHeads(server *remote.Server, local remote.Local) (heads []object.Hash) {
	if !local.IsLazy {
		return nil
	}
	for _, ref := range slices.AppendSeq(slices.Clone(server.State.Unreferenced), maps.Values(server.State.Refs)) {
		if local.Has(ref.Head) {
			heads = append(heads, ref.Head)
		}
	}
	return heads
}

// checkLostEntry returns ErrLostEntry if err, from a read of ref's objects, is explained by a power
// loss that has removed the provisional entry behind ref (I4). It may refresh the view.
func checkLostEntry(ctx context.Context, server *remote.Server, ref lengthlog.Ref, err error) error {
	if !remote.IsUnavailable(err) || server.IsDurable(ref) {
		return err
	}
	if err := server.Refresh(ctx); err != nil {
		return err
	}
	if server.IsEntryLost(ref) {
		return ErrLostEntry
	}
	return err
}

// ErrLostEntry means that a power loss has removed a provisional entry that the caller had read (I4).
var ErrLostEntry = errors.New("a provisional entry has been lost")
