package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
)

// Admit follows a Refresh, and makes each server that is empty, restored or seeded a stale member, in place of the one that is
// gone. It needs the URLs of all members, and returns the servers that it has admitted, which may be none. Only with isExplicit does
// it replace one server of a pair while the other is out of service, or admit a retired directory.
func (s *Session) Admit(ctx context.Context, isExplicit bool) (admitted []*Member, _ error) {
	return s.admit(ctx, isExplicit, false)
}

// ProbeMembers follows an explicit Admit that has found no new directory, since one may have moved to another file system.
func (s *Session) ProbeMembers(ctx context.Context) error { return prepareStorage(ctx, s.Members) }

// prepareStorage probes each of members, whatever has passed at its URL before, and gives an empty one a store directory.
func prepareStorage(ctx context.Context, members []*Member) error {
	for _, m := range members {
		if err := m.RunMonitored(ctx, func(ctx context.Context, m *Member) error {
			if m.Files.GetDirectory() == "" {
				return m.createDirectory(ctx, true)
			}
			return m.Files.UseReserve(ctx, func() error { return m.Files.runProbe(ctx, true) })
		}); err != nil {
			m.SetError(err)
			return m.GetError()
		}
	}
	return nil
}

// AdmitSingleServer is an explicit Admit for which the operator has stated that the remote has one server. Only a snapshot
// records that otherwise.
func (s *Session) AdmitSingleServer(ctx context.Context) (admitted []*Member, _ error) {
	return s.admit(ctx, true, true)
}

// selectAdmissionBase returns the snapshot whose repository, settings and losses an admission continues. That is the session's if a
// server has it. Otherwise it is the newest of the clone's and the servers', with the losses of all. A restored directory takes part only
// if no server has a snapshot that counts.
func (s *Session) selectAdmissionBase() commitlog.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	base, hasCounting := s.snapshot, slices.ContainsFunc(s.Members, (*Member).hasCountingSnapshot)
	if slices.ContainsFunc(s.Members, func(m *Member) bool { return m.hasCountingSnapshot() && m.snapshot.Compare(base) >= 0 }) {
		return base
	}
	var notice commitlog.Snapshot
	candidates := []commitlog.Snapshot{base}
	for _, m := range s.Members {
		if snapshot := m.snapshot.UndoMoveNotice(); hasCounting && !m.hasCountingSnapshot() {
			continue
		} else if slices.ContainsFunc(snapshot.Members, commitlog.Membership.IsRetired) {
			notice = snapshot // Its generation says nothing about the age of its settings.
		} else if candidates = append(candidates, snapshot); snapshot.Replaces(base.Repository) || (!base.Replaces(snapshot.Repository) && snapshot.Supersedes(base)) {
			base = snapshot
		}
	}
	if base.Version == 0 && notice.Generation > 0 {
		return notice
	}
	base.Losses = slices.Clone(base.Losses)
	for _, other := range candidates {
		if other.Repository == base.Repository {
			base.AddUnhealedLosses(other)
			base.Generation, base.CollectionCount = max(base.Generation, other.Generation), max(base.CollectionCount, other.CollectionCount)
		}
	}
	return base
}

// StoreSettings follows a change of the settings or the required features, and durably stores them for this clone's next admission.
// Unlike SaveState, it needs no exclusive session, so that change waits for no transfer. A failure is a warning.
func (s *Session) StoreSettings() {
	if s.Config.Files == nil {
		return
	}
	if err := s.Config.Files.WriteFile(getFileName(s.Config, settingsSuffix), s.GetSnapshot().Encode(), true); err != nil {
		s.Config.Environment.OnWarning(fmt.Sprintf("cannot store the settings of remote %q in this clone: %v", s.Config.Name, err))
	}
}

// applyStoredSettings gives base the settings and the required features of StoreSettings, if those are newer.
func (s *Session) applyStoredSettings(base *commitlog.Snapshot) error {
	data, err := readFile(s.Config, settingsSuffix)
	if stored, decodeErr := commitlog.DecodeSnapshot(data); decodeErr == nil && stored.Repository == base.Repository && stored.Supersedes(*base) {
		base.Settings, base.RequiredFeatures = stored.Settings, stored.RequiredFeatures
	}
	return err
}

// checkReadmission fails if a retired m would take the place of a server that may have the only copy of later pushes.
func (s *Session) checkReadmission(m *Member, base commitlog.Snapshot) error {
	if !m.hasRetirementNotice() || len(s.ListUsable()) > 0 {
		return nil
	}
	// A member that is stale since its admission has never had a push.
	if index := s.findVacancy(base); index >= 0 && base.Members[index].StaleReasons&commitlog.StaleAdmission != 0 && m.GetPeer() != nil && m.GetPeer().GetIndex() >= 0 {
		return nil
	}
	return fmt.Errorf("%w; only if its replacement is lost for good, rename its store directory and run `bkv repair --admit`", m.GetError())
}

// findVacancy returns the index of the first member of snapshot that is at none of the session's URLs, or -1.
func (s *Session) findVacancy(snapshot commitlog.Snapshot) int {
	return slices.IndexFunc(snapshot.Members, func(member commitlog.Membership) bool {
		return !slices.ContainsFunc(s.Members, func(m *Member) bool { return m.Files.GetDirectory() == member.Directory })
	})
}

func (s *Session) admit(ctx context.Context, isExplicit, isSingleServer bool) (admitted []*Member, _ error) {
	next := s.selectAdmissionBase()
	for _, m := range s.Members {
		if err := m.GetError(); m.HasFailed() || (errors.Is(err, ErrRetired) && (!isExplicit || m.Files.GetDirectory() == "")) {
			return nil, err
		} else if err := s.checkReadmission(m, next); err != nil {
			return nil, err
		} else if m.GetIndex() < 0 || next.FindMember(m.Files.GetDirectory()) < 0 {
			admitted = append(admitted, m)
		}
	}
	// Without any snapshot, an intact format file identifies the repository, and the URLs give the members.
	for index := 0; isExplicit && next.Repository.IsZero() && index < len(admitted); index++ {
		var format formatFile
		data, err := admitted[index].Files.readFormat(ctx)
		if err != nil {
			return nil, err
		} else if json.Unmarshal(data, &format) == nil && slices.Equal(data, EncodeFormat(format.Repository)) {
			if len(s.Members) == 1 && !isSingleServer {
				return nil, failure.Errorf(failure.ErrInvalid, "%s lacks its file %q, which says whether the remote is a pair; "+
					"give both URLs of a pair, and otherwise add --single-server", admitted[index].URL, StatePath)
			}
			next = commitlog.Snapshot{Repository: format.Repository, Members: make([]commitlog.Membership, len(s.Members))}
			admitted[index].Files.Warnf("no server has its file %q, so the given URLs become the only members, and the settings return to their defaults", StatePath)
		}
	}
	switch {
	case len(admitted) == 0:
		if isExplicit && len(s.Members) == len(next.Members) { // An earlier admission may have ended before this step.
			s.retireFormerServer(ctx, nil, "")
		}
		return nil, nil
	case next.Repository.IsZero():
		return nil, s.GetFailure(ctx)
	case len(next.Members) != len(s.Members):
		return nil, failure.Errorf(failure.ErrInvalid, "the remote has %d servers, and an admission needs the URL of each", len(next.Members))
	case len(s.Members) == 2 && len(admitted) == 1 && len(s.ListUsable()) == 0 && !isExplicit:
		return nil, failure.Errorf(failure.ErrServerLost, "the server that %s would replace may have the only copy of saved commits; "+
			"bring that disk back, or run `bkv repair --admit`: %v",
			admitted[0].URL, admitted[0].GetPeer().GetError())
	}
	if err := s.applyStoredSettings(&next); err != nil {
		return nil, err
	}
	next = next.NewVersion(s.GenerateID())
	generation := next.Generation
	for _, m := range s.Members {
		unlock := m.Files.lock()
		generation = max(generation, m.snapshot.Generation)
		unlock()
	}
	next.Generation = generation + 1
	if err := prepareStorage(ctx, admitted); err != nil {
		return nil, err
	}
	if len(s.Members) == 2 && s.Members[0].Files.GetDirectory() == s.Members[1].Files.GetDirectory() {
		return nil, failure.Errorf(failure.ErrInvalid, "both servers have the store directory %q; rename one", s.Members[0].Files.GetDirectory())
	}
	for _, m := range s.Members {
		// An older snapshot is the only record of a restore until a reason replaces it, so the survivor could not get the new one otherwise.
		if index := next.FindMember(m.Files.GetDirectory()); index >= 0 && m.GetError() != nil && !slices.Contains(admitted, m) {
			m.markStale(&next.Members[index], commitlog.StaleLoss)
		}
	}
	var replacedDirectory string
	for _, m := range admitted {
		index := next.FindMember(m.Files.GetDirectory()) // The snapshot of a renamed directory can name one that has lost its own.
		isNamed := index >= 0
		if !isNamed {
			index = s.findVacancy(next)
		}
		vacant := &next.Members[index]
		if len(admitted) == 1 && len(s.Members) == 2 {
			replacedDirectory = vacant.Directory
		}
		*vacant = commitlog.Membership{Directory: m.Files.GetDirectory(), Epoch: s.GenerateID(), EpochCount: vacant.EpochCount, StaleReasons: commitlog.StaleAdmission}
		if isNamed || errors.Is(m.GetError(), ErrRetired) {
			vacant.StaleReasons |= commitlog.StaleLoss // Earlier requests can still reach a directory that has kept its identity.
		}
	}
	if err := s.publishSnapshot(ctx, next, nil); err != nil {
		return nil, err
	}
	_ = s.RunOn(ctx, admitted, func(ctx context.Context, m *Member) error {
		return cmp.Or(m.RestoreLayout(ctx), m.Files.RestoreFormat(ctx))
	})
	if err := cmp.Or(context.Cause(ctx), s.requireAllWritten(ctx)); err != nil {
		return admitted, err
	}
	s.retireFormerServer(ctx, admitted, replacedDirectory)
	return admitted, nil
}

// formerServer is the one that the clone's last change of URLs has removed from a pair, while the other stayed. Only the clone's
// own configuration supplies url, never a file of the remote. directory is empty if the clone had stored none.
type formerServer struct{ url, directory string }

func (s *serverState) hasRetirementNotice() bool {
	return s.snapshot.FindMember(commitlog.RetiredPrefix+s.directory) >= 0
}

// retireFormerServer follows a new snapshot for successors. If one of them has taken the place of the former server, and that still
// answers, it gets a snapshot that does not count. It then serves nobody, even if the other member loses the admission in a restore.
// If the clone has stored no directory of it, only replacedDirectory at its URL shows that.
func (s *Session) retireFormerServer(ctx context.Context, successors []*Member, replacedDirectory string) {
	former, newest := formerServer{s.former.url, cmp.Or(s.former.directory, replacedDirectory)}, s.GetSnapshot()
	isCopied := slices.ContainsFunc(successors, func(m *Member) bool { return m.Files.GetDirectory() == former.directory })
	if former.url == "" || former.directory == "" || slices.Contains(s.Config.URLs, former.url) || (newest.FindMember(former.directory) >= 0 && !isCopied) {
		return
	}
	config := s.Config
	config.URLs, config.Files = []string{former.url}, nil
	config.Environment.RetryTimeout = min(config.Environment.RetryTimeout, optionalWriteTimeout)
	session, err := Open(config)
	if err != nil {
		return
	}
	defer session.Close()
	ctx, cancel := context.WithTimeout(ctx, 4*optionalWriteTimeout)
	defer cancel()
	m := session.Members[0]
	directory, state, err := m.Files.findDirectory(ctx)
	m.setDirectory(directory, state)
	// A server that has the new snapshot is the successor under another URL.
	if index := m.snapshot.FindMember(former.directory); directory == former.directory && index >= 0 &&
		m.snapshot.Repository == newest.Repository && (!isCopied || m.snapshot.Compare(newest) < 0) {
		notice := m.snapshot.NewVersion(s.GenerateID())
		notice.Generation, notice.Members[index].Directory = max(notice.Generation, newest.Generation)+1, commitlog.RetiredPrefix+directory
		err = m.writeSnapshot(ctx, logView{}, notice, func(commitlog.Snapshot) bool { return true })
	}
	// The URL may be an earlier one of the intact server.
	if err != nil && (s.former.directory != "" || directory == former.directory) {
		m.Files.Warnf("cannot mark this server as replaced, so wipe its disk before it starts again: %v", err)
	}
}
