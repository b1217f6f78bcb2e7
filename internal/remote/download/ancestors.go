package download

import (
	"context"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// FetchAncestors passes to store, concurrently, those of commits that the server has, and their ancestors with a generation
// above minGeneration that indexed lacks. It may pass older ones too. Like a Finder, it needs no Load.
func FetchAncestors(
	ctx context.Context, server *remote.Server, indexed *graph.Graph, commits []object.Hash, minGeneration int64,
	store func(object.Hash, []byte) error,
) error {
	index, err := OpenSliceIndex(ctx, server)
	if err != nil {
		return err
	}
	record, err := server.Client.Stat(ctx, remote.LengthsPath)
	if err != nil {
		return err
	}
	keys := make([]lengthlog.ID, len(commits))
	for position, commit := range commits {
		keys[position] = remote.GetCommitID(commit)
	}
	found, err := index.Find(ctx, keys, lengthlog.Tables{})
	if err == nil && len(found) < len(keys) {
		if err = index.loadUnindexed(ctx, record.Size); err == nil {
			found, err = index.Find(ctx, keys, lengthlog.Tables{})
		}
	}
	if err != nil {
		return err
	}
	var roots []remote.Link
	for position, key := range keys {
		for _, slice := range found[key] { // a slice of a voided entry may have been rolled back
			roots = append(roots, remote.NewLink(slice, commits[position]))
		}
	}
	return walkCommits(ctx, server, remote.Local{Graph: indexed}, roots, CommitOptions{MinGeneration: minGeneration}, store)
}

// isNewerCommit reports whether record may be that of a commit with a generation above minGeneration.
func isNewerCommit(record []byte, minGeneration int64) bool {
	if minGeneration == 0 {
		return true
	}
	_, body, err := pack.DecodeRecord(record)
	if err != nil {
		return true
	}
	commit, err := object.DecodeCommit(body)
	return err != nil || commit.Generation > minGeneration
}
