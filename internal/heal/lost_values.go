package heal

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/tree"
)

// lossSearch finds the keys whose value or tree node is in none of checks. It reads each tree node once.
type lossSearch struct {
	checks []*serverCheck
	// subtrees has the visited nodes, with nil for one without a loss. values has the results.
	subtrees map[object.Hash]*lossySubtree
	values   map[tree.Child]*backend.LostValue
}

// lossySubtree has the losses of one tree node, and those of its children that have any.
type lossySubtree struct {
	values   []*backend.LostValue
	children []*lossySubtree
}

// listLostValues returns, in key order, what the gaps of checks mean to a user.
func listLostValues(ctx context.Context, checks ...*serverCheck) (values []backend.LostValue, _ error) {
	s := &lossSearch{checks, map[object.Hash]*lossySubtree{tree.EmptyRoot: nil}, map[tree.Child]*backend.LostValue{}}
	commits := map[object.Hash]*object.Commit{}
	for _, check := range checks {
		for _, next := range check.gaps {
			if commit, err := object.ReadCommit(ctx, s, next.commit); err == nil && s.isLost(next.hash) {
				commits[next.commit] = commit
			}
		}
	}
	if len(commits) == 0 {
		return nil, ctx.Err()
	}
	// The first commit that reaches a value is the oldest one.
	for _, hash := range slices.SortedFunc(maps.Keys(commits), func(a, b object.Hash) int {
		return cmp.Or(cmp.Compare(commits[a].Generation, commits[b].Generation), a.Compare(b))
	}) {
		if _, err := s.searchCommit(ctx, hash); err != nil {
			return nil, err
		}
	}
	for _, check := range checks {
		for _, record := range check.records {
			root, err := s.searchCommit(ctx, record.GetMove().Head)
			if err != nil {
				return nil, err
			}
			root.addRef(record.Name)
		}
	}
	for _, value := range s.values {
		value.Refs = slices.Compact(slices.Sorted(slices.Values(value.Refs)))
		values = append(values, *value)
	}
	slices.SortFunc(values, func(a, b backend.LostValue) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), a.Object.Compare(b.Object))
	})
	return values, nil
}

func (l *lossySubtree) addRef(name string) {
	if l == nil {
		return
	}
	for _, value := range l.values {
		value.Refs = append(value.Refs, name)
	}
	for _, child := range l.children {
		child.addRef(name)
	}
}

// searchCommit returns the losses of the tree of the commit hash, or nil if it has none or is lost itself.
func (s *lossSearch) searchCommit(ctx context.Context, hash object.Hash) (*lossySubtree, error) {
	commit, err := object.ReadCommit(ctx, s, hash)
	if errors.Is(err, object.ErrMissing) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	root := tree.Child{Reference: object.Reference{Hash: commit.Tree, Kind: object.KindNode}}
	return s.searchChildren(ctx, []tree.Child{root}, backend.LostValue{Commit: hash, Author: commit.Author})
}

// searchChildren returns nil if children have no loss. A new result gets the commit and the author of origin.
func (s *lossSearch) searchChildren(ctx context.Context, children []tree.Child, origin backend.LostValue) (_ *lossySubtree, err error) {
	var result lossySubtree
	for _, child := range children {
		subtree, isVisited := s.subtrees[child.Hash]
		hashes := []object.Hash{child.Hash}
		if child.Kind != object.KindNode {
			hashes, err = objectwalk.AppendValueObjects(ctx, s, nil, child.Reference)
		}
		if !isVisited && slices.ContainsFunc(hashes, s.isLost) {
			if s.values[child] == nil {
				origin.Key, origin.LastKey, origin.Object, origin.Size = child.Key, child.LastKey, child.Hash, child.Size
				s.values[child] = new(origin)
			}
			result.values = append(result.values, s.values[child])
		} else if !isVisited && child.Kind == object.KindNode {
			var grandchildren []tree.Child
			if grandchildren, err = tree.ReadChildren(ctx, s, child.Hash); err == nil {
				subtree, err = s.searchChildren(ctx, grandchildren, origin)
			}
			s.subtrees[child.Hash] = subtree
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		} else if subtree != nil {
			result.children = append(result.children, subtree)
		}
	}
	if len(result.values)+len(result.children) == 0 {
		return nil, nil
	}
	return &result, nil
}

func (s *lossSearch) isLost(hash object.Hash) bool {
	return !slices.ContainsFunc(s.checks, func(check *serverCheck) bool {
		found, err := check.objects.Has(hash)
		return found || err != nil // The check has reported an error of its store.
	})
}

// Prefetch implements object.Reader.
func (s *lossSearch) Prefetch(context.Context, []object.Hash) error { return nil }

// Read implements object.Reader.
func (s *lossSearch) Read(ctx context.Context, hash object.Hash) (kind object.Kind, body []byte, err error) {
	for _, check := range s.checks {
		if kind, body, err = check.objects.Read(ctx, hash); !errors.Is(err, object.ErrMissing) {
			break
		}
	}
	return kind, body, err
}
