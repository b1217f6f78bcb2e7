package download

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// prefix is the header and the commits of a slice.
type prefix struct {
	*slice.Header
	commits []slice.Record
	// parents has those parents of the commits that the links name, by their abbreviations.
	parents map[codec.ID]parent
}

type parent struct {
	hash          object.Hash
	maxGeneration int64
}

// decodePrefix returns the commits that decode, also with an error, unless the header is corrupt. Their records are parts of data.
func decodePrefix(address slice.Address, data []byte) (*prefix, error) {
	header, err := slice.DecodeHeader(address, data)
	if err != nil {
		return nil, err
	}
	p := &prefix{Header: header, parents: map[codec.ID]parent{}}
	err = visitRecords(data[address.GetRecordsOffset():getPrefixLength(address)], func(entry pack.Entry, record []byte) error {
		p.commits = append(p.commits, slice.Record{Hash: entry.Hash, Data: record})
		return nil
	})
	isLinked := map[codec.ID]bool{}
	for _, link := range header.Links {
		isLinked[link.Commit] = true
	}
	for _, record := range p.commits {
		_, body, _ := pack.DecodeRecord(record.Data)
		if commit, err := object.DecodeCommit(body); err == nil {
			for _, hash := range commit.Parents {
				if isLinked[slice.Abbreviate(hash)] {
					p.parents[slice.Abbreviate(hash)] = parent{hash, commit.Generation - 1}
				}
			}
		}
	}
	return p, cmp.Or(err, header.VerifyCommits(address, data))
}

// listLinks returns the targets of the links of p, which is the prefix of origin, except for a fallback link.
func (p *prefix) listLinks(origin Target) []Target {
	targets := make([]Target, len(p.Links))
	for index, link := range p.Links {
		targets[index] = origin.Follow(link)
		if parent, found := p.parents[link.Commit]; found {
			targets[index].Head, targets[index].Generation = parent.hash, parent.maxGeneration
		}
	}
	return slices.DeleteFunc(targets, Target.IsFallback)
}

// CommitLimits bound Downloader.FetchCommits. A zero field is no limit.
type CommitLimits struct {
	// MinGeneration is the generation below which no commit is needed.
	MinGeneration int64
	// Size bounds the bytes that are read. If the history has more, only the commits in the slices of the roots are stored. A later
	// walk then finds every other one by links, where the parents of stored commits would each need the index.
	Size int64
	// PassesCached continues through the commits of the cache, up to those of the graph.
	PassesCached bool
}

// typicalMoveSize is about the bytes of one push in a record, and TypicalPushSize adds its header and commit.
const (
	typicalMoveSize = 400
	TypicalPushSize = 2 * typicalMoveSize
)

// FetchCommits stores the commits of roots and of the slices that they link to, up to commits that the cache has. It reports
// whether it has ended within limits.Size. It skips a slice without an intact copy.
func (d *Downloader) FetchCommits(ctx context.Context, roots []Target, limits CommitLimits) (isWithinLimit bool, err error) {
	r, f, err := d.start(ctx)
	if err != nil {
		return false, err
	}
	defer d.reportFindings(ctx, r)
	history := d.session.Config.Local.Graph
	walk := Walk{IsNeeded: func(t Target) bool {
		switch {
		case t.IsPart():
			return t.Address.CommitLength > 0
		case t.Generation > 0 && t.Generation < limits.MinGeneration:
			return false
		case t.Head.IsZero() || limits.PassesCached:
			return history == nil || !history.ContainsPrefix(t.Commit[:])
		}
		return d.NeedsDownload(t.Head)
	}}
	walk.getKnownSequence, walk.minGeneration = newSequenceFinder(d.session), limits.MinGeneration
	walk.Add(roots...)
	defer walk.dropUnlinkedFindings(r)
	flusher, remaining := newFlusher(d.Cache, d.session.Config.Environment.Now), limits.Size
	if remaining == 0 {
		remaining = math.MaxInt64
	}
	var mutex sync.Mutex
	var buffered []slice.Record
	// postponed are the links to the commits in pendingCopies, whose parents the other links may still supply.
	var postponed []Target
	var pendingCopies [][]byte
	for isFirst := true; !walk.IsDone(); isFirst = false {
		round, err := walk.takeWithEarlierMoves(ctx, r, int(min(remaining/TypicalPushSize, maxMoveCount)))
		if err != nil {
			return false, err
		}
		for _, target := range round {
			remaining -= getPrefixLength(target.Address) + typicalMoveSize
		}
		if remaining < 0 {
			return false, nil
		}
		links, copies, err := readCommits(ctx, r, round, func(commits []slice.Record) error {
			if isFirst || limits.Size == 0 {
				return cmp.Or(storeRecords(commits, d.Cache.WriteRecord), flusher.recordStored(sumLengths(commits)))
			}
			mutex.Lock()
			defer mutex.Unlock()
			buffered = append(buffered, cloneRecords(commits)...)
			return nil
		})
		if err != nil {
			return false, err
		}
		if f.addCommitLinks(links); limits.Size == 0 && !limits.PassesCached {
			links = append(links, postponed...)
			var isPending map[object.Hash]bool
			if pendingCopies, isPending, err = d.storeLinkedCommits(append(pendingCopies, copies...), links); err != nil {
				return false, err
			}
			postponed = slices.DeleteFunc(slices.Clone(links), func(t Target) bool { return !isPending[t.Head] })
			links = slices.DeleteFunc(links, func(t Target) bool { return isPending[t.Head] })
		}
		if walk.Add(links...); walk.IsDone() {
			walk.Add(postponed...)
			postponed, pendingCopies = nil, nil
		}
	}
	return true, storeRecords(buffered, d.Cache.WriteRecord)
}

// storeLinkedCommits stores those of bodies, which are copies from headers, whose parents are cached or are the heads of links. The walk
// then skips their slices. Any other copy would hide the link to its ancestors, so it is returned as pending.
func (d *Downloader) storeLinkedCommits(bodies [][]byte, links []Target) (pending [][]byte, isPending map[object.Hash]bool, _ error) {
	isLinked, isPending := map[object.Hash]bool{}, map[object.Hash]bool{}
	for _, link := range links {
		isLinked[link.Head] = true
	}
	for _, body := range slices.Backward(bodies) { // a parent follows its child
		commit, err := object.DecodeCommit(body)
		if hash := object.ComputeHash(object.KindCommit, body); err != nil {
			continue
		} else if slices.ContainsFunc(commit.Parents, func(parent object.Hash) bool { return !isLinked[parent] && d.NeedsDownload(parent) }) {
			pending, isPending[hash] = append(pending, body), true
		} else if err := d.Cache.WriteRecord(hash, pack.AppendRecord(nil, object.KindCommit, body)); err != nil {
			return nil, nil, err
		}
	}
	slices.Reverse(pending)
	return pending, isPending, nil
}

// cloneRecords frees the reply that records are parts of.
func cloneRecords(records []slice.Record) []slice.Record {
	return sliceutil.Map(records, func(record slice.Record) slice.Record {
		return slice.Record{Hash: record.Hash, Data: bytes.Clone(record.Data)}
	})
}

func sumLengths(records []slice.Record) (byteCount int64) {
	for _, record := range records {
		byteCount += int64(len(record.Data))
	}
	return byteCount
}

// readCommits passes the commits of each slice of targets to store, concurrently, and returns their links and their copies of
// linked commits.
func readCommits(ctx context.Context, r *Reader, targets []Target, store func([]slice.Record) error) (links []Target, copies [][]byte, err error) {
	lists, copyLists, extents := make([][]Target, len(targets)), make([][][]byte, len(targets)), make([]*Extent, len(targets))
	for index, target := range targets {
		extents[index] = &Extent{Address: target.Address, Length: getPrefixLength(target.Address), Consume: func(data []byte) error {
			next, corruption := decodePrefix(target.Address, data)
			if next == nil {
				return corruption
			}
			lists[index], copyLists[index] = next.listLinks(target), next.LinkedCommits
			if err := cmp.Or(store(next.commits), corruption); err != nil {
				return err
			}
			r.session.RecordReceived(len(next.commits), next.CommitLength)
			return nil
		}}
	}
	err = r.Read(ctx, extents)
	return slices.Concat(lists...), slices.Concat(copyLists...), err
}
