package rules

import (
	"regexp"
	"sync"
)

// compileOnFirstUse returns a getter of the compiled expression. Most commands never call it, and start sooner.
func compileOnFirstUse(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}
