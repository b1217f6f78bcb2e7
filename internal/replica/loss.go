package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// maxFlagDelay spreads the flags of the clients that find one loss at the same time, so that few of them write.
const maxFlagDelay = time.Second

// finding is a loss that a clone has found. It is stored, since its evidence can disappear before a flag has been written.
type finding struct {
	Directory string
	Epoch     codec.ID
	Reason    commitlog.StaleReasons
	Message   string
	// Evidence is empty unless a read can refute the finding. None refutes a failed fsync, which the page cache hides.
	Evidence []evidence `json:",omitempty"`
	// A failed fsync can follow a repair that the clone has not seen. So Epoch and EndRepairCount follow the snapshot while isRecent is
	// set, which is for the rest of the operation, or IsUndated, which is until the clone has read a snapshot.
	isRecent  bool
	IsUndated bool `json:",omitempty"`
	// EndRepairCount, unless 0, is the commitlog.Snapshot.RepairCount that supersedes a failed fsync: a whole repair has then followed it.
	EndRepairCount int64 `json:",omitempty"`
	// isOfFetchedEntry makes the finding match backend.ErrFetchedEntryLost.
	isOfFetchedEntry bool
}

func (f finding) equals(other finding) bool { return reflect.DeepEqual(f, other) }

// hasEnded reports whether a read, a new epoch or a repair has superseded f, a finding of m. It needs the session's mutex.
func (m *Member) hasEnded(f finding) bool {
	if refuted := m.refutedFinding; refuted != nil && f.Epoch == refuted.Epoch && slices.Equal(f.Evidence, refuted.Evidence) {
		return true
	}
	return !f.isRecent && !f.IsUndated && (f.Epoch != m.getMembership().Epoch || (f.EndRepairCount > 0 && m.session.snapshot.RepairCount >= f.EndRepairCount))
}

// dateSyncFailure returns a copy of f that only a repair after the current snapshot ends. It needs the session's mutex.
func (m *Member) dateSyncFailure(f finding) *finding {
	if count := m.session.snapshot.RepairCount; f.EndRepairCount > 0 {
		f.EndRepairCount = count + count%2 + 2
	}
	f.Epoch = m.getMembership().Epoch
	f.IsUndated = f.IsUndated && !slices.ContainsFunc(m.session.Members, func(m *Member) bool { return m.isRefreshed })
	return &f
}

func (f *finding) Error() string {
	if f.Reason == commitlog.StaleSyncFailure {
		return f.Message + "; the server is out of service until `bkv repair`, which must follow a remount"
	}
	return fmt.Sprintf("%v: %s; run `bkv repair`", failure.ErrServerLost, f.Message)
}

func (f *finding) Unwrap() error {
	if f.isOfFetchedEntry {
		return backend.ErrFetchedEntryLost
	}
	return failure.ErrServerLost
}

// ReportLoss takes m out of service for this clone, until its next epoch, and returns the error for the step. The end of the
// operation flags it for all clients. The evidence must have been read in the current attempt at the operation.
func (m *Member) ReportLoss(reason commitlog.StaleReasons, format string, args ...any) error {
	defer m.Files.lock()()
	return m.addFinding(reason, fmt.Sprintf(format, args...))
}

// ReportLostSlices is ReportLoss for addresses, whose trailers m lacks. The finding also ends once m has those again.
func (m *Member) ReportLostSlices(addresses []slice.Address, format string, args ...any) error {
	return m.reportEvidence(fmt.Sprintf(format, args...), sliceutil.Map(addresses[:min(len(addresses), maxEvidenceCount)],
		func(address slice.Address) evidence { return evidence{Slice: address} })...)
}

func (m *Member) reportEvidence(message string, missing ...evidence) error {
	defer m.Files.lock()()
	return m.addFinding(commitlog.StaleLoss, message, missing...)
}

func (m *Member) addFinding(reason commitlog.StaleReasons, message string, missing ...evidence) error {
	found := &finding{Directory: m.directory, Epoch: m.getMembership().Epoch, Reason: reason, Message: message, Evidence: missing}
	if reason == commitlog.StaleSyncFailure {
		if found.isRecent, found.IsUndated = true, true; m.finding == nil || m.finding.EndRepairCount > 0 {
			found.EndRepairCount = 1 // It must not end a loss that it replaces.
		}
		found = m.dateSyncFailure(*found)
	}
	if m.mergeFinding(found); reason == commitlog.StaleSyncFailure {
		m.failure = found
	}
	return found
}

// mergeFinding makes m.finding stand for found too. It needs the session's mutex.
func (m *Member) mergeFinding(found *finding) {
	if m.refutedFinding = nil; m.finding == nil || m.finding.Epoch != found.Epoch || found.Reason == commitlog.StaleSyncFailure {
		m.finding = found
		return
	}
	m.finding = new(*m.finding)
	m.finding.EndRepairCount, m.finding.Evidence = 0, mergeEvidence(m.finding.Evidence, found.Evidence)
}

// reportLostAppend is ReportLoss for acknowledged bytes. On a member that is out of service already, it only voids the repair.
func (m *Member) reportLostAppend(subject string, offset int64, missing evidence) error {
	defer m.Files.lock()()
	return m.addLostAppend(subject, offset, missing)
}

func (m *Member) addLostAppend(subject string, offset int64, missing evidence) error {
	isStale := m.staleness != nil || m.getMembership().StaleReasons != 0
	if m.hasRolledBack = m.hasRolledBack || isStale; isStale || (m.check != nil && m.check == m.outdatedCheck) {
		return nil
	}
	return m.addFinding(commitlog.StaleLoss, fmt.Sprintf("%s lacks the acknowledged bytes before offset %d", subject, offset), missing)
}

// checkRecord reports the losses that one record shows.
func (m *Member) checkRecord(ctx context.Context, ref commitlog.RefID, known tail, view logView) error {
	if view.lacksOwn {
		return m.reportLostAppend(m.describeRef(ref), known.own.Offset, evidence{Path: m.Files.GetRecordPath(ref), Position: known.own})
	} else if known.entry.IsConfirmed && view.entry.Start <= known.entry.Start && view.entry.Nonce != known.entry.Nonce {
		subject := m.describeRef(ref)
		defer m.Files.lock()()
		err := m.addLostAppend(subject, known.entry.End, newEntryEvidence(ref, known.entry))
		if found, isFound := errors.AsType[*finding](err); isFound {
			found.isOfFetchedEntry = len(m.session.snapshot.Members) == 1
		}
		return err
	}
	if m.GetError() != nil {
		return nil
	}
	for _, orphan := range view.contents.Orphans {
		if update, err := commitlog.DecodeUpdate(orphan.Payload); err == nil && update.Epoch == m.GetMembership().Epoch {
			if err := m.CheckPosition(ctx, ref, orphan.Base); err != nil {
				return err
			}
		}
	}
	if len(m.session.Members) == 1 && view.extent.CountInvalidBytes(view.entry.End) >= commitlog.WindowSize {
		return m.checkInvalidTail(ctx, ref, view)
	}
	return nil
}

// checkInvalidTail tells a torn entry from a saved one that has become unreadable, which no other server can show. Only that has a note.
func (m *Member) checkInvalidTail(ctx context.Context, ref commitlog.RefID, view logView) error {
	tailDigest := codec.ComputeDigest(view.extent.Data[min(max(view.entry.End-view.extent.Offset, 0), int64(len(view.extent.Data))):])
	unlock := m.Files.lock()
	isChecked := m.records[ref].checkedTail == tailDigest
	if unlock(); isChecked {
		return nil
	}
	note, err := m.Files.findLastNote(ctx, ref)
	if err == nil && len(m.session.GetSnapshot().Members) == 2 {
		err = m.checkWitnessedTail(ctx, ref, view)
	}
	if err != nil {
		return err
	}
	if note.BaseOffset > view.entry.Start {
		// The entry may have been in transit during the first read.
		extent, err := m.Files.readToEnd(ctx, m.Files.GetRecordPath(ref), max(0, note.BaseOffset-commitlog.AnchorSize), view.extent.GetEnd())
		if err == nil && len(extent.Decode().Accepted) == 0 {
			err = m.reportEvidence(fmt.Sprintf("%s has no intact entry after offset %d, where one was saved", m.describeRef(ref), note.BaseOffset),
				evidence{Ref: ref, From: note.BaseOffset, To: note.BaseOffset + commitlog.WindowSize})
		}
		return err
	}
	defer m.Files.lock()()
	cached := m.records[ref]
	cached.checkedTail = tailDigest
	m.records[ref] = cached
	return nil
}

// HasSyncFailure reports whether m is out of service because an fsync has failed.
func (m *Member) HasSyncFailure() bool {
	defer m.Files.lock()()
	return m.getMembership().StaleReasons&commitlog.StaleSyncFailure != 0 || (m.finding != nil && m.finding.Reason == commitlog.StaleSyncFailure)
}

// ForbidFlags keeps the operations from recording their findings on the servers, and from copying a snapshot there, until allow is called.
func (s *Session) ForbidFlags() (allow func()) {
	s.forbidsFlags = true
	return func() { s.forbidsFlags = false }
}

// flagFindings records the findings in the snapshot. A client without write access cannot, and still does not use the member.
func (s *Session) flagFindings(ctx context.Context) {
	isUnflagged := func(m *Member) bool {
		defer m.Files.lock()()
		if m.finding == nil || m.finding.Epoch != m.getMembership().Epoch {
			return false
		}
		return m.getMembership().StaleReasons&(m.finding.Reason|commitlog.StaleSyncFailure) == 0 &&
			(m.finding.Reason == commitlog.StaleSyncFailure || m.getMembership().StaleReasons == 0)
	}
	s.saveFindings()
	// Without a repository, a URL may be that of a backup, whose flag would take the original out of service.
	if !slices.ContainsFunc(s.Members, isUnflagged) || s.forbidsFlags || s.Config.Files == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, optionalWriteTimeout)
	defer cancel()
	if reliable.Sleep(ctx, s.DrawDuration(min(maxFlagDelay, 25*s.Members[0].Client.GetTiming().GetRoundTripTime()))) != nil {
		return
	}
	// The flag changes no result of the operation, and a failure to write it must not either. The fork first reads the evidence again.
	fork := s.Fork()
	fork.forbidsFlags = true
	for _, m := range fork.Members {
		if _, isLoss := m.failure.(*finding); isLoss { //nolint:errorlint // ReportLoss stores it unwrapped
			m.failure = nil
		}
	}
	_ = fork.ContinueOperation(ctx, func(ctx context.Context) error {
		if _ = fork.RunOn(ctx, fork.ListReachable(), func(ctx context.Context, m *Member) error { return m.readSnapshot(ctx) }); fork.evaluate() != nil ||
			!slices.ContainsFunc(fork.Members, isUnflagged) {
			return nil
		}
		next, flagged := fork.GetSnapshot().NewVersion(fork.GenerateID()), []*Member{}
		for _, m := range fork.Members {
			if isUnflagged(m) {
				next.Members[m.GetIndex()].StaleReasons |= m.finding.Reason
				flagged = append(flagged, m)
			}
		}
		// A disk that fails every read shows any evidence, and the bases outwait it. So only a read after them counts.
		return fork.publishSnapshot(ctx, next, func() error {
			err := fork.endRefutedFindings(ctx)
			if err == nil && slices.ContainsFunc(flagged, func(m *Member) bool { return !isUnflagged(m) }) {
				return ErrChanged
			}
			return err
		})
	})
}

// lossFile is also written by a session that is not exclusive.
type lossFile struct {
	Findings []finding
	// LostURLs were out of service when they were last contacted, or have been since by the other server's snapshot.
	LostURLs []string
	// SupersededEpochs are those of seen moves whose member has since shown another.
	SupersededEpochs []codec.ID
}

// otherServerName stands in LostURLs for the member of a pair whose URL the clone lacks.
const otherServerName = "the other server"

// hasStalePeer reports whether m has answered, and the snapshot has a stale member beside it. That is its peer, or the server that has
// replaced that. It needs the session's mutex.
func (m *Member) hasStalePeer() bool {
	return m.isRefreshed && slices.ContainsFunc(m.session.snapshot.Members, func(member commitlog.Membership) bool {
		return member.StaleReasons != 0 && member.Directory != m.directory
	})
}

func (s *Session) saveFindings() {
	if s.Config.Files == nil {
		return
	}
	stored, err := readJSONFile[lossFile](s.Config, lossSuffix)
	if err != nil { // A write would drop the stored findings.
		s.Config.Environment.OnWarning(fmt.Sprintf("cannot update the evidence of a server's loss: %v", err))
		return
	}
	next := lossFile{Findings: slices.Clone(stored.Findings), LostURLs: slices.Clone(stored.LostURLs), SupersededEpochs: stored.SupersededEpochs}
	s.mutex.Lock()
	// If no member has kept its epoch, saved heads may be gone. Only an exclusive session goes on to compare them.
	isUnconfirmed := !s.Config.IsExclusive && s.storedSnapshot.Version > 0 && !slices.ContainsFunc(s.storedSnapshot.Members, func(stored commitlog.Membership) bool {
		return slices.ContainsFunc(s.snapshot.Members, func(current commitlog.Membership) bool { return current.Epoch == stored.Epoch })
	})
	for _, m := range s.Members {
		isOtherRemote := errors.Is(m.failure, errOtherRemote)
		if !m.isRefreshed && m.finding == nil && !isOtherRemote {
			if peer := m.GetPeer(); peer != nil && peer.hasStalePeer() && !slices.Contains(next.LostURLs, m.URL) {
				next.LostURLs = append(next.LostURLs, m.URL)
			}
			continue
		}
		epoch := m.getMembership().Epoch
		for _, seen := range m.seen {
			if seen.Epoch != epoch && !epoch.IsZero() && !slices.Contains(next.SupersededEpochs, seen.Epoch) {
				next.SupersededEpochs = append(next.SupersededEpochs, seen.Epoch)
			}
		}
		// Another session may have stored a finding of the current epoch meanwhile.
		next.Findings = slices.DeleteFunc(next.Findings, func(f finding) bool {
			return s.snapshot.FindMember(f.Directory) < 0 || (f.Directory == m.directory && (m.hasEnded(f) || m.finding != nil))
		})
		next.LostURLs = slices.DeleteFunc(next.LostURLs, func(url string) bool { return url == m.URL || url == otherServerName })
		if len(s.Members) == 1 && m.hasStalePeer() {
			next.LostURLs = append(next.LostURLs, otherServerName)
		}
		if m.finding != nil {
			next.Findings = append(next.Findings, *m.finding)
		}
		hasFinding := slices.ContainsFunc(next.Findings, func(f finding) bool { return f.Directory == m.directory })
		if hasFinding || isOtherRemote || isUnconfirmed || (m.staleness != nil && s.snapshot.Generation > 0) {
			next.LostURLs = append(next.LostURLs, m.URL)
		}
	}
	s.mutex.Unlock()
	if slices.EqualFunc(next.Findings, stored.Findings, finding.equals) && slices.Equal(next.LostURLs, stored.LostURLs) && len(next.SupersededEpochs) == len(stored.SupersededEpochs) {
		return
	}
	encoded, _ := json.Marshal(next) // no field can fail
	if err := s.Config.Files.WriteFile(getFileName(s.Config, lossSuffix), encoded, true); err != nil {
		s.Config.Environment.OnWarning(fmt.Sprintf("cannot store the evidence of a server's loss: %v", err))
	}
}

// ExplainAbsence returns err, the result of a step on m, unless that is a path which the server lacks. It then returns ErrChanged if the
// store directory has gone, reports a loss if all packs have, and otherwise returns a failure.ErrCorrupt.
func (m *Member) ExplainAbsence(ctx context.Context, err error) error {
	if !errors.Is(err, reliable.ErrAbsentOnServer) || m.Files.GetDirectory() == "" {
		return err
	}
	_, packsErr := m.Client.Stat(ctx, m.Files.GetPath(packstore.PackDirectory))
	if err := m.Files.CheckDirectory(ctx); err != nil {
		return err
	} else if errors.Is(packsErr, fs.ErrNotExist) && m.GetError() == nil {
		return m.reportEvidence(fmt.Sprintf("the directory %q is missing", packstore.PackDirectory), m.listPackEvidence()...)
	}
	return failure.Errorf(failure.ErrCorrupt, "a path of the remote is missing: %s; run `bkv repair`", err.Error())
}
