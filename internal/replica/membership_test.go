package replica_test

import (
	"context"
	"testing"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func admit(clone *replicatest.Clone, hasNoBetterCopy bool) error {
	return inspect(clone, func(ctx context.Context, s *replica.Session) error {
		_, err := s.Admit(ctx, hasNoBetterCopy)
		return err
	})
}

// repair returns the servers at indexes to service, and copies only the head of main. during, if not nil, runs after that copy.
func repair(clone *replicatest.Clone, during func(), indexes ...int) error {
	return inspect(clone, func(ctx context.Context, s *replica.Session) error {
		var targets []*replica.Member
		for _, index := range indexes {
			targets = append(targets, s.Members[index])
		}
		begun, err := s.BeginRepair(ctx, commitlog.StaleLoss, targets...)
		if err != nil {
			return err
		}
		for _, target := range targets {
			if target.GetPeer() == nil {
				continue
			}
			source, err := target.GetPeer().ReadRecord(ctx, commitlog.GetRefID(mainName))
			if err == nil {
				_, _, err = target.MoveRef(ctx, replica.Record{Ref: source.Ref}, func(base replica.Record) (*commitlog.Update, error) {
					if base.GetMove().Sequence >= source.GetMove().Sequence {
						return nil, nil
					}
					return &source.Update, nil
				})
			}
			if err != nil {
				return err
			}
		}
		if during != nil {
			during()
		}
		return s.FinishRepair(ctx, begun, targets...)
	})
}

func TestReplacedServerServesOnlyAfterAdmissionAndRepair(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		for index := range 2 {
			remote := replicatest.New(t, 2)
			lab, operator := remote.NewClone(), remote.NewClone()
			MustSucceed(t, push(lab, mainName, 1))
			backup, expected := remote.Servers[index].Backup(), replica.ErrUnadmitted
			MustSucceed(t, push(lab, mainName, 2))
			if remote.Servers[index].Restore(backup); isEmpty {
				remote.Servers[index].Wipe()
				expected = replica.ErrEmpty
			}
			ExpectError(t, push(lab, mainName, 3), failure.ErrPartial, "--admit")
			expectMemberError(t, operator, index, expected)
			ExpectError(t, repair(operator, nil, index), expected)
			MustSucceed(t, admit(operator, false))
			ExpectError(t, push(lab, mainName, 4), failure.ErrPartial, "has been admitted")
			MustSucceed(t, repair(operator, nil, index))
			expectHeads(t, lab, "*", map[string]int{mainName: 4})
			MustSucceed(t, push(lab, mainName, 5))
			expectHeads(t, remote.NewClone(), "*", map[string]int{mainName: 5})
		}
	}
}
