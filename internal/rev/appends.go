package rev

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/value"
)

// maxPrefixMissCount is the number of consecutive versions that are no prefix of a newer one, after which findLinePrefixes ends.
const maxPrefixMissCount = 8

// linePrefix says that a value consists of the first lineCount lines of the value of whole, each with its line feed.
type linePrefix struct {
	whole     *version
	lineCount int
	size      int64
}

// findLinePrefixes returns those values of h that it recognizes, by their hashes, as the first lines of a newer one. It reads only
// the newer one, so the versions of a log cost about as much as its last.
func (h *keyHistory) findLinePrefixes(ctx context.Context, rule *rules.Rule) (map[value.Ref]linePrefix, error) {
	prefixes := map[value.Ref]linePrefix{}
	if rule.IsTable() || rule.Strategy == rules.JSON {
		return prefixes, nil
	}
	var whole *version
	var hasher value.PrefixHasher
	var lineEnds []int
	isPrefix := func(content value.Ref) bool {
		if content.Size == 0 || content.Size > int64(len(hasher.Data)) {
			return false
		}
		prefix, err := hasher.HashPrefix(int(content.Size))
		return err == nil && prefix == content
	}
	for index, missCount := len(h.distinct)-1, 0; index >= 0 && missCount < maxPrefixMissCount; index-- {
		v := h.distinct[index]
		_, content, err := h.resolveContent(ctx, v)
		if err == nil && isPrefix(content) {
			missCount = 0
		} else {
			data, err := h.readContent(ctx, v)
			if missCount++; errors.As(err, new(unreadableError)) || isAcceptedLoss(err) {
				continue
			} else if err != nil {
				return nil, err
			}
			whole, hasher, lineEnds = &v, value.PrefixHasher{Data: data}, rules.ListLineEnds(data)
		}
		if lineIndex, found := slices.BinarySearch(lineEnds, int(content.Size)); found && hasher.Data[content.Size-1] == '\n' {
			prefixes[v.stored] = linePrefix{whole, lineIndex + 1, content.Size}
		}
	}
	return prefixes, nil
}

// readComparedContent is readContent, which takes a lost value from the newer one that starts with it.
func (c *versionComparer) readComparedContent(ctx context.Context, v version) ([]byte, error) {
	data, err := c.readContent(ctx, v)
	if prefix, found := c.prefixes[v.stored]; found && isAcceptedLoss(err) {
		if data, err = c.readContent(ctx, *prefix.whole); err == nil {
			data = data[:prefix.size]
		}
	}
	return data, err
}

// countAppendedLines returns the number of lines that current is known to add after all those of older, or 0.
func (c *versionComparer) countAppendedLines(older, current version) int {
	if before, after := c.prefixes[older.stored], c.prefixes[current.stored]; before.whole == after.whole {
		return max(after.lineCount-before.lineCount, 0)
	}
	return 0
}
