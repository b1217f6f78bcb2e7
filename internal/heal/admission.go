package heal

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/replica"
)

// admitServers runs the admission of t.request. An explicit one that finds no new directory changes nothing, since it may be a repeat.
func (t *task) admitServers(ctx context.Context, isExplicit bool) error {
	for _, m := range t.session.Members {
		if err := m.GetError(); t.request.RefusesEmptyServer && errors.Is(err, replica.ErrEmpty) {
			return err
		}
	}
	if isExplicit && t.request.IsSingleServer {
		_, err := t.session.AdmitSingleServer(ctx)
		return err
	}
	admitted, err := t.session.Admit(ctx, isExplicit)
	if err != nil || !isExplicit || len(admitted) > 0 || t.request.IsRolledBack {
		return err
	} else if err = t.session.ProbeMembers(ctx); err == nil && t.session.IsEveryServerUsable() {
		t.session.Config.Environment.OnWarning("every server is admitted already; only if the disks have been rolled back since, " +
			"under the same directory names, run `bkv repair --rolled-back`")
	}
	return err
}
