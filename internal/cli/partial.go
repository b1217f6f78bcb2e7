package cli

import (
	"errors"
	"os"
	"strconv"

	"github.com/cuvela/bkv"
)

// readAllowPartial reports whether --allow-partial or BKV_ALLOW_PARTIAL is set.
func (a *app) readAllowPartial() (bool, error) {
	text := os.Getenv("BKV_ALLOW_PARTIAL")
	if text == "" || a.allowsPartial {
		return a.allowsPartial, nil
	}
	isAllowed, err := strconv.ParseBool(text)
	if err != nil {
		return false, newUsageError("BKV_ALLOW_PARTIAL is %q; expected 1 or 0", text)
	}
	return isAllowed, nil
}

// printReadResult is printResult for a read of heads, which has done all its work if err is bkv.ErrPartial.
func (a *app) printReadResult(result any, err error, printHuman func()) error {
	if errors.Is(err, bkv.ErrPartial) && !a.json {
		a.progress.stop()
		printHuman()
	}
	return a.printResult(result, err, printHuman)
}
