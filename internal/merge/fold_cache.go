package merge

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
	"github.com/cuvela/bkv/internal/version"
)

// Where each replay of a key fails, as after equal daily edits, foldKey recurses to the start of the history, and any level can decide the
// result. That result is a function of the bases, the key and its rule. So a clone stores it, and the next merge folds only the new levels.

const (
	foldCacheName = "merge-folds"
	// maxFoldCacheSize bounds the file, and affects no result.
	maxFoldCacheSize = 32 << 20
)

// SideFiles has the derived files of a clone. ReadFile fails for a file that does not match its checksum.
type SideFiles interface {
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, data []byte, isDurable bool) error
}

// foldID is the digest of the inputs of foldKey.
type foldID [sha256.Size]byte

// The sources of the result of a fold. The index of a base that has the result is added to sourceFirstBase.
const (
	sourceConflict = iota
	sourceContent
	sourceFirstBase
)

type cachedFold struct {
	id     foldID
	source int
	// content is that of the file. ref is set instead for a result of this merge.
	content []byte
	ref     value.Ref
	// generation is the highest of the bases if this merge has used the entry, and otherwise 0.
	generation int64
}

// foldCache is not safe for concurrent use.
type foldCache struct {
	files SideFiles
	// entries lists the most recently used first. byID is nil until the file is read.
	entries   []*cachedFold
	byID      map[foldID]*cachedFold
	isChanged bool
}

// newFoldCache returns nil without files, and for a history with gaps, whose bases can change.
func (m *merger) newFoldCache() *foldCache {
	if losses, err := m.graph.GetLosses().ListEntries(); m.options.Files == nil || len(losses) > 0 || err != nil {
		return nil
	}
	return &foldCache{files: m.options.Files}
}

// readOrFoldKey is foldKey with the cache.
func (c *contentMerger) readOrFoldKey(ctx context.Context, d *divergence, values []value.Ref) (merged value.Ref, err error) {
	m := c.merger
	if m.folds == nil {
		return c.foldKey(ctx, d, values)
	} else if m.folds.byID == nil {
		data, _ := m.folds.files.ReadFile(foldCacheName) // An unreadable cache is empty.
		m.folds.decodeEntries(data)
	}
	id := foldID(sha256.Sum256(append(codec.AppendBytes(c.rules[:], c.key), joinHashes(d.members)...)))
	entry := m.folds.byID[id]
	switch {
	case entry == nil || entry.source >= sourceFirstBase+len(values):
		if merged, err = c.foldKey(ctx, d, values); err != nil {
			return merged, err
		}
		entry = &cachedFold{id: id, source: sourceContent, ref: merged}
		if index := slices.Index(values, merged); index >= 0 {
			entry.source = sourceFirstBase + index
		} else if isSentinel(merged) {
			entry.source = sourceConflict
		}
		m.folds.byID[id], m.folds.entries, m.folds.isChanged = entry, append(m.folds.entries, entry), true
	case !entry.ref.IsZero():
		merged = entry.ref
	case entry.source == sourceConflict:
		merged = m.nested.conflict
	case entry.source == sourceContent:
		merged, err = value.WriteBytes(m.cache.objects, entry.content)
	default:
		merged = values[entry.source-sourceFirstBase]
	}
	for _, member := range d.members {
		entry.generation = max(entry.generation, m.cache.commits[member].Generation)
	}
	return merged, err
}

// decodeEntries reads the format of saveEntries. It ignores an invalid file, and that of another release, whose rules may find other conflicts.
func (f *foldCache) decodeEntries(data []byte) {
	decoder := codec.NewDecoder(data)
	isCurrent := string(decoder.ReadBytes()) == version.Describe()
	var contents [][]byte
	for isCurrent && decoder.Len() > 0 {
		entry := &cachedFold{}
		decoder.ReadInto(entry.id[:])
		if entry.source = decoder.ReadBounded(1 << 30); entry.source == sourceContent {
			index := decoder.ReadBounded(len(contents))
			if index == len(contents) {
				contents = append(contents, decoder.ReadBytes())
			}
			entry.content = contents[index]
		}
		f.entries = append(f.entries, entry)
	}
	if f.byID = map[foldID]*cachedFold{}; decoder.HasFailed() {
		f.entries = nil
	}
	for _, entry := range f.entries {
		f.byID[entry.id] = entry
	}
}

// saveEntries writes the file if the merge has added to it. A failure only costs the next merge time. f may be nil.
func (f *foldCache) saveEntries(ctx context.Context, objects object.Reader) {
	if f == nil || !f.isChanged {
		return
	}
	// The next merge needs the newest levels of this one.
	slices.SortStableFunc(f.entries, func(a, b *cachedFold) int { return cmp.Compare(b.generation, a.generation) })
	data, indexes := codec.AppendBytes(nil, version.Describe()), map[[sha256.Size]byte]int{}
	for _, entry := range f.entries {
		encoded := codec.AppendInt(bytes.Clone(entry.id[:]), entry.source)
		if entry.source == sourceContent {
			content, err := entry.content, error(nil)
			if !entry.ref.IsZero() {
				if content, err = value.ReadAll(ctx, objects, entry.ref, maxFoldCacheSize); err != nil {
					break
				}
			}
			digest := sha256.Sum256(content)
			if index, isListed := indexes[digest]; isListed {
				encoded = codec.AppendInt(encoded, index)
			} else {
				encoded = codec.AppendBytes(codec.AppendInt(encoded, len(indexes)), content)
				indexes[digest] = len(indexes)
			}
		}
		if len(data)+len(encoded) > maxFoldCacheSize {
			break
		}
		data = append(data, encoded...)
	}
	_ = f.files.WriteFile(foldCacheName, data, false)
}
