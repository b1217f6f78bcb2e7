package mergecommand

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
)

// recentHistory is an object.Reader of commits that have only their parents and generations.
type recentHistory map[Hash]*object.Commit

func (h recentHistory) Prefetch(context.Context, []Hash) error { return nil }

func (h recentHistory) Read(_ context.Context, hash Hash) (object.Kind, []byte, error) {
	if h[hash] == nil {
		return 0, nil, object.NewMissingError(hash)
	}
	return object.KindCommit, h[hash].Encode(), nil
}

func (h recentHistory) setGeneration(hash Hash) int64 {
	if h[hash] == nil {
		h[hash] = &object.Commit{}
	}
	if commit := h[hash]; commit.Generation == 0 {
		commit.Generation = 1
		for _, parent := range commit.Parents {
			commit.Generation = max(commit.Generation, h.setGeneration(parent)+1)
		}
	}
	return h[hash].Generation
}

// useRecentHistory spares a lazy clone the download of its deferred history. c then uses a graph of the commits that heads add to the
// accepted ones. That graph lacks the ancestry among accepted commits, so c can take a fetched push for an unseen one.
func (c *exclusionChecker) useRecentHistory(ctx context.Context, heads []Hash) error {
	allHeads := slices.Concat(heads, c.acceptedHeads)
	if !c.Objects.IsLazy() || c.Graph.Add(lazy.WithoutDownloads(ctx), allHeads...) == nil {
		return nil
	}
	// A walk of the local commits would also list those that an accepted head reaches only through its deferred history.
	added, boundary, isAnswered := c.Graph.ListNewByIndexes(ctx, heads, c.acceptedHeads)
	if !isAnswered {
		return nil
	}
	history := recentHistory{}
	for _, accepted := range c.acceptedHeads {
		history[accepted] = &object.Commit{}
	}
	for _, edge := range boundary {
		if edge.Commit != edge.Known {
			history[edge.Known].Parents = append(history[edge.Known].Parents, edge.Commit)
		}
	}
	for _, hash := range added {
		commit, err := object.ReadCommit(ctx, c.Objects, hash)
		if err != nil {
			return err
		}
		history[hash] = &object.Commit{Parents: commit.Parents}
	}
	for _, hash := range slices.Concat(added, allHeads) {
		history.setGeneration(hash)
		slices.SortFunc(history[hash].Parents, Hash.Compare)
	}
	resolver, repository := *c.Resolver, *c.Repository
	resolver.Repository, repository.Graph = &repository, graph.New(history)
	c.Merger, c.hasRecentHistory = &Merger{&resolver, c.Remotes}, true
	return c.Graph.Add(ctx, allHeads...)
}
