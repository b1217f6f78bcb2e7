package heal

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
)

// An update of the marks enforces I10. It copies each marked head that only one member has, marks the heads that all members have,
// and gives each member the same marks. A mark ends only once a marked descendant is on every member, or its loss is accepted.

const (
	markPassFileName = "mark-pass"
	// defaultMarkBatchCount is the number of refs that a bounded step updates between two checks of its limits.
	defaultMarkBatchCount = 256
	// markedRefSize is about the bytes that an update reads of one ref on one member.
	markedRefSize = 1 << 10
	// maxMarkPassPause lets a nightly `maintain` find a pass due.
	maxMarkPassPause = 12 * time.Hour
)

// markPass is the file on the first member from which a step continues the update of all refs.
type markPass struct {
	// ReturnID is the snapshot of the return to service that has begun the pass, or zero.
	ReturnID  codec.ID
	IsRunning bool
	NextRef   commitlog.RefID
	// The next pass is due Pause after End.
	End   time.Time
	Pause time.Duration
}

func (u *markUpdate) isPassDue(ctx context.Context, pass markPass) bool {
	isDue := func(now time.Time) bool { return now.Sub(pass.End).Abs() >= min(pass.Pause, maxMarkPassPause) }
	if pass.IsRunning {
		return true
	}
	var now time.Time
	_ = u.members[0].RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error {
		now = u.readScheduleTime(ctx, m, isDue)
		return nil
	})
	return isDue(now)
}

// markUpdate is a markAudit of every member that also writes.
type markUpdate struct {
	markAudit
	// shouldStop adds byteCount to the budget, and reports whether that or the time has run out.
	shouldStop func(byteCount int64) bool
	// acceptsLoss ends the lost marks.
	acceptsLoss bool
	// missing are the marks of the updated refs that a member still lacks.
	missing []MissingMark
	// lost is the union of the members' files of lost marks, and stored has each of those.
	lost   markSet
	stored [2][]commitlog.Mark
	// listings are those of runPass, or nil.
	listings [2]replica.RecordListing
	// discardedHeads have the ref and the head of each line of `absent` that has moved a ref back. Only runPass reads them.
	discardedHeads markSet
}

// newMarkUpdate returns nil unless every member answers. budget may be nil.
func (t *task) newMarkUpdate(budget *scrubBudget) *markUpdate {
	members, isExpired := t.listMembers(), t.startTimer()
	if len(members) == 0 || len(members) < len(t.session.GetSnapshot().Members) {
		return nil
	}
	return &markUpdate{markAudit: markAudit{task: t, members: members}, shouldStop: func(byteCount int64) bool {
		return (budget != nil && budget.byteCount.Add(byteCount) >= budget.limit) || isExpired()
	}}
}

// scrubMarks continues the pass if it is due. Otherwise it updates only the refs with a lost mark that a clone has restored.
// It has a budget of its own, so that it and the other passes cannot starve each other.
func (t *task) scrubMarks(ctx, leaseContext context.Context, budget *scrubBudget) error {
	u := t.newMarkUpdate(budget)
	if u == nil || !t.session.IsEveryServerUsable() {
		return nil
	}
	pass, err := u.readPass(ctx)
	if err == nil && (t.runsEveryPass() || u.isPassDue(ctx, pass)) && budget.getRemaining() > 0 {
		if release := catchup.AcquireLease(leaseContext, t.session, u.members[0], scrubLease, t.duration > 0); release != nil {
			defer release()
		} else if t.respectsLease {
			return nil
		}
		if !pass.IsRunning || t.runsEveryPass() {
			pass = markPass{}
		}
		err = u.runPass(ctx, pass)
	} else if err == nil && t.session.MayHaveLostMarks() {
		err = u.updateRestored(ctx)
	}
	if isDeferred(err) {
		t.hasMore.CompareAndSwap(false, budget.getRemaining() > 0)
		return nil
	} else if err == nil && t.duration == 0 {
		warnOfLostPushes(t.session, u.lost.listSorted())
	}
	return err
}

// finishReturn updates the marks, and then ends the return to service of stale under the snapshot begun.
func (t *task) finishReturn(ctx context.Context, begun commitlog.Snapshot, stale []*replica.Member) error {
	u := t.newMarkUpdate(nil)
	if u == nil {
		return t.session.GetFailure(ctx)
	}
	pass, err := u.readPass(ctx)
	if err != nil {
		return err
	} else if pass.ReturnID != begun.ID || !pass.IsRunning || t.duration == 0 {
		pass = markPass{ReturnID: begun.ID}
	}
	if err = u.runPass(ctx, pass); err != nil {
		t.hasMore.CompareAndSwap(false, errors.Is(err, catchup.ErrStopped))
		return err
	}
	var unmarked []commitlog.RefID
	if !begun.HasMarkFeature() { // The new epochs void the witnesses, which are the only evidence of a recent push of release 0.5.
		unmarked = u.listRefsWithLostPush(ctx)
	}
	hasLostPush := len(u.lost)+len(unmarked) > 0
	if len(unmarked) > 0 || !slices.ContainsFunc(u.members, func(m *replica.Member) bool { return !isStale(m) }) {
		if err := t.recordLaterPacks(ctx, u.members); err != nil {
			return err
		}
	}
	if err = replica.FinishRepairWithLoss(ctx, t.session, begun, hasLostPush, stale...); err == nil && !t.request.AcceptsLoss {
		warnOfLostPushes(t.session, u.lost.listSorted(), unmarked...)
	}
	return err
}

// updateAllMarks runs a whole pass if every member is in service, and returns the marks that are still missing.
func (t *task) updateAllMarks(ctx context.Context, acceptsLoss bool) ([]MissingMark, error) {
	u := t.newMarkUpdate(nil)
	if u == nil || !t.session.IsEveryServerUsable() {
		return nil, nil
	}
	u.acceptsLoss = acceptsLoss
	if err := u.runPass(ctx, markPass{}); err != nil {
		return nil, err
	}
	return u.missing, t.startNeededEpochs(ctx)
}

func (u *markUpdate) readPass(ctx context.Context) (pass markPass, _ error) {
	err := u.runOn(ctx, u.members[:1], func(ctx context.Context, m *replica.Member) (err error) {
		pass, err = readDerivedFile[markPass](ctx, m, markPassFileName)
		return err
	})
	return pass, err
}

// runPass updates the refs from pass.NextRef on. It stores its progress after each batch, and returns catchup.ErrStopped at a limit.
func (u *markUpdate) runPass(ctx context.Context, pass markPass) error {
	if err := u.readDiscardedHeads(ctx); err != nil {
		return err
	} else if err := u.open(ctx); err != nil {
		return err
	}
	if err := u.runOn(ctx, u.members, func(ctx context.Context, m *replica.Member) (err error) {
		u.listings[m.GetIndex()], err = replica.ListAllRecords(ctx, m)
		u.shouldStop(int64(len(u.listings[m.GetIndex()])) * listedFileSize)
		return err
	}); err != nil {
		return err
	}
	refs := slices.Concat(sortRefs(u.listings[0]), sortRefs(u.listings[1]), listMarkedRefs(u.marks.listSorted()), listMarkedRefs(u.lost.listSorted()))
	slices.SortFunc(refs, commitlog.RefID.Compare)
	refs, environment := slices.Compact(refs), u.session.Config.Environment
	pass.Pause = environment.LockTimeout * time.Duration(1+len(refs)/cmp.Or(environment.Sizes.SweptItemCount, sweptItemsPerTimeout))
	start, _ := slices.BinarySearchFunc(refs, pass.NextRef, commitlog.RefID.Compare)
	getBatchSize := u.newBatchSizer(cmp.Or(environment.Sizes.MarkBatchCount, defaultMarkBatchCount))
	for refs = refs[start:]; ; {
		batch := refs
		if u.duration > 0 {
			batch = refs[:min(len(refs), getBatchSize())]
		}
		if err := u.updateRefs(ctx, batch); err != nil {
			return err
		} else if err := u.queueDifferences(ctx, batch); err != nil {
			return err
		}
		refs = refs[len(batch):]
		if pass.IsRunning = len(refs) > 0; pass.IsRunning {
			pass.NextRef = refs[0]
		}
		err := u.runOn(ctx, u.members[:1], func(ctx context.Context, m *replica.Member) error {
			if !pass.IsRunning {
				pass.End = m.ReadSharedTime(ctx)
			}
			return writeDerivedFile(ctx, m, markPassFileName, pass)
		})
		if stops := u.shouldStop(int64(len(batch)*len(u.members)) * markedRefSize); err != nil || !pass.IsRunning {
			return err
		} else if stops {
			return catchup.ErrStopped
		}
	}
}

// open reads the marks, and the files of the lost ones.
func (u *markUpdate) open(ctx context.Context) error {
	if err := u.readServers(ctx, u.shouldStop, true); err != nil {
		return err
	}
	return u.readLost(ctx)
}

func (u *markUpdate) readLost(ctx context.Context) error {
	err := u.runOn(ctx, u.members, func(ctx context.Context, m *replica.Member) (err error) {
		u.stored[m.GetIndex()], err = m.Files.ReadLostMarks(ctx)
		return err
	})
	u.lost = markSet{}
	for _, mark := range slices.Concat(u.stored[:]...) {
		u.lost.apply(mark)
	}
	return err
}

// updateRestored updates the refs of the lost marks, once a member has one of those heads again.
func (u *markUpdate) updateRestored(ctx context.Context) error {
	if err := u.readLost(ctx); err != nil || len(u.lost) == 0 {
		return err
	}
	lost := u.lost.listSorted()
	missing, _, err := u.listMissing(ctx, lost)
	if err != nil || len(selectLostMarks(missing)) == len(lost) {
		return err
	} else if err := u.open(ctx); err != nil {
		return err
	}
	return u.updateRefs(ctx, listMarkedRefs(lost))
}

// listMarkedRefs returns the refs of marks, which are sorted.
func listMarkedRefs(marks []commitlog.Mark) (refs []commitlog.RefID) {
	for _, mark := range marks {
		refs = append(refs, mark.Ref)
	}
	return slices.Compact(refs)
}

// updateRefs follows open, and updates the marks of refs, which are sorted. It copies those of other refs unchanged.
func (u *markUpdate) updateRefs(ctx context.Context, refs []commitlog.RefID) error {
	// A copy of an outdated mark would follow its acceptance.
	outdated, _ := u.compareWithAcceptances()
	refs = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(refs, listMarkedRefs(outdated.listSorted()))), commitlog.RefID.Compare))
	isSelected := func(key markKey, _ commitlog.Mark) bool {
		_, found := slices.BinarySearchFunc(refs, key.ref, commitlog.RefID.Compare)
		return found
	}
	selected := maps.Clone(u.marks)
	maps.DeleteFunc(selected, func(key markKey, mark commitlog.Mark) bool { return !isSelected(key, mark) })
	if err := u.runOn(ctx, u.members, func(ctx context.Context, m *replica.Member) error {
		records, err := readListedRecords(ctx, m, refs, u.listings[m.GetIndex()])
		for _, record := range records {
			u.readHeads.Store(memberRef{m, record.Ref}, record.GetMove().Head)
		}
		return err
	}); err != nil {
		return err
	}
	missing, accepted, err := u.listMissing(ctx, selected.listSorted())
	if err == nil && len(selectLostMarks(missing)) < len(missing) {
		missing, err = u.copyMissing(ctx, missing)
	}
	if err != nil {
		return err
	}
	heads, err := u.listCommonHeads(ctx, refs)
	if err != nil {
		return err
	}
	for key, mark := range selected {
		if _, hasHead := heads[key.ref]; hasHead && !u.isRecovered(mark) {
			delete(u.marks, key)
		}
	}
	for _, mark := range accepted {
		if delete(u.marks, getMarkKey(mark)); !outdated.hasMark(mark) {
			u.addAcceptance(mark)
		}
	}
	for _, mark := range heads {
		u.marks.apply(mark)
	}
	lost := maps.Clone(u.lost)
	maps.DeleteFunc(lost, isSelected)
	for _, mark := range missing {
		if mark.IsLost && u.acceptsLoss {
			delete(u.marks, getMarkKey(mark.Mark))
			u.addAcceptance(mark.Mark)
			u.members[0].Files.Warnf("loss accepted: commit %.12s of %s", mark.Head, mark.Name)
			continue
		} else if mark.IsLost {
			lost.apply(mark.Mark)
		}
		u.marks.apply(mark.Mark)
		u.missing = append(u.missing, mark)
	}
	if err := u.acceptDiscardedHeads(ctx, refs); err != nil {
		return err
	} else if err := u.recordLoss(ctx, selectLostMarks(missing)); err != nil {
		return err
	}
	u.lost = lost
	return u.runOn(ctx, u.members, func(ctx context.Context, m *replica.Member) error {
		err := u.servers[m.GetIndex()].write(ctx, m, u.marks, u.acceptances)
		if sorted := lost.listSorted(); err == nil && !slices.Equal(sorted, u.stored[m.GetIndex()]) {
			u.stored[m.GetIndex()], err = sorted, m.Files.WriteLostMarks(ctx, sorted)
		}
		return err
	})
}

// recordLoss adds a loss without an intact peer to the snapshot if one of lost is new. That stops the dates, and the `remote gc` of
// every release. A return to service records it in its own snapshot.
func (u *markUpdate) recordLoss(ctx context.Context, lost []commitlog.Mark) error {
	if !u.session.IsEveryServerUsable() || !slices.ContainsFunc(lost, func(mark commitlog.Mark) bool {
		return u.lost[getMarkKey(mark)] != mark || !u.session.MayHaveLostMarks()
	}) {
		return nil
	}
	return u.session.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
		replica.AppendLoss(u.session, next, false)
		return nil
	})
}

// copyMissing catches up the refs of those of missing that one member has, and returns what is missing afterwards. A loss leaves no
// note in a feed.
func (u *markUpdate) copyMissing(ctx context.Context, missing []MissingMark) ([]MissingMark, error) {
	var marks []commitlog.Mark
	lacking := map[*replica.Member][]commitlog.Mark{}
	for _, mark := range missing {
		if marks = append(marks, mark.Mark); !mark.IsLost {
			lacking[mark.Members[0]] = append(lacking[mark.Members[0]], mark.Mark)
		}
	}
	var hasMovedInService atomic.Bool
	err := u.runOn(ctx, u.members, func(ctx context.Context, m *replica.Member) (err error) {
		if movedCount := u.totals[m].MovedRefCount; len(lacking[m]) > 0 {
			_, err = u.catchUp(ctx, m, listMarkedRefs(lacking[m]))
			hasMovedInService.CompareAndSwap(false, !isStale(m) && u.totals[m].MovedRefCount > movedCount)
		}
		return err
	})
	// The witnesses have the positions of the lost entries.
	if u.healer.needsNewEpochs = u.healer.needsNewEpochs || hasMovedInService.Load(); err != nil {
		return nil, err
	}
	missing, _, err = u.listMissing(ctx, marks)
	return missing, err
}

var lostHistoryHash = object.ComputeHash(object.KindCommit, backend.NewLostHistoryCommit().Encode())

// listCommonHeads returns a mark for each of refs whose head is the same, and durable (I4), on all members. This attempt has read their
// records. It appends a barrier behind a head without a mark or a confirmation, which a power loss could still remove. That proves
// nothing on a single server, since a barrier succeeds after the failed fsync of an entry. Member.IsDurable does not suffice: a member
// may be stale here, and a false mark would be reported until its loss is accepted.
func (u *markUpdate) listCommonHeads(ctx context.Context, refs []commitlog.RefID) (map[commitlog.RefID]commitlog.Mark, error) {
	var mutex sync.Mutex
	counts := map[commitlog.Mark]int{}
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref commitlog.RefID) bool {
		first, last := u.members[0].GetCachedRecord(ref), u.members[len(u.members)-1].GetCachedRecord(ref)
		return first.Name == "" || first.GetMove().Head != last.GetMove().Head || first.GetMove().Head == lostHistoryHash
	})
	err := u.runOn(ctx, u.members, func(ctx context.Context, m *replica.Member) error {
		return replica.RunParallel(ctx, refs, func(ctx context.Context, ref commitlog.RefID) (err error) {
			record := m.GetCachedRecord(ref)
			mark := commitlog.Mark{Ref: ref, Head: record.GetMove().Head, Generation: record.GetMove().Generation}
			switch _, isMarked := u.marks[getMarkKey(mark)]; {
			case isMarked || record.IsConfirmed || record.IsOwn:
			case len(u.members) == 1 && record.GetMove().Kind != commitlog.MoveUpgrade:
				return nil
			case record.IsSynced():
			case u.isChecked != nil: // A repair has fenced the older entries. A barrier could restart it, which would clear a new failed fsync.
				return nil
			default:
				record, err = replica.SyncRecord(ctx, m, ref)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if record.GetMove().Head == mark.Head {
				counts[mark]++
			}
			return err
		})
	})
	heads := map[commitlog.RefID]commitlog.Mark{}
	for mark, count := range counts {
		if count == len(u.members) {
			heads[mark.Ref] = mark
		}
	}
	return heads, err
}

// RequireMarks is the upgrade of a remote of format 3. It adds commitlog.MarkFeature, and then marks every head. The error matches
// failure.ErrCorrupt if a saved push is lost.
func (h *Healer) RequireMarks(ctx context.Context) error {
	t, err := h.runTask(ctx, func(ctx context.Context, t *task) error {
		if !t.session.IsEveryServerUsable() {
			return nil
		} else if !t.session.GetSnapshot().HasMarkFeature() {
			// A push of release 0.5 has only a witness.
			if err := t.runOn(ctx, t.session.ListUsable(), checkWitnesses); err != nil {
				return err
			} else if err := t.session.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
				next.RequiredFeatures = append(next.RequiredFeatures, commitlog.MarkFeature)
				return nil
			}); err != nil {
				return err
			}
		}
		t.session.StoreSettings()
		missing, err := t.updateAllMarks(ctx, false)
		t.reportMissingMarks(missing)
		return err
	})
	_, err = t.finish(ctx, err, "checked")
	return err
}
