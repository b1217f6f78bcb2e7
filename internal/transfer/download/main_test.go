package download_test

import (
	"testing"

	"github.com/cuvela/bkv/internal/leaktest"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }
