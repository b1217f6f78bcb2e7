package losstest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// startWithHiddenEntry returns a pair whose first server alone has the last commit of main, and a clone that lacks it. While
// hideEntry is set, that server cannot read the sectors of that entry.
func startWithHiddenEntry(t *testing.T) (servers *Remote, hidden bkv.Hash, other *bkv.Repository, hideEntry func(bool)) {
	const sectorSize = 512
	var start, end atomic.Int64
	servers = StartLocal(t, 2).WithTransport(0, func(server transport.Transport) transport.Transport { return badRangeTransport{server, &start, &end} })
	SaveNewCommit(t, servers.CloneFrom(), "first")
	other = servers.CloneFrom()
	EditFile(servers.GetRecordPath(0, "heads/main"), func(record []byte) []byte {
		return append(record, bytes.Repeat([]byte{' '}, 2*sectorSize-len(record))...)
	})
	author := servers.WithAppendHook(1, func(string, []byte) error { return transport.ErrRejected }).CloneFrom()
	hidden = CommitRandomValues(t, author, "partial", 1, 2000)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	size := getRecordSize(servers, 0, "heads/main")
	return servers, hidden, other, func(isHidden bool) {
		if start.Store(0); isHidden {
			start.Store(2 * sectorSize)
			end.Store((size/sectorSize + 1) * sectorSize)
		} else {
			end.Store(0)
		}
	}
}

func TestNoCommandDecidesOnARecordWhoseLastEntryIsUnreadable(t *testing.T) {
	commands := map[string]func(*testing.T, *bkv.Repository) error{
		"push": func(t *testing.T, other *bkv.Repository) error {
			CommitKey(t, other, "diverged", "1")
			_, err := other.Push(t.Context(), bkv.PushOptions{})
			return err
		},
		"fetch": func(t *testing.T, other *bkv.Repository) error {
			_, _ = other.Fetch(t.Context(), bkv.FetchOptions{}) // it may use the second server alone
			return bkv.ErrPartial
		},
		"remote gc": func(t *testing.T, other *bkv.Repository) error {
			_, err := other.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{IncludeRetained: true})
			return err
		},
	}
	for name, run := range commands {
		t.Run(name, func(t *testing.T) {
			servers, hidden, other, hideEntry := startWithHiddenEntry(t)
			hideEntry(true)
			if err := run(t, other); !errors.Is(err, bkv.ErrPartial) && !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("the command has returned %v, expected it to do without the first server", err)
			}
			hideEntry(false)
			if head := servers.ReadHeads(0)["heads/main"]; head != hidden {
				t.Errorf("the head of the first server is %s, expected %s", head, hidden)
			}
			ExpectRepair(t, servers.CloneFrom(), bkv.RepairOptions{}, nil)
			MustReturn(other.Fetch(t.Context(), bkv.FetchOptions{}))
			if values := ReadAllValues(t, other, "origin/main"); len(values["partial/0"]) != 2000 {
				t.Errorf("origin/main has the keys %q, expected that of the hidden commit", slices.Collect(maps.Keys(values)))
			}
		})
	}
}

// The second server is an admitted empty disk, or refuses the client, so no readable record has the last entry of a saved ref.
func TestUnreadableRecordWithoutAUsablePeerLosesNoSavedRef(t *testing.T) {
	for _, isPeerEmpty := range []bool{true, false} {
		for _, command := range []string{"push", "fetch", "push of a tag"} {
			t.Run(fmt.Sprint(command, " isPeerEmpty=", isPeerEmpty), func(t *testing.T) { runBesideUnreadableRecord(t, command, isPeerEmpty) })
		}
	}
}

func runBesideUnreadableRecord(t *testing.T, command string, isPeerEmpty bool) {
	const sectorSize = 512
	var start, end atomic.Int64
	var hasFault atomic.Bool
	ctx, servers := t.Context(), StartLocal(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	operator := servers.CloneFrom() // It knows no later head, so its repair cannot restore one.
	other := servers.WithTransport(0, func(server transport.Transport) transport.Transport {
		return badRangeTransport{server, &start, &end}
	}).WithRequestErrors(0, func(request transport.Request) error {
		isFirstSector := request.Operation == transport.OperationRead && request.Offset < sectorSize
		if hasFault.Load() && command == "push of a tag" && isFirstSector && strings.Contains(request.Path, "/tags/") {
			return transport.ErrUnreadable
		}
		return nil
	}).WithRequestErrors(1, func(transport.Request) error {
		if hasFault.Load() && !isPeerEmpty {
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom()
	EditFile(servers.GetRecordPath(0, "heads/main"), func(record []byte) []byte {
		return append(record, bytes.Repeat([]byte{' '}, 2*sectorSize-len(record))...)
	})
	saved := SaveNewCommit(t, author, "saved")
	tagged := PushTag(t, author, "tagged", nil)
	if isPeerEmpty {
		servers.ReplaceDisk(1, "")
		ExpectRepair(t, author, bkv.RepairOptions{Admit: true, Start: true}, nil)
	}

	CommitKey(t, other, "diverged", "1")
	if hasFault.Store(true); command != "push of a tag" {
		start.Store(2 * sectorSize)
		end.Store((getRecordSize(servers, 0, "heads/main")/sectorSize + 1) * sectorSize)
	}
	var err error
	switch command {
	case "push":
		_, err = other.Push(ctx, bkv.PushOptions{})
	case "fetch":
		_, err = other.Fetch(ctx, bkv.FetchOptions{})
	default:
		MustReturn(other.CreateTag(ctx, "v1", "HEAD"))
		_, err = other.Push(ctx, bkv.PushOptions{Branches: []string{"v1"}})
	}
	if !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("the command has returned %v, expected ErrCorrupt", err)
	}
	hasFault.Store(false)
	end.Store(0)

	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	for index := range servers.URLs {
		if heads := servers.ReadHeads(index); heads["heads/main"] != saved || heads["tags/v1"] != tagged {
			t.Errorf("server %d has the heads %v, expected main at %s and v1 at %s", index, heads, saved, tagged)
		}
	}
	if command == "fetch" {
		MustReturn(other.Fetch(ctx, bkv.FetchOptions{}))
		ExpectRevision(t, other, "origin/main", saved)
	}
}

// The other server has no later move that would follow the bad sector.
func TestServerWithALastingBadSectorAfterItsLastEntryReturnsToService(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			var start, end atomic.Int64
			servers := StartLocal(t, serverCount).WithTransport(0, func(server transport.Transport) transport.Transport { return badRangeTransport{server, &start, &end} })
			head := SaveNewCommit(t, servers.CloneFrom(), "first")
			operator := servers.CloneFrom()
			EditFile(servers.GetRecordPath(0, "heads/main"), func(record []byte) []byte { return append(record, bytes.Repeat([]byte{' '}, 1100-len(record))...) })
			start.Store(1024)
			end.Store(4096)
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			servers.Options.Remote.AllowPartial = false
			lab := servers.CloneFrom()
			ExpectRevision(t, lab, "origin/main", head)
			for _, status := range MustReturn(lab.GetRemoteStatus(t.Context(), "")) {
				if status.Health != bkv.ServerHealthy {
					t.Errorf("%s is %s: %s", status.URL, status.Health, status.Reason)
				}
			}
			SaveNewCommit(t, lab, "second")
		})
	}
}
