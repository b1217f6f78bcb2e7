package columnar

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// measureZstd returns the size of value under the settings of a pack record.
func measureZstd(t testing.TB, value []byte) int {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		t.Fatal(err)
	}
	return len(compressor.EncodeAll(value, nil))
}

func mustDecodeTo(t *testing.T, frame, expected []byte) {
	t.Helper()
	decoded, err := Decode(frame)
	if err != nil || !bytes.Equal(decoded, expected) {
		t.Fatalf("Decode returned %.300q, %v; expected %.300q", decoded, err, expected)
	}
}

// checkRoundTrip bypasses the verification of Encode, which would hide a wrong frame. It reports
// whether the encoder produced a frame.
func checkRoundTrip(t *testing.T, value []byte) bool {
	t.Helper()
	e := encoderPool.Get().(*encoder)
	defer e.releaseCoder(&encoderPool, e)
	frame := e.encodeFrame(value, math.MaxInt32)
	if frame != nil {
		mustDecodeTo(t, frame, value)
	}
	return frame != nil
}

func TestStructuredValuesBeatZstd(t *testing.T) {
	for _, kind := range sampleKinds {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			for _, size := range []int{2000, 37_000, MaxSize} {
				// All offsets but the first cut a row, as chunk boundaries do.
				for _, offset := range []int{0, 1003, 1005} {
					value := kind.generateValue(offset, size)
					zstdSize := measureZstd(t, value)
					frame := Encode(value, zstdSize)
					ratio := float64(len(frame)) / float64(zstdSize)
					if frame == nil || size == 37_000 && ratio > kind.maxRatio {
						t.Fatalf("size %d, offset %d: %d bytes against zstd's %d", size, offset, len(frame), zstdSize)
					}
					mustDecodeTo(t, frame, value)
				}
			}
		})
	}
}

func TestEncodeRespectsLimits(t *testing.T) {
	value := sampleKinds[0].generateValue(0, MaxSize+1)
	for _, size := range []int{0, minSize - 1, MaxSize + 1} {
		if Encode(value[:size], math.MaxInt) != nil {
			t.Errorf("a value of %d bytes was encoded", size)
		}
	}
	value = value[:5000]
	frameSize := len(Encode(value, len(value)))
	if Encode(value, frameSize) != nil || len(Encode(value, frameSize+1)) != frameSize {
		t.Errorf("a frame of %d bytes must be returned exactly if sizeLimit is greater", frameSize)
	}
}

func TestUnstructuredValuesAreRejectedFromSamples(t *testing.T) {
	for _, kind := range unstructuredKinds {
		for _, size := range []int{2000, 37_000, MaxSize} {
			if checkRoundTrip(t, kind.generateValue(0, size)) {
				t.Errorf("%s of %d bytes was encoded", kind.name, size)
			}
		}
	}
}

// generateNumberText returns something like a number, often beyond the limits of a token.
func generateNumberText(random *rand.Rand) string {
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	generateDigits := func(maxCount int) (digits string) {
		for range random.IntN(1 + random.IntN(maxCount+1)) {
			digits += choose("0", "0", "0", "1", "4", "9")
		}
		return digits
	}
	text := strings.Repeat(" ", random.IntN(2)*random.IntN(30)) + choose("", "", "-", "+") + generateDigits(22)
	text += choose("", "."+generateDigits(30), ","+generateDigits(4), ".0000000000000000"+generateDigits(12))
	return text + choose("", "", choose("e", "E")+choose("", "+", "-")+choose("45", generateDigits(4)))
}

func TestAnyNumberSyntaxRoundTrips(t *testing.T) {
	encodedCount := 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		numbers := make([]string, 1+random.IntN(60))
		for index := range numbers {
			numbers[index] = generateNumberText(random)
		}
		separators := []string{"\n", ";", ",", "", `,"k":[`, "\x00"}[:1+random.IntN(6)]
		var value []byte
		for index := range 300 {
			value = append(value, numbers[random.IntN(len(numbers))]+separators[index%len(separators)]...)
		}
		encodedCount += convertBool(checkRoundTrip(t, value))
	}
	if encodedCount < 900 {
		t.Errorf("only %d values were encoded", encodedCount)
	}
}

func TestOutliersRoundTrip(t *testing.T) {
	outliers := []uint64{0, 1, 1 << 63, 1<<63 - 1, math.MaxUint64, 0x7ff << 52, 0xfff8 << 48, 0x7f800000ff800001}
	random := rand.New(rand.NewPCG(3, 4))
	for _, kind := range sampleKinds {
		original := kind.generateValue(0, 4000)
		encodedCount := 0
		for range 100 {
			value := bytes.Clone(original[random.IntN(len(original)-minSize):])
			for range random.IntN(4) {
				offset := random.IntN(len(value)-8) + 8
				binary.LittleEndian.PutUint64(value[len(value)-offset&^7:], outliers[random.IntN(len(outliers))])
			}
			encodedCount += convertBool(checkRoundTrip(t, value))
		}
		if encodedCount < 80 {
			t.Errorf("only %d values of %s were encoded", encodedCount, kind.name)
		}
	}
}

// readGoldenFrames returns each frame of testdata by the path of its value. These files fix the
// format: add to them, but never regenerate one.
func readGoldenFrames(t testing.TB) map[string][]byte {
	frames := map[string][]byte{}
	for _, kind := range sampleKinds {
		path := filepath.Join("testdata", kind.name)
		frames[path+".value"] = mustReadFile(t, path+".frame")
	}
	return frames
}

func mustReadFile(t testing.TB, path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestGoldenFrames(t *testing.T) {
	for path, frame := range readGoldenFrames(t) {
		mustDecodeTo(t, frame, mustReadFile(t, path))
	}
}

func FuzzRoundTrip(f *testing.F) {
	for _, kind := range sampleKinds {
		f.Add(kind.generateValue(0, 1000))
	}
	f.Fuzz(func(t *testing.T, value []byte) { checkRoundTrip(t, value) })
}

func runBenchmarks(b *testing.B, kinds []sampleKind, run func(b *testing.B, value []byte, sizeLimit int)) {
	for _, kind := range kinds {
		for _, size := range []int{2000, 37_000, MaxSize} {
			b.Run(fmt.Sprint(kind.name, "/", size), func(b *testing.B) {
				value := kind.generateValue(0, size)
				b.SetBytes(int64(size))
				run(b, value, measureZstd(b, value))
			})
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	runBenchmarks(b, append(unstructuredKinds, sampleKinds...), func(b *testing.B, value []byte, sizeLimit int) {
		for b.Loop() {
			Encode(value, sizeLimit)
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	runBenchmarks(b, sampleKinds, func(b *testing.B, value []byte, sizeLimit int) {
		frame := Encode(value, sizeLimit)
		for b.Loop() {
			if _, err := Decode(frame); err != nil {
				b.Fatal(err)
			}
		}
	})
}
