package backend

import "github.com/cuvela/bkv/internal/failure"

// ErrFetchedEntryLost means that a single server has lost a saved push which this clone has read. A repair in this clone restores it.
var ErrFetchedEntryLost = failure.Errorf(failure.ErrServerLost, "the server has lost a push that this clone has fetched")
