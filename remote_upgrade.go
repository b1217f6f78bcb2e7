package bkv

import (
	"cmp"
	"context"

	"github.com/cuvela/bkv/internal/backend/legacy"
)

// LatestFormat is the format version of a new remote, and of one after UpgradeRemote.
const LatestFormat = legacy.LatestVersion

// UpgradeRemote converts a remote to LatestFormat, after which releases that lack that format cannot use it. The
// empty name selects the default remote. No stored object is rewritten, and other clients continue meanwhile.
//
// Every server must be reachable and in service. After an interruption, another call or any client's maintenance
// finishes the upgrade.
func (r *Repository) UpgradeRemote(ctx context.Context, remoteName string) error {
	session, err := r.openBackgroundSession(remoteName)
	if err != nil {
		return err
	}
	defer session.Close()
	upgradeErr := session.(*legacy.Session).Upgrade(ctx)
	_, memoryErr := r.runTransfer(ctx, remoteName, func(t *transfer) error { return t.AdoptRepair(ctx, session) })
	return cmp.Or(upgradeErr, memoryErr)
}
