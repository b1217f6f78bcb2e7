package bkv

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/upgrade"
)

// LatestFormat is the format version of a new remote, and of one after UpgradeRemote.
const LatestFormat = replica.FormatVersion

// UpgradeRemote is ConvertRemote with default options. The empty name selects the default remote.
func (r *Repository) UpgradeRemote(ctx context.Context, remoteName string) error {
	return r.ConvertRemote(ctx, ConvertOptions{Remote: remoteName})
}

// ConvertOptions are the parameters of ConvertRemote.
type ConvertOptions struct {
	// Remote is the name of the remote. If it is empty, the default one is selected.
	Remote string
	// SurvivorURL is empty, or the URL of the only server of a pair that is left. The other one must never be started again.
	SurvivorURL string
	// RolledBack states that every server was restored from a backup of the old format. The dates at which pushes may be lost are then refused.
	RolledBack bool
	// Prepare only copies the data, so that earlier releases keep working and a later call takes little time.
	Prepare bool
	// DeleteOldFiles converts nothing. It verifies every server of a converted remote, and then frees the space of the old format.
	DeleteOldFiles bool
	// OnPhase, if not nil, is called with a description of each phase as it begins.
	OnPhase func(description string)
}

// ConvertRemote converts a remote of format 1 or 2 to LatestFormat. It copies all data on each server, while other clients
// continue, and then fences out every earlier release. After an interruption, another call in any clone finishes the work.
// On a remote that release 0.5 has created or converted, it only fences out that release, and marks the saved heads.
func (r *Repository) ConvertRemote(ctx context.Context, request ConvertOptions) error {
	if request.DeleteOldFiles && (request.Prepare || request.SurvivorURL != "") {
		return failure.Errorf(ErrInvalid, "the deletion of the old files cannot be combined with a preparation or a survivor")
	}
	target, err := r.GetRemote(request.Remote)
	if err != nil {
		return err
	}
	// The agent's connections cannot report free space.
	options := upgrade.Options{
		URLs: target.URLs, Environment: r.options.Remote.getEnvironment(r.local.getAuthor(), dial.Open), IsSurvivor: request.SurvivorURL != "", StopsBeforeFence: request.Prepare,
		IsRolledBack: request.RolledBack, OnPhase: request.OnPhase, TemporaryDirectory: r.local.getTemporaryDirectory(),
	}
	if request.DeleteOldFiles {
		return upgrade.DeleteOldFiles(ctx, options)
	}
	if options.IsSurvivor {
		if options.URLs, err = normalizeURLs([]string{request.SurvivorURL}, r.options.Remote); err != nil {
			return err
		} else if !slices.Contains(target.URLs, options.URLs[0]) {
			return failure.Errorf(ErrInvalid, "the survivor %s is none of the URLs of remote %q", options.URLs[0], target.Name)
		}
	}
	return upgrade.Run(ctx, options)
}
