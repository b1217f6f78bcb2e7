package labservice

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const validConfig = `max-size = "2G"
[[import]]
directory = "läufe" # a comment
min-age = "10s"
[[export]]
branch = "approved"
directory = "instrument"
`

func TestConfigAsEditorsSaveIt(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validConfig)
	for _, text := range []string{validConfig, "\ufeff" + validConfig, strings.ReplaceAll(validConfig, "\n", "\r\n"), utf16, strings.TrimSpace(validConfig)} {
		config, err := parseConfig([]byte(text), "lab")
		if err != nil || config.Imports[0].Directory != filepath.Join("lab", "läufe") || config.Imports[0].minAge != 10*time.Second || len(config.Exports) != 1 {
			t.Errorf("parseConfig(%q) = %+v, %v", text, config, err)
		}
	}
}

func TestMistakeInConfigIsNamed(t *testing.T) {
	const anImport, anExport = "[[import]]\ndirectory = 'a'\n", "[[export]]\ndirectory = 'a'\nbranch = 'b'\n"
	for text, expected := range map[string]string{
		"max-size = 'a lot'":                           "expected a positive size",
		"[[import]]":                                   "[[import]] 1: directory is required",
		anImport + "min_age = '1s'":                    `line 3: unknown setting "import.min_age"`,
		anImport + "min-age = 10":                      "line 3: ",
		anImport + "min-age = '-1s'":                   "expected a duration",
		anImport + "prefix = 'lab/1'":                  `must end in "/"`,
		anImport + "append-only = ['[']":               "the append-only pattern",
		`[[import]]` + "\n" + `directory = "C:\runs"`:  "single quotes",
		"[[export]]\ndirectory = 'a'":                  "branch is required",
		anExport + anExport:                            "[[export]] 2: an earlier export",
		strings.Replace(anExport, "'b'", "'lab/*'", 1): "lab/*",
	} {
		if _, err := parseConfig([]byte(text), "lab"); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("parseConfig(%q) = %v, expected %q", text, err, expected)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(validConfig))
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := parseConfig(data, "lab")
		for _, job := range config.Imports {
			if err == nil && (job.Directory == "" || job.minAge < 0) {
				t.Errorf("%+v is accepted", job)
			}
		}
	})
}
