package remote

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// commitStore is the part of a Store that EmbedCommits uses.
type commitStore struct {
	Store
	commits object.Memory
}

func (s *commitStore) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	return s.commits.Read(ctx, hash)
}

func (s *commitStore) AppendRecord(buffer []byte, hash object.Hash) ([]byte, error) {
	kind, body, err := s.Read(context.Background(), hash)
	return pack.AppendRecord(buffer, kind, body), err
}

// buildChain returns the headers of a chain of pushes, and the commits of each. A slice's IndexOffset is
// its depth. With isIrregular, some pushes have several commits, long messages or a merge.
func buildChain(t *testing.T, length int, isIrregular bool) (headers []*Header, own [][]object.Hash) {
	store, random := &commitStore{}, rand.New(rand.NewPCG(1, 2))
	var head object.Hash
	var generation int64
	for depth := range length {
		header := &Header{}
		if depth > 0 {
			parent := NewLink(lengthlog.Slice{IndexOffset: int64(depth - 1)}, head)
			header.ExtendChain(parent, headers[depth-1])
			header.Dependencies = []Link{parent}
		}
		var commits []object.Hash
		for len(commits) == 0 || (isIrregular && random.IntN(10) == 0) {
			generation++
			commit := object.Commit{Generation: generation, Message: "message"}
			if !head.IsZero() {
				commit.Parents = []object.Hash{head}
			}
			if isIrregular && depth > 0 && random.IntN(40) == 0 {
				commit.Message = strings.Repeat("x", random.IntN(4000))
			} else if isIrregular && depth > 0 && random.IntN(100) == 0 {
				commit.Parents = append(commit.Parents, own[0][0])
			}
			head, _ = store.commits.Write(object.KindCommit, commit.Encode())
			commits = append(commits, head)
		}
		header.EmbedCommits(t.Context(), store, commits)
		encoded := header.Encode()
		decoded, err := DecodeHeader(lengthlog.Slice{HeaderDigest: lengthlog.ComputeDigest(encoded)}, encoded)
		if err != nil || len(decoded.Commits) > getEmbeddingLimit(max(decoded.Span, 1)) {
			t.Fatalf("header %d = %+v, %v", depth, decoded, err)
		}
		headers, own = append(headers, decoded), append(own, commits)
	}
	return headers, own
}

func TestHistoryLinksReachEveryCommit(t *testing.T) {
	for _, isIrregular := range []bool{false, true} {
		headers, own := buildChain(t, 1500, isIrregular)
		for head := 0; head < len(headers); head += 37 {
			for _, isSpeculative := range []bool{false, true} {
				found, seen := map[object.Hash]bool{}, map[int64]bool{int64(head): true}
				for queue := []int64{int64(head)}; len(queue) > 0; queue = queue[1:] {
					header := headers[queue[0]]
					for entry := range pack.ScanRecords(header.Commits) {
						found[entry.Hash] = true
					}
					for _, commit := range own[queue[0]] {
						found[commit] = found[commit] || len(header.Commits) == 0 // read from the extent
					}
					for _, link := range header.ListHistoryLinks(isSpeculative) {
						if !seen[link.IndexOffset] {
							seen[link.IndexOffset], queue = true, append(queue, link.IndexOffset)
						}
					}
				}
				for depth, commits := range own[:head+1] {
					for _, commit := range commits {
						if !found[commit] {
							t.Fatalf("the walk from depth %d misses a commit at depth %d", head, depth)
						}
					}
				}
				// Up to 9 shorter spans precede the first of maxSpan, and the oldest pushes take 7.
				if maxCount := head/maxSpan + 16; !isIrregular && len(seen) > maxCount {
					t.Errorf("the walk from depth %d reads %d headers, expected at most %d", head, len(seen), maxCount)
				}
			}
		}
	}
}
