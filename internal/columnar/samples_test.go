package columnar

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// sampleRow is one row of a synthetic recording.
type sampleRow struct {
	index int
	// count is a smooth signal with a little noise, as an analog-to-digital converter reads it.
	count int
	// volts is count in another unit.
	volts float64
	// wave is a smooth signal that lies on no grid.
	wave      float64
	timestamp string
	random    *rand.Rand
}

type sampleKind struct {
	name string
	// maxRatio limits the size of a 37 KB sample's frame, over that of its zstd record.
	maxRatio  float64
	formatRow func(row sampleRow) string
}

func formatBinary(order binary.ByteOrder, values ...any) string {
	var buffer []byte
	for _, value := range values {
		buffer, _ = binary.Append(buffer, order, value) // Append fails only for types without a fixed size.
	}
	return string(buffer)
}

var sampleKinds = []sampleKind{
	{"csv", 0.14, func(r sampleRow) string {
		return fmt.Sprintf("%s,%d,%.6f,%.2f,OK\r\n", r.timestamp, 4*r.count, r.volts, r.wave/100)
	}},
	{"fixed-width", 0.15, func(r sampleRow) string {
		return fmt.Sprintf("%06d%+10.2f%12.3f%8d\n", r.index, r.wave, r.volts, r.index%12*(r.index%7))
	}},
	{"exponents", 0.26, func(r sampleRow) string {
		return fmt.Sprintf("%14.6E\t%.5g\n", r.wave*1e-9, (r.volts-1)*1e-4)
	}},
	{"decimal-comma", 0.13, func(r sampleRow) string {
		return strings.ReplaceAll(fmt.Sprintf("%.3f;%.2f;%d\n", r.wave, r.volts, r.index), ".", ",")
	}},
	{"missing-values", 0.26, func(r sampleRow) string {
		if r.random.IntN(20) == 0 {
			return fmt.Sprintf("%d,,NaN,-9999\n", r.index)
		}
		return fmt.Sprintf("%d,%.3f,%.2f,%d\n", r.index, r.wave, r.volts, []int{7, 1250, 88001}[r.random.IntN(3)])
	}},
	{"json-lines", 0.16, func(r sampleRow) string {
		return fmt.Sprintf(`{"time":%q,"id":%d,"v":[%.2f,%d]}`+"\n", r.timestamp, r.index%5, r.wave, r.count)
	}},
	{"uniform", 0.835, func(r sampleRow) string {
		return fmt.Sprintf("%d,%d\n", r.random.IntN(1<<30), r.random.Int64N(1<<50)-1<<49)
	}},
	{"json-list", 0.12, func(r sampleRow) string { return fmt.Sprint(math.Round(r.wave*1000)/1000, ", ") }},
	{"named-rows", 0.29, func(r sampleRow) string {
		sensor := r.index % 3
		return fmt.Sprintf("%s %.2f\n", []string{"air", "oven", "tank"}[sensor], r.wave*float64(1+sensor*sensor*30))
	}},
	{"numbered-rows", 0.29, func(r sampleRow) string {
		sensor := r.index % 4
		if r.index%50 == 9 {
			return fmt.Sprintf("id=%d offline\n", sensor)
		}
		return fmt.Sprintf("id=%d v=%.1f\n", sensor, r.wave+float64(sensor*sensor*sensor*700))
	}},
	{"uint8", 0.55, func(r sampleRow) string { return string([]byte{byte(128 + r.count/8)}) }},
	{"int16-channels", 0.60, func(r sampleRow) string {
		noise := r.random.IntN(200)
		return formatBinary(binary.LittleEndian, int16(r.count), int16(5000+noise), int16(r.count-noise-9000))
	}},
	{"int24", 0.20, func(r sampleRow) string { return formatBinary(binary.LittleEndian, int32(r.wave*3e4))[:3] }},
	{"int32-big-endian", 0.41, func(r sampleRow) string { return formatBinary(binary.BigEndian, int32(r.count)) }},
	{"float32", 0.41, func(r sampleRow) string {
		if r.index%400 == 30 {
			r.wave = math.NaN()
		}
		return formatBinary(binary.LittleEndian, float32(r.wave), float32(r.volts))
	}},
	{"float64-planar", 0.26, func(r sampleRow) string {
		return formatBinary(binary.LittleEndian, float64(r.count)*math.Sqrt(float64(2+r.index/1500)))
	}},
	{"float64-from-float32", 0.30, func(r sampleRow) string {
		return formatBinary(binary.BigEndian, float64(float32(r.wave)))
	}},
}

// generateValue returns size bytes of a recording, starting at offset.
func (k sampleKind) generateValue(offset, size int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	var value []byte
	for index := 0; len(value) < offset+size; index++ {
		row := sampleRow{index: index, random: random}
		row.count = int(900*math.Sin(float64(index)/97)) + random.IntN(12)
		row.volts = float64(row.count) * 0.00488758553
		row.wave = 12*math.Sin(float64(index)/41) + math.Sin(float64(index)/13)
		row.timestamp = time.Unix(1_700_000_000+10*int64(index), 0).UTC().Format(time.RFC3339)
		value = append(value, k.formatRow(row)...)
	}
	return value[offset : offset+size]
}

// unstructuredKinds have no numbers to encode.
var unstructuredKinds = []sampleKind{
	{name: "random", formatRow: func(r sampleRow) string { return formatBinary(binary.BigEndian, r.random.Uint64()) }},
	{name: "prose", formatRow: func(r sampleRow) string {
		words := strings.Fields("the probe was moved after 3 days, because its readings drifted near the café wall.")
		return words[r.random.IntN(len(words))] + " "
	}},
}
