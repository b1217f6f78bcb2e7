package format3

import (
	"context"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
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

func (refusals) Verify(context.Context, backend.VerifyRequest) (backend.VerifyResult, error) {
	return backend.VerifyResult{}, refuse("verification")
}

func (refusals) Repair(context.Context, backend.RepairRequest) (backend.RepairResult, error) {
	return backend.RepairResult{}, refuse("repair")
}

func (refusals) AdoptRepair(context.Context, backend.Session) error { return nil }

func (refusals) ReadLosses(context.Context) ([]loss.Entry, error) {
	return nil, refuse("accepted losses")
}

func (refusals) DownloadRestored(context.Context) error { return refuse("accepted losses") }

func (refusals) FinishTransfer(context.Context) backend.MaintenanceNeed {
	return backend.MaintenanceNeed{}
}

func (refusals) SelectWork(context.Context) (runsUrgentStep, runsBoundedStep bool) {
	return false, true
}

func (refusals) RunStep(context.Context, backend.Step) (bool, error) {
	return false, refuse("maintenance")
}
