package format3

import (
	"context"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
)

// unfinished refuses the operations that format 3 lacks so far. Its methods are one level of embedding deeper than those of any other
// field of Session, which therefore take precedence.
type unfinished struct{ refusals }

type refusals struct{}

func refuse(operation string) error {
	return failure.Errorf(failure.ErrInvalid, "format 3 is under construction, and lacks %s", operation)
}

func (refusals) ReadStatus(context.Context, []backend.Head) ([]backend.ServerStatus, error) {
	return nil, refuse("the status of servers")
}
