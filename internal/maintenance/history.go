package maintenance

import (
	"context"
	"encoding/json"
)

// maxUnservedCount is the number of requests for a step, without any step ending, that shows that
// background steps are killed or never start.
const maxUnservedCount = 8

// A remote that is minMissedCount steps behind is overdue for a clone whose last step did not end, and one
// that is maxMissedCount behind for any clone, such as one that lasts for a single push.
const (
	minMissedCount = 3
	maxMissedCount = 64
)

// history is what a repository stores about a remote's background steps, which have no terminal and may
// be killed. It is only a hint, so errors and lost updates are ignored.
type history struct {
	// UnservedCount is the number of requests since a step last ended.
	UnservedCount int `json:",omitzero"`
	// Failure is the error of the last failed step, until TakeFailure has returned it.
	Failure string `json:",omitzero"`
}

// updateHistory applies update to the stored history, and returns the history from before.
func (r *Runner) updateHistory(update func(*history)) (previous history) {
	if encoded, err := r.Store.ReadFile(r.getName()); err == nil {
		_ = json.Unmarshal(encoded, &previous)
	}
	next := previous
	update(&next)
	if next != previous {
		encoded, _ := json.Marshal(next)
		_ = r.Store.WriteFile(r.getName(), encoded, false)
	}
	return previous
}

// RecordRequest counts a request for a step, and reports whether the caller should use RunInline.
// missedCount is the number of steps by which the remote is behind. That alone is no reason, as a burst
// of pushes leaves a remote behind too.
func (r *Runner) RecordRequest(missedCount int64) (isOverdue bool) {
	unservedCount := r.updateHistory(func(h *history) { h.UnservedCount++ }).UnservedCount
	hasMissedOwnStep := unservedCount > 0 && missedCount >= minMissedCount
	return hasMissedOwnStep || unservedCount >= maxUnservedCount || missedCount >= maxMissedCount
}

// recordServed notes that a request has ended, unless the end of ctx has cancelled it.
func (r *Runner) recordServed(ctx context.Context) {
	if ctx.Err() == nil {
		r.updateHistory(func(h *history) { h.UnservedCount = 0 })
	}
}

// RecordFailure stores the error of a background step for TakeFailure.
func (r *Runner) RecordFailure(err error) {
	r.updateHistory(func(h *history) { h.Failure = err.Error() })
}

// TakeFailure returns and deletes the message of the last RecordFailure. It is empty if there is none.
func (r *Runner) TakeFailure() string {
	return r.updateHistory(func(h *history) { h.Failure = "" }).Failure
}
