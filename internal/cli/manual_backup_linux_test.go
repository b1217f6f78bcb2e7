package cli

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

const backedUpDirectory = "store-1"

// stateGenerator appends random snapshots, barriers, fences, void entries and torn entries to a record "state".
type stateGenerator struct {
	*rand.Rand
	data  []byte
	bases []commitlog.Position
}

// generateID prefers the bytes that a frame escapes, and those that are special to grep or a shell.
func (g *stateGenerator) generateID() (id codec.ID) {
	const specialBytes = "\x00\x01\n\\\x80\xFD\xFE\xFF"
	for index := range id {
		if id[index] = byte(g.Uint32()); g.IntN(2) == 0 {
			id[index] = specialBytes[g.IntN(len(specialBytes))]
		}
	}
	return id
}

func (g *stateGenerator) appendBase(encode func(codec.ID) []byte) commitlog.Position {
	var nonce codec.ID
	for index := range nonce {
		nonce[index] = byte(g.Uint32())
	}
	g.data = append(g.data, encode(nonce)...)
	g.bases = append(g.bases, commitlog.Extent{Data: g.data}.FindAppend(nonce))
	return g.bases[len(g.bases)-1]
}

func (g *stateGenerator) appendSnapshot(t *testing.T, base commitlog.Position, directory string, reasons commitlog.StaleReasons) {
	members := []commitlog.Membership{
		{Directory: directory, Epoch: g.generateID(), EpochCount: []int64{0, 1, 127, 128, 253, 255, 1 << 20}[g.IntN(7)], StaleReasons: reasons},
		{Directory: backedUpDirectory + "2", Epoch: g.generateID(), EpochCount: g.Int64N(2), StaleReasons: commitlog.StaleReasons(g.IntN(2))},
	}
	g.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	snapshot := commitlog.Snapshot{Generation: 1, Version: g.Int64N(300), ID: g.generateID(), Repository: g.generateID(), Members: members}
	g.appendBase(func(nonce codec.ID) []byte {
		entry, err := commitlog.EncodeEntry(nonce, base, snapshot.Encode())
		transporttest.MustSucceed(t, err)
		return entry
	})
}

func (g *stateGenerator) appendRandomly(t *testing.T) {
	base, length := g.appendBase(commitlog.EncodeBarrier), len(g.data)
	switch g.IntN(6) {
	case 0:
		base = g.bases[g.IntN(len(g.bases))]
	case 1:
		g.appendBase(commitlog.EncodeFence)
	case 2:
		g.data = append(g.data, bytes.Repeat([]byte{' '}, commitlog.WindowSize-g.IntN(2))...)
	}
	directory := []string{backedUpDirectory, commitlog.RetiredPrefix + backedUpDirectory, "store-other"}[max(0, g.IntN(12)-9)]
	if g.appendSnapshot(t, base, directory, commitlog.StaleReasons(g.IntN(2)*g.IntN(8))); g.IntN(6) == 0 {
		g.data, g.bases = g.data[:length+g.IntN(len(g.data)-length)], g.bases[:len(g.bases)-1]
	}
}

func isInService(state []byte) bool {
	accepted := commitlog.Extent{Data: state}.Decode().Accepted
	if len(accepted) == 0 {
		return false
	}
	snapshot, _ := commitlog.DecodeSnapshot(accepted[len(accepted)-1].Payload)
	index := snapshot.FindMember(backedUpDirectory)
	return index >= 0 && snapshot.Members[index].StaleReasons == 0
}

// runManualBackup reports whether the manual's block backs up a server whose record "state" changes from before to after during the copy.
func runManualBackup(t *testing.T, before, after []byte) bool {
	_, section, _ := strings.Cut(newTestShell(t).readPage("docs/backups.md"), "## Back up a server\n")
	directory := t.TempDir()
	transporttest.MustSucceed(t, os.WriteFile(filepath.Join(directory, "before"), before, 0o600))
	transporttest.MustSucceed(t, os.WriteFile(filepath.Join(directory, "after"), after, 0o600))
	command := exec.CommandContext(t.Context(), "bash", "-c", `DIRECTORY=$PWD; mkdir -p `+backedUpDirectory+`/{heads,tags}; touch format; mv before `+backedUpDirectory+`/state
sync() { :; }
find() { cat "$DIRECTORY/after" > state; }
`+listManualBlocks(section)[0])
	command.Dir, command.Env = directory, []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C.UTF-8"}
	output, err := command.CombinedOutput()
	_, statErr := os.Stat(filepath.Join(directory, "backup"))
	if (err == nil) != (statErr == nil) || (err == nil) == bytes.Contains(output, []byte(" service")) || bytes.Contains(output, []byte("grep")) {
		t.Fatalf("the backup has ended with %v, and its directory with %v: %s", err, statErr, output)
	}
	return err == nil
}

func TestManualBackupReadsTheSnapshotAsAClientDoes(t *testing.T) {
	generator, counts := &stateGenerator{Rand: rand.New(rand.NewPCG(1, 2))}, map[bool]int{}
	for index := range 200 {
		generator.appendRandomly(t)
		expected := isInService(generator.data)
		if counts[expected]++; runManualBackup(t, generator.data, generator.data) != expected {
			t.Fatalf("after entry %d, the success of the backup is %t, expected %t", index, !expected, expected)
		}
	}
	if min(counts[false], counts[true]) < 50 {
		t.Errorf("the counts of the results are %v, expected at least 50 of each", counts)
	}
}

func TestManualBackupFailsIfTheServerLeavesServiceDuringIt(t *testing.T) {
	generator := &stateGenerator{Rand: rand.New(rand.NewPCG(1, 2))}
	generator.appendSnapshot(t, generator.appendBase(commitlog.EncodeBarrier), backedUpDirectory, 0)
	before := slices.Clone(generator.data)
	for range 1 << 15 {
		generator.data = append(generator.data, commitlog.EncodeBarrier(generator.generateID())...)
	}
	if !runManualBackup(t, before, generator.data) {
		t.Error("barriers have made the backup fail")
	}
	for _, reasons := range []commitlog.StaleReasons{commitlog.StaleLoss, 0} {
		if generator.appendSnapshot(t, generator.appendBase(commitlog.EncodeBarrier), backedUpDirectory, reasons); runManualBackup(t, before, generator.data) {
			t.Errorf("the backup has succeeded across a new epoch with the stale reasons %d", reasons)
		}
	}
}

func TestManualBackupIgnoresATornEntryInTheWindow(t *testing.T) {
	for length := 0; length < commitlog.WindowSize; length += 8 {
		generator := &stateGenerator{Rand: rand.New(rand.NewPCG(1, 2))}
		base := generator.appendBase(commitlog.EncodeBarrier)
		end := len(generator.data) + length
		generator.appendSnapshot(t, base, backedUpDirectory, 0)
		generator.data = generator.data[:end]
		generator.appendSnapshot(t, base, backedUpDirectory, commitlog.StaleLoss)
		if expected := isInService(generator.data); runManualBackup(t, generator.data, generator.data) != expected {
			t.Errorf("after %d bytes of a torn entry, the success of the backup is %t, expected %t", length, !expected, expected)
		}
	}
}
