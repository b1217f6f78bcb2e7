package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// holder is a slice that holds a commit and, with its dependencies, that commit's closure.
type holder struct {
	slice  lengthlog.Slice
	header *remote.Header
}

// findSlices returns, newest first, the committed slices that the slice index has for each of keys.
func (r *replica) findSlices(ctx context.Context, keys []lengthlog.ID) (map[lengthlog.ID][]lengthlog.Slice, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	if err := r.index.LoadRecent(ctx, r.summary.Position.Offset); err != nil {
		return nil, err
	}
	found, err := r.index.Find(ctx, keys, r.tables)
	isUncommitted := func(slice lengthlog.Slice) bool { return !r.tables.Packs[slice.Pack].Covers(slice.GetLengths()) }
	for key := range found {
		found[key] = slices.DeleteFunc(found[key], isUncommitted)
	}
	return found, err
}

// listValues returns the distinct slices in found, in the order of keys.
func listValues(found map[lengthlog.ID][]lengthlog.Slice, keys []lengthlog.ID) (values []lengthlog.Slice) {
	for _, key := range keys {
		values = append(values, found[key]...)
	}
	return removeDuplicates(values)
}

// removeDuplicates keeps the first occurrence of each of values, in place.
func removeDuplicates[T comparable](values []T) []T {
	isSeen := make(map[T]bool, len(values))
	return slices.DeleteFunc(values, func(value T) bool {
		isDuplicate := isSeen[value]
		isSeen[value] = true
		return isDuplicate
	})
}

// findHolders returns a readable holder for each of commits that has one. Given the keys of parts
// instead, it returns readable parts.
func (r *replica) findHolders(ctx context.Context, commits []lengthlog.ID) (map[lengthlog.ID]holder, error) {
	found, err := r.findSlices(ctx, commits)
	if err != nil {
		return nil, err
	}
	headers, err := r.readUsableHeaders(ctx, listValues(found, commits))
	holders := map[lengthlog.ID]holder{}
	for commit, candidates := range found {
		if index := slices.IndexFunc(candidates, func(slice lengthlog.Slice) bool { return headers[slice] != nil }); index >= 0 {
			holders[commit] = holder{candidates[index], headers[candidates[index]]}
		}
	}
	return holders, err
}

// readUsableHeaders returns the headers of the candidates that are readable with all of their parts.
func (r *replica) readUsableHeaders(ctx context.Context, candidates []lengthlog.Slice,
) (map[lengthlog.Slice]*remote.Header, error) {
	headers, err := r.server.ReadHeaders(ctx, candidates)
	if err != nil {
		return nil, err
	}
	var parts, content []lengthlog.Slice
	for index, header := range headers {
		if header != nil {
			parts = append(parts, header.ListParts()...)
			content = append(content, candidates[index])
		}
	}
	if err := r.checkSuspectSlices(ctx, append(content, parts...)); err != nil {
		return nil, err
	}
	var isUnnamed map[lengthlog.Slice]bool
	if r.scrub.IsRecordCorrupt {
		isUnnamed, err = r.findUnnamedParts(ctx, parts)
	}
	isLost := func(slice lengthlog.Slice) bool {
		return r.isUnreadable(slice) || isUnnamed[slice] || r.scrub.isUntrusted(slice)
	}
	usable := map[lengthlog.Slice]*remote.Header{}
	for index, header := range headers {
		if header != nil && !isLost(candidates[index]) && !slices.ContainsFunc(header.ListParts(), isLost) {
			usable[candidates[index]] = header
		}
	}
	return usable, err
}

// findUnnamedParts returns those of parts whose entries a corrupt record has lost. A rollback may remove
// such a part, and a new object index would lack it.
func (r *replica) findUnnamedParts(ctx context.Context, parts []lengthlog.Slice) (map[lengthlog.Slice]bool, error) {
	keys, err := r.server.ReadPartKeys(ctx, parts)
	if err != nil {
		return nil, err
	}
	found, err := r.findSlices(ctx, keys)
	if err != nil {
		return nil, err
	}
	isUnnamed := map[lengthlog.Slice]bool{}
	var keylessParts []lengthlog.Slice
	for index, part := range parts {
		isUnnamed[part] = !slices.Contains(found[keys[index]], part)
		if keys[index].IsZero() && r.tables.Packs[part.Pack].Covers(part.GetLengths()) {
			keylessParts = append(keylessParts, part)
		}
	}
	// The table of such a part is corrupt, so only a replacement, which is named, makes it readable.
	replacements, err := r.findReplacements(ctx, keylessParts)
	for part := range replacements {
		isUnnamed[part] = false
	}
	return isUnnamed, err
}

func (r *replica) isUncopyable(slice lengthlog.Slice) bool { return r.uncopyable[slice] }

// isUnreadable reports whether slice has been found to lack its header, or objects that no replacement has.
func (r *replica) isUnreadable(slice lengthlog.Slice) bool {
	isReadable, isChecked := r.isReadable[slice]
	return isChecked && !isReadable
}

// checkSuspectSlices hashes those of selected that are in suspect packs, for isUnreadable.
func (r *replica) checkSuspectSlices(ctx context.Context, selected []lengthlog.Slice) error {
	selected = slices.DeleteFunc(removeDuplicates(slices.Clone(selected)), func(slice lengthlog.Slice) bool {
		_, isChecked := r.isReadable[slice]
		return isChecked || !r.scrub.SuspectPacks[slice.Pack]
	})
	headers, err := r.server.ReadHeaders(ctx, selected)
	if err != nil {
		return err
	}
	corrupt, err := listCorruptSlices(ctx, r.server, selected, nil)
	if err != nil {
		return err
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
	corrupt, err := listCorruptSlices(ctx, r.server, listValues(found, keys), nil)
	replacements := map[lengthlog.Slice]lengthlog.Slice{}
	for index, original := range originals {
		for _, candidate := range found[keys[index]] {
			if !slices.Contains(corrupt, candidate) {
				replacements[original] = candidate
			}
		}
	}
	return replacements, err
}

// listCorruptSlices hashes selected, and returns in order those with a corrupt table or record. visit, if
// not nil, is called concurrently for each slice.
func listCorruptSlices(ctx context.Context, server *remote.Server, selected []lengthlog.Slice,
	visit func(*remote.CheckedSlice) error,
) (corrupt []lengthlog.Slice, err error) {
	isIntact := make([]bool, len(selected))
	err = server.CheckSlices(ctx, selected, func(index int, checked *remote.CheckedSlice) error {
		isIntact[index] = checked.IsIntact()
		server.ReportProgress(checked.DataLength)
		if visit == nil {
			return nil
		}
		return visit(checked)
	})
	for index, slice := range selected {
		if !isIntact[index] {
			corrupt = append(corrupt, slice)
		}
	}
	return corrupt, err
}
