package heal_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestAdmissionKeepsTheNewestSettingThatItsCloneHasChanged(t *testing.T) {
	for name, test := range map[string]struct {
		// change follows the operator's own change to 50G, and returns the backups to restore.
		change   func(f *fixture, operator *bkv.Repository, backups []string) []string
		expected string
	}{
		"no later change": {func(_ *fixture, _ *bkv.Repository, backups []string) []string { return backups }, "50G"},
		"later change in the backups": {func(f *fixture, _ *bkv.Repository, _ []string) []string {
			f.configure("max-push-size", "7G")
			return []string{f.BackUp(0), f.BackUp(1)}
		}, "7G"},
		"later change that the clone has fetched": {func(f *fixture, operator *bkv.Repository, backups []string) []string {
			f.configure("max-push-size", "7G")
			MustReturn(operator.Fetch(f.T.Context(), bkv.FetchOptions{}))
			return backups
		}, "7G"},
		"later change after another restore": {func(f *fixture, operator *bkv.Repository, backups []string) []string {
			f.restoreBackups(backups...)
			f.admit(newOperator(f.Remote), nil)
			f.configure("max-push-size", "7G")
			return []string{f.BackUp(0), f.BackUp(1)}
		}, "7G"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				operator, backups := f.OpenClone(true), []string{f.BackUp(0), f.BackUp(1)}
				MustReturn(operator.ConfigureRemote(t.Context(), bkv.DefaultRemote, "max-push-size", "50G"))
				f.restoreBackups(test.change(f, operator, backups)...)
				f.admit(operator, nil)
				if value := f.configure("max-push-size", ""); value != test.expected {
					t.Errorf("max-push-size is %q, expected %s", value, test.expected)
				}
			})
		})
	}
}
