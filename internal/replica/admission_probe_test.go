package replica_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// The clone has probed only the previous disk at that URL.
func TestAdmissionProbesANewDiskAtAProbedURL(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("isEmpty=", isEmpty), func(t *testing.T) {
			remote, isDefective := replicatest.New(t, 2), false
			remote.Environment.GetProbe = func(url string) backend.Probe {
				return func(context.Context, *reliable.Client, string) error {
					if isDefective && url == remote.URLs[1] {
						return transport.ErrRejected
					}
					return nil
				}
			}
			operator, expected := remote.NewClone(), replica.ErrUnadmitted
			MustSucceed(t, push(operator, mainName, 1))
			if remote.Servers[1].Restore(remote.Servers[1].Backup()); isEmpty {
				remote.Servers[1].Wipe()
				expected = replica.ErrEmpty
			}
			isDefective = true
			ExpectError(t, admit(operator, true), transport.ErrRejected)
			expectMemberError(t, operator, 1, expected)
			isDefective = false
			MustSucceed(t, admit(operator, true))
		})
	}
}
