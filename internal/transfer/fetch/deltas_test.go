package fetch_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
)

const revisionSize = 20_000

func getRevision(revision int) string { return GetRevision(revisionSize, revision) }

// pushRevisions makes one push for each of revisions.
func pushRevisions(t *testing.T, author *bkv.Repository, revisions ...int) {
	t.Helper()
	for _, revision := range revisions {
		CommitKey(t, author, "table", getRevision(revision))
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
}

// startWithChain returns a remote on which revision 0 is a standalone record, and revisions 1 and 2 are deltas.
func startWithChain(t *testing.T, serverCount int) (servers *Remote, author *bkv.Repository) {
	t.Parallel()
	servers = StartOnHTTP(t, serverCount)
	author = servers.CloneFrom()
	pushRevisions(t, author, 0, 1, 2)
	SaveNewCommit(t, author, "later") // A lazy clone downloads the slice of the last push.
	servers.ExpectDeltaCount(2)
	return servers, author
}

func listLocalPacks(clone *bkv.Repository) []string {
	return MustReturn(filepath.Glob(filepath.Join(GetStoreDirectory(clone), "packs", "*")))
}

func flipBit(record []byte) { record[len(record)/2] ^= 1 }

// forgeDelta changes the frame of a delta record, and corrects its checksum.
func forgeDelta(record []byte) {
	_, lengthSize := binary.Uvarint(record[1:])
	payload := record[1+lengthSize : len(record)-crc32.Size]
	payload[len(payload)-9] ^= 1
	binary.BigEndian.PutUint32(record[len(record)-crc32.Size:], crc32.ChecksumIEEE(payload))
	MustReturn(pack.DecodeDelta(record))
}

func expectReadable(t *testing.T, servers *Remote, revision int) {
	t.Helper()
	for _, isLazy := range []bool{false, true} {
		ExpectValue(t, servers.OpenClone(isLazy), "main", "table", getRevision(revision))
	}
}

func expectVerifyError(t *testing.T, clone *bkv.Repository, expected error) {
	t.Helper()
	if _, err := clone.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, expected) {
		t.Fatalf("VerifyRemote returned %v, expected %v", err, expected)
	}
}

func TestGrowingLogSendsOnlyItsNewBytes(t *testing.T) {
	t.Parallel()
	const step, finalSize = 30_000, 720_000
	servers := StartOnHTTP(t, 1)
	author, follower, content := servers.CloneFrom(), servers.CloneFrom(), GetRevision(finalSize, 0)
	for size := step; size <= finalSize; size += step {
		CommitKey(t, author, "log", content[:size])
		if sent := ExpectPush(t, author, bkv.PushSaved, nil).DataBytes; sent > step*5/4 {
			t.Errorf("an append of %d bytes that ends at %d sent %d bytes", step, size, sent)
		}
		MustReturn(follower.Fetch(t.Context(), bkv.FetchOptions{}))
		ExpectValue(t, follower, "origin/main", "log", content[:size])
	}
	ExpectValue(t, servers.CloneLazily(), "main", "log", content[:finalSize])
	servers.ExpectIntact(author)
}

func TestLazyGetOfAChainTakesThreeMoreRoundTrips(t *testing.T) {
	servers := StartMetered(t)
	authors := []*bkv.Repository{servers.OpenClone(false)}
	CommitKeys(t, authors[0], "other", 0, 20_000)
	countRoundTrips := func(author *bkv.Repository, revision int) int {
		SaveNewCommit(t, author, fmt.Sprint("later", revision))
		MustReturn(author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		count, byteCount := servers.MeasureOnSlowLink(t, servers.OpenClone(true), func(t *testing.T, reader *bkv.Repository) {
			ExpectValue(t, reader, "main", "table", getRevision(revision))
		})
		t.Logf("depth %d: %d round trips, %d bytes", revision, count, byteCount)
		return count
	}
	pushRevisions(t, authors[0], 0)
	standaloneCount := countRoundTrips(authors[0], 0)
	authors = append(authors, servers.OpenClone(true))
	for depth := 1; depth <= pack.MaxDeltaDepth+1; depth++ {
		author := authors[depth%2]
		MustReturn(author.Pull(t.Context(), bkv.PullOptions{}))
		ExpectValue(t, author, "main", "table", getRevision(depth-1))
		pushRevisions(t, author, depth)
		if depth > 2 && depth != pack.MaxDeltaDepth {
			continue
		}
		if count := countRoundTrips(author, depth); count > standaloneCount+3 {
			t.Errorf("a get at depth %d takes %d round trips, and one of a standalone record %d", depth, count, standaloneCount)
		}
	}
	servers.ExpectDeltaCount(pack.MaxDeltaDepth)
}

func TestBaseOnAnUnpushedBranchIsNotUsed(t *testing.T) {
	servers, author := startWithChain(t, 2)
	ctx := t.Context()
	CommitKey(t, author, "table", getRevision(4))
	MustSucceed(SwitchTo(ctx, author, "unpushed", "main~1"))
	CommitKey(t, author, "table", getRevision(3))
	CommitKey(t, author, "table", getRevision(4))
	MustSucceed(SwitchTo(ctx, author, "main"))
	ExpectPush(t, author, bkv.PushSaved, nil)
	expectReadable(t, servers, 4)
	servers.ExpectDeltaCount(2)
}

func TestStagedVersionIsNoBase(t *testing.T) {
	servers, author := startWithChain(t, 2)
	MustSucceed(author.PutBytes(t.Context(), "table", []byte(getRevision(3))))
	pushRevisions(t, author, 4)
	servers.ExpectDeltaCount(3)
	expectReadable(t, servers, 4)
}

// Each commit of an upload must be complete by itself, since a repair may copy only some of them.
func TestUploadIsCompleteIfTwoCommitsAddOneBlobOverDifferentBases(t *testing.T) {
	servers, author := startWithChain(t, 2)
	CommitKey(t, author, "table", getRevision(3))
	MustSucceed(SwitchTo(t.Context(), author, "sibling", "main~1"))
	CommitKey(t, author, "copy", getRevision(3))
	MustSucceed(SwitchTo(t.Context(), author, "main"))
	MustReturn(author.Merge(t.Context(), []string{"sibling"}, bkv.MergeOptions{}))
	CommitKey(t, author, "later copy", getRevision(3))
	ExpectPush(t, author, bkv.PushSaved, nil)
	expectVerifyError(t, author, nil)
	expectReadable(t, servers, 3)
}

func TestValueMergedByARuleIsSentAsADelta(t *testing.T) {
	t.Parallel()
	servers := StartOnHTTP(t, 1)
	author, lines := servers.CloneFrom(), fmt.Sprintf("%x\n", getRevision(0))
	CommitKey(t, author, bkv.RulesKey, `rule = [{pattern = "log", merge = "log"}]`)
	CommitKey(t, author, "log", lines)
	CommitKey(t, author, "log", lines+"a\n")
	MustSucceed(SwitchTo(t.Context(), author, "sibling", "main~1"))
	CommitKey(t, author, "log", lines+"b\n")
	MustSucceed(SwitchTo(t.Context(), author, "main"))
	MustReturn(author.Merge(t.Context(), []string{"sibling"}, bkv.MergeOptions{}))
	ExpectPush(t, author, bkv.PushSaved, nil)
	servers.ExpectDeltaCount(3)
	expectVerifyError(t, author, nil)
	servers.ExpectOnEachServer(author, "main")
}

func TestAbsentBaseIsNotDownloadedByACommit(t *testing.T) {
	servers, _ := startWithChain(t, 2)
	pushRevisions(t, servers.CloneLazily(), 3)
	servers.ExpectDeltaCount(2)
	expectReadable(t, servers, 3)
}

func TestCorruptLocalBaseIsNeverUsed(t *testing.T) {
	for _, isCorruptBeforeCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("before commit=", isCorruptBeforeCommit), func(t *testing.T) {
			servers, author := startWithChain(t, 2)
			packs := listLocalPacks(author)
			if isCorruptBeforeCommit {
				CorruptValue(t, packs, getRevision(2))
			}
			CommitKey(t, author, "table", getRevision(3))
			if !isCorruptBeforeCommit {
				CorruptValue(t, packs, getRevision(2))
			}
			ExpectValue(t, author, "main", "table", getRevision(3))
			ExpectPush(t, author, bkv.PushSaved, nil)
			servers.ExpectDeltaCount(2)
			if count := ExpectRepair(t, author, bkv.RepairOptions{}, nil).LocalObjectCount; count != 1 {
				t.Errorf("the repair replaced %d local objects, expected 1", count)
			}
			ExpectValue(t, author, "main~1", "table", getRevision(2))
		})
	}
}

func TestWrongCachedDeltaIsNotSent(t *testing.T) {
	servers, author := startWithChain(t, 2)
	CommitKey(t, author, "table", getRevision(3))
	hash := object.ComputeHash(object.KindBlob, []byte(getRevision(3)))
	record := GetStore(author).ReadDelta(hash)
	forgeDelta(record)
	MustSucceed(GetStore(author).WriteRecord(hash, record))
	ExpectPush(t, author, bkv.PushSaved, nil)
	expectReadable(t, servers, 3)
}

func TestChainIsReadAndHealedFromBothServers(t *testing.T) {
	for name, corruptDelta := range map[string]func([]byte){"bit flip": flipBit, "forgery": forgeDelta} {
		t.Run(name, func(t *testing.T) {
			servers, author := startWithChain(t, 2)
			servers.FindCopies(0, getRevision(0))[0].EditBytes(flipBit)
			servers.FindCopies(1, getRevision(1))[0].EditBytes(corruptDelta)
			servers.FindCopies(0, getRevision(2))[0].EditBytes(corruptDelta)
			expectReadable(t, servers, 2)
			healer := servers.CloneLazily()
			expectVerifyError(t, healer, bkv.ErrCorrupt)
			ExpectRepair(t, healer, bkv.RepairOptions{}, nil)
			expectVerifyError(t, healer, nil)
			servers.ExpectOnEachServer(author, "main")
		})
	}
}

func TestOnlyCopyInAChainIsHealedFromAClone(t *testing.T) {
	for revision, corrupt := range []func([]byte){flipBit, forgeDelta} {
		t.Run(fmt.Sprint("revision=", revision), func(t *testing.T) {
			servers, author := startWithChain(t, 1)
			servers.FindCopies(0, getRevision(revision))[0].EditBytes(corrupt)
			reader := servers.CloneLazily()
			if _, err := reader.Get(t.Context(), "main", "table"); !errors.Is(err, bkv.ErrCorrupt) {
				t.Fatalf("Get returned %v, expected ErrCorrupt", err)
			}
			expectVerifyError(t, reader, bkv.ErrCorrupt)
			ExpectRepair(t, reader, bkv.RepairOptions{}, bkv.ErrCorrupt)
			ExpectRepair(t, author, bkv.RepairOptions{}, nil)
			expectVerifyError(t, reader, nil)
			ExpectValue(t, reader, "main", "table", getRevision(2))
			expectReadable(t, servers, 2)
		})
	}
}

func TestLazyCloneRestoresAValueWhoseBaseIsLost(t *testing.T) {
	servers, _ := startWithChain(t, 1)
	holder := servers.CloneLazily()
	ExpectValue(t, holder, "main", "table", getRevision(2))
	servers.FindCopies(0, getRevision(1))[0].EditBytes(flipBit)
	hash := object.ComputeHash(object.KindBlob, []byte(getRevision(1)))
	MustSucceed(GetStore(holder).Flush())
	CorruptValue(t, listLocalPacks(holder), string(GetStore(holder).ReadDelta(hash)))
	ExpectRepair(t, holder, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectValue(t, servers.CloneLazily(), "main", "table", getRevision(2))
}

// Two unrelated histories make each of two blobs a delta against the other.
func TestCyclicDeltasAreResolvedThroughAStandaloneCopy(t *testing.T) {
	t.Parallel()
	servers := StartOnHTTP(t, 1)
	first, second := servers.CloneFrom(), servers.CloneFrom()
	pushRevisions(t, first, 0, 1)
	CommitKey(t, second, "table", getRevision(1))
	MustSucceed(SwitchTo(t.Context(), second, "reverse"))
	pushRevisions(t, second, 0)
	servers.ExpectDeltaCount(2)
	cloneWithCycle := func() *bkv.Repository {
		reader := servers.CloneLazily()
		for revision, author := range []*bkv.Repository{second, first} {
			hash := object.ComputeHash(object.KindBlob, []byte(getRevision(revision)))
			MustSucceed(GetStore(reader).WriteRecord(hash, GetStore(author).ReadDelta(hash)))
		}
		return reader
	}
	SaveNewCommit(t, first, "later") // A lazy clone downloads the slice of the last push.
	ExpectValue(t, cloneWithCycle(), "main", "table", getRevision(1))
	expectReadable(t, servers, 1)
	expectVerifyError(t, first, nil)

	for _, record := range append(servers.FindCopies(0, getRevision(0)), servers.FindCopies(0, getRevision(1))...) {
		if record.Base.IsZero() {
			record.EditBytes(flipBit)
		}
	}
	if _, err := cloneWithCycle().Get(t.Context(), "main", "table"); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("Get of a cycle without a standalone copy returned %v, expected ErrCorrupt", err)
	}
}

func TestEmptyServerIsFilledWithDeltas(t *testing.T) {
	servers, author := startWithChain(t, 2)
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	servers.ExpectDeltaCount(2)
	servers.ExpectIntact(author)
}

// Each copy replaces an older revision, so its blob could have a second delta with a shorter chain, which no push sends.
func TestPeriodicCopiesDoNotLengthenAChain(t *testing.T) {
	servers := StartLocal(t, 1)
	author := servers.CloneFrom()
	for revision := range 3*pack.MaxDeltaDepth + 1 {
		CommitKey(t, author, "hourly", getRevision(revision))
		if revision%16 == 0 {
			ExpectPush(t, author, bkv.PushSaved, nil)
			CommitKey(t, author, "daily", getRevision(revision))
		}
	}
	bases := map[object.Hash]object.Hash{}
	for _, record := range servers.ListRecords(0) {
		bases[record.Hash] = record.Base
	}
	maxDepth := 0
	for _, base := range bases {
		depth := 0
		for ; !base.IsZero(); base = bases[base] {
			depth++
		}
		maxDepth = max(maxDepth, depth)
	}
	if maxDepth != pack.MaxDeltaDepth {
		t.Errorf("the longest chain has %d deltas, expected %d", maxDepth, pack.MaxDeltaDepth)
	}
}
