package filetree

import (
	"path"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
)

// excludePattern is a glob of refname.Match that is compared with an entry's relative path. As in
// .gitignore, a pattern without "/" also matches an entry's name at any depth, a leading "/" prevents
// that, and a trailing "/" matches directories only. Unicode normalization is ignored.
type excludePattern struct {
	text              string
	glob              string
	matchesName       bool
	requiresDirectory bool
}

type excludeList []excludePattern

func parseExcludeList(patterns []string) (excludeList, error) {
	list := make(excludeList, len(patterns))
	for index, text := range patterns {
		glob, requiresDirectory := strings.CutSuffix(norm.NFC.String(text), "/")
		matchesName := !strings.Contains(glob, "/")
		glob = strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/")
		if glob == "" {
			return nil, failure.Errorf(failure.ErrInvalid, "the exclude pattern %q contains no file name", text)
		}
		list[index] = excludePattern{text, glob, matchesName, requiresDirectory}
	}
	return list, nil
}

// findMatch returns the first pattern that matches the entry at entryPath, or "".
func (l excludeList) findMatch(entryPath string, isDirectory bool) string {
	if len(l) == 0 {
		return ""
	}
	entryPath = norm.NFC.String(entryPath)
	name := path.Base(entryPath)
	for _, pattern := range l {
		if pattern.requiresDirectory && !isDirectory {
			continue
		}
		if refname.Match(pattern.glob, entryPath) || (pattern.matchesName && refname.Match(pattern.glob, name)) {
			return pattern.text
		}
	}
	return ""
}
