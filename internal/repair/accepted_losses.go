package repair

import (
	"context"
	"maps"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// acceptedLossesName is the cursor file that lists the commits for which an administrator has accepted the loss of
// objects. Without it, they would fail the closure check after each later data loss, until their loss was accepted
// again.
const acceptedLossesName = "accepted-losses"

// areLossesAccepted reports whether all gaps of an upload of source are accepted losses: each commit's loss is
// accepted, and one of its missing objects still has no copy. If so, it stores the accepted losses on every server.
func (s *step) areLossesAccepted(ctx context.Context, source *replica, gaps []closure.Gap) (bool, error) {
	if err := s.readAcceptedLosses(ctx); err != nil {
		return false, err
	}
	var commits []lengthlog.ID
	missing := map[lengthlog.ID][]object.Hash{}
	for _, next := range gaps {
		commit := remote.GetCommitID(next.Commit)
		if !s.acceptedLosses[commit] && !s.dropsLostObjects[source.server.URL] {
			return false, nil
		}
		commits = append(commits, commit)
		missing[commit] = append(missing[commit], next.Hash)
	}
	for _, commit := range sliceutil.RemoveDuplicates(commits) {
		if err := s.local.Reader.Prefetch(ctx, missing[commit]); !remote.IsUnavailable(err) {
			return false, err
		}
		s.acceptedLosses[commit] = true
	}
	return true, s.writeAcceptedLosses(ctx)
}

func (s *step) readAcceptedLosses(ctx context.Context) error {
	if s.acceptedLosses != nil {
		return nil
	}
	accepted := map[lengthlog.ID]bool{}
	for _, r := range s.replicas {
		var stored map[lengthlog.ID]bool
		if _, err := r.server.ReadCursor(ctx, acceptedLossesName, &stored); err != nil {
			return err
		}
		r.acceptedLossCount = len(stored)
		maps.Copy(accepted, stored)
	}
	s.acceptedLosses = accepted
	return nil
}

func (s *step) writeAcceptedLosses(ctx context.Context) error {
	for _, r := range s.replicas {
		if r.acceptedLossCount == len(s.acceptedLosses) {
			continue
		}
		if err := ignoreFullDisk(r.server.WriteCursor(ctx, acceptedLossesName, s.acceptedLosses)); err != nil {
			return err
		}
		r.acceptedLossCount = len(s.acceptedLosses)
	}
	return nil
}
