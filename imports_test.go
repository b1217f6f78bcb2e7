package bkv

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const modulePath = "github.com/cuvela/bkv"

// packageTable maps each name in the package table of docs/architecture.md to the index of its row.
type packageTable map[string]int

func readPackageTable() packageTable {
	_, section, _ := strings.Cut(string(mustReturn(os.ReadFile("docs/architecture.md"))), "\n## Packages")
	table := packageTable{}
	for rowIndex, firstCell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(section, -1) {
		for _, match := range regexp.MustCompile("`([^`]+)`").FindAllStringSubmatch(firstCell, -1) {
			table[match[1]] = rowIndex
		}
	}
	return table
}

// findName returns the name in t of the package with importPath, or that of its nearest parent directory.
func (t packageTable) findName(importPath string) (name string, found bool) {
	if importPath == modulePath {
		return "bkv", true
	}
	name = strings.TrimPrefix(strings.TrimPrefix(importPath, modulePath+"/"), "internal/")
	for {
		slashIndex := strings.LastIndexByte(name, '/')
		if _, found := t[name]; found || slashIndex < 0 {
			return name, found
		}
		name = name[:slashIndex]
	}
}

// listImports returns the imports of each package of the module, without those of its tests.
func listImports() map[string][]string {
	output := mustReturn(exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output())
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		imports[paths[0]] = paths[1:]
	}
	return imports
}

func TestNoPackageImportsAnEarlierRowOfThePackageTable(t *testing.T) {
	table, exists := readPackageTable(), map[string]bool{}
	for importerPath, importedPaths := range listImports() {
		importer, found := table.findName(importerPath)
		if !found {
			t.Errorf("the package table of docs/architecture.md lacks %s", importerPath)
			continue
		}
		exists[importer] = true
		for _, importedPath := range importedPaths {
			imported, found := table.findName(importedPath)
			if strings.HasPrefix(importedPath, modulePath) && found && table[imported] < table[importer] {
				t.Errorf("%s imports %s, which is in an earlier row of the package table", importerPath, importedPath)
			}
		}
	}
	for name := range table {
		if !exists[name] {
			t.Errorf("the package table lists %s, which does not exist", name)
		}
	}
}

// The replay, merges and dates must give the same results on every machine.
func TestDeterministicPackagesImportNoSourceOfInput(t *testing.T) {
	forbidden := regexp.MustCompile(`^(os|net|syscall|(crypto|math)/rand|` + modulePath + `/internal/(vfs|transport))(/|$)`)
	imports := listImports()
	for _, name := range []string{"commitlog", "slice", "merge", "tree", "object"} {
		importedPaths, found := imports[modulePath+"/internal/"+name]
		if !found {
			t.Errorf("package %s does not exist", name)
		}
		for _, importedPath := range importedPaths {
			if forbidden.MatchString(importedPath) {
				t.Errorf("package %s imports %s", name, importedPath)
			}
		}
	}
}
