package bkv

import (
	"context"
	"iter"
	"strings"
)

// SelectChangedSince returns a view of s whose listings, scans and exports have only the keys that base lacks, or has with
// another value. They cost what differs. Reads of named keys are unaffected.
func (s *Snapshot) SelectChangedSince(base *Snapshot) *Snapshot {
	view := *s.core
	view.BaseRoot = base.core.Root
	return &Snapshot{s.repository, &view}
}

// PrefixUsage is the number of keys that start with a prefix, and the total size of their values.
type PrefixUsage struct {
	Prefix   string `json:"prefix"`
	KeyCount int64  `json:"key_count"`
	Bytes    int64  `json:"bytes"`
}

// MeasureUsage treats keys as paths, and yields each directory at most depth levels below prefix, after its subdirectories,
// and last prefix itself. It reads every key under prefix, and no value. An error ends the sequence.
func (s *Snapshot) MeasureUsage(ctx context.Context, prefix string, depth int) iter.Seq2[PrefixUsage, error] {
	return func(yield func(PrefixUsage, error) bool) {
		open := []PrefixUsage{{Prefix: prefix}}
		for entry, err := range s.List(ctx, prefix) {
			if err != nil {
				yield(PrefixUsage{}, err)
				return
			}
			for ; !strings.HasPrefix(entry.Key, open[len(open)-1].Prefix); open = open[:len(open)-1] {
				if !yield(open[len(open)-1], nil) {
					return
				}
			}
			for len(open) <= depth {
				start := len(open[len(open)-1].Prefix)
				length := strings.IndexByte(entry.Key[start:], '/') + 1
				if length == 0 {
					break
				}
				open = append(open, PrefixUsage{Prefix: entry.Key[:start+length]})
			}
			for index := range open {
				open[index].KeyCount++
				open[index].Bytes += entry.Size
			}
		}
		for len(open) > 0 && yield(open[len(open)-1], nil) {
			open = open[:len(open)-1]
		}
	}
}
