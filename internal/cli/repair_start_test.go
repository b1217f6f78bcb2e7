package cli

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

func TestStartedRepairOfASingleServerAdvisesARepair(t *testing.T) {
	for serverCount, expected := range map[int]string{1: "run `bkv repair`", 2: "the clients now fill it"} {
		if message := describeRepair(&bkv.ServerRepair{}, true, serverCount); !strings.Contains(message, expected) {
			t.Errorf("the message for %d servers is %q, expected %q in it", serverCount, message, expected)
		}
	}
}
