package catchup

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// Fewer than minEarlierMoveCount moves are not worth a read of the record, whose first range has up to firstEarlierMoveCount.
const minEarlierMoveCount, firstEarlierMoveCount, maxEarlierMoveCount = 4, 128, 1 << 16

// IsAncestor reports whether the head of descendant, a move on m, contains ancestor, a commit of the given generation. Unless the
// clone has that head, it reads the commits of a higher generation from m.
func IsAncestor(ctx context.Context, session *replica.Session, m *replica.Member, ancestor object.Hash, generation int64, descendant commitlog.Move,
) (bool, error) {
	return IsAncestorOnRef(ctx, session, m, commitlog.RefID{}, ancestor, generation, descendant)
}

// IsAncestorOnRef is IsAncestor for a move of ref. It reads the slices of the earlier moves together, where the links take a round trip for each.
func IsAncestorOnRef(ctx context.Context, session *replica.Session, m *replica.Member, ref commitlog.RefID, ancestor object.Hash, generation int64,
	descendant commitlog.Move,
) (bool, error) {
	if descendant.Generation <= generation {
		return descendant.Head == ancestor, nil
	}
	if history := session.Config.Local.Graph; history != nil && history.Contains(descendant.Head) && history.Contains(ancestor) {
		return history.IsAncestor(ctx, ancestor, descendant.Head)
	}
	earlier, err := listEarlierLinks(ctx, m, ref, generation, descendant)
	if err != nil {
		return false, err
	}
	var closure Closure
	for _, followsEveryLink := range []bool{false, true} {
		history, err := readParents(ctx, session, m, generation, descendant, followsEveryLink, earlier...)
		if err != nil {
			return false, err
		}
		hasUnreadCommit := false
		for queue := []object.Hash{descendant.Head}; len(queue) > 0; queue = queue[1:] {
			if queue[0] == ancestor {
				return true, nil
			}
			parents, isRead := history.parents[queue[0]]
			if hasUnreadCommit = hasUnreadCommit || !isRead; isRead {
				queue, history.parents[queue[0]] = append(queue, parents...), nil
			}
		}
		// The commits of a substitute may have parents that only its fallback link reaches, behind slices with older commits.
		if closure = history.closure; !hasUnreadCommit || !history.hasFallbackLink {
			break
		}
	}
	if closure.IsComplete(descendant.Slice) {
		return false, nil
	}
	absent, err := ReadAbsent(ctx, m)
	for _, address := range closure.ListLost() {
		if err == nil && !absent.IsReplaced(slice.Link{Address: address}) {
			err = newNoCopyError(address)
		}
	}
	return false, err
}

// listEarlierLinks returns the slices of the moves of ref on m that precede last, and are above generation.
func listEarlierLinks(ctx context.Context, m *replica.Member, ref commitlog.RefID, generation int64, last commitlog.Move) (links []slice.Link, _ error) {
	if ref.Digest.IsZero() || min(last.Generation-generation, last.Sequence) < minEarlierMoveCount {
		return nil, nil
	}
	for move, err := range m.IterateExpectedMoves(ctx, ref, last.Sequence, min(last.Generation-generation+1, firstEarlierMoveCount)) {
		if err != nil || move.Generation <= generation || len(links) == maxEarlierMoveCount {
			return links, failure.Ignore(err, failure.ErrCorrupt) // The links lead to the same slices.
		} else if move.Sequence < last.Sequence {
			links = append(links, NewLink(ref, move))
		}
	}
	return links, nil
}

// HasHead reports whether the slices of move, a move on m, hold its commit.
func HasHead(ctx context.Context, session *replica.Session, m *replica.Member, move commitlog.Move) (bool, error) {
	history, err := readParents(ctx, session, m, move.Generation, move, false)
	_, found := history.parents[move.Head]
	return found, err
}

// sliceHistory is the result of readParents.
type sliceHistory struct {
	// parents has the commits that were read. The value is nil for one that is not above the generation.
	parents         map[object.Hash][]object.Hash
	closure         Closure
	hasFallbackLink bool
}

// readParents returns the parents of the commits above generation in the slices that descendant reaches. Unless followsEveryLink is
// set, it stops at a slice whose linked commit is not above generation. It reads the slices of earlier at once.
func readParents(ctx context.Context, session *replica.Session, m *replica.Member, generation int64, descendant commitlog.Move, followsEveryLink bool,
	earlier ...slice.Link,
) (history sliceHistory, err error) {
	members := []*replica.Member{m}
	if peer := m.GetPeer(); peer != nil && peer.GetError() == nil && m.GetError() != nil {
		members = append(members, peer) // A stale member gets its older slices back only after its refs.
	}
	parents, reader := map[object.Hash][]object.Hash{}, download.NewReader(session, members...)
	// linkedCommits has the commit that is needed from each slice. A slice with resent commits may have only older ones, and link to that.
	linkedCommits := map[slice.Address]codec.ID{}
	visit := func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
		headers, commits := make([]*slice.Header, len(addresses)), make([]map[object.Hash]*object.Commit, len(addresses))
		extents := make([]*download.Extent, len(addresses))
		for index, address := range addresses {
			extents[index] = &download.Extent{Address: address, Length: address.GetRecordsOffset() + address.CommitLength, Consume: func(data []byte) (err error) {
				headers[index], commits[index], err = decodeCommits(address, data)
				return err
			}}
		}
		err := reader.Read(ctx, extents)
		for index, header := range headers {
			isNeeded, hasLinkedCommit := false, false
			for hash, commit := range commits[index] {
				hasLinkedCommit = hasLinkedCommit || slice.Abbreviate(hash) == linkedCommits[addresses[index]]
				if commit.Generation > generation {
					parents[hash], isNeeded = commit.Parents, true
				} else if !followsEveryLink { // That walk may read the whole history, and no other follows it.
					parents[hash] = nil
				}
			}
			if header != nil && hasLinkedCommit && !isNeeded && !followsEveryLink { // A part can still have newer commits.
				header.Links = slices.DeleteFunc(header.Links, func(link slice.Link) bool { return !link.IsPart() })
			}
		}
		return headers, err
	}
	selectLinks := func(_ context.Context, links []slice.Link) ([]slice.Link, error) {
		for _, link := range links {
			linkedCommits[link.Address], history.hasFallbackLink = link.Commit, history.hasFallbackLink || link.IsFallback()
		}
		return slices.DeleteFunc(links, func(link slice.Link) bool { // a part that only has values
			return link.IsPart() && link.Address.CommitLength == 0 && link.Address.Length-link.Address.GetRecordsOffset() > pack.GetTableSize(0)+slice.TrailerSize
		}), nil
	}
	history.parents = parents
	history.closure, err = Walk{selectLinks, visit}.Run(ctx, append([]slice.Link{NewLink(commitlog.RefID{}, descendant)}, earlier...))
	return history, err
}

// decodeCommits decodes data, which is the slice at address up to the end of its commits.
func decodeCommits(address slice.Address, data []byte) (*slice.Header, map[object.Hash]*object.Commit, error) {
	header, err := slice.DecodeHeader(address, data)
	if err == nil {
		err = header.VerifyCommits(address, data)
	}
	commits := map[object.Hash]*object.Commit{}
	for records := data[address.GetRecordsOffset():]; err == nil && len(records) > 0; {
		var record, body []byte
		if record, records, err = pack.SplitRecord(records); err == nil {
			_, body, err = pack.DecodeRecord(record)
		}
		if err == nil {
			commits[object.ComputeHash(object.KindCommit, body)], err = object.DecodeCommit(body)
		}
	}
	if err != nil {
		return nil, nil, failure.Errorf(failure.ErrCorrupt, "%w", err)
	}
	return header, commits, nil
}
