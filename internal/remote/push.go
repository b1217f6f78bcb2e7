package remote

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// Status is the state of a push on one server.
type Status int

// The states of a push.
const (
	// Pending means that some ref must move, and can.
	Pending Status = iota
	// Refused means that some ref has a commit that the new head lacks.
	Refused
	// UpToDate means that the server durably had every head already.
	UpToDate
	// Saved means that the server durably has every head, and did not before.
	Saved
)

// Push saves heads on one server. The calls are Begin, Check or CommitEarly, then Proceed and Commit or else
// Withdraw, then Verify and CleanUp, and always Abort. The steps are separate so that a caller
// can order them across two servers.
type Push struct {
	// ExpectsEarlyCommit makes Begin read what MatchesMemory needs.
	ExpectsEarlyCommit bool
	// Flags are stored in the entries of later calls of Commit and Withdraw.
	Flags PushFlags
	// ExpectsNoContention makes Commit pipeline the listing of Verify, which is unused after contention.
	ExpectsNoContention bool
	// RefusedNames are the refs that made the status Refused.
	RefusedNames []string
	// ForeignCommitCount is the number of other clients' commit entries that arrived during the push.
	ForeignCommitCount int

	server *Server
	local  Local
	heads  []Head
	id     lengthlog.ID
	mode   PushMode
	// background is the context of uploads and locks, which run between the calls.
	background context.Context

	// selection names the refs and packs that the push reads.
	selection lengthlog.Selection
	// identified is closed once the server has shown the expected format.
	identified chan struct{}
	// needsBarrier is set if the upload that Begin has started relies on a provisional entry.
	needsBarrier bool

	status      Status
	startOffset int64
	// hasCommitted is set once an entry that could move a ref has been sent.
	hasCommitted bool
	isWithdrawn  bool
	updates      []lengthlog.Update
	// impliesSecondCopy is set while the last entry of the push lacks FlagSingleCopy.
	impliesSecondCopy bool

	current   *transfer
	discarded []*transfer
	// earlySizeCheck covers the heads that the server had when it was last seen.
	earlySizeCheck sizeCheck
	// hasClaimedPacks is set by claimPacks.
	hasClaimedPacks  bool
	activityPrefetch activityPrefetch
	// listing, if not nil, holds the unfinished pushes that Verify has found.
	listing *activityListing
}

// NewPush returns a push of heads.
func (s *Server) NewPush(ctx context.Context, local Local, heads []Head, mode PushMode) *Push {
	return &Push{
		server: s, local: local, heads: heads, id: s.drawID(), mode: mode, background: ctx, identified: make(chan struct{}),
	}
}

// Begin checks the server's identity and reads the checkpoint root, in one round trip. If Memory suggests that the
// push will be accepted, it also starts the upload, which continues in the background.
func (p *Push) Begin(ctx context.Context) error {
	s := p.server
	p.selection = lengthlog.Selection{AllRefs: len(s.Memory.Refs) == 0 && s.Memory.Format.IsZero(), Refs: p.getNames()}
	p.selection.Packs = s.Memory.listPackIDs()
	s.startSizeCheck(p.background, &p.earlySizeCheck, p.getUnmovedLengths())
	if s.getProbe() != nil {
		s.Memory.Packs = nil // a new pack waits for the probe
	}
	if err := p.startEarly(ctx); err != nil {
		return err
	}
	if err := p.loadRoot(ctx); err != nil {
		if errors.Is(err, failure.ErrCorrupt) || errors.Is(err, failure.ErrInvalid) {
			p.deleteLocks(ctx) // the directory belongs to another repository, or to none
		}
		return err
	}
	if err := s.probeStorage(ctx); err != nil {
		return err
	}
	close(p.identified)
	return nil
}

// loadRoot is Server.loadRoot, concurrently with the requests of ExpectsEarlyCommit.
func (p *Push) loadRoot(ctx context.Context) error {
	s := p.server
	var anchorCheck task
	defer anchorCheck.stop()
	hasAnchor := false
	if position := s.Memory.getLatestPosition(); p.ExpectsEarlyCommit {
		anchorCheck.start(ctx, func(ctx context.Context) (err error) {
			p.startOffset, hasAnchor, err = s.readSizeAndAnchor(ctx, position)
			return err
		})
	}
	if err := s.loadRoot(ctx, p.selection); err != nil {
		return err
	}
	err := anchorCheck.wait(ctx)
	s.view.pending.hasAnchor = hasAnchor
	s.view.pending.selection.AllPacks = s.isSweepCheap() // for Verify
	return err
}

// Check reads the tail of the length record, in one round trip, and compares the server's refs with the heads.
func (p *Push) Check(ctx context.Context) (Status, error) {
	s := p.server
	defer p.startClockMeasurement(ctx)()
	readTail := s.Refresh
	if p.needsBarrier {
		readTail = s.appendBarrier
	}
	if err := readTail(ctx); err != nil {
		return Pending, err
	}
	p.startOffset = s.GetSummary().Position.Offset
	return p.compareRefs(ctx)
}

// compareRefs follows the first read of the tail. It updates Memory, and sets the status unless that is Saved.
func (p *Push) compareRefs(ctx context.Context) (Status, error) {
	s, selection := p.server, p.selection
	state, err := s.Resolve(ctx, selection)
	if err != nil {
		return Pending, err
	}
	if selection.AllRefs {
		for name, ref := range state.Refs {
			if p.local.has(ref.Head) {
				s.RememberRef(name, ref)
			}
		}
	}
	hasSealedPack := s.forgetSealedPacks(state, selection.Packs)
	if p.status == Saved {
		return Saved, nil
	}
	if hasSealedPack {
		p.discardTransfer()
	}
	return p.classify(ctx, state)
}

func (p *Push) getNames() []string {
	names := make([]string, len(p.heads))
	for index, head := range p.heads {
		names[index] = head.Name
	}
	return names
}

// forgetSealedPacks removes the sealed ones among packs from Memory, and reports whether there were any.
func (s *Server) forgetSealedPacks(state State, packs []lengthlog.ID) bool {
	count := len(s.Memory.Packs)
	s.Memory.Packs = slices.DeleteFunc(s.Memory.Packs, func(pack OwnPack) bool {
		return slices.Contains(packs, pack.ID) && state.Packs[pack.ID].IsSealed(s.GetSummary().Position)
	})
	return len(s.Memory.Packs) < count
}

// classify compares the heads with state, and sets the status and the updates that are needed.
func (p *Push) classify(ctx context.Context, state State) (Status, error) {
	s := p.server
	for {
		p.updates, p.RefusedNames = nil, nil
		isDurable := true
		for _, head := range p.heads {
			current, found := state.Refs[head.Name]
			order := commitIsNewer
			if found && strings.HasPrefix(head.Name, lengthlog.TagPrefix) && current.Head != head.Commit {
				order = headsDiverge
			} else if found && p.mode != PlainPush && current.Head != head.Commit && !p.local.HasHistory(current.Head) {
				var err error
				if order, err = p.compareRecent(ctx, current, head.Commit); err != nil {
					return Pending, err
				}
			} else if found {
				var err error
				if order, err = s.compareHead(ctx, p.local, current, head.Commit); errors.Is(err, errVanishedEntry) {
					if state, err = s.Resolve(ctx, lengthlog.Selection{Refs: p.getNames()}); err == nil {
						return p.classify(ctx, state)
					}
				}
				if err != nil {
					return Pending, err
				}
			}
			if order == commitIsNewer && p.mode == OfferOnlyPush {
				order = headsDiverge
			}
			switch order {
			case serverHasCommit:
				isDurable = isDurable && s.IsDurable(current)
				p.rememberContained(head, current)
				continue
			case headsDiverge:
				p.RefusedNames = append(p.RefusedNames, head.Name)
			case commitIsNewer:
				if found {
					s.RememberRef(head.Name, current)
				}
			}
			p.updates = append(p.updates, lengthlog.Update{Name: head.Name, Expected: current.Token, Head: head.Commit})
		}

		switch {
		case len(p.RefusedNames) > 0:
			p.status = Refused
		case !isDurable:
			// A head that the push leaves out must not vanish in a power loss (I4).
			err := s.appendBarrier(ctx)
			if err == nil {
				state, err = s.resolve(ctx, lengthlog.Selection{Refs: p.getNames()}, true)
			}
			if err != nil {
				return Pending, err
			}
			continue
		case len(p.updates) > 0:
			p.status = Pending
		case p.hasCommitted:
			p.status = Saved
		default:
			p.status = UpToDate
		}
		return p.status, nil
	}
}

// rememberContained records that current, which equals or descends from head, holds head's closure.
func (p *Push) rememberContained(head Head, current lengthlog.Ref) {
	if !p.local.HasHistory(current.Head) {
		current.Head = head.Commit
	}
	p.server.RememberRef(head.Name, current)
}

// Commit waits for the upload and moves the refs. It returns Saved or Refused. peer is a durable
// position of the other server, or zero. After an error the outcome is unknown.
func (p *Push) Commit(ctx context.Context, peer lengthlog.Position) (Status, error) {
	s := p.server
	for backoff := s.Client.StartBackoff(); p.status == Pending; {
		if err := p.Proceed(ctx); err != nil {
			return Pending, err
		}
		result, err := p.commitTransfer(ctx, peer)
		switch {
		case err == nil && result.outcome == lengthlog.Accepted:
			p.status = Saved
			continue
		case errors.Is(err, errPackSealed) || errors.Is(err, errSharedPack):
			p.discardTransfer()
		case err != nil:
			return Pending, err
		}
		state, err := s.Resolve(ctx, lengthlog.Selection{Refs: p.getNames()})
		if err == nil {
			_, err = p.classify(ctx, state)
		}
		if err == nil && p.status == Pending {
			err = backoff.Wait(ctx, errUnconfirmedPlan)
		}
		if err != nil {
			return Pending, err
		}
	}
	return p.status, nil
}

// commitTransfer waits for the current transfer, and commits its slices with the updates.
func (p *Push) commitTransfer(ctx context.Context, peer lengthlog.Position) (commitResult, error) {
	t := p.current
	if err := t.wait(ctx); err != nil {
		return commitResult{}, err
	}
	entry := lengthlog.Entry{Peer: peer}
	for _, update := range p.updates {
		step := t.plan.getStep(update.Name)
		if step == nil {
			return commitResult{}, errPackSealed // the plan predates a change of the ref, and is made again
		}
		update.Slice = step.result.Slice
		entry.Updates = append(entry.Updates, update)
	}
	p.markOffer(&entry)
	p.hasCommitted = p.hasCommitted || !p.isWithdrawn
	return p.commitSlices(ctx, entry)
}

// commitSlices commits the proved slices of the current transfer with entry, and releases its locks.
func (p *Push) commitSlices(ctx context.Context, entry lengthlog.Entry) (commitResult, error) {
	s, t := p.server, p.current
	t.pushID = annotation{flags: p.Flags}.annotateID(p.id)
	p.impliesSecondCopy = p.Flags&FlagSingleCopy == 0
	var followUps []followUp
	for _, writer := range t.writers {
		if !writer.hasUnproved {
			followUps = append(followUps, writer.lock.newReleaseFollowUp())
		}
	}
	if p.ExpectsNoContention && !p.isWithdrawn {
		followUps = append(followUps, p.newListingFollowUp())
	}
	result, err := t.commit(ctx, entry, followUps...)
	if err != nil {
		return result, err
	}
	if p.ForeignCommitCount = 0; s.view.replay.Base.Position.Offset > p.startOffset {
		p.ForeignCommitCount++ // a newer checkpoint has absorbed some
	}
	for _, record := range s.view.replay.Records[s.view.replay.CountRecordsBefore(p.startOffset):] {
		if record.Kind == lengthlog.KindCommit && !isSamePush(record.Push, p.id) {
			p.ForeignCommitCount++
		}
	}
	if result.outcome == lengthlog.Accepted && p.ForeignCommitCount == 0 && !p.ExpectsNoContention && !p.isWithdrawn {
		p.newListingFollowUp().start(nil) // it overlaps the commit on the other server
	}
	if t.err == nil {
		s.Memory.Parts = nil
	}
	for _, step := range t.plan.steps {
		ref := result.record.GetRef(lengthlog.Update{Head: step.Commit, Slice: step.result.Slice})
		updateIndex := slices.IndexFunc(entry.Updates, func(update lengthlog.Update) bool { return update.Name == step.Name })
		if result.outcome == lengthlog.Accepted && updateIndex >= 0 {
			p.rememberAccepted(entry.Updates[updateIndex], ref, step.result.Header)
		} else if !t.isRemembered && len(step.commits) > 0 && step.result.Header != nil {
			s.rememberRef("", ref, nil)
		}
	}
	t.isRemembered = true
	return result, nil
}

// ReportSingleCopy appends an empty entry with FlagSingleCopy if that flag was set only after the push's
// last entry. A lazy clone that reaches only this server then knows that it must download the push.
func (p *Push) ReportSingleCopy(ctx context.Context) error {
	if !p.impliesSecondCopy || p.Flags&FlagSingleCopy == 0 {
		return nil
	}
	s := p.server
	entry := s.newEntry(lengthlog.Entry{Push: annotation{flags: FlagSingleCopy}.annotateID(p.id)})
	_, err := s.appendAttempts(ctx, s.stampEntry(entry))
	return err
}

// FindNewTag returns the short name of a tag that Commit would create, or "" if there is none.
func (p *Push) FindNewTag() string {
	for _, update := range p.updates {
		if name, isTag := strings.CutPrefix(update.Name, lengthlog.TagPrefix); isTag {
			return name
		}
	}
	return ""
}

// HasWritten reports whether the push has sent an entry that could move a ref.
func (p *Push) HasWritten() bool { return p.hasCommitted }
