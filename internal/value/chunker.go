package value

import "sync"

// The chunk boundary rule is part of the format.
const (
	minChunkSize = 64 << 10
	// A chunk ends where the top boundaryBits bits of the rolling hash are zero.
	boundaryBits = 15
	// hashWindowSize is the number of trailing bytes on which the rolling hash depends.
	hashWindowSize = 64
)

// getGearTable returns the first 256 outputs of SplitMix64 with seed 0.
var getGearTable = sync.OnceValue(func() *[256]uint64 {
	var table [256]uint64
	for index := range table {
		word := uint64(index+1) * 0x9e3779b97f4a7c15
		word = (word ^ word>>30) * 0xbf58476d1ce4e5b9
		word = (word ^ word>>27) * 0x94d049bb133111eb
		table[index] = word ^ word>>31
	}
	return &table
})

// findChunkEnd returns the length of the first chunk of data, which must hold either at least
// MaxBlobSize bytes or the whole remainder of the value.
func findChunkEnd(data []byte) int {
	if len(data) <= minChunkSize {
		return len(data)
	}
	data = data[:min(len(data), MaxBlobSize)]
	table := getGearTable()
	var hash uint64
	for _, octet := range data[minChunkSize-hashWindowSize : minChunkSize] {
		hash = hash<<1 + table[octet]
	}
	for index, octet := range data[minChunkSize:] {
		if hash>>(64-boundaryBits) == 0 {
			return minChunkSize + index
		}
		hash = hash<<1 + table[octet]
	}
	return len(data)
}
