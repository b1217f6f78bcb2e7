package remote

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

func FuzzParseLockName(f *testing.F) {
	server, pack, unique := lengthlog.ID{1}, lengthlog.ID{2}, lengthlog.ID{3}
	f.Add(RollbackCopy{Server: server, Epoch: 1}.getLockName(pack, 3), int64(1), int64(4096), int64(80))
	f.Add(pack.String()+"-"+unique.String(), int64(0), int64(0), int64(0))
	f.Fuzz(func(t *testing.T, name string, epoch, dataLength, indexLength int64) {
		parsedPack, parsed, isLock := parseLockName(name, server)
		if isLock && !strings.HasPrefix(strings.ToLower(name), parsedPack.String()+"-") || !isLock && parsed != (RollbackCopy{}) {
			t.Errorf("parseLockName(%q) = %v, %+v, %t", name, parsedPack, parsed, isLock)
		}

		lengths := lengthlog.Lengths{Data: dataLength & codec.MaxInt, Index: indexLength & codec.MaxInt}
		expected := RollbackCopy{server, epoch & codec.MaxInt, lengths, (dataLength ^ indexLength) & maxRecordOffset}
		validName := expected.getLockName(pack, uint64(epoch))
		if parsedPack, parsed, isLock := parseLockName(validName, server); parsedPack != pack || parsed != expected || !isLock {
			t.Errorf("parseLockName(%q) = %v, %+v, %t; expected %+v", validName, parsedPack, parsed, isLock, expected)
		}
		if _, parsed, _ := parseLockName(validName+name, server); name != "" && parsed != (RollbackCopy{}) {
			t.Errorf("parseLockName(%q) returned the rollback copy %+v despite the suffix", validName+name, parsed)
		}
	})
}

func FuzzDecodeWitness(f *testing.F) {
	server, otherServer := lengthlog.ID{1}, lengthlog.ID{2}
	f.Add(lengthlog.Summary{Position: lengthlog.Position{Epoch: 2, Offset: 4096}}.Append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		checksum := getWitnessChecksum(server, body)
		file := append(checksum[:], body...)
		if position := decodeWitness(file, server); position.Epoch < 0 || position.Offset < 0 {
			t.Errorf("decodeWitness(%x) = %+v", file, position)
		}
		for _, invalidFile := range [][]byte{body, file} {
			if position := decodeWitness(invalidFile, otherServer); position != (lengthlog.Position{}) {
				t.Errorf("decodeWitness(%x) = %+v despite a checksum mismatch", invalidFile, position)
			}
		}
	})
}

// A marker makes clients use a pack that has lost bytes, so no other directory entry may count as one.
func FuzzShortPackMarker(f *testing.F) {
	pack := shortPack{id: lengthlog.ID{1}, committed: lengthlog.Lengths{Data: 9, Index: 9}, sizes: lengthlog.Lengths{Data: 1, Index: 1}}
	for _, suffix := range []string{"1-1", "2-1", "1-1.tmp", "-1-1"} {
		f.Add(suffix)
	}
	f.Fuzz(func(t *testing.T, suffix string) {
		name := pack.id.String() + shortMarkerInfix + suffix
		expected := suffix == "0-0" || suffix == "0-1" || suffix == "1-0" || suffix == "1-1"
		if isAccepted := pack.isAcceptedBy(transport.FileInfo{Name: name, IsDir: true}); isAccepted != expected {
			t.Errorf("isAcceptedBy(%q) = %t, expected %t", name, isAccepted, expected)
		}
	})
}
