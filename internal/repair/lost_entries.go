package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// refersToLostEntry reports whether one of records, the next batch of r's scrub, needs a slice that no
// entry names. committed are the slices of records, and headers their headers.
//
// An entry reports a position after the entries that it builds on, so a replay shows their loss. The
// replay of a batch cannot check a position before that batch, so only such entries are examined.
func (r *replica) refersToLostEntry(ctx context.Context, records []lengthlog.Record, committed []lengthlog.Slice,
	headers []*remote.Header,
) (bool, error) {
	headersBySlice := make(map[lengthlog.Slice]*remote.Header, len(committed))
	for index, slice := range committed {
		headersBySlice[slice] = headers[index]
	}
	var links []remote.Link
	var parts []lengthlog.Slice
	for _, record := range records {
		if record.Durable.Offset >= r.scrub.Replayed.Position.Offset || !r.tables.HasCommitted(&record) {
			continue
		}
		for _, update := range record.Updates {
			links = append(links, remote.NewLink(update.Slice, update.Head))
		}
		for _, slice := range record.Slices {
			if header := headersBySlice[slice]; header != nil {
				links = append(links, header.ListCommitLinks()...)
				parts = append(parts, header.ListParts()...)
			}
		}
	}
	needsNoLookup := func(slice lengthlog.Slice) bool {
		return r.scrub.isSuspect(slice) || headersBySlice[slice] != nil
	}
	var commits []lengthlog.ID
	for _, link := range links {
		if !needsNoLookup(link.Slice) {
			commits = append(commits, link.Commit)
		}
	}
	holders, err := r.findSlices(ctx, commits)
	if err != nil {
		return false, err
	}
	if slices.ContainsFunc(commits, func(commit lengthlog.ID) bool { return len(holders[commit]) == 0 }) {
		return true, nil
	}
	isUnnamed, err := r.findUnnamedParts(ctx, slices.DeleteFunc(parts, needsNoLookup))
	return slices.Contains(slices.Collect(maps.Values(isUnnamed)), true), err
}
