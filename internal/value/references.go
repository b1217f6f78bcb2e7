package value

import "github.com/cuvela/bkv/internal/object"

// ListReferences returns the children of the chunk list with body.
func ListReferences(body []byte) ([]object.Reference, error) {
	list, err := decodeList(body)
	if err != nil {
		return nil, err
	}
	kind := object.KindChunkList
	if list.level == 0 {
		kind = object.KindBlob
	}
	references := make([]object.Reference, len(list.children))
	for index, child := range list.children {
		references[index] = object.Reference{Hash: child.Hash, Kind: kind}
	}
	return references, nil
}
