package rules

import (
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// maxRuleKeyCount bounds the keys of one rule, with each part of a dotted key. The time and memory of the TOML decoder grow with its square.
const maxRuleKeyCount = 100

// checkKeyCounts refuses, in linear time, a rules file with too many keys in one rule, or outside the rules. The decoder reports syntax errors.
func checkKeyCounts(text string) error {
	var parser unstable.Parser
	parser.Reset([]byte(text))
	// otherCount counts the keys that belong to no rule, and ruleCount those of the current one.
	var otherCount, ruleCount int
	for count := &otherCount; parser.NextExpression(); {
		expression := parser.Expression()
		key := expression.Key()
		isRule := key.Next() && key.IsLast() && strings.EqualFold(string(key.Node().Data), "rule")
		largestCount := 0
		switch {
		case expression.Kind == unstable.ArrayTable && isRule:
			count, ruleCount = &ruleCount, 0
		case expression.Kind == unstable.KeyValue && isRule && expression.Value().Kind == unstable.Array:
			for rules := expression.Value().Children(); rules.Next(); {
				largestCount = max(largestCount, countKeys(rules.Node()))
			}
		case expression.Kind != unstable.KeyValue && !strings.EqualFold(string(key.Node().Data), "rule"):
			count = &otherCount
			fallthrough
		default:
			*count += countKeys(expression)
		}
		if max(*count, largestCount) > maxRuleKeyCount {
			return fmt.Errorf("line %d: more than %d keys in one rule, or outside the rules; expected a list of [[rule]]",
				parser.Shape(key.Node().Raw).Start.Line, maxRuleKeyCount)
		}
	}
	return nil
}

func countKeys(node *unstable.Node) (count int) {
	if node.Kind == unstable.Key {
		return 1
	}
	for children := node.Children(); children.Next(); {
		count += countKeys(children.Node())
	}
	return count
}
