package cli

import (
	"errors"

	"github.com/cuvela/bkv"
)

// readAllowPartial reports whether --allow-partial or BKV_ALLOW_PARTIAL is set.
func (a *app) readAllowPartial() (bool, error) {
	if a.allowsPartial {
		return true, nil
	}
	return readBoolean("BKV_ALLOW_PARTIAL")
}

// printReadResult is printResult for a read of heads, which has done all its work if err is bkv.ErrPartial.
func (a *app) printReadResult(result any, err error, printHuman func()) error {
	if errors.Is(err, bkv.ErrPartial) && !a.json {
		a.progress.stop()
		printHuman()
	}
	return a.printResult(result, err, printHuman)
}

// addPartialRevision returns the error of a command that has ended with err. It adds partialRevisionErr if
// the command has done its work, or has found nothing at the revision.
func (a *app) addPartialRevision(err error) error {
	partialErr := a.partialRevisionErr
	a.partialRevisionErr = nil
	if partialErr == nil || (err != nil && !errors.Is(err, bkv.ErrNotFound)) {
		return err
	}
	return errors.Join(err, partialErr)
}
