package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// sectionEditor edits a text of sections. The value of each setting starts with the number of its section.
type sectionEditor struct {
	*rand.Rand
	headingFormat, settingFormat string
	lastNumber                   int
}

type section struct {
	number   int
	settings []string
}

func (e *sectionEditor) newSetting(sectionNumber int) string {
	e.lastNumber++
	name := []string{"gain", "note", "unit", "warning"}[e.IntN(4)]
	return fmt.Sprintf(e.settingFormat, name, fmt.Sprintf("@%d.%d", sectionNumber, e.lastNumber))
}

func (e *sectionEditor) newSection() section {
	e.lastNumber++
	added := section{number: e.lastNumber}
	for range 2 + e.IntN(2) {
		added.settings = append(added.settings, e.newSetting(added.number))
	}
	return added
}

func (e *sectionEditor) editSections(base []section) []section {
	sections, index := slices.Clone(base), e.IntN(len(base))
	settings := slices.Clone(base[index].settings)
	switch e.IntN(6) {
	case 0:
		return slices.Insert(sections, e.IntN(len(base)+1), e.newSection())
	case 1:
		return slices.Delete(sections, index, index+1)
	case 2:
		return slices.Insert(slices.Delete(sections, index, index+1), e.IntN(len(base)), base[index])
	case 3:
		settings = slices.Insert(settings, e.IntN(len(settings)+1), e.newSetting(base[index].number))
	case 4:
		settings[e.IntN(len(settings))] = e.newSetting(base[index].number)
	default:
		settings = settings[:len(settings)-1]
	}
	sections[index].settings = settings
	return sections
}

func (e *sectionEditor) formatSections(sections []section) (text string) {
	for _, current := range sections {
		text += fmt.Sprintf(e.headingFormat, current.number) + strings.Join(current.settings, "")
	}
	return text
}

// findMisplacedSetting returns a line of text that is under the heading of another section, or "".
func (e *sectionEditor) findMisplacedSetting(text string) string {
	sectionNumber := 0
	for line := range strings.Lines(text) {
		_, _ = fmt.Sscanf(line, strings.TrimSpace(e.headingFormat), &sectionNumber) // fails unless line is a heading
		if strings.Contains(line, "@") && !strings.Contains(line, fmt.Sprintf("@%d.", sectionNumber)) {
			return line
		}
	}
	return ""
}

func TestMergeKeepsEachSettingInItsSection(t *testing.T) {
	const seedCount = 1000
	for _, formats := range [][2]string{
		{"[s%d]\n", "%s=%s\n"}, {"\n[s%d]\n", "%s = %s\n"}, {"sensor: %d\n", "%s: %s\n"},
		{"s%d:\n", "  %s: %s\n"}, {"## Day %d\n", "- %s %s\n"}, {"## Day %d\n", "%s %s\n"},
	} {
		for seed := range uint64(seedCount) {
			editor := sectionEditor{Rand: rand.New(rand.NewPCG(seed, 0)), headingFormat: formats[0], settingFormat: formats[1]}
			base := []section{editor.newSection(), editor.newSection(), editor.newSection()}[:1+seed%3]
			left, right := editor.editSections(base), editor.editSections(base)
			if len(base) > 2 {
				left, right = editor.editSections(left), editor.editSections(right)
			}
			texts := mapVersions(versions[[]section]{base, left, right}, editor.formatSections)
			merged, err := mergeSymmetrically(t, &Rule{Strategy: Log, RecordStart: `^(\[s|sensor: |s|## Day )\d+`}, texts[baseIndex], texts[leftIndex], texts[rightIndex])
			if err != nil && !mayRecordsConflict(mapVersions(versions[[]section]{base, left, right}, func(sections []section) []string {
				return mapSlice(sections, func(current section) string { return fmt.Sprint(current) })
			})) {
				t.Errorf("seed %d: %q conflict: %v", seed, texts, err)
			}
			if line := editor.findMisplacedSetting(merged); line != "" {
				t.Errorf("seed %d: %q merged to %q, where %q is in another section", seed, texts, merged, line)
			}
		}
	}
}

func TestLogMergesInsertionsThatStartNoSection(t *testing.T) {
	for _, texts := range []versions[string]{
		{"a=0\n", "b=1\nc=2\n", "d=3\n"},
		{"build/\n", "*.tmp\n.cache\n", "dist/\n"},
		{"09:00 start\n", "10:00 error\n  in step 3\n", "11:00 stop\n"},
		{"Ann: start\n", "Ann: calibrated\n", "Bob: replaced the fuse\n"},
		{"INFO: start\nWARN: hot\nINFO: a\n", "INFO: b\n", "WARN: cold\n"},
		{"start\n", "Traceback:\n  line 1\n", "stop\n"},
		{"# settings\na=0\n", "# gain\nb=1\n", "c=2\n"},
		{"[1]\n", "[-2]\n", "[3]\n"},
		{"# Log\n", "\n## Day 1\n### Gain\n- 1\n", "## Day 2\n- 2\n"},
	} {
		base, left, right := texts[baseIndex], texts[leftIndex], texts[rightIndex]
		merged, err := mergeSymmetrically(t, newLogRule(""), base, base+left, base+right)
		if err != nil || merged != base+left+right {
			t.Errorf("%q merged to %q, %v", texts, merged, err)
		}
	}
}
