package fetch

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// RecheckFindings follows an operation that has loaded the servers. It deletes the mirror.Findings that no longer hold,
// and takes a server with a short pack out of service. Without findings it sends no request.
func RecheckFindings(ctx context.Context, session *mirror.Session) {
	for _, m := range session.ListUsable() {
		findings := session.ReadFindings(m)
		if findings == nil || m.GetFormat().IsZero() {
			continue
		}
		session.RunOn(ctx, []*mirror.Member{m}, func(ctx context.Context, m *mirror.Member) error {
			isRepaired, err := checkRepaired(ctx, m, findings)
			if isRepaired && err == nil {
				session.DeleteFindings(m, findings)
			}
			return err
		})
		session.FlagLosses(ctx)
	}
}

// checkRepaired reports whether findings have been repaired on m, or their loss has been accepted.
func checkRepaired(ctx context.Context, m *mirror.Member, findings *mirror.Findings) (bool, error) {
	if err := m.Refresh(ctx); err != nil {
		return false, err
	}
	if err := m.CheckPackSizes(ctx); err != nil {
		return false, err
	}
	if hasLoss, err := m.HasLossMarker(ctx, remote.UnrepairedLossMarker); hasLoss || err != nil {
		return false, err
	}
	if findings.Server != m.GetFormat().Server {
		return true, nil
	}
	// Only a repair accepts a loss, and the marker of an earlier one says nothing about later corruption.
	if findings.Epoch < m.GetSummary().Position.Epoch {
		if isAccepted, err := m.HasLossMarker(ctx, remote.AcceptedLossMarker); isAccepted || err != nil {
			return isAccepted, err
		}
	} else if findings.NeedsEpoch && findings.GetUndescribedEpoch() >= m.GetSummary().Position.Epoch {
		return false, nil
	}
	if findings.NeedsEpoch { // an upgrade and a quick repair start an epoch too, but no pass of the scrub
		var pass struct {
			Epoch    int64
			PassTime time.Time
		}
		// A restore can lower the epoch.
		_, err := m.ReadCursor(ctx, remote.ScrubCursorName, &pass)
		if err != nil || (pass.Epoch <= findings.GetUndescribedEpoch() && pass.PassTime.Before(time.Unix(0, findings.Time))) {
			return false, err
		}
	}
	unreadable, err := ListUndecodable(ctx, m.Server, download.NewFinder(m.Server), findings.Objects)
	if err != nil || len(unreadable) == 0 {
		return err == nil, err
	}
	entries, _, err := m.ReadLosses(ctx, 0)
	return len(loss.NewSet(entries...).SelectUnaccepted(unreadable)) == 0, err
}
