package rules

import (
	"fmt"
	"strings"
	"testing"
)

func TestRulesFileWithTooManyKeysIsRefusedBeforeDecoding(t *testing.T) {
	const rule = "[[rule]]\npattern = 'a'\nmerge = 'json'\n"
	repeatNumbered := func(format string) (text string) {
		for index := range 2 * maxRuleKeyCount {
			text += fmt.Sprintf(format, index)
		}
		return text
	}
	dotted := strings.Repeat("a.", 2*maxRuleKeyCount) + "a"
	for _, text := range []string{
		repeatNumbered("k%d = 1\n"), rule + repeatNumbered("k%d = 1\n"), rule + dotted + " = 1\n", "[" + dotted + "]\n", repeatNumbered(rule + "[t%d]\n"),
		rule + repeatNumbered("[rule.t%d]\n"), "rule = [{" + repeatNumbered("k%d = 1, ") + "z = 1}]", "rule = {" + repeatNumbered("k%d = 1, ") + "z = 1}",
	} {
		if _, err := ParseStored([]byte(text)); err == nil || !strings.Contains(err.Error(), "more than 100 keys") {
			t.Errorf("ParseStored(%.60q) returned %v, expected too many keys", text, err)
		}
	}
	for _, text := range []string{strings.Repeat(rule, 1000), "rule = [" + strings.Repeat("{pattern = 'a', merge = 'json'},", 1000) + "]"} {
		if set, err := Parse([]byte(text)); err != nil || len(set) != 1000 {
			t.Errorf("Parse(%.60q) returned %d rules, %v; expected 1000", text, len(set), err)
		}
	}
}

func FuzzCheckKeyCounts(f *testing.F) {
	for _, text := range []string{"[[rule]]\npattern = 'a'\n[rule.x]\n", "rule = [{a.b = 1}, [2]]\n# comment\n", "[a\n"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if err := checkKeyCounts(text); err != nil && len(text) <= maxRuleKeyCount {
			t.Errorf("checkKeyCounts(%q) = %v for fewer bytes than the limit", text, err)
		}
	})
}
