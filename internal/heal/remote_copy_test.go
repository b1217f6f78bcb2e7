package heal_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// newDestination returns an empty remote that is expected to get the values of f.
func (f *fixture) newDestination(serverCount int) *fixture {
	destination := &fixture{Remote: NewLocal(f.T, serverCount), expected: f.expected, commitCount: 1000}
	destination.Options.Remote.AllowPartial, destination.Options.Remote.StartUpkeep = false, f.Options.Remote.StartUpkeep
	return destination
}

// getJointOptions returns options that reach the servers of each of remotes.
func getJointOptions(remotes ...*Remote) bkv.RemoteOptions {
	dials := map[string]func(string, func(int)) (transport.Transport, error){}
	for _, r := range remotes {
		options := r.Options.Remote
		AdjustEnvironment(&options, func(environment *backend.Environment) {
			for _, url := range r.URLs {
				dials[url] = environment.Dial
			}
		})
		_, _ = bkv.ListRemote(r.T.Context(), nil, options) // It builds the environment, and then rejects the empty list of URLs.
	}
	options := remotes[0].Options.Remote
	AdjustEnvironment(&options, func(environment *backend.Environment) {
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) { return dials[url](url, onReceive) }
	})
	return options
}

func (f *fixture) copyTo(destination *fixture, options bkv.CopyOptions, expectedStatus bkv.PushStatus, expectedErr error) bkv.PushResult {
	f.T.Helper()
	result, err := bkv.CopyRemote(f.T.Context(), f.URLs, destination.URLs, options, getJointOptions(f.Remote, destination.Remote))
	if expectError(f.T, "CopyRemote", err, expectedErr); result.Status != expectedStatus {
		f.T.Fatalf("CopyRemote has the status %q, expected %q", result.Status, expectedStatus)
	}
	return result
}

// readReflog returns the moves of all refs, without the URLs of their servers.
func (f *fixture) readReflog() (lines []string) {
	for _, entry := range MustReturn(newOperator(f.Remote).ReadReflog(f.T.Context(), bkv.DefaultRemote)) {
		entry.URLs = nil
		lines = append(lines, fmt.Sprint(entry))
	}
	return lines
}

// expectCopy checks that each server of destination has the heads and values of f, and that both have one reflog.
func (f *fixture) expectCopy(destination *fixture) {
	f.T.Helper()
	destination.expectHealed()
	for index := range destination.Servers {
		if actual, expected := destination.ReadHeads(index), f.ReadHeads(0); !maps.Equal(actual, expected) {
			f.T.Errorf("server %d of the copy has the heads %v, expected %v", index, actual, expected)
		}
	}
	if actual, expected := destination.readReflog(), f.readReflog(); !slices.Equal(actual, expected) {
		f.T.Errorf("the copy has the reflog\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func (f *fixture) resolveDate(branch string, date time.Time) (bkv.Hash, error) {
	return f.OpenClone(true).Resolve(f.T.Context(), "origin/"+branch+"@{"+date.Format(time.RFC3339)+"}")
}

func TestCopySavesEveryRefWithoutAWriteToTheSource(t *testing.T) {
	for _, counts := range [][2]int{{1, 1}, {1, 2}, {2, 1}, {2, 2}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			runOnRemote(t, counts[0], func(t *testing.T, f *fixture) {
				_, first, _ := f.pushFleet()
				destination, rejection := f.newDestination(counts[1]), transport.ErrRejected
				for _, status := range []bkv.PushStatus{bkv.PushSaved, bkv.PushUpToDate, bkv.PushSaved} {
					f.SetWriteError(&rejection)
					f.copyTo(destination, bkv.CopyOptions{}, status, nil)
					f.SetWriteError(nil)
					if f.expectCopy(destination); status == bkv.PushUpToDate {
						first.save(2)
					}
				}
				ExpectValue(t, destination.OpenClone(true), "origin/lab1", "c2/0", string(first.getValue("c2/0")))
			})
		})
	}
}

func TestRepeatedCopyCostsOnlyWhatIsNew(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		l, destination := f.newLab("main"), f.newDestination(1)
		var results []bkv.PushResult
		for _, count := range []int{3, 100} {
			for index := range count {
				l.save(1)
				MustReturn(l.CreateTag(t.Context(), fmt.Sprint("v", count, "-", index), "HEAD"))
			}
			MustReturn(l.Push(t.Context(), bkv.PushOptions{Tags: true}))
			f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
			f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUpToDate, nil) // The second run scrubs.
			l.save(1)
			results = append(results, f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil))
		}
		expectAtMost(t, "the data bytes of one push", results[1].DataBytes, 4*valueSize)
		expectAtMost(t, "the requests beside 100 more tags and pushes", results[1].RequestCount, results[0].RequestCount+20)
		f.expectCopy(destination)
	})
}

func TestCopyRefusesADivergedRefAndSavesTheOthers(t *testing.T) {
	forEachDestination(t, func(t *testing.T, f, destination *fixture) {
		main, first, second := f.pushFleet()
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		destination.expected = map[string]map[string]string{}
		own := &lab{destination.OpenClone(false), destination, "main"}
		own.save(1)
		MustReturn(own.CreateTag(t.Context(), "v2", "HEAD"))
		MustReturn(own.Push(t.Context(), bkv.PushOptions{Tags: true, Branches: []string{"main:lab2"}}))
		main.save(1)
		first.save(1)
		MustReturn(second.CreateTag(t.Context(), "v2", "HEAD"))
		MustReturn(second.Push(t.Context(), bkv.PushOptions{Tags: true}))

		expected := destination.ReadHeads(0)
		expected["heads/lab1"], destination.expected["lab1"] = f.ReadHeads(0)["heads/lab1"], f.expected["lab1"]
		for range 2 {
			result := f.copyTo(destination, bkv.CopyOptions{Replace: true}, bkv.PushRefused, bkv.ErrRefused)
			if refs := fmt.Sprint(result.Refs); refs != "[{heads/main refused} {tags/v2 refused}]" {
				t.Errorf("the unsaved refs are %s, expected main and v2", refs)
			}
			f.copyTo(destination, bkv.CopyOptions{}, bkv.PushRefused, bkv.ErrRefused)
		}
		if actual := destination.ReadHeads(len(destination.Servers) - 1); !maps.Equal(actual, expected) {
			t.Errorf("the copy has the heads %v, expected %v", actual, expected)
		}
		destination.expectHealed()
	})
}

func forEachDestination(t *testing.T, test func(t *testing.T, source, destination *fixture)) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) { test(t, f, f.newDestination(serverCount)) })
		})
	}
}

func TestCopyTakesPartialPushesAndIntactBytesFromEitherServer(t *testing.T) {
	forEachDestination(t, func(t *testing.T, f, destination *fixture) {
		_, first, second := f.pushFleet()
		f.corruptValue(0, first.getValue(first.save(1)))
		f.corruptValue(1, second.getValue(second.save(1)))
		first.pushWithout(0)
		second.pushWithout(1)
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		destination.expectHealed()
	})
}

func TestCopySavesNoCorruptByte(t *testing.T) {
	forEachDestination(t, func(t *testing.T, f, destination *fixture) {
		_, first, second := f.pushFleet()
		intact := maps.Clone(f.expected)
		value := first.getValue(first.save(1))
		f.corruptValue(0, value)
		f.corruptValue(1, value)
		second.save(1)
		result := f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrCorrupt)
		if refs := fmt.Sprint(result.Refs); refs != "[{heads/lab1 unknown}]" {
			t.Errorf("the unsaved refs are %s, expected lab1", refs)
		}
		destination.expected, intact["lab2"] = intact, f.expected["lab2"]
		destination.expectHealed()

		expectRepair(t, first.Repository, bkv.RepairOptions{}, nil)
		destination.expected = f.expected
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		destination.expectHealed()
	})
}

func TestCopyKeepsWhatTheSourceHasLost(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		l, earlier, later := f.newLab("main"), f.newDestination(1), f.newDestination(1)
		key := l.save(2)
		value := l.getValue(key)
		MustSucceed(l.Update(t.Context(), func(batch *bkv.Batch) error { return batch.Delete(key) }))
		MustReturn(l.Commit(t.Context(), "delete"))
		l.save(1)
		f.copyTo(earlier, bkv.CopyOptions{}, bkv.PushSaved, nil)
		f.corruptValue(0, value)
		f.corruptValue(1, value)
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		(&lab{f.OpenClone(true), f, "main"}).save(1)
		f.copyTo(later, bkv.CopyOptions{}, bkv.PushSaved, nil)
		later.expectAlone(0)
		if problems := later.verify(false, bkv.ErrCorrupt).Problems; len(problems) != 1 || !strings.Contains(problems[0].Message, "accepted loss") {
			t.Errorf("the later copy has the problems %v, expected only the accepted loss", problems)
		}
		f.copyTo(earlier, bkv.CopyOptions{}, bkv.PushSaved, nil)
		earlier.expectHealed()
		ExpectValue(t, earlier.OpenClone(false), "origin/main~3", key, string(value))
	})
}

func TestCopyRejectsItsOwnSourceAndGarbageCollection(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		f.copyTo(f, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrInvalid)
		destination := f.newDestination(1)
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		_, err := destination.collectGarbage(destination.Remote, backend.CollectRequest{})
		expectError(t, "CollectRemoteGarbage of a copy", err, bkv.ErrInvalid)
		f.copyTo(destination, bkv.CopyOptions{Replace: true}, bkv.PushUpToDate, nil)
		MustReturn(destination.collectGarbage(destination.Remote, backend.CollectRequest{}))
		f.expectCopy(destination)
	})
}

// datedHead is the head of main at a date.
type datedHead struct {
	date time.Time
	head bkv.Hash
}

// saveHourly pushes count commits, and returns a date after each.
func (l *lab) saveHourly(count int) (heads []datedHead) {
	for range count {
		l.save(1)
		time.Sleep(time.Hour / 2)
		heads = append(heads, datedHead{time.Now(), MustReturn(l.Resolve(l.f.T.Context(), "HEAD"))})
		time.Sleep(time.Hour / 2)
	}
	return heads
}

// expectDates checks that each of heads is found, or refused if mayRefuse is set.
func (f *fixture) expectDates(heads []datedHead, mayRefuse bool) {
	f.T.Helper()
	for index, expected := range heads {
		if actual, err := f.resolveDate("main", expected.date); (err == nil && actual != expected.head) || (err != nil && (!mayRefuse || !errors.Is(err, bkv.ErrInvalid))) {
			f.T.Errorf("the head at date %d is %.12s with the error %v, expected %.12s", index, actual, err, expected.head)
		}
	}
}

func TestLabsContinueOnAPairThatIsRebuiltFromACopy(t *testing.T) {
	for _, downIndex := range []int{-1, 0, 1} {
		t.Run(fmt.Sprint("server down at first contact: ", downIndex), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, first, second := f.pushFleet()
				f.ReplaceDisk(1, "") // The pair then has a later generation than the rebuilt one.
				f.repair(bkv.RepairOptions{Admit: true}, nil)
				copied, offsite := main.saveHourly(2), f.newDestination(1)
				f.sendHeartbeat()
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				time.Sleep(time.Hour)
				lost := main.saveHourly(2)
				first.save(1)
				second.save(1)
				offsite.expectDates(copied, false)
				offsite.expectDates(lost, true)

				f.ReplaceDisk(0, "")
				f.ReplaceDisk(1, "")
				MustSucceed(bkv.InitRemote(t.Context(), f.URLs, f.Options.Remote))
				offsite.copyTo(f, bkv.CopyOptions{}, bkv.PushSaved, nil)
				_, err := first.Push(t.Context(), bkv.PushOptions{})
				expectError(t, "a push before the replacement", err, bkv.ErrCorrupt)
				offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushUpToDate, nil)
				f.expectDates(copied, false)
				f.expectDates(lost, true)

				if downIndex >= 0 {
					second.pushWithout(downIndex)
				}
				second.save(1)
				MustReturn(main.Fetch(t.Context(), bkv.FetchOptions{}))
				MustReturn(first.Sync(t.Context(), bkv.SyncOptions{}))
				f.expectHealed()
				time.Sleep(time.Hour)
				later := main.saveHourly(2)
				f.sendHeartbeat()

				// The offsite copy continues, and a new one has the moves from before the push back too.
				for _, remote := range []*fixture{f, offsite, f.newDestination(1)} {
					if remote != f {
						f.copyTo(remote, bkv.CopyOptions{}, bkv.PushSaved, nil)
						remote.expectHealed()
					}
					remote.expectDates(slices.Concat(copied[:1], later), false)
					remote.expectDates(slices.Concat(copied, lost), true)
				}
			})
		})
	}
}

// copyFault is what happens at one request of a copy. failServer makes that server unreachable until the copy has ended.
type copyFault func(send func() error, kill, failServer func()) error

var copyFaultStride = flag.Int("copy-fault-stride", 29, "distance of the requests of a copy that get a fault; 1 selects every request")

func TestCopySurvivesAFaultAtAnyRequest(t *testing.T) {
	errReset := errors.New("connection reset")
	for name, fault := range map[string]copyFault{
		"kill":         func(send func() error, kill, _ func()) error { _ = send(); kill(); return errReset },
		"lost request": func(func() error, func(), func()) error { return errReset },
		"lost reply":   func(send func() error, _, _ func()) error { _ = send(); return errReset },
		"server dies":  func(_ func() error, _, failServer func()) error { failServer(); return transport.ErrNoConnection },
	} {
		t.Run(name, func(t *testing.T) {
			forEachDestination(t, func(t *testing.T, f, destination *fixture) {
				main, other := f.newLab("main"), f.newLab("lab")
				heads := main.saveHourly(1)
				f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
				heads = append(heads, main.saveHourly(2)...)
				other.save(1)
				MustReturn(other.CreateTag(t.Context(), "v1", "HEAD"))
				MustReturn(other.Push(t.Context(), bkv.PushOptions{Tags: true}))
				restore, requestIndex := destination.TakeBackups(), len(name)%*copyFaultStride
				for ; f.copyWithFault(destination, requestIndex, fault, strings.HasPrefix(name, "lost")) && !t.Failed(); requestIndex += *copyFaultStride {
					destination.verify(false, nil)
					destination.expectDates(heads[2:], true)
					MustReturn(bkv.CopyRemote(t.Context(), f.URLs, destination.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, destination.Remote)))
					f.expectCopy(destination)
					restore()
				}
				if t.Logf("the last fault was at request %d", requestIndex); requestIndex < 50 {
					t.Errorf("the copy has made %d requests, expected at least 50", requestIndex)
				}
			})
		})
	}
}

// copyWithFault applies fault to the request at requestIndex, and reports whether the copy has made that many. A copy that
// succeeds must be complete.
func (f *fixture) copyWithFault(destination *fixture, requestIndex int, fault copyFault, mustSucceed bool) bool {
	ctx, kill := context.WithCancel(f.T.Context())
	defer kill()
	var requestCount atomic.Int64
	remotes := []*Remote{f.Remote, destination.Remote}
	for position, r := range remotes {
		for index := range r.Servers {
			var isDown atomic.Bool
			remotes[position] = remotes[position].WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
				if isDown.Load() || ctx.Err() != nil {
					return transport.ErrNoConnection
				} else if requestCount.Add(1) != int64(requestIndex)+1 {
					return send(request)
				}
				return fault(func() error { return send(request) }, kill, func() { isDown.Store(true) })
			})
		}
	}
	if _, err := bkv.CopyRemote(ctx, f.URLs, destination.URLs, bkv.CopyOptions{}, getJointOptions(remotes...)); err == nil {
		f.expectCopy(destination)
	} else if mustSucceed || (!errors.Is(err, context.Canceled) && !errors.Is(err, bkv.ErrPartial) && !errors.Is(err, bkv.ErrUnreachable)) {
		f.T.Errorf("after a fault at request %d, CopyRemote returned %v", requestIndex, err)
	}
	return requestCount.Load() > int64(requestIndex)
}
