package bench

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"unicode/utf8"
)

// Corpus is a source of real values. Each element is the concatenation of the files of one set.
type Corpus [][]byte

// ReadCorpus reads the sets in directory whose names match setPattern.
func ReadCorpus(directory, setPattern string) (corpus Corpus, err error) {
	setDirectories, err := ListCorpusDirectories(directory, setPattern)
	if err != nil {
		return nil, err
	}
	for _, setDirectory := range setDirectories {
		var set []byte
		err := VisitFiles(setDirectory, func(content []byte) error {
			set = append(set, content...)
			return nil
		})
		if err != nil {
			return nil, err
		}
		if len(set) == 0 {
			return nil, fmt.Errorf("the set in %s has no data", setDirectory)
		}
		corpus = append(corpus, set)
	}
	return corpus, nil
}

// GenerateValue returns a random, aligned range of a random set, of at most size bytes. An empty corpus returns the
// result of GenerateCSV.
func (c Corpus) GenerateValue(random *rand.Rand, size int) []byte {
	if len(c) == 0 {
		return GenerateCSV(random, size)
	}
	set := c[random.IntN(len(c))]
	size = min(size, len(set))
	return set[alignOffset(set, random.IntN(len(set)-size+1)):][:size]
}

// alignOffset rounds offset down to the start of a line if data is text there, and otherwise to a multiple of 8.
func alignOffset(data []byte, offset int) int {
	const alignment, maxLineLength = 8, 4096
	offset -= offset % alignment
	preceding := data[max(offset-maxLineLength, 0):offset]
	if index := bytes.LastIndexByte(preceding, '\n'); index >= 0 && utf8.Valid(preceding) {
		offset -= len(preceding) - index - 1
	}
	return offset
}

// VisitFiles calls visit with the content of each regular file below directory, in lexical order.
func VisitFiles(directory string, visit func(content []byte) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return visit(content)
	})
}

// ListCorpusDirectories returns the absolute paths, in order, of the directories in parent that
// match pattern. It is an error if there is none.
func ListCorpusDirectories(parent, pattern string) ([]string, error) {
	parent, err := filepath.Abs(parent)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(parent)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		// A malformed pattern matches nothing.
		if isMatch, _ := filepath.Match(pattern, entry.Name()); isMatch && entry.IsDir() {
			paths = append(paths, filepath.Join(parent, entry.Name()))
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("no directory in %s matches %q; a corpus holds files as SET/COMMIT/KEY", parent, pattern)
	}
	return paths, nil
}
