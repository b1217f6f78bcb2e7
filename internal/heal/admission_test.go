package heal_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// admit runs a plain admission, which expectRepair does not.
func (f *fixture) admit(repository *bkv.Repository, expectedErr error) {
	f.T.Helper()
	_, err := repository.Repair(f.T.Context(), bkv.RepairOptions{Admit: true})
	expectError(f.T, "the admission", err, expectedErr)
}

func (f *fixture) configure(name, value string) string {
	f.T.Helper()
	return MustReturn(newOperator(f.Remote).ConfigureRemote(f.T.Context(), bkv.DefaultRemote, name, value))[name]
}

func (f *fixture) restoreBackups(backups ...string) {
	for index, backup := range backups {
		f.restore(index, backup)
	}
}

func TestAdmissionKeepsTheSettingsAndLossesOfBackupsThatAreNewerThanItsClone(t *testing.T) {
	for _, changesURLs := range []bool{false, true} {
		t.Run(map[bool]string{false: "idle clone", true: "new URLs"}[changesURLs], func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				other := f.newDestination(2)
				f.Options.Remote = getJointOptions(f.Remote, other.Remote)
				main := f.newLab("main")
				main.save(1)
				operator, backups := f.OpenClone(true), []string{f.BackUp(0), f.BackUp(1)}
				lost := f.newLab("main").saveHourly(1)
				f.restoreBackups(backups...)
				f.admit(newOperator(f.Remote), nil)
				f.configure("max-push-size", "50G")
				main.save(1)

				f.restoreBackups(f.BackUp(0), f.BackUp(1))
				if changesURLs {
					MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, other.URLs...))
					MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs...))
				}
				f.admit(operator, nil)
				if value := f.configure("max-push-size", ""); value != "50G" {
					t.Errorf("max-push-size is %q, expected 50G", value)
				}
				f.expectDates(lost, true)
				f.expectHealed()
			})
		})
	}
}

func TestAdmissionIgnoresAGenerationThatARestoreHasAbandoned(t *testing.T) {
	for name, loseData := range map[string]func(*fixture){
		"second restore": func(f *fixture) { f.restoreBackups(f.BackUp(0), f.BackUp(1)) },
		"empty disk":     func(f *fixture) { f.ReplaceDisk(1, "") },
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				operator, backups := f.OpenClone(true), []string{f.BackUp(0), f.BackUp(1)}
				for index := range f.Servers {
					f.ReplaceDisk(index, "")
					f.admit(operator, nil)
				}
				lost := f.newLab("main").saveHourly(1)
				f.restoreBackups(backups...)
				f.admit(newOperator(f.Remote), nil)
				f.configure("max-push-size", "50G")
				f.newLab("main").save(1)

				loseData(f)
				f.admit(operator, nil)
				if value := f.configure("max-push-size", ""); value != "50G" {
					t.Errorf("max-push-size is %q, expected 50G", value)
				}
				f.expectDates(lost, true)
				f.expectHealed()
			})
		})
	}
}

func TestAdmissionKeepsTheSettingsOfItsCloneOverBackupsOfAnAbandonedGeneration(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		backups := []string{f.BackUp(0), f.BackUp(1)}
		for index := range f.Servers {
			f.ReplaceDisk(index, "")
			f.admit(newOperator(f.Remote), nil)
		}
		abandoned := []string{f.BackUp(0), f.BackUp(1)}
		time.Sleep(time.Hour)
		f.restoreBackups(backups...)
		f.admit(newOperator(f.Remote), nil)
		f.configure("max-push-size", "50G")
		operator := f.OpenClone(true)

		f.restoreBackups(abandoned...)
		f.admit(operator, nil)
		if value := f.configure("max-push-size", ""); value != "50G" {
			t.Errorf("max-push-size is %q, expected 50G", value)
		}
		f.expectHealed()
	})
}

func TestAdmissionKeepsTheRepositoryOfASuccessorThatItsCloneHasNotUsed(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(map[int]string{1: "from one server", 2: "from a pair"}[serverCount], func(t *testing.T) {
			runOnRemote(t, serverCount, func(t *testing.T, f *fixture) {
				successor := f.newDestination(2)
				f.Options.Remote = getJointOptions(f.Remote, successor.Remote)
				main := f.newLab("main")
				main.save(1)
				operator := f.OpenClone(true)
				f.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
				for _, repository := range []*bkv.Repository{operator, main.Repository} {
					MustSucceed(repository.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
				}
				main.save(1)
				successor.restoreBackups(successor.BackUp(0), successor.BackUp(1))
				f.admit(operator, nil)
				main.save(1)
				successor.expectHealed()
			})
		})
	}
}

func TestRepeatedAdmissionRecordsNoLoss(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		var warnings []string
		main := f.newLab("main")
		heads := main.saveHourly(2)
		f.ReplaceDisk(1, "")
		f.admit(newOperator(f.Remote), nil)
		f.Options.Remote.OnWarning = func(message string) { warnings = append(warnings, message) }
		f.admit(newOperator(f.Remote), nil)
		if len(warnings) != 1 || !strings.Contains(warnings[0], "--rolled-back") {
			t.Errorf("the warnings are %q, expected one that names --rolled-back", warnings)
		}
		time.Sleep(time.Hour)
		main.save(1)
		f.expectDates(heads, false)
	})
}

func TestReplacementOfTheOnlyIntactServerCanBeUndone(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		spare := f.newDestination(1)
		spare.ReplaceDisk(0, "")
		f.Options.Remote = getJointOptions(f.Remote, spare.Remote)
		main := f.newLab("main")
		value := main.getValue(main.save(1))
		operator := f.OpenClone(true)
		path, _ := f.findValue(1, value)
		MustSucceed(os.Remove(path))
		MustReturn(operator.GetRemoteStatus(t.Context(), ""))

		MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, spare.URLs[0], f.URLs[1]))
		f.admit(operator, bkv.ErrCorrupt)
		if f.isInService(0) {
			t.Fatal("the first server has not been retired")
		}
		MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs...))
		f.admit(operator, nil)
		main.save(1)
		f.expectHealed()
	})
}

func TestAdmissionMarksAReplacedServerThatItsRepositoryHasNeverStored(t *testing.T) {
	for _, isRehearsal := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRehearsal=%t", isRehearsal), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				spares := f.newDestination(2)
				f.Options.Remote = getJointOptions(f.Remote, spares.Remote)
				spares.ReplaceDisk(1, "")
				keptURL, expectedErr := f.URLs[0], replica.ErrRetired
				if isRehearsal { // The operator corrects a URL of a real server.
					spares.restore(0, f.BackUp(0))
					keptURL, expectedErr = spares.URLs[0], bkv.ErrPartial
				}
				operator := f.newOperatorAt(keptURL, f.URLs[1])
				MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, keptURL, spares.URLs[1]))
				f.admit(operator, nil)
				_, err := bkv.ListRemote(t.Context(), f.URLs[1:], f.Options.Remote)
				expectError(t, "ListRemote of the earlier URL", err, expectedErr)
			})
		})
	}
}

func TestRepeatedAdmissionMarksTheReplacedServer(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		spares := f.newSuccessor()
		spares.ReplaceDisk(1, "")
		operator := f.newLab("main")
		operator.save(1)
		MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs[0], spares.URLs[1]))
		for _, isDown := range []bool{true, false} {
			f.Servers[1].IsDown.Store(isDown)
			MustReturn(operator.Repair(t.Context(), bkv.RepairOptions{Admit: true, Start: true}))
		}
		_, err := bkv.ListRemote(t.Context(), f.URLs[1:], f.Options.Remote)
		expectError(t, "ListRemote of the earlier URL", err, replica.ErrRetired)
	})
}

func TestRolledBackAloneAdmitsNoEmptyDirectory(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		f.ReplaceDisk(1, "")
		for _, options := range []bkv.RepairOptions{{RolledBack: true}, {SingleServer: true}} {
			_, err := newOperator(f.Remote).Repair(t.Context(), options)
			if expectError(t, "the repair", err, bkv.ErrCorrupt); len(f.GlobFiles(1, "store-*")) > 0 {
				t.Fatalf("the repair with %+v has created a store directory", options)
			}
		}
		f.admit(newOperator(f.Remote), nil)
		f.expectHealed()
	})
}

func TestAdmissionAdvisesNoWipeOfAnUnknownURL(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		earlier := f.newDestination(1)
		f.Options.Remote = getJointOptions(f.Remote, earlier.WithRequestErrors(0, func(transport.Request) error { return transport.ErrNoConnection }))
		f.Options.Remote.OnWarning = func(message string) {
			if strings.Contains(message, "wipe") {
				t.Errorf("the admission has warned: %s", message)
			}
		}
		operator := f.newOperatorAt(earlier.URLs[0], f.URLs[1])
		MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs...))
		f.ReplaceDisk(1, "")
		f.admit(operator, nil)
	})
}
