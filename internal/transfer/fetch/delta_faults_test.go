package fetch_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
)

func TestRepairNamesTheVersionsThatAreLostWithTheirBase(t *testing.T) {
	servers, _ := startWithChain(t, 1)
	servers.FindCopies(0, getRevision(0))[0].EditBytes(flipBit)
	var mutex sync.Mutex
	var warnings string
	servers.Options.Remote.OnWarning = func(message string) {
		mutex.Lock()
		defer mutex.Unlock()
		warnings += message + "\n"
	}
	MustReturn(servers.CloneLazily().Repair(t.Context(), bkv.RepairOptions{AcceptLoss: true}))
	for revision := range 3 {
		if hash := object.ComputeHash(object.KindBlob, []byte(getRevision(revision))); !strings.Contains(warnings, "object "+hash.String()) {
			t.Errorf("the warnings do not name revision %d:\n%s", revision, warnings)
		}
	}
}

// The parts of an interrupted push hold deltas. The next push has their targets, in a commit with or without their bases.
func TestResumedPushUsesADeltaOnlyWithItsBase(t *testing.T) {
	for _, keepsBases := range []bool{true, false} {
		t.Run(fmt.Sprint("keepsBases=", keepsBases), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				link := NewFastLink()
				link.BytesPerSecond = 20_000
				lab := servers.UseSmallPacks().CloneThrough(link)
				start := SaveNewCommit(t, lab, "start")
				commitValues := func(size int) {
					for index := range 200 {
						MustSucceed(lab.PutBytes(t.Context(), GetTestKey("data", index), fmt.Append(nil, index, GetRevision(size, 0))))
					}
					MustReturn(lab.Commit(t.Context(), "Edit"))
				}
				commitValues(2000)
				commitValues(20_000)
				lab = servers.KillAndReopen(lab, link, 3_000_000, func(ctx context.Context) { _, _ = lab.Push(ctx, bkv.PushOptions{}) })
				hash := object.ComputeHash(object.KindBlob, fmt.Append(nil, 0, GetRevision(20_000, 0)))
				if copies := listTableEntries(servers, hash); len(copies) != 1 || copies[0].Base.IsZero() {
					t.Fatalf("the interrupted push has stored the records %v, expected one delta", copies)
				}
				expectedCount := 1
				if !keepsBases {
					expectedCount = 2
					MustSucceed(SwitchTo(t.Context(), lab, "squashed", start.String()))
					MustReturn(lab.DeleteBranch(t.Context(), "main", true))
					MustReturn(lab.SwitchToNewBranch(t.Context(), "main", "HEAD")) // a push resumes only the parts of its own branch
					commitValues(20_000)
				}
				ExpectPush(t, lab, bkv.PushSaved, nil)
				expectVerifyError(t, lab, nil)
				if count := len(listTableEntries(servers, hash)); count != expectedCount {
					t.Errorf("the server has %d records of a value, expected %d", count, expectedCount)
				}
			})
		})
	}
}

// listTableEntries returns the entries of hash in the whole slices of the first server. A slow link can leave a slice in fragments.
func listTableEntries(servers *Remote, hash object.Hash) (found []pack.Entry) {
	contents := map[string][]byte{}
	for _, path := range servers.GlobFiles(0, "packs/*") {
		data := MustReturn(os.ReadFile(path))
		if file, isRange := packstore.ParseRangeFile(filepath.Base(path)); isRange {
			key := file.Digest.String()
			contents[key] = append(contents[key], make([]byte, max(0, int(file.To)-len(contents[key])))...)
			copy(contents[key][file.From:], data)
		} else {
			contents[path] = data
		}
	}
	isListed := map[slice.Address]bool{}
	for _, data := range contents {
		for address, isValid := slice.DecodeMarker(data); isValid && address.Length <= int64(len(data)); address, isValid = slice.DecodeMarker(data) {
			if _, entries, _, err := slice.Decode(address, data[:address.Length]); err == nil && !isListed[address] {
				isListed[address], found = true, append(found, slices.DeleteFunc(entries, func(entry pack.Entry) bool { return entry.Hash != hash })...)
			}
			data = data[address.Length:]
		}
	}
	return found
}
