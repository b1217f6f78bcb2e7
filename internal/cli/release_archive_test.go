//go:build unix

package cli

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestReleaseArchiveHasEveryPageThatItsManualLinksTo(t *testing.T) {
	shell := newTestShell(t)
	copied := regexp.MustCompile(`cp -R \$\(wildcard (.*)\) (.*) dist/`).FindStringSubmatch(shell.readPage("Makefile"))
	included, root := strings.Fields(copied[1]+" "+copied[2]), os.DirFS("../..")
	pages := []string{"README.md", "CHANGELOG.md", "CONTRIBUTING.md"}
	for _, pattern := range []string{"docs/*.md", "docs/*/*.md"} {
		matches, _ := fs.Glob(root, pattern) // the pattern is valid
		pages = append(pages, matches...)
	}
	for _, page := range pages {
		for _, link := range regexp.MustCompile(`\]\(([^):#]+\.md)[)#]`).FindAllStringSubmatch(shell.readPage(page), -1) {
			target := path.Join(path.Dir(page), link[1])
			topName, _, _ := strings.Cut(target, "/")
			if _, err := fs.Stat(root, target); err != nil || !slices.Contains(included, topName) {
				t.Errorf("%s links to %s, which the archive lacks", page, target)
			}
		}
	}
}
