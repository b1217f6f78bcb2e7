package replica_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestKnownIssueReadOnlyCloneKeepsAFindingOfRelease05(t *testing.T) {
	for _, isOfRelease05 := range []bool{false, true} {
		t.Run(fmt.Sprint("isOfRelease05=", isOfRelease05), func(t *testing.T) {
			runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
				earlier := remote.Servers[1].Backup()
				MustSucceed(t, push(lab, mainName, 2))
				intact := remote.Servers[1].Backup()
				remote.Servers[1].RollBack(earlier)
				reader := remote.NewClone()
				for _, server := range remote.Servers {
					rejectWrites(server, "")
				}
				expectMemberError(t, reader, 1, failure.ErrServerLost)
				if isOfRelease05 { // It stores no evidence.
					name := fmt.Sprint("replica-", codec.ComputeDigest([]byte(reader.Config.Name)), "-losses")
					data, err := reader.Config.Files.ReadFile(name)
					MustSucceed(t, err)
					MustSucceed(t, reader.Config.Files.WriteFile(name, bytes.ReplaceAll(data, []byte(`"Evidence"`), []byte(`"Unknown"`)), true))
				}
				remote.Servers[1].RollBack(intact)

				session := reader.Open()
				defer session.Close()
				_, _ = readInSession(t.Context(), session, mainName) // The member's error is the result.
				err := session.Members[1].GetError()
				if isOfRelease05 {
					knownissue.ExpectFailure(t, "HI1", "lacks the acknowledged bytes", err)
				} else {
					MustSucceed(t, err)
				}
			})
		})
	}
}
