package bkv

import (
	"cmp"
	"context"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/backend/legacy"
	"github.com/cuvela/bkv/internal/failure"
)

// LatestFormat is the format version of a new remote, and of one after UpgradeRemote.
const LatestFormat = legacy.LatestVersion

// UpgradeRemote converts a remote to LatestFormat, after which releases that lack that format cannot use it. The
// empty name selects the default remote. No stored object is rewritten, and other clients continue meanwhile.
//
// Every server must be reachable and in service. After an interruption, another call or any client's maintenance
// finishes the upgrade.
func (r *Repository) UpgradeRemote(ctx context.Context, remoteName string) error {
	return r.runSession(ctx, remoteName, agent.Background, func(ctx context.Context, session backend.Session) error {
		upgradable, isUpgradable := session.(*legacy.Session)
		if !isUpgradable {
			return failure.Errorf(ErrInvalid, "the remote has a newer format than %d", LatestFormat)
		}
		upgradeErr := upgradable.Upgrade(ctx)
		_, stateErr := r.runTransfer(ctx, remoteName, func(ctx context.Context, t *transfer) error { return t.AdoptRepair(ctx, session) })
		return cmp.Or(upgradeErr, stateErr)
	})
}
