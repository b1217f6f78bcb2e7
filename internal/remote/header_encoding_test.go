package remote

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/reuse"
)

// generateHeader returns a header of format 2 whose links often repeat fields, and whose commits mostly form a line.
func generateHeader(seed uint64) *Header {
	random := rand.New(rand.NewPCG(seed, 0))
	drawID := func() lengthlog.ID { return lengthlog.ID{byte(random.IntN(2))} }
	drawLinks := func() []Link {
		links := make([]Link, random.IntN(6))
		for index := range links {
			offset := random.Int64N(2) << 40
			slice := lengthlog.Slice{
				Pack: drawID(), HeaderDigest: drawID(), IndexOffset: offset, HeaderLength: 1, TableLength: 2, DataOffset: 3 * offset, DataLength: 3,
			}
			links[index] = Link{Slice: slice, Commit: drawID(), HasCommits: random.IntN(2) == 0, Depth: random.Int64N(1000)}
		}
		return links
	}
	header := &Header{TableDigest: lengthlog.ID{1}, CommitLength: 7, Depth: random.Int64N(1000), Dependencies: drawLinks(), Skips: drawLinks()}
	if random.IntN(2) == 0 {
		header.ReusePaths = ReusePaths{drawID(): {{1}, {2}}, drawID(): {{3}}}
	}
	var parents []object.Hash
	for index := range random.Int64N(8) {
		commit := object.Commit{
			Tree: object.Hash{byte(index)}, Parents: parents, Generation: index + 1,
			Author: fmt.Sprint(random.IntN(2)), Time: random.Int64N(1 << 32), Message: fmt.Sprint(index),
		}
		if random.IntN(8) == 0 {
			commit.MergeRecord = []byte{1}
		}
		header.Span, header.Commits = 4, append(pack.AppendRecord(nil, object.KindCommit, commit.Encode()), header.Commits...)
		parents = []object.Hash{object.ComputeHash(object.KindCommit, commit.Encode())}
	}
	if len(header.Commits) > 0 && random.IntN(4) == 0 {
		header.Commits[random.IntN(len(header.Commits))] ^= 0x80
	}
	return header
}

func decodeTestHeader(data []byte) (*Header, error) {
	return DecodeHeader(lengthlog.Slice{HeaderDigest: lengthlog.ComputeDigest(data), DataLength: 100}, data)
}

func expectRoundTrip(t *testing.T, header *Header) {
	t.Helper()
	if decoded, err := decodeTestHeader(header.Encode()); !reflect.DeepEqual(decoded, header) {
		t.Fatalf("decoded %+v (%v), expected %+v", decoded, err, header)
	}
}

func TestHeaderOfFormat2DecodesToItsFields(t *testing.T) {
	for seed := range uint64(2000) {
		expectRoundTrip(t, generateHeader(seed))
	}
}

func TestHeaderWithTooLongReusePathsIsCorrupt(t *testing.T) {
	half := make(reuse.Path, reuse.MaxTotalPathLength/2)
	header := &Header{TableDigest: lengthlog.ID{1}, ReusePaths: ReusePaths{{1}: half, {2}: half}}
	if _, err := decodeTestHeader(header.Encode()); err != nil {
		t.Errorf("paths at the limit: %v", err)
	}
	header.ReusePaths[lengthlog.ID{3}] = half[:1]
	if _, err := decodeTestHeader(header.Encode()); err == nil {
		t.Error("paths beyond the limit were accepted")
	}
}
