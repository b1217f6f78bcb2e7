package knownissue

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheStatedFailurePasses(t *testing.T) {
	for _, test := range []struct {
		name, reason      string
		failure           error
		isFailureExpected bool
	}{
		{"stated reason", "is lost", errors.New("the row is lost"), false},
		{"other reason", "is lost", errors.New("the setup failed"), true},
		{"fixed", "is lost", nil, true},
		{"no reason", "", errors.New("the row is lost"), true},
	} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "EXAMPLE", test.reason, test.failure)
		if recorder.hasFailed != test.isFailureExpected {
			t.Errorf("%s: hasFailed is %v, expected %v", test.name, recorder.hasFailed, test.isFailureExpected)
		}
	}
}
