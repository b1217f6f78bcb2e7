package remote

import (
	"reflect"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

func TestSkipLinksKeepWalksShort(t *testing.T) {
	const chainLength = 50_000
	headers := make([]Header, chainLength+1)
	for depth := 1; depth <= chainLength; depth++ {
		headers[depth].ExtendChain(Link{}, &headers[depth-1])
	}
	countRounds := func(head, known int64) (roundCount int) {
		seen := map[int64]bool{head: true}
		for round := []int64{head}; len(round) > 0; roundCount++ {
			var next []int64
			for _, depth := range round {
				for _, link := range headers[depth].Skips {
					if link.Depth > known && !seen[link.Depth] {
						seen[link.Depth], next = true, append(next, link.Depth)
					}
				}
			}
			round = next
		}
		if int64(len(seen)) != head-known {
			t.Fatalf("the walk from %d to %d found %d slices", head, known, len(seen))
		}
		return roundCount
	}
	for head := int64(10); head < 5000; head++ {
		if roundCount := countRounds(head, head-10); roundCount > 3 {
			t.Fatalf("10 slices below %d take %d rounds", head, roundCount)
		}
	}
	if roundCount := countRounds(chainLength, -1); roundCount > 10 {
		t.Errorf("%d slices take %d rounds", chainLength, roundCount)
	}
}

func FuzzDecodeHeader(f *testing.F) {
	link := NewLink(lengthlog.Slice{DataLength: 5}, object.Hash{1})
	f.Add((&Header{CommitLength: 3, Depth: 1, Dependencies: []Link{link}, Skips: []Link{link}}).Encode())
	for seed := range uint64(8) {
		f.Add(generateHeader(seed).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		header, err := DecodeHeader(lengthlog.Slice{HeaderDigest: lengthlog.ComputeDigest(data), DataLength: 100}, data)
		if err != nil {
			return
		}
		if header.TableDigest.IsZero() && !reflect.DeepEqual(header.Encode(), data) {
			t.Errorf("%x is not the encoding of %+v", data, header)
		}
		expectRoundTrip(t, header)
	})
}

func FuzzDecodeFormat(f *testing.F) {
	f.Add([]byte(`{"bkv_format":1,"repository":"0000000000000001","index":0,"count":2,"server":"0000000000000000"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if format, err := decodeFormat(data); err == nil && (format.Index >= format.Count || format.Version > LatestVersion) {
			t.Errorf("%q gives %+v", data, format)
		}
	})
}
