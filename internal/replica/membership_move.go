package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
)

// IgnoreMoveNotices makes the session read the servers of a moved remote as they were before RetireAll. It must precede the first
// operation, and the session must then write no other snapshot.
func (s *Session) IgnoreMoveNotices() { s.ignoresMoveNotices = true }

// HasIgnoredMoveNotice reports whether the session has read a retired server. The remote then saves no push.
func (s *Session) HasIgnoredMoveNotice() bool { return s.hasIgnoredMoveNotice.Load() }

// decodeSnapshot returns the snapshot in entry as the session sees it.
func (s *Session) decodeSnapshot(entry commitlog.Entry) (commitlog.Snapshot, error) {
	snapshot, err := decodeSnapshot(entry)
	if s.ignoresMoveNotices {
		storedID := snapshot.ID
		if snapshot = snapshot.UndoMoveNotice(); snapshot.ID != storedID {
			s.hasIgnoredMoveNotice.Store(true)
		}
	}
	return snapshot, err
}

// RetireAll gives every member a durable move notice. A push reads the snapshot after each of its entries, so one that a later
// operation does not see cannot have been saved (I8). It follows IgnoreMoveNotices, and writes no notice unless every member accepts a barrier.
func (s *Session) RetireAll(ctx context.Context) error {
	return s.RunOperation(ctx, func(ctx context.Context) error {
		if err := s.Refresh(ctx, nil); err != nil {
			return err
		} else if len(s.Members) < len(s.GetSnapshot().Members) {
			return failure.Errorf(failure.ErrInvalid, "the source has two servers, and --retire-source needs the URL of each")
		}
		// A member without a snapshot of its own has none to retire.
		if index := slices.IndexFunc(s.Members, func(m *Member) bool { return m.HasFailed() || !m.hasCountingSnapshot() }); index >= 0 {
			return fmt.Errorf("cannot retire %w; if that server is lost for good, use --replace --allow-partial instead", s.Members[index].GetError())
		}
		bases := make([]logView, len(s.Members))
		for index, m := range s.Members {
			if err := m.RunMonitored(ctx, func(ctx context.Context, m *Member) (err error) {
				bases[index], err = m.takeStateBase(ctx)
				return err
			}); err != nil {
				return fmt.Errorf("cannot retire %s: %w", m.URL, err)
			}
		}
		for index, m := range s.Members {
			current, _ := s.decodeSnapshot(bases[index].entry) // takeStateBase has decoded it
			if current.FindMember(m.Files.GetDirectory()) < 0 {
				return ErrChanged
			}
			err := m.RunMonitored(ctx, func(ctx context.Context, m *Member) error {
				return m.writeSnapshot(ctx, bases[index], current.NewMoveNotice(), func(stored commitlog.Snapshot) bool { return stored.ID == current.ID })
			})
			if errors.Is(err, ErrChanged) {
				return err
			} else if err != nil {
				return fmt.Errorf("cannot retire %s, and no push may be saved until the same command has succeeded: %w", m.URL, err)
			}
		}
		return nil
	})
}
