package catchup

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/knownissue"
)

func TestKnownIssueClientWithAWrongClockIgnoresALease(t *testing.T) {
	const name = "step"
	f := newFixture(t)
	defer AcquireLease(t.Context(), f.session, f.session.Members[0], name, true)()
	reader := f.openSession()
	reader.Config.Environment.Now = func() time.Time { return time.Now().Add(time.Hour) }
	var failure error
	if IsLeaseFree(t.Context(), reader, reader.Members[0], name) {
		failure = errors.New("the lease is free, although its holder has just claimed it")
	}
	knownissue.ExpectFailure(t, "FL9", "the lease is free", failure)
}
