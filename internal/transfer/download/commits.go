package download

import (
	"bytes"
	"context"
	"math"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

// prefix is the header and the commits of a slice.
type prefix struct {
	*slice.Header
	commits []slice.Record
	// parents has the parents of the commits, by their abbreviations.
	parents map[codec.ID]parent
}

type parent struct {
	hash          object.Hash
	maxGeneration int64
}

// decodePrefix returns the commits that decode, also with an error, unless the header is corrupt.
func decodePrefix(address slice.Address, data []byte) (*prefix, error) {
	header, err := slice.DecodeHeader(address, data)
	if err != nil {
		return nil, err
	}
	p := &prefix{Header: header, parents: map[codec.ID]parent{}}
	p.commits, err = splitRecords(bytes.Clone(data[address.GetRecordsOffset():getPrefixLength(address)]))
	for _, record := range p.commits {
		_, body, _ := pack.DecodeRecord(record.Data)
		if commit, err := object.DecodeCommit(body); err == nil {
			for _, hash := range commit.Parents {
				p.parents[slice.Abbreviate(hash)] = parent{hash, commit.Generation - 1}
			}
		}
	}
	return p, err
}

// listLinks returns the targets of the links of p, which is the prefix of origin.
func (p *prefix) listLinks(origin Target) []Target {
	targets := make([]Target, len(p.Links))
	for index, link := range p.Links {
		targets[index] = origin.Follow(link)
		if parent, found := p.parents[link.Commit]; found {
			targets[index].Head, targets[index].Generation = parent.hash, parent.maxGeneration
		}
	}
	return targets
}

// CommitLimits bound Downloader.FetchCommits. A zero field is no limit.
type CommitLimits struct {
	// MinGeneration is the generation below which no commit is needed.
	MinGeneration int64
	// Size bounds the bytes of headers and commits.
	Size int64
	// passesCached continues through the commits of the cache, up to those of the graph.
	passesCached bool
}

// typicalMoveSize is about the bytes of one push in a record, and typicalPushSize adds its header and commit.
const (
	typicalMoveSize = 400
	typicalPushSize = 2 * typicalMoveSize
)

// FetchCommits stores the commits of roots and of the slices that they link to, up to commits that the cache has. It reports
// whether it has ended within limits.Size. It skips a slice without an intact copy.
func (d *Downloader) FetchCommits(ctx context.Context, roots []Target, limits CommitLimits) (isWithinLimit bool, err error) {
	r, f, err := d.start(ctx)
	if err != nil {
		return false, err
	}
	defer d.reportFindings(r)
	history := d.session.Config.Local.Graph
	walk := Walk{IsNeeded: func(t Target) bool {
		switch {
		case t.IsPart():
			return t.Address.CommitLength > 0
		case t.Generation > 0 && t.Generation < limits.MinGeneration:
			return false
		case t.Head.IsZero() || limits.passesCached:
			return history == nil || !history.ContainsPrefix(t.Commit[:])
		}
		return d.NeedsDownload(t.Head)
	}}
	walk.Add(roots...)
	remaining := limits.Size
	if remaining == 0 {
		remaining = math.MaxInt64
	}
	for !walk.IsDone() {
		round, err := walk.takeWithEarlierMoves(ctx, r, int(min(remaining/typicalPushSize, maxMoveCount)))
		if err != nil {
			return false, err
		}
		for _, target := range round {
			remaining -= getPrefixLength(target.Address) + typicalMoveSize
		}
		if remaining < 0 {
			return false, nil
		}
		links, err := readCommits(ctx, r, d.Cache, round)
		if err != nil {
			return false, err
		}
		f.addCommitLinks(links)
		walk.Add(links...)
	}
	return true, nil
}

// readCommits stores the commits of the slices of targets, and returns their links.
func readCommits(ctx context.Context, r *Reader, cache backend.Cache, targets []Target) (links []Target, err error) {
	lists, extents := make([][]Target, len(targets)), make([]*Extent, len(targets))
	for index, target := range targets {
		extents[index] = &Extent{Address: target.Address, Length: getPrefixLength(target.Address), Consume: func(data []byte) error {
			next, corruption := decodePrefix(target.Address, data)
			if next == nil {
				return corruption
			}
			lists[index] = next.listLinks(target)
			if err := storeRecords(next.commits, cache.WriteRecord); err != nil {
				return err
			} else if corruption == nil {
				r.session.RecordReceived(len(next.commits), next.CommitLength)
			}
			return corruption
		}}
	}
	err = r.Read(ctx, extents)
	for _, list := range lists {
		links = append(links, list...)
	}
	return links, err
}
