package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	scrubCursorName = remote.ScrubCursorName
	// routineScrubRate is the mean number of bytes per second that all clients together hash on a server
	// that is in service. A pass over 1.5 TB then takes 17 days.
	routineScrubRate = 1 << 20
	// routineScrubDuration is how long one step scrubs a server that is in service. It hashes at least routineScrubRate
	// bytes.
	routineScrubDuration = time.Second
	// maxScrubInterval is the longest delay that routineScrubRate can impose between two steps.
	maxScrubInterval = 24 * time.Hour
	// maxMissingCount bounds scrubCursor.Missing.
	maxMissingCount = 1000
)

// scrubCursor is the progress of the current pass over a server's slices, in the order of its record.
type scrubCursor struct {
	// Epoch is the server's epoch when the pass began.
	Epoch int64
	// Replayed is the result of replaying the record as far as the pass has come.
	Replayed   lengthlog.Summary
	IsComplete bool
	// IsRecordCorrupt is set once the record has been found to lack entries.
	IsRecordCorrupt bool
	// CorruptPacks are the packs in which some pass has found an unreadable slice or an incomplete upload. A slice
	// in such a pack is hashed before anything relies on it.
	CorruptPacks map[lengthlog.ID]bool `json:"SuspectPacks"`
	// CorruptEpoch is the latest epoch in which one of its own packs has been found corrupt. A fence must end it.
	CorruptEpoch int64 `json:",omitzero"`
	// SubstitutePacks are the packs of the substitutes that this pass relies on. It may not have hashed them yet, so
	// the commits in these packs are required when it reaches them.
	SubstitutePacks map[lengthlog.ID]bool `json:",omitempty"`
	// HasCorruptSubstitute is set if the pass has found corruption in one of SubstitutePacks after it relied on that pack.
	// It must then be repeated, since it has not recorded for which commits.
	HasCorruptSubstitute bool `json:",omitempty"`
	// The entries after RestoreOffset and before RestoreEpoch followed a restore from a backup. Untrusted
	// has, for each pack, the first slice that such an entry names.
	RestoreOffset, RestoreEpoch int64
	Untrusted                   map[lengthlog.ID]lengthlog.Slice
	// Missing are commits that a ref or a slice needs, and of which no copy has been found. HasMoreMissing
	// is set if there are more than maxMissingCount.
	Missing        []missingCommit
	HasMoreMissing bool
	// LossListSize is the size of remote.LossListPath when a cursor with needed commits was written, or nil.
	LossListSize *int64 `json:",omitempty"`
	// LostHeadCount is the number of commits, other than Missing, that the last step could not restore as
	// heads of a stale server. It is only reported.
	LostHeadCount int `json:",omitempty"`
	// StepTime is when the last step ended, on its client's clock, and StepBytes is what it hashed.
	StepTime  time.Time
	StepBytes int64
	// PassTime is the StepTime of the last step that completed a pass.
	PassTime time.Time
}

// missingCommit is a reference to a slice of the scrubbed server.
type missingCommit struct {
	Link remote.Link
	Hash object.Hash
	// Cause says which object is unavailable.
	Cause        string
	Reachability reachability `json:",omitzero"`
}

// readScrubCursor returns the server's cursor. If that is not valid, the result is at the start of a pass.
func readScrubCursor(ctx context.Context, server *remote.Server) (cursor scrubCursor, err error) {
	isValid, err := server.ReadCursor(ctx, scrubCursorName, &cursor)
	if !isValid {
		cursor = scrubCursor{}
	}
	if cursor.CorruptPacks == nil {
		cursor.CorruptPacks = map[lengthlog.ID]bool{}
	}
	if cursor.SubstitutePacks == nil {
		cursor.SubstitutePacks = map[lengthlog.ID]bool{}
	}
	if cursor.Untrusted == nil {
		cursor.Untrusted = map[lengthlog.ID]lengthlog.Slice{}
	}
	if err != nil {
		return cursor, err
	}
	if cursor.RestoreEpoch > server.GetSummary().Position.Epoch {
		cursor.RestoreEpoch = 0 // otherwise a pass would distrust its own copies, and never end
	}
	hasPosition, err := server.HasPosition(ctx, cursor.Replayed.Position)
	isOutdated := !hasPosition
	if hasPosition && err == nil {
		isOutdated, err = cursor.precedesAcceptedLoss(ctx, server)
	}
	if isOutdated {
		cursor.startPass(0)
	}
	return cursor, err
}

// precedesAcceptedLoss reports whether a loss has been accepted since c was sent, after which the server has lacked no commit.
func (c *scrubCursor) precedesAcceptedLoss(ctx context.Context, server *remote.Server) (bool, error) {
	if c.LossListSize == nil {
		return false, nil
	}
	if info, err := server.Client.Stat(ctx, remote.LossListPath); err != nil || info.Size <= *c.LossListSize {
		return false, remote.IgnoreAbsence(err)
	}
	hasMarker, err := server.HasLossMarker(ctx, remote.UnrepairedLossMarker)
	return !hasMarker && err == nil, err
}

func (c *scrubCursor) startPass(epoch int64) {
	c.Epoch, c.IsComplete = epoch, false
	c.Missing, c.HasMoreMissing, c.LostHeadCount = nil, false, 0
	c.rewindPass()
}

func (c *scrubCursor) rewindPass() {
	c.Replayed, c.HasCorruptSubstitute = lengthlog.Summary{}, false
	clear(c.SubstitutePacks)
}

// addSubstitute adds the packs of the upload of substitute to SubstitutePacks.
func (c *scrubCursor) addSubstitute(substitute *closureSlice) {
	for _, slice := range append(substitute.header.ListParts(), substitute.slice) {
		c.SubstitutePacks[slice.Pack] = true
	}
}

func (c *scrubCursor) addCorruptPack(id lengthlog.ID) {
	c.HasCorruptSubstitute = c.HasCorruptSubstitute || (c.SubstitutePacks[id] && !c.CorruptPacks[id])
	c.CorruptPacks[id] = true
}

// isRoutineStepDue reports whether enough time has passed since the last step to stay within routineScrubRate. Clock
// skew between clients can make a step run early.
func (c *scrubCursor) isRoutineStepDue() bool {
	elapsed := time.Since(c.StepTime).Abs()
	return elapsed >= maxScrubInterval || int64(elapsed.Seconds()) >= c.StepBytes/routineScrubRate
}

func (c *scrubCursor) hasMissingCommits() bool { return len(c.Missing) > 0 || c.HasMoreMissing }

// listNeeded returns the missing commits that a ref may need.
func (c *scrubCursor) listNeeded() []missingCommit {
	return slices.DeleteFunc(slices.Clone(c.Missing), func(missing missingCommit) bool { return missing.Reachability == unreachableCommit })
}

// countNeeded returns a lower bound of the missing commits that a ref may need. It is 0 only if there are none.
func (c *scrubCursor) countNeeded() int {
	if c.HasMoreMissing {
		return len(c.listNeeded()) + 1
	}
	return len(c.listNeeded())
}

func (c *scrubCursor) addMissing(needed reference, cause error) {
	index := slices.IndexFunc(c.Missing, func(missing missingCommit) bool { return missing.Link.Commit == needed.Commit })
	switch {
	case index >= 0:
		// A label or a link has only a prefix of the hash, and a clone needs all of it to restore the commit.
		c.Missing[index].Hash = cmp.Or(c.Missing[index].Hash, needed.hash)
	case len(c.Missing) == maxMissingCount:
		c.HasMoreMissing = true
	default:
		c.Missing = append(c.Missing, missingCommit{Link: needed.Link, Hash: needed.hash, Cause: cause.Error()})
	}
}

// distrustLateSlices adds the slices of record to Untrusted if it followed a restore.
func (c *scrubCursor) distrustLateSlices(record *lengthlog.Record) {
	if record.End <= c.RestoreOffset || record.Epoch >= c.RestoreEpoch {
		return
	}
	for _, slice := range record.Slices {
		if !c.isUntrusted(slice) {
			c.Untrusted[slice.Pack] = slice
		}
	}
}

// isUntrusted reports whether a truncate or delete from before a restore may still remove slice.
func (c *scrubCursor) isUntrusted(slice lengthlog.Slice) bool {
	first, found := c.Untrusted[slice.Pack]
	return found && slice.IndexOffset >= first.IndexOffset
}
