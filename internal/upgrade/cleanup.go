package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/heal"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

// DeleteOldFiles deletes the old packs and derived files of an upgraded remote. They may be the last intact copy, so every member must
// be in service and have each old head, and pass a verification.
// The length record and the marker stay, as they are the fence.
func DeleteOldFiles(ctx context.Context, options Options) error {
	u, err := openUpgrade(options)
	if err != nil {
		return err
	}
	defer u.session.Close()
	err = u.session.RunOperation(ctx, func(ctx context.Context) error {
		if err := u.session.Refresh(ctx, nil); err != nil || !u.session.IsEveryServerUsable() {
			return err
		}
		return u.runOnServers(ctx, func(s *server, ctx context.Context) error { return s.checkConverted(ctx, u.session) })
	})
	if err == nil && u.session.IsEveryServerUsable() {
		u.reportPhase("verifying every server before the old files are deleted")
		if _, err = heal.New(u.session).Verify(ctx, backend.VerifyRequest{TemporaryDirectory: u.TemporaryDirectory}); errors.Is(err, heal.ErrOnlyAcceptedLosses) {
			err = nil
		}
	}
	if err == nil && !u.session.IsEveryServerUsable() {
		err = failure.Errorf(failure.ErrUnreachable, "not every server is in service in format 3; see `bkv remote status`")
	}
	if err != nil {
		return fmt.Errorf("%w (no old file was deleted)", err)
	}
	return u.runOnServers(ctx, func(s *server, ctx context.Context) error {
		for _, directory := range []string{oldformat.PacksDirectory, "buckets", "locks"} {
			if err := s.emptyDirectory(ctx, directory); err != nil {
				return err
			}
		}
		return s.member.Client.Delete(ctx, "reserve")
	})
}

// checkConverted fails if the old length record has a head that the store directory lacks, or has lost its fence. The upgrade of
// release 0.5 has written no marks.
func (s *server) checkConverted(ctx context.Context, session *replica.Session) error {
	s.old = oldformat.Server{Client: s.member.Client}
	defer s.releaseHistory()
	if err := s.readHistory(ctx); err != nil {
		return err
	} else if len(s.history.moves) > 0 && !s.history.isFenced {
		return failure.Errorf(failure.ErrCorrupt, "%q has no fence, so the old files are not those that were converted", oldformat.LengthsPath)
	}
	var marks []commitlog.Mark
	names := map[commitlog.RefID]string{}
	for _, name := range slices.Sorted(maps.Keys(s.history.refs)) {
		if moves, ref := s.history.refs[name], commitlog.GetRefID(name); len(moves) > 0 {
			marks, names[ref] = append(marks, commitlog.Mark{Ref: ref, Head: moves[len(moves)-1].Head}), name
		}
	}
	missing, err := heal.SelectMissingMarks(ctx, session, s.member, marks)
	if len(missing) > 0 {
		return failure.Errorf(failure.ErrCorrupt, "%s lacks its old head %.12s in format 3; run `bkv repair`", names[missing[0].Ref], missing[0].Head)
	}
	return err
}

// emptyDirectory deletes everything in directory, except the marker of the fence, and the packs that release 0.4 has retained after a loss.
func (s *server) emptyDirectory(ctx context.Context, directory string) error {
	entries, err := s.member.Client.List(ctx, directory)
	if err != nil {
		return oldformat.IgnoreAbsence(err)
	}
	isRetained := map[string]bool{}
	for _, entry := range entries {
		if packID, isMarker := strings.CutSuffix(entry.Name, ".retained"); isMarker {
			isRetained[packID] = true
		}
	}
	return replica.RunParallel(ctx, entries, func(ctx context.Context, entry transport.FileInfo) error {
		name := path.Join(directory, entry.Name)
		if name == oldformat.SyncFailurePath || isRetained[strings.TrimSuffix(entry.Name, path.Ext(name))] || path.Dir(name) != directory { // a listing is untrusted
			return nil
		} else if entry.IsDir {
			if err := s.emptyDirectory(ctx, name); err != nil {
				return err
			}
		}
		return s.member.Client.Delete(ctx, name)
	})
}
