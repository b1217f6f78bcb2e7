package upgrade_test

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

var (
	agedDirectory = flag.String("aged-output", "", "the directory in which TestWriteAgedPair creates a pair for measurements")
	agedPushCount = flag.Int("aged-pushes", 1_000_000, "the number of pushes of that pair")
)

// agedBranch is a lab with one pack.
type agedBranch struct {
	data, index []byte
	last        oldformat.Slice
	head        object.Hash
	generation  int64
	token       codec.ID
}

// addCommit appends a slice of format 1 with a commit without keys.
func (b *agedBranch) addCommit(name string) {
	commit, header := object.Commit{Generation: b.generation + 1, Author: name}, []byte{0, 0, 0, 0}
	if b.generation > 0 {
		commit.Parents, header = []object.Hash{b.head}, slices.Concat(b.last.Append([]byte{0, 0, 1}), b.head[:codec.IDSize], []byte{1, 0, 0})
	}
	record := pack.AppendPlainRecord(nil, object.KindCommit, commit.Encode())
	entries := slices.Collect(pack.ScanRecords(record))
	table := pack.EncodeTable(entries)
	b.head, b.generation, b.last = entries[0].Hash, commit.Generation, oldformat.Slice{
		Pack: codec.ComputeDigest([]byte(name)), HeaderDigest: codec.ComputeDigest(header), IndexOffset: int64(len(b.index)),
		HeaderLength: int64(len(header)), TableLength: int64(len(table)), DataOffset: int64(len(b.data)), DataLength: int64(len(record)),
	}
	b.data, b.index = append(b.data, record...), append(append(b.index, header...), table...)
}

// openAgedPair returns a pair with pushCount pushes of release 0.4, one second apart from startTime, and the last head of lab/0.
func openAgedPair(t *testing.T, pushCount, branchCount int, startTime int64) (fixture, bkv.Hash) {
	f, branches := openFixture(t, "long-2"), make([]agedBranch, branchCount)
	log := MustReturn(os.Create(filepath.Join(f.Roots[0], oldformat.LengthsPath)))
	output := bufio.NewWriter(log)
	MustReturn(output.Write(oldformat.EncodeFrames([]byte{byte(oldformat.KindEpoch), 1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0})))
	for index := range pushCount {
		b, name := &branches[index%branchCount], fmt.Sprint("heads/lab/", index%branchCount)
		b.addCommit(name)
		nonce := codec.ID(binary.BigEndian.AppendUint64(nil, uint64(index+1)<<32|1<<17))
		payload := binary.BigEndian.AppendUint64(slices.Concat([]byte{byte(oldformat.KindCommit)}, nonce[:], []byte{1, 0, 0}), 0x1_5555_5555<<4|1<<3)
		payload = codec.AppendBytes(codec.AppendInt(payload, startTime+int64(index)), "lab@"+name)
		payload = codec.AppendBytes(append(b.last.Append(append(payload, 0, 1)), 1), name)
		receipt := oldformat.ListReceiptNonces(nonce, oldformat.ReceiptPrompt)[1]
		MustReturn(output.Write(slices.Concat(oldformat.EncodeFrames(slices.Concat(payload, b.token[:], b.head[:], []byte{1})),
			oldformat.EncodeFrames(append([]byte{byte(oldformat.KindBarrier)}, receipt[:]...)))))
		b.token = nonce
	}
	MustSucceed(output.Flush())
	MustSucceed(log.Close())
	MustSucceed(os.WriteFile(filepath.Join(f.Roots[1], oldformat.LengthsPath), MustReturn(os.ReadFile(log.Name())), 0o666))
	for _, root := range f.Roots {
		MustSucceed(os.RemoveAll(filepath.Join(root, "buckets")))
		for _, b := range branches {
			MustSucceed(os.WriteFile(filepath.Join(root, b.last.GetDataPath()), b.data, 0o666))
			MustSucceed(os.WriteFile(filepath.Join(root, b.last.GetIndexPath()), b.index, 0o666))
		}
	}
	return f, branches[0].head
}

func TestWriteAgedPair(t *testing.T) {
	if *agedDirectory == "" {
		t.Skip("it needs the flag -aged-output")
	}
	f, _ := openAgedPair(t, *agedPushCount, 600, time.Now().Unix()-int64(*agedPushCount))
	MustSucceed(os.CopyFS(*agedDirectory, os.DirFS(f.directory)))
}

// The test is not parallel, since it reads the size of the heap.
func TestHeapOfAnUpgradeIgnoresThePushCount(t *testing.T) {
	const branchCount, startTime = 20, 1 << 30
	pushCounts, heapSizes := []int{10_000, 40_000}, []int{}
	for _, pushCount := range pushCounts {
		f, head := openAgedPair(t, pushCount, branchCount, startTime)
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.Pack = 128 << 10 })
		MustSucceed(f.upgradeWith(bkv.ConvertOptions{OnPhase: func(description string) {
			if strings.HasPrefix(description, "fencing") {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				heapSizes = append(heapSizes, int(stats.HeapAlloc))
			}
		}}))
		date := time.Unix(startTime+int64(pushCount)-branchCount/2, 0).UTC().Format(time.RFC3339)
		if _, err := f.openOperator().Resolve(t.Context(), "origin/lab/0@{"+date+"}"); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("was at commit %.12s", head)) {
			t.Errorf("the date gives %v, expected commit %.12s", err, head)
		}
	}
	if growth := (heapSizes[1] - heapSizes[0]) / (pushCounts[1] - pushCounts[0]); growth > 40 {
		t.Errorf("the heap grows by %d bytes for each push, expected at most 40", growth)
	}
}
