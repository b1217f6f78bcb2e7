package replica_test

import (
	"context"
	"testing"

	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	. "github.com/cuvela/bkv/internal/transport/transporttest"
)

func TestOnlyNewPushesToBothServersCountAsPairActivity(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		MustSucceed(t, push(lab, mainName, 1))
		session := remote.NewClone().Open()
		MustSucceed(t, session.RunOperation(t.Context(), func(ctx context.Context) error { return session.Refresh(ctx, nil) }))
		hasActivity := replica.NewActivityCheck(&session.Members[0].Files)
		for index, step := range []struct{ isPartial, expected bool }{{false, false}, {true, false}, {false, true}, {true, false}} {
			remote.Servers[1].IsDown.Store(step.isPartial)
			if err := push(lab, mainName, 2+index); !step.isPartial {
				MustSucceed(t, err)
			}
			byteCount := session.GetCounters().IndexBytes
			if actual, err := hasActivity(t.Context()); err != nil || actual != step.expected || session.GetCounters().IndexBytes > byteCount+1<<10 {
				t.Errorf("check %d returned %t, %v; expected %t, and no large read", index, actual, err, step.expected)
			}
		}
	})
}
