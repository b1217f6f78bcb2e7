package pack

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// generateValues returns values of size bytes, by the name of their content.
func generateValues(seed uint64, size int) map[string][]byte {
	random := rand.New(rand.NewPCG(seed, 0))
	var table, floats, noise []byte
	for row := 0; len(floats) < size; row++ {
		level := math.Sin(float64(row)/9) + random.NormFloat64()/100
		table = fmt.Appendf(table, "%d,%.3f\n", 1_700_000_000+10*row, 20+level)
		floats = binary.LittleEndian.AppendUint32(floats, math.Float32bits(float32(math.Sin(float64(row)/9))))
		noise = binary.LittleEndian.AppendUint32(noise, random.Uint32())
	}
	return map[string][]byte{
		"table": table[:size], "floats": floats[:size], "noise": noise[:size], "hex": hex.AppendEncode(nil, noise)[:size],
	}
}

func TestRecordIsNeverLongerThanThePlainOneAndConvertsToIt(t *testing.T) {
	for seed, size := range []int{0, 255, minColumnarSize - 1, minColumnarSize, 37_000, 256 << 10, 256<<10 + 1} {
		for name, body := range generateValues(uint64(seed), size) {
			record, plain := AppendRecord(nil, object.KindBlob, body), AppendPlainRecord(nil, object.KindBlob, body)
			if _, _, err := VerifyRecord(record, object.ComputeHash(object.KindBlob, body)); err != nil || len(record) > len(plain) {
				t.Errorf("%s of %d bytes: the record has %d bytes, and the plain one %d: %v", name, size, len(record), len(plain), err)
			}
			if IsColumnar(plain) {
				t.Errorf("the plain record of %s of %d bytes is columnar", name, size)
			}
			isExpected := name != "noise" && size >= minColumnarSize && size <= 256<<10
			if name != "hex" && IsColumnar(record) != isExpected {
				t.Errorf("%s of %d bytes: IsColumnar is %t, expected %t", name, size, !isExpected, isExpected)
			}
		}
	}
}

func TestOnlyKnownTagsAreAccepted(t *testing.T) {
	known := []int{1, 2, 3, 4, 0x41, 0x81, 0x82, 0x83, 0x84, 0xc1}
	for tag := range 256 {
		if _, _, err := SplitRecord([]byte{byte(tag), 0}); (err == nil) != slices.Contains(known, tag) {
			t.Errorf("SplitRecord of tag %#x returned %v", tag, err)
		}
	}
}

func BenchmarkAppendRecord(b *testing.B) {
	for _, size := range []int{500, 2000, 37_000} {
		values := generateValues(0, size)
		for _, name := range slices.Sorted(maps.Keys(values)) {
			for index, appendRecord := range []func([]byte, object.Kind, []byte) []byte{AppendPlainRecord, AppendRecord} {
				b.Run(fmt.Sprintf("%s/%d/format=%d", name, size, index+1), func(b *testing.B) {
					var record []byte
					b.SetBytes(int64(size))
					for b.Loop() {
						record = appendRecord(record[:0], object.KindBlob, values[name])
					}
					b.ReportMetric(float64(len(record)), "record-bytes")
				})
			}
		}
	}
}
