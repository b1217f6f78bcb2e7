package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// findLostSlices returns a predicate on the slices in selected and parts. It reports whether a slice is unreadable, is
// untrusted or, only for parts, has no entry in the length record. The closure check and the reuse of parts both use
// it: if they disagreed, a step would repeat a copy forever.
func (r *replica) findLostSlices(ctx context.Context, selected, parts []lengthlog.Slice,
) (isLost func(lengthlog.Slice) bool, err error) {
	if err := r.hashSlicesOfCorruptPacks(ctx, slices.Concat(selected, parts)); err != nil {
		return nil, err
	}
	lacksEntry, err := r.findPartsWithoutEntry(ctx, parts)
	return func(slice lengthlog.Slice) bool {
		return r.isUnreadable(slice) || lacksEntry[slice] || r.scrub.isUntrusted(slice)
	}, err
}

// findPartsWithoutEntry returns those of parts whose commit entries are missing from a corrupt length record. A rollback may
// remove such a part, and a rebuilt object index would lack it.
func (r *replica) findPartsWithoutEntry(ctx context.Context, parts []lengthlog.Slice) (map[lengthlog.Slice]bool, error) {
	parts = slices.DeleteFunc(slices.Clone(parts), func(part lengthlog.Slice) bool {
		return r.partsWithEntry.contains(part) || r.isUnreadable(part)
	})
	if len(parts) == 0 {
		return nil, nil
	}
	if err := r.index.LoadRecentParts(ctx, r.summary.Position.Offset); err != nil {
		return nil, err
	}
	keys, err := r.index.ReadPartKeys(ctx, parts)
	if err != nil {
		return nil, err
	}
	found, err := r.findSlices(ctx, keys)
	if err != nil {
		return nil, err
	}
	lacksEntry := map[lengthlog.Slice]bool{}
	var keylessParts []lengthlog.Slice
	for index, part := range parts {
		lacksEntry[part] = !slices.Contains(found[keys[index]], part)
		if keys[index].IsZero() && r.tables.Packs[part.Pack].Covers(part.GetLengths()) {
			keylessParts = append(keylessParts, part)
		}
	}
	// These parts have corrupt object tables, so they cannot be looked up. One with a committed replacement is still
	// usable.
	replacements, err := r.findReplacements(ctx, keylessParts)
	for part := range replacements {
		lacksEntry[part] = false
	}
	return lacksEntry, err
}

func (r *replica) isUncopyable(slice lengthlog.Slice) bool { return r.uncopyable[slice] }

// isUnreadable reports whether slice has been found to lack its header, or objects that no replacement has.
func (r *replica) isUnreadable(slice lengthlog.Slice) bool {
	isReadable, isChecked := r.isReadable[slice]
	return isChecked && !isReadable
}

// hashSlicesOfCorruptPacks hashes those of selected that are in CorruptPacks, for isUnreadable.
func (r *replica) hashSlicesOfCorruptPacks(ctx context.Context, selected []lengthlog.Slice) error {
	selected = slices.DeleteFunc(sliceutil.RemoveDuplicates(slices.Clone(selected)), func(slice lengthlog.Slice) bool {
		_, isChecked := r.isReadable[slice]
		return isChecked || !r.scrub.CorruptPacks[slice.Pack]
	})
	headers, err := r.server.ReadHeaders(ctx, selected)
	if err != nil {
		return err
	}
	corrupt, err := closure.ListCorruptSlices(ctx, r.server, selected, nil)
	if err != nil {
		return err
	}
	for _, slice := range selected {
		if len(r.wrongDeltas[slice]) > 0 {
			corrupt = append(corrupt, slice)
		}
	}
	replacements, err := r.findReplacements(ctx, corrupt)
	if err != nil {
		return err
	}
	for index, slice := range selected {
		r.isReadable[slice] = headers[index] != nil
	}
	for _, slice := range corrupt {
		if _, isReplaced := replacements[slice]; !isReplaced {
			r.isReadable[slice] = false
		}
	}
	return nil
}

// findReplacements returns an intact replacement for each of originals that has one.
func (r *replica) findReplacements(ctx context.Context, originals []lengthlog.Slice,
) (map[lengthlog.Slice]lengthlog.Slice, error) {
	keys := make([]lengthlog.ID, len(originals))
	for index, original := range originals {
		keys[index] = remote.GetSliceID(original)
	}
	found, err := r.findSlices(ctx, keys)
	if err != nil {
		return nil, err
	}
	corrupt, err := closure.ListCorruptSlices(ctx, r.server, listValues(found, keys), nil)
	replacements := map[lengthlog.Slice]lengthlog.Slice{}
	for index, original := range originals {
		for _, candidate := range found[keys[index]] {
			if remote.IsWholeReplacement(candidate, original) && !slices.Contains(corrupt, candidate) {
				replacements[original] = candidate
			}
		}
	}
	return replacements, err
}
