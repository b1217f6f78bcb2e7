package filetree

import (
	"context"
	"io/fs"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

// On a file system that ignores case, an export writes the keys "Run/a" and "run/z" into one directory, which thus has two key prefixes.

// chooseKeys returns the key of each of entries, whose directory has keyPrefixes. That is the result of chooseKeyNames for the first prefix
// under which the name has a key, or else for the first of all. A subdirectory has its further keys after that one. No key ends in "/".
func chooseKeys(ctx context.Context, reader object.Reader, roots []object.Hash, keyPrefixes []string,
	entries []fs.DirEntry, ignoresCase bool, reportWarning func(string)) ([][]string, error) {
	names, err := chooseKeyNames(ctx, reader, roots, keyPrefixes[0], entries, ignoresCase, reportWarning)
	if err != nil {
		return nil, err
	}
	keys, indexesByName := make([][]string, len(entries)), map[string][]int{}
	for index, entry := range entries {
		if keys[index] = []string{keyPrefixes[0] + names[index]}; ignoresCase && (entry.IsDir() || len(keyPrefixes) > 1) {
			name := foldName(getListedName(entry))
			indexesByName[name] = append(indexesByName[name], index)
		}
	}
	if len(indexesByName) == 0 {
		return keys, nil
	}
	// The names beside a single prefix may belong to other labs, and no export of this clone has written a key whose nodes it lacks.
	isOptional := len(keyPrefixes) == 1
	if store, isLazy := reader.(lazyReader); isLazy && isOptional {
		reader = storedReader{store}
	}
	existing := make([][]string, len(entries))
	for _, keyPrefix := range keyPrefixes {
		for _, root := range roots {
			if err := tree.VisitNames(ctx, reader, root, keyPrefix, func(name string) {
				if indexes := indexesByName[foldName(name)]; len(indexes) == 1 {
					existing[indexes[0]] = append(existing[indexes[0]], keyPrefix+strings.TrimSuffix(name, "/"))
				}
			}); err != nil && !isOptional {
				return nil, err
			}
		}
	}
	for index, found := range existing {
		if len(found) > 0 && !isOptional && !slices.Contains(found, keys[index][0]) {
			keys[index][0] = found[0]
		}
		for _, key := range found {
			if entries[index].IsDir() && !slices.Contains(keys[index], key) {
				keys[index] = append(keys[index], key)
			}
		}
	}
	return keys, nil
}

func getKeyPrefixes(directoryKeys []string) []string {
	return sliceutil.Map(directoryKeys, func(key string) string { return key + "/" })
}

type lazyReader interface {
	object.Reader
	NeedsDownload(hash object.Hash) bool
}

// storedReader reads only the objects that need no download.
type storedReader struct{ lazyReader }

func (r storedReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if r.NeedsDownload(hash) {
		return 0, nil, object.NewMissingError(hash)
	}
	return r.lazyReader.Read(ctx, hash)
}

func (storedReader) Prefetch(context.Context, []object.Hash) error { return nil }
