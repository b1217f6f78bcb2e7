package columnar

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
)

// buildExpensiveFrames returns short frames that make a decoder allocate as much as the limits allow.
func buildExpensiveFrames() map[string][]byte {
	zero := buildConstant(0)
	nest := func(parts ...int) []int { return slices.Repeat(parts, maxDepth+1) }
	quantized := nest(methodQuantized, 0, 2, 0, 0)
	buildText := func(parts ...[]int) []byte {
		return buildFrame(layoutText, MaxSize, strings.Repeat("|", MaxSize+1), []int{1, MaxSize, 0}, slices.Concat(parts...))
	}
	return map[string][]byte{
		"predicted":   buildByteArray(MaxSize, nest(methodPredicted, 0, 2, 0, 0, 0)),
		"quantized":   buildByteArray(MaxSize, quantized),
		"sparse":      buildByteArray(MaxSize, nest(methodSparse, 0, MaxSize)),
		"matches":     buildByteArray(MaxSize, []int{methodMatches, MaxSize - 1, 1, methodMatches, MaxSize - 2, 1}, quantized),
		"many fields": buildText(quantized),
		"many tokens": buildText(zero, zero, zero, []int{0, 0, 0, 0},
			slices.Repeat([]int{methodGrouped, keyField, 0}, 4), zero),
	}
}

func measureAllocatedSize(run func()) uint64 {
	// Two collections empty the pools.
	runtime.GC()
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestDecoderMemoryIsBounded(t *testing.T) {
	const maxSize = 32 << 20
	for name, frame := range buildExpensiveFrames() {
		if size := measureAllocatedSize(func() { checkDecode(t, frame) }); size > maxSize {
			t.Errorf("%s: Decode allocated %d bytes; expected at most %d", name, size, maxSize)
		}
	}
}

func TestLargeCodersAreLimitedAndNotPooled(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	maxPooledSize := getMaxPooledSize()
	var a arena
	a.allocate(maxPooledSize / 8)
	smallCount := len(largeCoders)
	a.allocate(1)
	a.allocate(maxPooledSize)
	if smallCount != 0 || len(largeCoders) != 1 {
		t.Fatalf("the semaphore's count is %d at maxPooledSize and %d above it; expected 0 and 1", smallCount, len(largeCoders))
	}
	var pool sync.Pool
	a.releaseCoder(&pool, &a)
	if pool.Get() != nil {
		t.Error("a large coder was pooled")
	}

	// The encoder of value and the decoder of frame are both large.
	value := bytes.Repeat([]byte("1\n2\n"), MaxSize/4)
	frame := buildExpensiveFrames()["sparse"]
	var group sync.WaitGroup
	for range 4 * maxLargeCoderCount {
		group.Go(func() {
			if _, err := Decode(frame); err == nil || Encode(value, len(value)) == nil {
				t.Error("Decode accepted a malformed frame, or Encode returned no frame")
			}
		})
	}
	group.Wait()
	if len(largeCoders) != 0 {
		t.Errorf("%d coders did not release the semaphore", len(largeCoders))
	}
}

// Flipped bits give parameters that no encoder chooses, and arithmetic that wraps around. The digest
// is part of the format, as the golden frames are: it is the same on every platform and in every version.
func TestMutatedGoldenFramesDecodeToFixedValues(t *testing.T) {
	const expected = "258b8eefdb8ff8325ea7bbe284af950fdbd0da4c7df462e4db76af1f3ee53023"
	digest := sha256.New()
	frames := readGoldenFrames(t)
	for _, path := range slices.Sorted(maps.Keys(frames)) {
		frame := frames[path]
		header := codec.NewDecoder(frame[1:])
		header.ReadBounded(MaxSize)
		header.ReadBytes()
		for bit := 8 * (len(frame) - header.Len()); bit < 8*len(frame); bit++ {
			mutated := bytes.Clone(frame)
			mutated[bit/8] ^= 1 << (bit % 8)
			value, err := Decode(mutated)
			fmt.Fprintf(digest, "%t %s\n", err == nil, value)
		}
	}
	if actual := fmt.Sprintf("%x", digest.Sum(nil)); actual != expected {
		t.Errorf("the digest of the decoded values is %s; expected %s", actual, expected)
	}
}
