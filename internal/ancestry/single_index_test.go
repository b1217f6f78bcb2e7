package ancestry

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// Whatever bit of its files has flipped, one index gives the answers of a plain walk or an error.
func TestOneCorruptIndexGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	failureCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 7))
		h := newRandomHistory(random, 20+random.IntN(100))
		s := newServer(t, random, h, len(h.hashes)-random.IntN(10))
		for _, name := range ListSegments(s.manifest) {
			if seed%3 > 0 {
				s.files[name][random.IntN(len(s.files[name]))] ^= 1 << random.IntN(8)
			}
		}
		for range 10 {
			single := Pair{Open(s.manifest, s.readFile, &lazyReader{Memory: &h.objects})}
			if err := h.checkAnswers(t, single, h.drawCommits(random, 3), h.drawCommits(random, 3), 50); err != nil && (seed%3 == 0 || !errors.Is(err, errCorrupt)) {
				t.Fatalf("seed %d: %v", seed, err)
			} else if err != nil {
				failureCount++
			}
		}
	}
	if failureCount < 100 {
		t.Errorf("only %d queries have read a flipped bit", failureCount)
	}
}

// prunedReader returns each merge without its last parent, as a cache does after the same fault in every read.
type prunedReader struct{ *lazyReader }

func (r prunedReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	commit, err := object.ReadCommit(ctx, r.lazyReader, hash)
	if err != nil {
		return 0, nil, err
	}
	commit.Parents = commit.Parents[:max(min(len(commit.Parents), 1), len(commit.Parents)-1)]
	return object.KindCommit, commit.Encode(), nil
}

func TestFaultOfTheIndexingMachineFailsTheConfirmation(t *testing.T) {
	t.Parallel()
	for name, flipBit := range map[string]func(*Builder){
		"a node":   func(b *Builder) { b.added[len(b.added)/2].chain ^= 1 },
		"a clock":  func(b *Builder) { b.addedClocks[len(b.addedClocks)/2] ^= 1 },
		"a tip":    func(b *Builder) { b.tips[0] ^= 1 },
		"a bound":  func(b *Builder) { b.maxTime ^= 64 },
		"a commit": nil,
	} {
		random, ctx := rand.New(rand.NewPCG(1, 7)), t.Context()
		h := newRandomHistory(random, 200)
		s, heads := newServer(t, random, h, 30), slices.Clone(h.hashes[30:])
		var commits CommitReader = &lazyReader{Memory: &h.objects}
		if flipBit == nil {
			commits, flipBit = prunedReader{&lazyReader{Memory: &h.objects}}, func(*Builder) {}
		}
		builder, err := NewBuilder(ctx, Open(s.manifest, s.readFile, commits))
		MustSucceed(t, err)
		MustSucceed(t, builder.Add(ctx, heads))
		flipBit(builder)
		_, _, manifest, err := builder.Finish(ctx)
		MustSucceed(t, err)
		if err := builder.Confirm(ctx, s.manifest, manifest, heads); !errors.Is(err, ErrNotReproducible) {
			t.Errorf("Confirm after a fault in %s = %v, expected %v", name, err, ErrNotReproducible)
		}
	}
}
