package rules

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// settingsFile is an INI file. The identity of a line is its section and its name.
type settingsFile struct {
	order    []int
	sections map[int]map[int]int
}

const settingNameCount = 4

func (f settingsFile) formatText() (text string) {
	for _, section := range f.order {
		text += fmt.Sprintf("[s%d]\n", section)
		for _, name := range slices.Sorted(maps.Keys(f.sections[section])) {
			text += fmt.Sprintf("%c = %d\n", 'a'+name, f.sections[section][name])
		}
	}
	return text
}

func generateSettings(random *rand.Rand, valueCount int) map[int]int {
	settings := map[int]int{}
	for range 1 + random.IntN(2*settingNameCount) {
		settings[random.IntN(settingNameCount)] = 1 + random.IntN(valueCount)
	}
	return settings
}

// editSettings returns a copy of f with a few changes. It numbers new sections from firstSection.
func (f settingsFile) editSettings(random *rand.Rand, valueCount, firstSection int) settingsFile {
	edited := settingsFile{slices.Clone(f.order), map[int]map[int]int{}}
	for section, settings := range f.sections {
		edited.sections[section] = maps.Clone(settings)
	}
	for count := range 1 + random.IntN(2) {
		index := random.IntN(len(edited.order))
		section := edited.order[index]
		switch random.IntN(8) {
		case 0:
			edited.order = slices.Delete(edited.order, index, index+1)
			delete(edited.sections, section)
		case 1:
			edited.order = slices.Insert(edited.order, index+random.IntN(2), firstSection+count)
			edited.sections[firstSection+count] = generateSettings(random, valueCount)
		case 2:
			edited.order = slices.Insert(slices.Delete(edited.order, index, index+1), random.IntN(len(edited.order)), section)
		case 3, 4:
			delete(edited.sections[section], random.IntN(settingNameCount))
		default:
			edited.sections[section][random.IntN(settingNameCount)] = 1 + random.IntN(valueCount)
		}
	}
	return edited
}

// listSettings returns the sorted lines of an INI text, each after the heading of its section.
func listSettings(text string) (lines []string) {
	heading := ""
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if strings.HasPrefix(line, "[") {
			heading = line
		}
		lines = append(lines, heading+line)
	}
	return slices.Sorted(slices.Values(lines))
}

// mergeSettingsByIdentity returns the right result of listSettings, or false if the merge must conflict. As union
// does with any two insertions, it keeps both values of a setting that two heads added.
func mergeSettingsByIdentity(base settingsFile, heads []settingsFile) (_ []string, isClean bool) {
	lines := listSettings(base.formatText())
	original, replacements := slices.Clone(lines), map[string]string{}
	for _, head := range heads {
		headLines := listSettings(head.formatText())
		for _, line := range original {
			if slices.Contains(headLines, line) {
				continue
			}
			replacement := ""
			if name, _, isSetting := strings.Cut(line, "="); isSetting {
				if index := slices.IndexFunc(headLines, func(other string) bool { return strings.HasPrefix(other, name) }); index >= 0 {
					replacement = headLines[index]
				}
			}
			if other, isChanged := replacements[line]; isChanged && other != replacement {
				return nil, false
			}
			replacements[line] = replacement
		}
		lines = append(lines, headLines...)
	}
	lines = slices.DeleteFunc(lines, func(line string) bool { _, isChanged := replacements[line]; return isChanged })
	return slices.Compact(slices.Sorted(slices.Values(lines))), true
}

func TestSettingsKeepTheirIdentity(t *testing.T) {
	cleanCount, mergeCount := 0, 0
	for seed := range uint64(6000) {
		random, valueCount := rand.New(rand.NewPCG(seed, 0)), []int{1, 2, 9}[seed%3]
		base := settingsFile{sections: map[int]map[int]int{}}
		for section := range 3 + random.IntN(4) {
			base.order, base.sections[section] = append(base.order, section), generateSettings(random, valueCount)
		}
		var heads []settingsFile
		for head := range 2 + int(seed/3%2) {
			heads = append(heads, base.editSettings(random, valueCount, 10+10*head))
		}
		expected, isClean := mergeSettingsByIdentity(base, heads)
		texts := mapSlice(heads, settingsFile.formatText)
		for range texts {
			texts, mergeCount = append(texts[1:], texts[0]), mergeCount+1
			outcome, err := mergeTexts(&Rule{Strategy: Settings, Separator: "=", RecordStart: `^\[`}, base.formatText(), texts, Resolution{})
			if err != nil {
				t.Fatal(err)
			}
			if outcome.ConflictCount > 0 {
				continue
			}
			cleanCount++
			if !isClean || !slices.Equal(listSettings(string(outcome.Value)), expected) {
				t.Errorf("seed %d: %q and %q merged to %q", seed, base.formatText(), texts, outcome.Value)
				break
			}
		}
	}
	if t.Log(cleanCount, "of", mergeCount, "are clean"); 2*cleanCount < mergeCount {
		t.Errorf("only %d of %d merges were clean", cleanCount, mergeCount)
	}
}
