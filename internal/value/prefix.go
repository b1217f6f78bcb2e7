package value

import "github.com/cuvela/bkv/internal/object"

// PrefixHasher computes the Refs of prefixes of Data. It hashes each chunk that they share once.
type PrefixHasher struct {
	Data []byte
	// chunks are the first chunks of Data.
	chunks []Ref
}

// HashPrefix returns what Write returns for the first size bytes of Data.
func (h *PrefixHasher) HashPrefix(size int) (Ref, error) {
	if size <= MaxBlobSize {
		return writeBlob(object.Hasher{}, h.Data[:size])
	}
	lists := listBuilder{writer: object.Hasher{}}
	for index, start := 0, 0; start < size; index++ {
		// A chunk depends only on the chunkBuffer that starts with it.
		window := h.Data[start:min(start+len(chunkBuffer{}), size)]
		isShared := len(window) == len(chunkBuffer{})
		var next Ref
		if isShared && index < len(h.chunks) {
			next = h.chunks[index]
		} else {
			body := window[:findChunkEnd(window)]
			if next = (Ref{object.ComputeHash(object.KindBlob, body), int64(len(body))}); isShared {
				h.chunks = append(h.chunks, next)
			}
		}
		if err := lists.addChild(0, next); err != nil {
			return Ref{}, err
		}
		start += int(next.Size)
	}
	return lists.finishRoot()
}
