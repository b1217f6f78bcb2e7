package merge

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
	"github.com/cuvela/bkv/internal/version"
)

// Where each replay of a key fails, as after equal daily edits, foldKey recurses to the start of the history, and any level can decide the
// result. That result is a function of the bases, the key and its rule. So a clone stores it, and the next merge folds only the new levels.

const (
	baseCacheName = "merge-bases"
	// maxBaseCacheSize bounds the file, and affects no result.
	maxBaseCacheSize = 32 << 20
)

// SideFiles has the derived files of a clone. ReadFile fails for a file that does not match its checksum.
type SideFiles interface {
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, data []byte, isDurable bool) error
}

// cacheID is the digest of the inputs of mergeKey.
type cacheID [sha256.Size]byte

// The sources of a cached value. The index of a base that has the value is added to sourceFirstBase.
const (
	sourceConflict = iota
	sourceContent
	sourceFirstBase
)

type cacheEntry struct {
	id     cacheID
	source int
	// ref replaces content for a result of this merge.
	content []byte
	ref     value.Ref
	// generation is the highest of the bases if this merge has used the entry, and otherwise 0.
	generation int64
}

// baseCache is not safe for concurrent use.
type baseCache struct {
	files SideFiles
	// entries lists the most recently used first. byID is nil until the file is read.
	entries   []*cacheEntry
	byID      map[cacheID]*cacheEntry
	isChanged bool
}

// newBaseCache returns nil without files, and after an accepted loss, across which bases can change.
func (m *merger) newBaseCache() *baseCache {
	if losses, err := m.graph.GetLosses().ListEntries(); m.options.Files == nil || len(losses) > 0 || err != nil {
		return nil
	}
	return &baseCache{files: m.options.Files}
}

// findEntry returns nil if id has none.
func (b *baseCache) findEntry(id cacheID) *cacheEntry {
	if b.byID == nil {
		data, _ := b.files.ReadFile(baseCacheName) // An unreadable cache is empty.
		b.decodeEntries(data)
	}
	return b.byID[id]
}

func (b *baseCache) setEntry(entry cacheEntry) {
	if b.isChanged = true; b.findEntry(entry.id) == nil {
		b.byID[entry.id] = &cacheEntry{}
		b.entries = append(b.entries, b.byID[entry.id])
	}
	*b.byID[entry.id] = entry
}

// readOrComputeKey is computeKey with the cache.
func (c *contentMerger) readOrComputeKey(ctx context.Context, d *divergence, values []value.Ref) (value.Ref, error) {
	m, cache := c.merger, c.merger.bases
	if cache == nil {
		merged, _, err := c.computeKey(ctx, d, values)
		return merged, err
	}
	used := cacheEntry{id: sha256.Sum256(append(codec.AppendBytes(c.rules[:], c.key), joinHashes(d.members)...)), source: sourceContent}
	for _, member := range d.members {
		used.generation = max(used.generation, m.cache.commits[member].Generation)
	}
	if entry := cache.findEntry(used.id); entry != nil && entry.source < sourceFirstBase+len(values) {
		switch entry.generation = used.generation; {
		case entry.source == sourceConflict:
			return m.nested.conflict, nil
		case entry.source >= sourceFirstBase:
			return values[entry.source-sourceFirstBase], nil
		case !entry.ref.IsZero():
			return entry.ref, nil
		}
		return value.WriteBytes(m.cache.objects, entry.content)
	}
	merged, isCostly, err := c.computeKey(ctx, d, values)
	if index := slices.Index(values, merged); index >= 0 {
		used.source = sourceFirstBase + index
	} else if used.ref = merged; isSentinel(merged) {
		used.source = sourceConflict
	}
	if isCostly && err == nil {
		cache.setEntry(used)
	}
	return merged, err
}

// decodeEntries reads the format of saveEntries. It ignores an invalid file, and that of another release, whose rules may find other conflicts.
func (b *baseCache) decodeEntries(data []byte) {
	decoder := codec.NewDecoder(data)
	isCurrent := string(decoder.ReadBytes()) == version.Describe()
	var contents [][]byte
	for isCurrent && decoder.Len() > 0 {
		entry := &cacheEntry{}
		decoder.ReadInto(entry.id[:])
		if entry.source = decoder.ReadBounded(math.MaxInt32); entry.source == sourceContent {
			index := decoder.ReadBounded(len(contents))
			if index == len(contents) {
				contents = append(contents, decoder.ReadBytes())
			}
			entry.content = contents[index]
		}
		b.entries = append(b.entries, entry)
	}
	if b.byID = map[cacheID]*cacheEntry{}; decoder.HasFailed() {
		b.entries = nil
	}
	for _, entry := range b.entries {
		b.byID[entry.id] = entry
	}
}

// saveEntries writes the file if the merge has added to it. A failure only costs the next merge time. b may be nil.
func (b *baseCache) saveEntries(ctx context.Context, objects object.Reader) {
	if b == nil || !b.isChanged {
		return
	}
	// The next merge needs the newest levels of this one.
	slices.SortStableFunc(b.entries, func(first, second *cacheEntry) int { return cmp.Compare(second.generation, first.generation) })
	data, indexes := codec.AppendBytes(nil, version.Describe()), map[[sha256.Size]byte]int{}
	for _, entry := range b.entries {
		encoded := codec.AppendInt(bytes.Clone(entry.id[:]), entry.source)
		if entry.source == sourceContent {
			content, err := entry.content, error(nil)
			if !entry.ref.IsZero() {
				if content, err = value.ReadAll(ctx, objects, entry.ref, maxBaseCacheSize); err != nil {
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
		if len(data)+len(encoded) > maxBaseCacheSize {
			break
		}
		data = append(data, encoded...)
	}
	_ = b.files.WriteFile(baseCacheName, data, false)
}
