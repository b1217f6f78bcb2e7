package reuse

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

var errLimitReached = errors.New("the search has reached its limit")

// candidate is an object that a commit adds to its parent's tree.
type candidate struct {
	size  int32
	isOld bool
	// isUnmatched is set while the search looks for the object. It never looks for a node.
	isUnmatched bool
}

// search looks for the candidates of one commit in its ancestors. It is the object.Reader of its stages.
type search struct {
	*Finder
	candidates    map[object.Hash]candidate
	hasChunkLists bool
	// unmatchedBytes is the size of the unmatched candidates, and oldBytes that of the old ones among them.
	unmatchedBytes, oldBytes int64
	// readBytes counts the reads of the current stage. If isLikely is set, that stage treats every candidate as old.
	readBytes int64
	isLikely  bool

	path     Path
	isMember map[object.Hash]bool
}

// pathNode is an object that the search has reached through referrer, which is nil for the commit's parent.
type pathNode struct {
	hash     object.Hash
	referrer *pathNode
}

func newSearch(finder *Finder) *search {
	return &search{Finder: finder, candidates: map[object.Hash]candidate{}, isMember: map[object.Hash]bool{}}
}

func (s *search) addUnmatchedBytes(size int64, isOld bool) {
	s.unmatchedBytes += size
	if isOld {
		s.oldBytes += size
	}
}

// runStages looks for renamed values, for reverted ones, and for copied ones.
func (s *search) runStages(ctx context.Context, commit, parent *object.Commit) error {
	start := &pathNode{hash: commit.Parents[0]}
	for index, runStage := range []func() error{
		func() error { return s.searchTree(ctx, start, parent.Tree, commit.Tree) },
		func() error { return s.searchHistory(ctx, start, parent) },
		func() error { return s.searchTree(ctx, start, parent.Tree, tree.EmptyRoot) },
	} {
		// The first stage costs no more than the commit did. A lazy clone may have stored a renamed value only now.
		s.readBytes, s.isLikely = 0, index == 0
		if err := failure.Ignore(runStage(), errLimitReached); err != nil {
			return err
		}
	}
	return nil
}

// getReadLimit returns the number of bytes that the current stage may read for the unmatched candidates.
func (s *search) getReadLimit() int64 {
	if s.unmatchedBytes < minCandidateBytes {
		return 0
	}
	limit, likelyBytes := minReadBytes+s.unmatchedBytes/unlikelyReadDivisor, s.oldBytes
	if s.isLikely {
		likelyBytes = s.unmatchedBytes
	}
	if likelyBytes >= minCandidateBytes {
		limit += s.extraReadBytes + likelyReadFactor*likelyBytes
	}
	return min(limit, maxReadBytes)
}

// Read implements object.Reader, within the read limit.
func (s *search) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	const readOverhead = 256
	if s.readBytes >= s.getReadLimit() {
		return 0, nil, errLimitReached
	}
	if err := context.Cause(ctx); err != nil {
		return 0, nil, err
	}
	kind, body, err := s.store.Read(ctx, hash)
	s.readBytes += int64(len(body)) + readOverhead
	return kind, body, err
}

// Prefetch implements object.Reader, and does nothing.
func (s *search) Prefetch(context.Context, []object.Hash) error { return nil }

// searchHistory searches the values that commit, which is at start, and its ancestors have removed, nearest first.
func (s *search) searchHistory(ctx context.Context, start *pathNode, commit *object.Commit) error {
	type ancestor struct {
		*pathNode
		commit *object.Commit
	}
	isVisited := map[object.Hash]bool{}
	for queue := []ancestor{{start, commit}}; len(queue) > 0; queue = queue[1:] {
		child := queue[0]
		for _, hash := range child.commit.Parents {
			if isVisited[hash] {
				continue
			}
			isVisited[hash] = true
			parent, err := object.ReadCommit(ctx, s, hash)
			if err == nil {
				node := &pathNode{hash, child.pathNode}
				queue = append(queue, ancestor{node, parent})
				err = s.searchTree(ctx, node, parent.Tree, child.commit.Tree)
			}
			if err := failure.Ignore(err, failure.ErrCorrupt); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchTree searches the values that root, the tree of commit, has and base lacks.
func (s *search) searchTree(ctx context.Context, commit *pathNode, root, base object.Hash) error {
	return tree.VisitReadableLeaves(ctx, s, root, base, func(nodes []object.Hash, values []value.Ref) error {
		leaf := commit
		for _, hash := range nodes {
			leaf = &pathNode{hash, leaf}
		}
		for _, ref := range values {
			if err := s.searchValue(ctx, leaf, object.Reference{Hash: ref.Hash, Kind: ref.GetKind()}); err != nil {
				return err
			}
		}
		return nil
	})
}

// searchValue matches a blob, or a chunk list and its descendants.
func (s *search) searchValue(ctx context.Context, referrer *pathNode, reference object.Reference) error {
	if found := s.candidates[reference.Hash]; found.isUnmatched {
		if err := s.addMembers(referrer); err != nil {
			return err
		}
		found.isUnmatched = false
		s.candidates[reference.Hash] = found
		s.addUnmatchedBytes(-int64(found.size), found.isOld)
		s.isLikely = s.isLikely || !found.isOld // a lazy clone has downloaded it since, probably with others
	}
	if reference.Kind != object.KindChunkList || !s.hasChunkLists {
		return nil
	}
	children, err := readReferences(ctx, s, reference)
	if err != nil {
		return failure.Ignore(err, failure.ErrCorrupt)
	}
	list := &pathNode{reference.Hash, referrer}
	for _, child := range children {
		if err := s.searchValue(ctx, list, child); err != nil {
			return err
		}
	}
	return nil
}

// addMembers adds node and the objects that lead to it to the path.
func (s *search) addMembers(node *pathNode) error {
	var added []object.Hash
	for ; node != nil && !s.isMember[node.hash]; node = node.referrer {
		added = append(added, node.hash)
	}
	if len(s.path)+len(added) > s.remainingLength {
		return errLimitReached
	}
	for _, hash := range slices.Backward(added) {
		s.path, s.isMember[hash] = append(s.path, hash), true
	}
	return nil
}
