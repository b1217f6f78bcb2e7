package upgrade

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

// converter copies old slices into format 3, dependencies first. It finds a dependency by its commit, so the slices of the second
// server are read only for the commits that the first one lacks, or has no intact copy of.
type converter struct {
	*writer
	reader
	// holders has the slices that the length records name for each commit. It is built at the first corrupt slice of a pass.
	holders *spill.Table[[]oldSlice]
	// failures has the cause for each slice that is corrupt or depends on one.
	failures map[oldSlice]error
	// isLost has the abbreviations of the accepted losses.
	isLost map[codec.ID]bool
}

func newConverter(u *upgrade) *converter { return &converter{writer: newWriter(u)} }

// convertHistories makes the closure of every move durable on every server.
func (c *converter) convertHistories(ctx context.Context) error {
	first, last := c.servers[0].history, c.servers[len(c.servers)-1].history
	c.reader, c.holders = reader{source: c.upgrade, accepted: loss.NewSet(slices.Concat(first.acceptedLosses, last.acceptedLosses)...)}, nil
	c.isLost = map[codec.ID]bool{}
	for _, hash := range c.accepted.ListLostObjects() {
		c.isLost[slice.Abbreviate(hash)] = true
	}
	pending := spill.Append(c.arena, nil, first.moves...)
	if last != first {
		pending = spill.Append(c.arena, pending, last.moves...)
	} else {
		last = &history{}
	}
	names := maps.Clone(first.refs)
	maps.Copy(names, last.refs)
	for name := range names {
		assignSequences(name, first.refs[name], last.refs[name])
	}
	plannedBytes := max(first.packBytes-c.writtenBytes, 0)
	c.Environment.OnProgress(0, plannedBytes)
	defer func(startBytes int64) { c.Environment.OnProgress(0, c.writtenBytes-startBytes-plannedBytes) }(c.writtenBytes)
	pending, err := c.convertRepeatedly(ctx, pending)
	if isCorruption(err) && !c.accepted.IsEmpty() {
		c.omitsLost = true
		pending, err = c.convertRepeatedly(ctx, pending)
		// A head that was given up leaves a gap in its ref's record.
		if pending = slices.DeleteFunc(pending, c.isGivenUp); len(pending) == 0 && isCorruption(err) {
			err = nil
		}
	}
	if isCorruption(err) {
		err = failure.Errorf(failure.ErrCorrupt, "cannot convert commit %.12s of %s: %v; %s", pending[0].Head, pending[0].name, err, repairAdvice)
	}
	return cmp.Or(c.flushAll(ctx), err)
}

func (c *converter) isGivenUp(next *move) bool {
	moves := next.slice.server.history.refs[next.name]
	return c.accepted.IsAccepted(next.Head) && next != moves[len(moves)-1]
}

// convertRepeatedly repeats convertMoves while that makes progress, since a later move may bring the commits of a corrupt slice
// from the other server.
func (c *converter) convertRepeatedly(ctx context.Context, moves []*move) (_ []*move, err error) {
	for count := len(moves) + 1; len(moves) > 0 && len(moves) < count && (err == nil || isCorruption(err)); {
		count, c.failures = len(moves), map[oldSlice]error{}
		moves, err = c.convertMoves(ctx, moves)
	}
	return moves, err
}

// convertMoves returns the moves for which it has found no intact slices, and the first such error.
func (c *converter) convertMoves(ctx context.Context, moves []*move) (failed []*move, corruption error) {
	isPending := func(next *move) (oldSlice, bool) {
		return next.slice, c.commits.Get(slice.Abbreviate(next.Head)).link == nil
	}
	err := readAheadOf(ctx, c, moves, isPending, &c.uploads, func(next *move) error {
		link, err := c.convertCommit(ctx, slice.Abbreviate(next.Head), next.slice)
		if isCorruption(err) {
			failed, corruption = append(failed, next), cmp.Or(corruption, err)
			return nil
		} else if ref := commitlog.GetRefID(next.name); err == nil && link.Ref.IsZero() {
			link.Ref, link.IsTag, link.Sequence = ref.Digest, ref.IsTag, next.sequence
		}
		return err
	})
	return failed, cmp.Or(err, corruption)
}

// convertCommit returns the link to a new slice that reaches the closure of the commit id. It tries suggested first.
func (c *converter) convertCommit(ctx context.Context, id codec.ID, suggested oldSlice) (*slice.Link, error) {
	var corruption error
	for candidates := []oldSlice{suggested}; c.commits.Get(id).link == nil; candidates = candidates[1:] {
		if len(candidates) == 0 {
			return nil, corruption
		}
		err := c.convertUpload(ctx, candidates[0])
		if err != nil && !isCorruption(err) {
			return nil, err
		} else if c.commits.Get(id).link == nil && corruption == nil {
			corruption = cmp.Or(err, newCorruption(suggested, "it does not reach commit %s", id))
			candidates = append(candidates, c.listHolders(id)...)
		}
	}
	return c.commits.Get(id).link, nil
}

func (c *converter) listHolders(id codec.ID) []oldSlice {
	if c.holders == nil {
		c.holders = &spill.Table[[]oldSlice]{Arena: c.arena}
		addHolder := func(next holder) {
			id := slice.Abbreviate(next.Head)
			c.holders.Set(id, spill.Append(c.arena, c.holders.Get(id), next.slice))
		}
		for _, s := range c.servers {
			for _, next := range s.history.moves {
				addHolder(next.holder)
			}
			for _, next := range s.history.otherHolders {
				addHolder(next)
			}
		}
	}
	return c.holders.Get(id)
}

// convertUpload converts the last slice of an upload, after its dependencies and parts.
func (c *converter) convertUpload(ctx context.Context, source oldSlice) (err error) {
	if err := c.failures[source]; err != nil {
		return err
	}
	c.failures[source] = errCorruptSlice // the holders of a corrupt dependency can lead back to source
	defer func() {
		if c.failures[source] = err; err == nil {
			delete(c.failures, source)
		}
	}()
	old, err := c.readHeader(ctx, source)
	if err != nil {
		return err
	}
	header := slice.Header{ReusePaths: old.ReusePaths}
	for _, dependency := range old.Dependencies {
		link, err := c.convertCommit(ctx, dependency.Commit, oldSlice{dependency.Slice, source.server})
		if isCorruption(err) && c.omitsLost && c.isLost[dependency.Commit] {
			continue // a recovered branch has the ancestors of the lost commit
		} else if err != nil {
			return err
		}
		header.Links = append(header.Links, *link)
		header.Links[len(header.Links)-1].Commit = dependency.Commit
	}
	parts, err := c.convertParts(ctx, source.server, old.Parts)
	if err != nil {
		return err
	}
	upload := converted{isUpload: true}
	for _, part := range parts {
		header.Links, upload.commits = append(header.Links, slice.Link{Address: part.address}), append(upload.commits, part.commits...)
	}
	return c.convertSlice(ctx, source, header, upload)
}

// convertParts returns the new slice for each of parts, which are on s.
func (c *converter) convertParts(ctx context.Context, s *server, parts []oldformat.Slice) (results []converted, _ error) {
	isPending := func(part oldformat.Slice) (oldSlice, bool) {
		return oldSlice{part, s}, c.parts[oldSlice{part, s}.getID()].address.IsZero()
	}
	err := readAheadOf(ctx, c, parts, isPending, &c.partContents, func(part oldformat.Slice) (err error) {
		source, isNew := isPending(part)
		if isNew {
			err = c.convertSlice(ctx, source, slice.Header{}, converted{})
		}
		results = append(results, c.parts[source.getID()])
		return err
	})
	return results, err
}

// convertSlice writes the records of source with header. result has the commits of its parts.
func (c *converter) convertSlice(ctx context.Context, source oldSlice, header slice.Header, result converted) error {
	records, err := c.takeRecords(ctx, source)
	if err != nil {
		return err
	}
	for _, record := range records {
		if record.Kind != object.KindCommit {
			continue
		}
		_, body, err := pack.DecodeRecord(record.Data)
		commit, commitErr := object.DecodeCommit(body)
		if err := cmp.Or(err, commitErr); err != nil {
			return newCorruption(source, "%v", err)
		}
		result.commits = append(result.commits, commitInfo{slice.Abbreviate(record.Hash), commit.Generation})
	}
	result.source = source.getID()
	return c.addSlice(ctx, header, records, result)
}

// errCorruptSlice marks the failures for which another slice may stand in.
var errCorruptSlice = failure.Errorf(failure.ErrCorrupt, "a slice is corrupt")

func newCorruption(source oldSlice, format string, args ...any) error {
	return failure.Errorf(errCorruptSlice, "%s: the slice at offset %d of %s is unusable: "+format,
		append([]any{source.server.member.URL, source.DataOffset, source.GetDataPath()}, args...)...)
}

func isCorruption(err error) bool { return errors.Is(err, errCorruptSlice) }
