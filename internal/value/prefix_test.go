package value

import (
	"math/rand/v2"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func TestHashPrefixAgreesWithWrite(t *testing.T) {
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, 12*MaxBlobSize)
	_, _ = random.Read(data[:8*MaxBlobSize]) // The zeros after that have chunks of the maximum size.
	hasher, sizes := PrefixHasher{Data: data}, []int{0, 1, MaxBlobSize, MaxBlobSize + 1, MaxBlobSize + 2, len(data)}
	for range 40 {
		sizes = append(sizes, rand.New(random).IntN(len(data)))
	}
	for _, size := range sizes {
		expected, _ := WriteBytes(object.Hasher{}, data[:size])
		if actual, err := hasher.HashPrefix(size); err != nil || actual != expected {
			t.Errorf("HashPrefix(%d) = %v, %v, expected %v", size, actual, err, expected)
		}
	}
}
