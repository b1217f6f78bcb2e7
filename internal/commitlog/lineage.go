package commitlog

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/codec"
)

// The settings that `remote copy` writes. A repository ID follows each prefix.
const (
	// copyPrefix marks a copy of that repository. The value is a time up to which the copy has every push.
	copyPrefix = "copy-of-"
	// replacementPrefix lets the clones of that repository use this one instead. The value is the time of the replacement.
	replacementPrefix = "replaces-"
)

func formatTime(unixTime int64) string { return time.Unix(unixTime, 0).UTC().Format(time.RFC3339) }

// parseTime returns 0 for a malformed value.
func parseTime(value string) int64 {
	parsed, _ := time.Parse(time.RFC3339, value)
	return max(0, parsed.Unix())
}

// GetCopyTime returns the time up to which s has every push of the repositories that it is a copy of.
func (s Snapshot) GetCopyTime() (unixTime int64, isCopy bool) {
	unixTime = math.MaxInt64
	for name, value := range s.Settings {
		if strings.HasPrefix(name, copyPrefix) {
			unixTime, isCopy = min(unixTime, parseTime(value)), true
		}
	}
	return unixTime, isCopy
}

// Replaces reports whether s is that of a successor of repository.
func (s Snapshot) Replaces(repository codec.ID) bool {
	return s.Settings[replacementPrefix+repository.String()] != ""
}

// listLineage returns the repository of s, and then those that s copies or replaces.
func (s Snapshot) listLineage() []string {
	ids := []string{s.Repository.String()}
	for name := range s.Settings {
		for _, prefix := range []string{copyPrefix, replacementPrefix} {
			if id, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// CompareLineage reports whether s and source have a repository in common, and whether s copies or replaces any.
func (s Snapshot) CompareLineage(source Snapshot) (isRelated, hasPredecessor bool) {
	own, others := s.listLineage(), source.listLineage()
	return slices.ContainsFunc(own, func(id string) bool { return slices.Contains(others, id) }), len(own) > 1
}

// MarkAsCopy records that s has every push of source up to unixTime, and so those of each repository that source copies or replaces.
// It also takes the other settings that s lacks.
func (s *Snapshot) MarkAsCopy(source Snapshot, unixTime int64) {
	times := map[string]int64{source.Repository.String(): unixTime}
	for name, value := range source.Settings {
		if id, isCopy := strings.CutPrefix(name, copyPrefix); isCopy {
			times[id] = min(unixTime, parseTime(value))
		} else if id, isReplaced := strings.CutPrefix(name, replacementPrefix); isReplaced {
			times[id] = unixTime
		} else if s.Settings[name] == "" {
			s.Settings[name] = value
		}
	}
	delete(times, s.Repository.String())
	for id, unixTime := range times {
		s.Settings[copyPrefix+id] = formatTime(max(unixTime, parseTime(s.Settings[copyPrefix+id])))
	}
}

// MarkAsReplacement makes a copy the successor of its sources. Their pushes since the copy count as a loss, which ends at unixTime
// and follows each move up to order.
func (s *Snapshot) MarkAsReplacement(unixTime, order int64) {
	if startTime, isCopy := s.GetCopyTime(); isCopy {
		s.Losses = append(s.Losses, Loss{StartTime: startTime, UnixTime: unixTime, Order: order})
	}
	for name := range maps.Clone(s.Settings) {
		if id, isCopy := strings.CutPrefix(name, copyPrefix); isCopy {
			delete(s.Settings, name)
			s.Settings[replacementPrefix+id] = formatTime(unixTime)
		}
	}
}
