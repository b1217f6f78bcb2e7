package commitlog

import (
	"cmp"
	"encoding/json"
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
	// formerPrefix precedes the name of a replacement that was undone. It lets the clones of this repository return to that one.
	formerPrefix = "formerly-"
)

// sourceSetting of a copy has the settings of its source, as a JSON object. They take effect at a replacement.
const sourceSetting = "source-settings"

// laterLossSetting marks a copy whose source has had a loss after its first run. It may then have a head that the source had lost.
const laterLossSetting = "source-has-later-loss"

// InheritLosses adds the losses of source that had no intact peer to s, which is to be a copy of source. A remote that isInUse has its own
// record of the time after a loss.
func (s *Snapshot) InheritLosses(source Snapshot, isFirstRun, isInUse bool) {
	missing := source.listLossesMissingFrom(*s)
	isLater := !isFirstRun && slices.ContainsFunc(missing, func(loss Loss) bool { return !loss.HadIntactPeer })
	if !isInUse && (isLater || source.Settings[laterLossSetting] != "") {
		s.Settings[laterLossSetting] = "true"
	}
	s.AddUnhealedLosses(source)
	// A replacement from an older copy than s has lost heads that s has, as a restore would.
	for _, loss := range missing {
		isFromOtherCopy := loss.StartTime > 0 && parseTime(source.Settings[replacementPrefix+s.Repository.String()]) < loss.UnixTime
		if !isFirstRun && !isInUse && isFromOtherCopy && loss.StartTime < min(loss.UnixTime, s.GetNewestCopyTime()) {
			s.AddLossOfKeptHeads(loss.UnixTime, max(loss.Order, loss.UnixTime*1000-1))
		}
	}
}

// AddLossOfKeptHeads records in a copy that its source has lost heads of the copy, up to order, by unixTime or later.
func (s *Snapshot) AddLossOfKeptHeads(unixTime, order int64) {
	isCovered := slices.ContainsFunc(s.ExtendLossesOfCopy(), func(other Loss) bool {
		return !other.HadIntactPeer && other.StartTime == 0 && other.UnixTime == math.MaxInt64 && other.Order >= order
	})
	if loss := (Loss{UnixTime: unixTime, Order: order}); !isCovered && !slices.Contains(s.Losses, loss) {
		s.AddLoss(loss)
		s.Settings[laterLossSetting] = "true"
	}
}

// rebuildSetting marks an unused remote from the first write of its replacement to the last. The value is its repository, since release 0.5
// passes every setting on to a copy.
const rebuildSetting = "unfinished-rebuild"

// IsUnfinishedRebuild reports whether s may lack any ref of the remote that it is to replace. Release 0.5 completes a replacement without
// deleting the setting.
func (s Snapshot) IsUnfinishedRebuild() bool {
	_, isCopy := s.GetCopyTime()
	return isCopy && s.Settings[rebuildSetting] == s.Repository.String()
}

// SetUnfinishedRebuild sets the result of IsUnfinishedRebuild for a copy.
func (s *Snapshot) SetUnfinishedRebuild(isUnfinished bool) {
	if delete(s.Settings, rebuildSetting); isUnfinished {
		s.Settings[rebuildSetting] = s.Repository.String()
	}
}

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

// ExtendLossesOfCopy returns s.Losses for a read of dates. A copy keeps a head that its source has lost, and never learns when a clone has
// pushed that back. So with laterLossSetting, each loss lasts until the next one that has a StartTime, or else for good. A replacement
// stores that setting as a loss without a duration.
func (s Snapshot) ExtendLossesOfCopy() []Loss {
	losses, endTime := slices.Clone(s.Losses), int64(0)
	if s.HasCompleteCopy() && s.Settings[laterLossSetting] != "" {
		endTime = math.MaxInt64
	}
	for index, loss := range slices.Backward(losses) {
		if loss.StartTime == 0 {
			losses[index].UnixTime = max(loss.UnixTime, endTime)
		} else if endTime > 0 || loss.StartTime == loss.UnixTime {
			endTime = loss.UnixTime
		}
	}
	return losses
}

// HasCompleteCopy reports whether s is that of a copy with a complete run. A return of lost data marks a remote in use as a copy too, but
// with the time 0.
func (s Snapshot) HasCompleteCopy() bool { return s.GetNewestCopyTime() > 0 }

// GetNewestCopyTime returns the latest time up to which s has every push of any repository, or 0.
func (s Snapshot) GetNewestCopyTime() (unixTime int64) {
	for name, value := range s.Settings {
		if strings.HasPrefix(name, copyPrefix) {
			unixTime = max(unixTime, parseTime(value))
		}
	}
	return unixTime
}

// Replaces reports whether s is that of a successor of repository.
func (s Snapshot) Replaces(repository codec.ID) bool {
	return s.Settings[replacementPrefix+repository.String()] != ""
}

// Succeeds reports whether a clone that knows the snapshot known of another repository accepts s in its place. That is a successor's.
// Or the members of a predecessor have all been restored since its replacement, as from backups that precede a move, and s is of that
// predecessor, or has replaced it after the restore.
func (s Snapshot) Succeeds(known Snapshot) bool {
	if s.Replaces(known.Repository) {
		return true
	} else if s.HasCompleteCopy() {
		return false // An offsite copy inherits every loss, and can have an admission of its own.
	}
	hasRestoreBetween := func(startTime, endTime int64) bool { // The loss of a replacement has a StartTime.
		return slices.ContainsFunc(s.Losses, func(loss Loss) bool {
			return !loss.HadIntactPeer && loss.StartTime == 0 && startTime <= loss.UnixTime && loss.UnixTime <= endTime
		})
	}
	for name, value := range known.SelectPredecessorSettings() {
		name = strings.TrimPrefix(name, formerPrefix)
		if name == replacementPrefix+s.Repository.String() {
			isAdmitted := !slices.ContainsFunc(s.Members, func(m Membership) bool { return m.StaleReasons&StaleAdmission == 0 })
			// Each restore is admitted, which raises the generation, or is upgraded from an old format. A copy only inherits the loss.
			_, isCopy := s.GetCopyTime()
			if (s.Generation > 1 && isAdmitted) || ((s.Generation > 1 || !isCopy) && hasRestoreBetween(parseTime(value), math.MaxInt64)) {
				return true
			}
		} else if s.Repository != known.Repository && s.Settings[name] != "" && hasRestoreBetween(parseTime(value), parseTime(s.Settings[name])) {
			return true
		}
	}
	return false
}

// SelectReplacementSettings returns the settings of s that name its predecessors.
func (s Snapshot) SelectReplacementSettings() map[string]string {
	settings := maps.Clone(s.Settings)
	maps.DeleteFunc(settings, func(name, _ string) bool { return !strings.HasPrefix(name, replacementPrefix) })
	return settings
}

// SelectPredecessorSettings is SelectReplacementSettings with the replacements that were undone.
func (s Snapshot) SelectPredecessorSettings() map[string]string {
	settings := maps.Clone(s.Settings)
	maps.DeleteFunc(settings, func(name, _ string) bool { return !isPredecessorSetting(name) })
	return settings
}

func isPredecessorSetting(name string) bool {
	return strings.HasPrefix(strings.TrimPrefix(name, formerPrefix), replacementPrefix)
}

// IsCopyOf reports whether s is that of a copy of repository.
func (s Snapshot) IsCopyOf(repository codec.ID) bool {
	return s.Settings[copyPrefix+repository.String()] != ""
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
// A time of 0, which an unfinished source also has, keeps the earlier one. Any other replaces it, since a fast clock may have given
// that. It also stores the other settings of source.
func (s *Snapshot) MarkAsCopy(source Snapshot, unixTime int64) {
	times, settings := map[string]int64{source.Repository.String(): unixTime}, map[string]string{}
	for name, value := range source.Settings {
		if id, isCopy := strings.CutPrefix(name, copyPrefix); isCopy {
			times[id] = min(unixTime, parseTime(value))
		} else if id, isReplaced := strings.CutPrefix(name, replacementPrefix); isReplaced {
			times[id] = unixTime
		} else if name != sourceSetting && name != rebuildSetting && name != laterLossSetting && !isPredecessorSetting(name) {
			settings[name] = value
		}
	}
	// A copy passes on the settings of its own source. One that release 0.5 has written has taken them as its own.
	encoded, _ := json.Marshal(settings) // no string can fail
	s.Settings[sourceSetting] = string(encoded)
	if stored, isStored := source.Settings[sourceSetting]; isStored {
		if _, isCopy := source.GetCopyTime(); isCopy {
			s.Settings[sourceSetting] = stored
		}
	}
	delete(times, s.Repository.String())
	for id, copyTime := range times {
		if copyTime == 0 {
			copyTime = parseTime(s.Settings[copyPrefix+id])
		}
		s.Settings[copyPrefix+id] = formatTime(copyTime)
	}
}

// MarkAsReplacement makes a copy the successor of its sources, and gives it those of their settings that it lacks. Unless isComplete,
// their pushes since the copy count as a loss, which ends at unixTime and follows each move up to order.
func (s *Snapshot) MarkAsReplacement(unixTime, order int64, isComplete bool) {
	if startTime, isCopy := s.GetCopyTime(); isCopy && !isComplete {
		s.Losses = append(s.Losses, Loss{StartTime: startTime, UnixTime: unixTime, Order: order})
	}
	if s.Settings[laterLossSetting] != "" && len(s.Losses) > 0 { // This loss only ends the others in ExtendLossesOfCopy.
		s.AddLoss(Loss{StartTime: unixTime, UnixTime: unixTime, Order: s.Losses[len(s.Losses)-1].Order})
	}
	delete(s.Settings, laterLossSetting)
	var settings map[string]string
	_ = json.Unmarshal([]byte(s.Settings[sourceSetting]), &settings) // a malformed value leaves the defaults
	for name, value := range settings {
		s.Settings[name] = cmp.Or(s.Settings[name], value)
	}
	delete(s.Settings, sourceSetting)
	for name := range maps.Clone(s.Settings) {
		if id, isCopy := strings.CutPrefix(name, copyPrefix); isCopy {
			delete(s.Settings, name)
			delete(s.Settings, formerPrefix+replacementPrefix+id)
			s.Settings[replacementPrefix+id] = formatTime(unixTime)
		}
	}
}

// UndoReplacement precedes MarkAsCopy for a successor. Its predecessors' clones then refuse it. It also loses its ordinary settings, which
// MarkAsReplacement has taken from the source.
func (s *Snapshot) UndoReplacement() {
	replacements := s.SelectReplacementSettings()
	maps.DeleteFunc(s.Settings, func(name, _ string) bool { return !strings.HasPrefix(name, copyPrefix) && name != laterLossSetting })
	for name, value := range replacements {
		s.Settings[formerPrefix+name] = value
	}
}
