package heal_test

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestMonitoringHasTheServersTimeOfAPushAndAScrub(t *testing.T) {
	for _, offset := range []time.Duration{0, 10000 * time.Hour, -10000 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			forEachServerCount(t, func(t *testing.T, f *fixture) {
				skewed := *f.Remote
				AdjustEnvironment(&skewed.Options.Remote, func(environment *backend.Environment) {
					environment.Now = func() time.Time { return time.Now().Add(offset) }
				})
				main := f.newLabOn(&skewed, "main")
				main.save(1)
				MustReturn(main.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				operator := newOperator(f.Remote)
				for name, reported := range map[string]time.Time{
					"push":  MustReturn(operator.ListBranchStatuses(t.Context(), ""))[0].Time,
					"scrub": MustReturn(operator.GetRemoteStatus(t.Context(), ""))[0].LastScrubTime,
				} {
					if time.Since(reported).Abs() > time.Minute {
						t.Errorf("the last %s was at %v, expected %v", name, reported, time.Now())
					}
				}
			})
		})
	}
}
