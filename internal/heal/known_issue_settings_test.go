package heal_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueAdmissionForgetsASettingThatItsCloneHasJustChanged(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		operator, backups := f.OpenClone(true), []string{f.BackUp(0), f.BackUp(1)}
		MustReturn(operator.ConfigureRemote(t.Context(), bkv.DefaultRemote, "max-push-size", "50G"))
		f.restoreBackups(backups...)
		f.admit(operator, nil)
		var failure error
		if value := f.configure("max-push-size", ""); value != "50G" {
			failure = fmt.Errorf("max-push-size is %q, expected 50G", value)
		}
		knownissue.ExpectFailure(t, "RW5", "expected 50G", failure)
	})
}
