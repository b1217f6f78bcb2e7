package merge

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// Each lab alternates its own key between two values. With a new value each day, the work is constant.
func TestWorkOfDailyMergesOfRecurringValuesDoesNotGrowWithTheHistory(t *testing.T) {
	history := newDailyMerges(t, 8, contents{"k": "0"}, Options{})
	err := history.checkConstantWork(8, func(_ object.Hash, labIndex int) contents {
		return contents{fmt.Sprint("lab/", labIndex): fmt.Sprint(history.day % 2)}
	})
	history.check(err)
}
