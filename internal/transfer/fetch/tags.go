package fetch

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
)

// syncProvisionalTags keeps a fetch from storing a tag whose name a power loss could free for another commit. The second server gets a
// tag only once that is durable on the first. So each unacknowledged tag that only the first has gets a barrier, whose fsync covers it.
func (r *reading) syncProvisionalTags(ctx context.Context) error {
	m := r.GetPrimary()
	provisional := slices.DeleteFunc(r.refs.ListNames(), func(name string) bool {
		record := r.refs[m][name]
		return m.GetIndex() != 0 || !record.Ref.IsTag || record.ArrivalTime != 0 || record.GetOwnEnd().Offset > record.Start ||
			record.GetMove().Kind == commitlog.MoveUpgrade || r.refs[m.GetPeer()][name].Name != ""
	})
	if len(provisional) == 0 {
		return nil
	}
	hasChanged := make([]bool, len(provisional))
	err := r.RunOn(ctx, []*replica.Member{m}, func(ctx context.Context, m *replica.Member) error {
		err := m.Files.ProbeStorage(ctx)
		if err == nil {
			err = replica.RunParallel(ctx, sliceutil.ListIndexes(provisional), func(ctx context.Context, index int) error {
				read := r.refs[m][provisional[index]]
				record, err := m.TakeBase(ctx, read.Ref, false)
				hasChanged[index] = err == nil && record.GetMove().Head != read.GetMove().Head
				return err
			})
		}
		// A fetch needs no write access.
		if errors.Is(err, transport.ErrRejected) || errors.Is(err, transport.ErrNoSpace) || errors.Is(err, failure.ErrInvalid) {
			m.Files.Warnf("%q is not known to be durable, so a power loss of the server can still remove it", provisional[0])
			return nil
		}
		return err
	})
	if err == nil && slices.Contains(hasChanged, true) {
		return replica.ErrChanged
	}
	return err
}
