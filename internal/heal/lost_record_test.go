package heal_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

const lostPushWarning = "every server has lost the entry of a saved push"

// getRecordPath returns the path of the record of branch on the server at index.
func (f *fixture) getRecordPath(index int, branch string) string {
	return f.listFiles(index, commitlog.GetRefID("heads/"+branch).Digest.String())[0]
}

// pushTwoBranches saves two pushes of the branch older, and then one of the branch newest. It returns the author of the former.
func (f *fixture) pushTwoBranches() *lab {
	older, newest := f.newLab("older"), f.newLab("newest")
	older.save(2)
	newest.save(1)
	return older
}

// collectMaintenanceWarnings returns the warnings of a successful maintenance in a new repository.
func (f *fixture) collectMaintenanceWarnings() string {
	return f.collectWarnings(func(operator *bkv.Repository) {
		MustReturn(operator.PerformMaintenance(f.T.Context(), bkv.MaintenanceOptions{}))
	})
}

// collectWarnings returns the warnings of run, which gets a new repository.
func (f *fixture) collectWarnings(run func(*bkv.Repository)) (warnings string) {
	var mutex sync.Mutex
	previous := f.Options.Remote.OnWarning
	f.Options.Remote.OnWarning = func(message string) {
		mutex.Lock()
		defer mutex.Unlock()
		warnings += message + "\n"
	}
	operator := newOperator(f.Remote)
	f.Options.Remote.OnWarning = previous
	run(operator)
	return warnings
}

func removeLastEntry(path string) error {
	return os.Truncate(path, MustReturn(os.Stat(path)).Size()*2/3)
}

func TestStatusReportsALostRecordThatPrecedesTheNewestPush(t *testing.T) {
	for name, damage := range map[string]func(string) error{"deleted": os.Remove, "truncated": removeLastEntry} {
		for _, counts := range []struct{ server, damaged int }{{1, 1}, {2, 1}, {2, 2}} {
			t.Run(fmt.Sprintf("%s on %d of %d servers", name, counts.damaged, counts.server), func(t *testing.T) {
				runOnRemote(t, counts.server, func(t *testing.T, f *fixture) {
					f.pushTwoBranches()
					for index := range counts.damaged {
						MustSucceed(damage(f.getRecordPath(index, "older")))
					}
					for index, status := range MustReturn(newOperator(f.Remote).GetRemoteStatus(t.Context(), "")) {
						expected := bkv.ServerHealthy
						if index < counts.damaged {
							expected = bkv.ServerLost
						}
						if status.Health != expected {
							t.Errorf("server %d is %s, expected %s", index, status.Health, expected)
						}
					}
				})
			})
		}
	}
}

func TestMaintenanceNamesThePushThatEveryServerHasLost(t *testing.T) {
	for name, test := range map[string]struct {
		damage       func(string) error
		expectedName string
	}{
		"deleted":   {os.Remove, "record " + commitlog.GetRefID("heads/older").Digest.String()},
		"truncated": {removeLastEntry, "heads/older"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				author := f.pushTwoBranches()
				MustSucceed(errors.Join(test.damage(f.getRecordPath(0, "older")), test.damage(f.getRecordPath(1, "older"))))
				expected := lostPushWarning + " to " + test.expectedName + " (1 in all)"
				if warnings := f.collectMaintenanceWarnings(); !strings.Contains(warnings, expected) {
					t.Errorf("the warnings are %q, expected %q", warnings, expected)
				}
				expectRepair(t, author.Repository, bkv.RepairOptions{}, nil)
				f.expectHealed()
			})
		})
	}
}

func TestMaintenanceRestoresRecordsThatOnlyOneServerHasLostWithoutAWarning(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.pushTwoBranches()
		MustSucceed(errors.Join(os.Remove(f.getRecordPath(0, "older")), os.Remove(f.getRecordPath(1, "newest"))))
		for index, status := range MustReturn(newOperator(f.Remote).GetRemoteStatus(t.Context(), "")) {
			if status.Health != bkv.ServerLost {
				t.Errorf("server %d is %s, expected %s", index, status.Health, bkv.ServerLost)
			}
		}
		if warnings := f.collectMaintenanceWarnings(); warnings != "" {
			t.Errorf("the warnings are %q, expected none", warnings)
		}
		f.expectHealed()
	})
}

func TestMaintenanceNamesAPushWhoseLossesAreFoundSeparately(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.pushTwoBranches()
		MustSucceed(os.Remove(f.getRecordPath(0, "older")))
		MustReturn(newOperator(f.Remote).GetRemoteStatus(t.Context(), ""))
		MustSucceed(os.Remove(f.getRecordPath(1, "older")))
		if warnings := f.collectMaintenanceWarnings() + f.collectMaintenanceWarnings(); !strings.Contains(warnings, lostPushWarning) {
			t.Errorf("no warning names the lost push: %q", warnings)
		}
	})
}

func TestStatusReportsALostRecordThatPrecedesTheCheckedWitnesses(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.pushTwoBranches()
		for index := range f.Servers {
			MustSucceed(os.Remove(f.getRecordPath(index, "older")))
			editFile(f.listFiles(index, "feeds/witness-")[0], func(data []byte) []byte {
				return append(data, bytes.Repeat(data[len(data)-commitlog.WitnessSize:], 2<<20/commitlog.WitnessSize)...)
			})
		}
		f.verify(false, bkv.ErrCorrupt)
		if status := MustReturn(newOperator(f.Remote).GetRemoteStatus(t.Context(), ""))[0]; status.Health != bkv.ServerLost {
			t.Errorf("the server is %s, expected %s", status.Health, bkv.ServerLost)
		}
	})
}
