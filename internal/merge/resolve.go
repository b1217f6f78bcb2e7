package merge

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The sides that a Resolution can take, besides a head by its name or its full hash.
const (
	TakeOurs   = "ours"
	TakeTheirs = "theirs"
	TakeBase   = "base"
)

// Resolution settles a contended key: as a whole, or with Prefer and Cells in the cells in conflict.
type Resolution struct {
	// Prefer lists sides. The first of them that changed a conflicting cell or field wins it, and the
	// key's rule merges the rest.
	Prefer []string
	// Cells takes precedence over Prefer. For one location, the last entry counts.
	Cells []CellResolution

	// Take selects the side whose whole value is kept. If it is empty, Value is kept.
	Take string
	// Value must be stored already. A zero Value deletes the key.
	Value value.Ref
	// ConflictID, if not empty, must equal Conflict.ID. Otherwise the key stays a conflict, since a
	// head has changed it after the resolution was chosen.
	ConflictID string
}

// CellResolution settles one conflicting cell, row, column or field.
type CellResolution struct {
	rules.Location
	// Take selects the side whose version is kept. If it is empty, Value is kept, and nil is a deletion.
	Take  string
	Value *string
}

// partialResolution is Resolution.Prefer and Resolution.Cells, with each side's value of the key.
type partialResolution struct {
	preferred []change
	cells     []resolvedCell
}

type resolvedCell struct {
	CellResolution
	sideValue value.Ref
}

// IsPartial reports whether r settles only the cells in conflict.
func (r Resolution) IsPartial() bool { return len(r.Prefer) > 0 || len(r.Cells) > 0 }

func (r Resolution) mentionsTheirs() bool {
	takesTheirs := func(cell CellResolution) bool { return cell.Take == TakeTheirs }
	return r.Take == TakeTheirs || slices.Contains(r.Prefer, TakeTheirs) || slices.ContainsFunc(r.Cells, takesTheirs)
}

// computeID identifies the set of values in contention.
func (k *contendedKey) computeID() string {
	values := k.listValues()
	slices.SortFunc(values, func(a, b value.Ref) int { return a.Hash.Compare(b.Hash) })
	digest := sha256.New()
	for _, ref := range slices.Compact(values) {
		digest.Write(ref.Hash[:])
	}
	return hex.EncodeToString(digest.Sum(nil)[:8])
}

// applyResolutions settles the keys that have a resolution for their whole value, and prepares those
// with a partial one for applyRules.
func (m *merger) applyResolutions(ctx context.Context, folded *fold) error {
	var mentioningTheirs []*contendedKey
	for _, entry := range folded.keys {
		resolution, found := m.options.Resolutions[entry.key]
		switch {
		case !found:
		case resolution.ConflictID != "" && resolution.ConflictID != entry.computeID():
			entry.reason = "its resolution was written for other values; a head has changed the key since"
		case resolution.mentionsTheirs():
			mentioningTheirs = append(mentioningTheirs, entry)
		default:
			if err := m.applyResolution(ctx, folded, entry, nil); err != nil {
				return err
			}
		}
	}
	conflicts, err := m.findSides(ctx, folded, mentioningTheirs)
	if err != nil {
		return err
	}
	for index, entry := range mentioningTheirs {
		if err := m.applyResolution(ctx, folded, entry, conflicts[index].Theirs); err != nil {
			return err
		}
	}
	return nil
}

// applyResolution applies the resolution of entry. theirs is needed only if that mentions TakeTheirs.
func (m *merger) applyResolution(ctx context.Context, folded *fold, entry *contendedKey, theirs []Side) error {
	resolution := m.options.Resolutions[entry.key]
	entry.isResolved = true
	if resolution.IsPartial() {
		return m.preparePartialResolution(ctx, folded, entry, resolution, theirs)
	}
	entry.isSettled, entry.result = true, resolution.Value
	if resolution.Take == "" {
		return nil
	}
	side, err := m.selectSide(ctx, folded, entry, resolution.Take, theirs)
	entry.source, entry.result = side.head, side.value
	return err
}

func (m *merger) preparePartialResolution(
	ctx context.Context, folded *fold, entry *contendedKey, resolution Resolution, theirs []Side,
) error {
	entry.partial = &partialResolution{}
	for _, name := range resolution.Prefer {
		side, err := m.selectSide(ctx, folded, entry, name, theirs)
		if err != nil {
			return err
		}
		entry.source = cmp.Or(entry.source, side.head)
		entry.partial.preferred = append(entry.partial.preferred, side)
	}
	for _, cell := range resolution.Cells {
		resolved := resolvedCell{CellResolution: cell}
		if cell.Take != "" {
			side, err := m.selectSide(ctx, folded, entry, cell.Take, theirs)
			if err != nil {
				return err
			}
			resolved.sideValue = side.value
		}
		entry.partial.cells = append(entry.partial.cells, resolved)
	}
	return nil
}

// selectSide returns the side that name selects. The head of the base is zero.
func (m *merger) selectSide(
	ctx context.Context, folded *fold, entry *contendedKey, name string, theirs []Side,
) (change, error) {
	refuse := func(reason string) (change, error) {
		return change{}, failure.Errorf(failure.ErrInvalid, "key %q: cannot take %q: %s", entry.key, name, reason)
	}
	index := slices.IndexFunc(m.others, func(head Head) bool { return head.Name == name })
	if commit, err := object.ParseHash(name); err == nil {
		index = slices.IndexFunc(m.others, func(head Head) bool { return head.Commit == commit })
	}
	switch {
	case name == TakeTheirs:
		differsFromFirst := func(side Side) bool { return side.Value != theirs[0].Value }
		if len(theirs) == 0 || slices.ContainsFunc(theirs, differsFromFirst) {
			return refuse(fmt.Sprintf("it is ambiguous, because %d branches changed the key; name one", len(theirs)))
		}
		first := slices.MinFunc(theirs, func(a, b Side) int { return a.Commit.Compare(b.Commit) })
		return m.readSide(ctx, folded, entry, first.Commit)
	case index >= 0 && (name == TakeOurs || name == TakeBase):
		return refuse("it is ambiguous, because a merged revision has that name; merge that revision by its hash")
	case name == TakeBase && isSentinel(entry.changes[0].base):
		return refuse("the common ancestors conflict on the key")
	case name == TakeBase:
		return change{base: entry.changes[0].base, value: entry.changes[0].base}, nil
	case index >= 0:
		return m.readSide(ctx, folded, entry, m.others[index].Commit)
	case name == TakeOurs || name == m.ours.String():
		return m.readSide(ctx, folded, entry, m.ours)
	}
	return refuse("expected ours, theirs, base, or the name or full hash of a merged head")
}

// readSide returns what head has done to the key of entry since it diverged from ours.
func (m *merger) readSide(ctx context.Context, folded *fold, entry *contendedKey, head object.Hash) (change, error) {
	ref, err := m.readKey(ctx, head, entry.key)
	side := change{head: head, base: entry.changes[0].base, value: ref}
	if err != nil || m.ours.IsZero() || len(folded.steps) == 2 && folded.hasHead(m.ours) {
		return side, err
	}
	baseTree, found := m.baseTreesWithOurs[head]
	if !found {
		if baseTree, err = m.findBaseTree(ctx, head, m.ours); err != nil {
			return change{}, err
		}
		m.baseTreesWithOurs[head] = baseTree
	}
	side.base, _, err = tree.Get(ctx, m.objects, baseTree, []byte(entry.key))
	return side, err
}

// listResolvedKeys returns the keys of Options.Resolutions, in order.
func (m *merger) listResolvedKeys() []string { return slices.Sorted(maps.Keys(m.options.Resolutions)) }

// deleteKeys removes the keys of the sorted entries from keys.
func deleteKeys(keys []string, entries []*contendedKey) []string {
	return slices.DeleteFunc(keys, func(key string) bool {
		return len(entries) > 0 && key <= entries[len(entries)-1].key && findKey(entries, key) >= 0
	})
}

// findKey returns the index of key in the sorted entries, or -1.
func findKey(entries []*contendedKey, key string) int {
	index, found := slices.BinarySearchFunc(entries, key, func(entry *contendedKey, key string) int { return strings.Compare(entry.key, key) })
	if !found {
		return -1
	}
	return index
}

const (
	// algorithmVersion changes whenever some heads and rules would merge to other bytes.
	algorithmVersion = 1
	// maxResolutionListSize is the longest list of resolutions that a commit holds in full.
	maxResolutionListSize = 64 << 10
)

// resolutionList is the encoded list of the resolutions that a merge used.
type resolutionList struct {
	count int
	// encoded stops growing once it exceeds maxResolutionListSize. digest covers the whole list.
	encoded []byte
	digest  hash.Hash
}

// addKeys appends the resolved ones of entries, which follow the earlier ones in key order.
func (l *resolutionList) addKeys(entries []*contendedKey) {
	for _, entry := range entries {
		if !entry.isResolved {
			continue
		}
		if l.count++; l.digest == nil {
			l.digest = sha256.New()
		}
		element := append(append(codec.AppendBytes(nil, entry.key), entry.source[:]...), entry.result.Hash[:]...)
		if l.digest.Write(element); len(l.encoded) <= maxResolutionListSize {
			l.encoded = append(l.encoded, element...)
		}
	}
}

// encodeRecord returns object.Commit.MergeRecord. appliedRules is nil if no rule was applied.
func encodeRecord(appliedRules rules.Set, resolved resolutionList) []byte {
	var rulesDigest, listDigest []byte
	if appliedRules != nil {
		digest := appliedRules.ComputeDigest()
		rulesDigest = digest[:]
	}
	list := resolved.encoded
	if len(list) > maxResolutionListSize {
		list, listDigest = nil, resolved.digest.Sum(nil)
	}
	record := codec.AppendBytes(codec.AppendInt(nil, algorithmVersion), rulesDigest)
	return codec.AppendBytes(codec.AppendBytes(codec.AppendInt(record, resolved.count), list), listDigest)
}
