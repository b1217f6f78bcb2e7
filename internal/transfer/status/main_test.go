package status_test

import (
	"os"
	"testing"

	"github.com/cuvela/bkv/internal/leaktest"
)

func TestMain(m *testing.M) {
	_ = os.Setenv("BKV_TEST_FORMAT", "3") // for the remotes of package remotetest
	leaktest.RunTests(m)
}
