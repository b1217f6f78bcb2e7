package reflog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transfer/fetch"
	"github.com/cuvela/bkv/internal/transport"
)

const maxCandidateCount = 8

// interval is a range of Unix times, with both ends.
type interval struct{ earliest, latest int64 }

// estimate is what one record shows about a date.
type estimate struct {
	member *replica.Member
	// record has the entry of current.
	record replica.Record
	// current is the last move that may precede the date, and next the move after it. Either can be zero.
	current, next move
	// contradicted are the heads that an earlier run of ascending times shows for the date, although it ends after the date.
	contradicted []object.Hash
}

// FindHeadAtDate implements backend.HistoryReader.
func (r Reader) FindHeadAtDate(ctx context.Context, name string, date backend.Date) (head object.Hash, _ error) {
	err := r.session.RunOperation(ctx, func(ctx context.Context) error {
		refs, err := r.readRefs(ctx, backend.Patterns{name})
		if err != nil {
			return err
		}
		bounds, err := r.resolveDate(ctx, date)
		if err != nil {
			return err
		}
		// The second search starts at the result of the first.
		var usable []*estimate
		var hint commitlog.Move
		for _, m := range r.session.ListUsable() {
			var found *estimate
			if err := r.session.RunOn(ctx, []*replica.Member{m}, func(ctx context.Context, m *replica.Member) (err error) {
				record := refs[m][name]
				if found, err = searchRecord(ctx, m, record, bounds.latest, hint.Sequence); err != nil || found.current.Move != record.GetMove() ||
					found.current.precedes(bounds.earliest) {
					return err
				}
				if found.current.LatestTime, err = m.FindLatestTime(ctx, record); isWriteRefused(err) {
					return nil
				}
				return err
			}); err != nil {
				return err
			} else if m.GetError() == nil {
				usable, hint = append(usable, found), found.next.Move
			}
		}
		if len(usable) == 0 {
			return r.session.GetFailure(ctx)
		}
		var doubt doubt
		if head, doubt, err = r.combineEstimates(ctx, usable, bounds); err == nil {
			err = r.addRecoveredHeads(ctx, name, usable, bounds, &doubt)
		}
		if err != nil || doubt.cause == "" {
			return err
		}
		if bounds.earliest != bounds.latest {
			doubt.cause = fmt.Sprintf("no server's clock confirms this machine's, so that relative date lies between %s and %s",
				time.Unix(bounds.earliest, 0).Format(time.RFC3339), time.Unix(bounds.latest, 0).Format(time.RFC3339))
		}
		return failure.Errorf(failure.ErrInvalid, "the head of branch %s at %q is ambiguous: %s. It may have been %s; "+
			"choose a commit with `bkv reflog` or `bkv log`", strings.TrimPrefix(name, backend.BranchPrefix), date.Text, doubt.cause, strings.Join(doubt.candidates, " or "))
	})
	if err != nil {
		return object.Hash{}, err
	}
	return head, nil
}

func isWriteRefused(err error) bool {
	return errors.Is(err, transport.ErrRejected) || errors.Is(err, transport.ErrNoSpace) || errors.Is(err, fs.ErrNotExist)
}

// resolveDate bounds date. For a relative one it reads the servers' clocks, or without write access the time of their last push.
func (r Reader) resolveDate(ctx context.Context, date backend.Date) (interval, error) {
	if date.IsNow() {
		return interval{math.MaxInt64 / 2, math.MaxInt64 / 2}, nil
	}
	var err error
	var mutex sync.Mutex
	var lastPushTimes []int64
	if date.IsRelative() {
		err = r.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
			if err := m.MeasureClock(ctx); err == nil {
				m.SettleClocks(ctx, commitlog.Move{})
				return nil
			} else if !isWriteRefused(err) {
				return err
			}
			info, err := m.Client.Stat(ctx, m.Files.GetWitnessPath())
			if errors.Is(err, fs.ErrNotExist) {
				info, err = m.Client.Stat(ctx, m.Files.GetPath(replica.StatePath))
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				lastPushTimes = append(lastPushTimes, info.ModTime.Unix())
			}
			return err
		})
	}
	earliest, latest := r.session.GetTimeBounds()
	if len(lastPushTimes) == len(r.session.ListUsable()) && err == nil {
		if lastPushTime := slices.Max(lastPushTimes); max(lastPushTime-earliest, earliest-lastPushTime) > replica.MaxClockSkew {
			earliest, latest = min(earliest, lastPushTime), max(latest, lastPushTime)
		}
	} else if latest-earliest <= replica.MaxClockSkew {
		latest = earliest
	}
	return interval{date.Resolve(time.Unix(earliest, 0)).Unix(), date.Resolve(time.Unix(latest, 0)).Unix()}, err
}

// searchRecord searches each run of ascending times for the last move whose time may precede date. The move with nextSequence,
// unless that is 0, probably follows it.
func searchRecord(ctx context.Context, m *replica.Member, record replica.Record, date, nextSequence int64) (*estimate, error) {
	result := &estimate{member: m, record: replica.Record{Ref: record.Ref}}
	// findMove returns the last move up to the entry last whose key is at most limit, with its entry, and the move after it.
	findMove := func(last replica.Entry, getKey func(commitlog.Move) int64, limit int64) (found replica.Entry, next commitlog.Move, _ error) {
		found, following, err := m.Files.SearchEntries(ctx, record.Ref, last, func(entry replica.Entry) int64 { return getKey(entry.Moves[0]) }, limit)
		if index := slices.IndexFunc(found.Moves, func(candidate commitlog.Move) bool { return getKey(candidate) > limit }); index >= 0 {
			following.Moves, found.Moves = found.Moves[index:], found.Moves[:index]
		}
		return found, append(slices.Clip(following.Moves), next)[0], err
	}
	last := record.Entry
	if nextSequence > last.GetMove().RunStart {
		// Sequences are evenly spaced, so their search takes few steps.
		hinted, _, err := m.Files.SearchEntries(ctx, record.Ref, last, func(entry replica.Entry) int64 { return entry.Moves[0].Sequence }, nextSequence)
		if err != nil {
			return nil, err
		} else if hinted.GetMove().EarliestTime > date && hinted.GetMove().RunStart == last.GetMove().RunStart {
			last = hinted
		}
	}
	for last.Name != "" {
		runStart := min(last.GetMove().RunStart, last.GetMove().Sequence)
		if result.record.Name == "" || last.GetMove().EarliestTime > date {
			found, next, err := findMove(last, func(candidate commitlog.Move) int64 {
				if candidate.Sequence < runStart {
					return math.MinInt64 / 2
				}
				return candidate.EarliestTime
			}, date)
			if err != nil {
				return nil, err
			}
			if result.record.Name != "" {
				result.contradicted = append(result.contradicted, found.GetMove().Head)
			} else if result.next.Move = cmp.Or(next, result.next.Move); found.GetMove().Sequence >= runStart {
				result.record.Entry, result.current.Move = found, found.GetMove()
			}
		}
		if runStart <= 1 {
			break
		}
		var err error
		if last, _, err = findMove(last, func(candidate commitlog.Move) int64 { return candidate.Sequence }, runStart-1); err != nil {
			return nil, err
		}
	}
	if result.next.RunStart == result.current.RunStart {
		gap, err := catchup.ReadGap(ctx, m, record.Ref, result.current.Sequence, result.next.Move)
		if err != nil {
			return nil, err
		}
		for ; len(gap) > 0 && gap[0].EarliestTime <= date; gap = gap[1:] {
			result.record.Name, result.record.Moves, result.current.Move = record.Name, append(slices.Clip(result.record.Moves), gap[0]), gap[0]
		}
		result.next.Move = append(gap, result.next.Move)[0]
		// A copy keeps the time that it has on the other server, where it may not have followed current.
		if result.next.Previous == slice.Abbreviate(result.current.Head) {
			if result.current.BoundTime(result.next.LatestTime); result.current.LatestTime == result.next.LatestTime {
				result.current.ClockLead = 0 // that time does not include the lead, so no later bound may subtract it
			}
		}
	}
	return result, nil
}

// precedes reports whether m has certainly happened by date, to within the tolerance of clocks.
func (m *move) precedes(date int64) bool {
	return m.Head.IsZero() || date >= math.MaxInt64/2 ||
		(m.LatestTime != 0 && (m.LatestTime <= date || (m.LatestTime-1 == date && m.EarliestTime <= date && m.LatestTime-m.EarliestTime <= replica.MaxClockSkew)))
}

// doubt says why a date has several candidates. Its cause is empty if the date has one.
type doubt struct {
	cause      string
	candidates []string
}

func (d *doubt) addCandidates(cause string, heads ...object.Hash) {
	d.cause = cmp.Or(d.cause, cause)
	for _, head := range heads {
		name := fmt.Sprintf("%.12s", head)
		if head.IsZero() {
			name = "absent"
		}
		if !slices.Contains(d.candidates, name) {
			d.candidates = append(d.candidates, name)
		}
	}
}

const (
	clockCause = "the clocks of the machines that pushed around that time contradict each other, or the server's, or a push was delayed"
	splitCause = "the two servers had diverged on it"
	gapCause   = "after an outage or a restore, the usable servers have a gap in their record of that time"
)

// combineEstimates returns the newer head of the servers, as a fetch at date would have.
func (r Reader) combineEstimates(ctx context.Context, estimates []*estimate, date interval) (_ object.Hash, result doubt, err error) {
	slices.SortStableFunc(estimates, func(a, b *estimate) int { return cmp.Compare(b.current.Generation, a.current.Generation) })
	newer, older := estimates[0], estimates[len(estimates)-1]
	current := newer.current
	if older.current.Head == current.Head {
		current.boundByEqualHead(older.current.Move)
		current.Sequence = max(current.Sequence, older.current.Sequence)
	} else if !older.current.Head.IsZero() {
		history := fetch.NewHistory(r.session, []download.Target{download.NewTarget(newer.record.Ref, current.Move)})
		defer history.Close()
		if isContained, err := history.Contains(ctx, newer.member, newer.record, older.current.Head, older.current.Generation); failure.IsUnavailable(err) {
			result.addCandidates(gapCause, current.Head, older.current.Head) // the commits of an unsaved head are lost
		} else if err != nil {
			return current.Head, result, err
		} else if !isContained {
			result.addCandidates(splitCause, current.Head, older.current.Head)
		}
	}
	for _, next := range estimates {
		if len(next.contradicted) > 0 {
			result.addCandidates(clockCause, append(next.contradicted, current.Head)...)
		}
	}
	if !current.precedes(date.earliest) {
		candidates, err := r.listEarlierCandidates(ctx, estimates, current.Head, date.earliest)
		if err != nil {
			return current.Head, result, err
		} else if len(candidates) > 1 && r.isReturned(current.Move) {
			result.addCandidates(gapCause, candidates...)
			result.candidates = append(result.candidates, "an earlier commit")
		} else if len(candidates) > 1 {
			result.addCandidates(clockCause, candidates...)
		}
	}
	if candidate, hasGap := r.findGap(estimates, current.Move, date); hasGap {
		result.addCandidates(gapCause, current.Head)
		result.candidates = append(result.candidates, candidate)
	}
	// Only a later move, or a push to the copy itself, shows a head after the time of the copy.
	if copyTime, _ := r.session.GetSnapshot().GetCopyTime(); date.latest > copyTime && date.earliest < math.MaxInt64/2 &&
		!slices.ContainsFunc(estimates, func(e *estimate) bool { return !e.next.Head.IsZero() || e.record.IsConfirmed }) {
		result.addCandidates("the remote is a copy, which has every push only up to "+time.Unix(copyTime, 0).UTC().Format(time.RFC3339), current.Head)
		result.candidates = append(result.candidates, "a commit that was not copied")
	}
	if current.Kind == commitlog.MoveRemoval {
		return object.Hash{}, result, nil
	}
	return current.Head, result, nil
}

// isReturned reports whether a restore lies within the interval of stored, as after a return of lost data.
func (r Reader) isReturned(stored commitlog.Move) bool {
	return slices.ContainsFunc(r.session.GetSnapshot().Losses, func(loss commitlog.Loss) bool {
		return !loss.HadIntactPeer && stored.EarliestTime <= loss.UnixTime && loss.UnixTime <= stored.LatestTime
	})
}

// listEarlierCandidates returns the heads from the last that has certainly preceded date up to head. An entry that a repeat follows
// may show that head has.
func (r Reader) listEarlierCandidates(ctx context.Context, estimates []*estimate, head object.Hash, date int64) (candidates []object.Hash, _ error) {
	for _, next := range estimates {
		if next.current.Head != head {
			continue
		}
		var moves []*move
		if err := next.member.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) (err error) {
			moves, err = readMoves(ctx, m, next.record.Ref, next.record.Entry, func(count int, oldest *move) bool {
				return oldest.precedes(date) || count >= maxCandidateCount
			})
			return err
		}); err != nil {
			return nil, fmt.Errorf("%s: %w", next.member.URL, err)
		}
		var heads []object.Hash
		for index, candidate := range moves {
			if heads = append(heads, candidate.Head); candidate.precedes(date) {
				break
			} else if index == len(moves)-1 && index < maxCandidateCount {
				heads = append(heads, object.Hash{})
			}
		}
		if slices.Reverse(heads); candidates == nil || len(heads) < len(candidates) {
			candidates = heads
		}
	}
	return candidates, nil
}

// findGap reports whether a move that no usable server has may have followed current by date. candidate describes its head.
func (r Reader) findGap(estimates []*estimate, current commitlog.Move, date interval) (candidate string, hasGap bool) {
	nextOrder, isContinued := int64(math.MaxInt64), false
	for _, server := range estimates {
		if next := server.next.Move; !next.Head.IsZero() && next.Head != current.Head {
			candidate, nextOrder = fmt.Sprintf("any commit up to %.12s", next.Head), min(nextOrder, next.Order)
			// A server that had missed current has an older previous head.
			before := server.current.Move
			before.Sequence = current.Sequence
			isContinued = isContinued || isSuccessor(before, next)
		}
	}
	if candidate != "" && !isContinued {
		return candidate, true
	}
	return "a commit that the servers have lost", hasLossBetween(r.session.GetSnapshot().ExtendLossesOfCopy(), current.Order, nextOrder, date)
}

// addRecoveredHeads adds to result the recovered branches of name that show a gap after the move of the first of estimates. One that
// forks there has pushes that every server had lost. One that contains that move or the next may be all that is left of a divergence,
// and so may the link of a later push.
func (r Reader) addRecoveredHeads(ctx context.Context, name string, estimates []*estimate, date interval, result *doubt) error {
	found, losses := estimates[0], r.session.GetSnapshot().Losses
	mayHaveForked := hasLossBetween(losses, 0, math.MaxInt64, interval{date.earliest, math.MaxInt64})
	mayBeOneSided := func(own, other move) bool { return own.Head == other.Head && isOneSided(own.Move, losses) }
	last := estimates[len(estimates)-1]
	isDoubtful := [2]bool{mayBeOneSided(found.current, last.current), mayBeOneSided(found.next, last.next)}
	if found.next.Head.IsZero() || !mayHaveForked && isDoubtful == [2]bool{} {
		return nil
	}
	records, err := found.member.ReadRefs(ctx, backend.Patterns{backend.BranchPrefix + "recovered/*"})
	for _, recoveredName := range slices.Sorted(maps.Keys(records)) {
		record := records[recoveredName]
		if err != nil || backend.GetRecoveredName(backend.Head{Name: name, Commit: record.GetMove().Head}) != recoveredName {
			continue
		}
		history := fetch.NewHistory(r.session, []download.Target{download.NewTarget(record.Ref, record.GetMove())})
		var contains [2]bool
		for index, bound := range []move{found.current, found.next} {
			if contains[index] = bound.Head.IsZero(); !contains[index] && err == nil {
				contains[index], err = history.Contains(ctx, found.member, record, bound.Head, bound.Generation)
			}
		}
		if history.Close(); mayHaveForked && contains[0] && !contains[1] || isDoubtful[0] && contains[0] || isDoubtful[1] && contains[1] || failure.IsUnavailable(err) {
			err = failure.Ignore(err, failure.ErrCorrupt)
			result.addCandidates(gapCause, found.current.Head, record.GetMove().Head)
		}
	}
	if err != nil || result.cause != "" || isDoubtful == [2]bool{} {
		return err
	}
	hasMerged, err := r.hasMergedLostMove(ctx, found)
	if hasMerged {
		result.addCandidates(gapCause, found.current.Head)
		result.candidates = append(result.candidates, "a commit that a later push has merged")
	}
	return err
}
