package bkv

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/transfer/push"
)

// publishedHeadsFile is the side file with the commits that counted as published when a remote was last removed.
const publishedHeadsFile = "published-heads"

// storePublishedHeads keeps the published commits known after the refs and the state of a remote are deleted.
func (r *remoteAccess) storePublishedHeads() error {
	_, published, err := r.listOwnAndPublishedHeads()
	if err != nil {
		return err
	}
	slices.SortFunc(published, Hash.Compare)
	encoded, err := json.Marshal(slices.Compact(published))
	if err != nil {
		return err
	}
	return r.store.WriteFile(publishedHeadsFile, encoded, true)
}

// selectUnpublished returns those of commits that are in local branches, and that no remote can have had. No lost commit of a remote
// descends from them.
func (r *remoteAccess) selectUnpublished(ctx context.Context, commits []Hash) (unpublished []Hash, _ error) {
	own, published, err := r.listOwnAndPublishedHeads()
	for index := 0; err == nil && index < len(commits); index++ {
		isPublished, publishedErr := r.graph.IsAncestorOfAny(ctx, commits[index], published)
		isOwn, ownErr := r.graph.IsAncestorOfAny(ctx, commits[index], own)
		if err = errors.Join(publishedErr, ownErr); err == nil && isOwn && !isPublished {
			unpublished = append(unpublished, commits[index])
		}
	}
	return unpublished, err
}

// listOwnAndPublishedHeads returns the heads of the local branches, and the stored commits that this clone has seen on a
// remote, or for which it has sent an entry.
func (r *remoteAccess) listOwnAndPublishedHeads() (own, published []Hash, err error) {
	encoded, err := r.store.ReadFile(publishedHeadsFile)
	if err == nil {
		err = json.Unmarshal(encoded, &published)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	refs, err := r.store.ListRefs("")
	if err != nil {
		return nil, nil, err
	}
	for _, ref := range refs {
		if strings.HasPrefix(ref.Name, backend.BranchPrefix) {
			own = append(own, ref.Hash)
		} else if strings.Contains(ref.Name, "/") {
			published = append(published, ref.Hash)
		}
	}
	remotes, err := r.listRemotes()
	for _, source := range remotes {
		seen, err := r.readSeenState(source)
		if err != nil {
			return nil, nil, err
		}
		for _, heads := range seen.Servers {
			published = slices.AppendSeq(published, maps.Values(heads))
		}
		published = slices.Concat(published, seen.SentCommits, push.ListSentHeads(r.getBackendConfig(source)))
	}
	return own, slices.DeleteFunc(published, r.store.IsAbsent), err
}
