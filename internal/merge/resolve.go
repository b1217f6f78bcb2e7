package merge

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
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

// Resolution settles a contended key.
type Resolution struct {
	// Take selects the side whose value is kept. If it is empty, Value is kept.
	Take string
	// IsPartial limits Take to the cells or fields in conflict, and leaves the rest to the key's rule.
	// It requires that only two heads changed the key.
	IsPartial bool
	// Value must be stored already. A zero Value deletes the key.
	Value value.Ref
	// ConflictID, if not empty, must equal Conflict.ID. Otherwise the key stays a conflict, since a
	// head has changed it after the resolution was chosen.
	ConflictID string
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

func (m *merger) applyResolutions(ctx context.Context, folded *fold) error {
	var takingTheirs []*contendedKey
	for _, entry := range folded.keys {
		resolution, found := m.options.Resolutions[entry.key]
		if !found {
			continue
		}
		if resolution.ConflictID != "" && resolution.ConflictID != entry.computeID() {
			entry.reason = "its resolution was written for other values; a head has changed the key since"
			continue
		}
		entry.isSettled, entry.isResolved = true, true
		switch resolution.Take {
		case "":
			entry.result = resolution.Value
		case TakeBase:
			if entry.result = entry.changes[0].base; isSentinel(entry.result) {
				return failure.Errorf(failure.ErrInvalid, "key %q: cannot take the base, because the common ancestors conflict on it", entry.key)
			}
		case TakeTheirs:
			takingTheirs = append(takingTheirs, entry)
		default:
			if err := m.takeHead(ctx, entry, resolution.Take); err != nil {
				return err
			}
		}
	}
	conflicts, err := m.findSides(ctx, folded, takingTheirs)
	if err != nil {
		return err
	}
	for index, entry := range takingTheirs {
		sides := conflicts[index].Theirs
		if len(sides) == 0 || slices.ContainsFunc(sides, func(side Side) bool { return side.Value != sides[0].Value }) {
			return failure.Errorf(failure.ErrInvalid, "key %q: %q is ambiguous, because %d branches changed it; name one of them", entry.key, TakeTheirs, len(sides))
		}
		entry.result = sides[0].Value
		entry.source = slices.MinFunc(sides, func(a, b Side) int { return a.Commit.Compare(b.Commit) }).Commit
	}
	return m.reopenPartialResolutions(folded)
}

// reopenPartialResolutions hands the keys with a partial resolution over to applyRules.
func (m *merger) reopenPartialResolutions(folded *fold) error {
	for _, entry := range folded.keys {
		if !entry.isResolved || !m.options.Resolutions[entry.key].IsPartial {
			continue
		}
		if len(entry.changes) > 1 {
			return failure.Errorf(failure.ErrInvalid, "key %q: cannot prefer a side, because more than two heads changed the key; "+
				"exclude the conflicting branch, merge the others, and then merge it alone", entry.key)
		}
		if !slices.Contains(entry.listValues(), entry.result) {
			return failure.Errorf(failure.ErrInvalid, "key %q: cannot prefer %q, which did not change the key", entry.key, m.options.Resolutions[entry.key].Take)
		}
		entry.preferred, entry.isSettled = entry.result, false
	}
	return nil
}

// takeHead gives entry the value of the head that name selects.
func (m *merger) takeHead(ctx context.Context, entry *contendedKey, name string) (err error) {
	entry.source = m.ours
	if name != TakeOurs && name != m.ours.String() {
		index := slices.IndexFunc(m.others, func(head Head) bool { return head.Name == name || head.Commit.String() == name })
		if index < 0 {
			return failure.Errorf(failure.ErrInvalid, "key %q: cannot take %q; expected ours, theirs, base, or the name or full hash of a merged head", entry.key, name)
		}
		entry.source = m.others[index].Commit
	}
	if err := m.readCommits(ctx, []object.Hash{entry.source}); err != nil {
		return err
	}
	entry.result, _, err = tree.Get(ctx, m.objects, m.getTree(entry.source), []byte(entry.key))
	return err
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
