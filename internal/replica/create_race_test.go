package replica_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// A rival's directory appears between the mkdir and the listing. The rival then keeps it, or has seen both and deletes its own too.
func TestAdmissionSucceedsAfterARaceForTheStoreDirectory(t *testing.T) {
	t.Parallel()
	for _, isRivalKept := range []bool{false, true} {
		t.Run(fmt.Sprint("isRivalKept=", isRivalKept), func(t *testing.T) {
			remote := replicatest.New(t, 2)
			operator, server := remote.NewClone(), remote.Servers[1]
			MustSucceed(t, push(operator, mainName, 1))
			server.Wipe()
			rival, mkdirCount := filepath.Join(server.Root, replica.StorePrefix+"rival"), 0
			server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
				if strings.HasPrefix(request.Path, replica.StorePrefix) && !strings.Contains(request.Path, "/") {
					if request.Operation == transport.OperationMkdir {
						if mkdirCount++; mkdirCount == 1 {
							MustSucceed(t, os.Mkdir(rival, 0o777))
						}
					} else if request.Operation.IsWrite() && !isRivalKept {
						MustSucceed(t, os.Remove(rival))
					}
				}
				return apply(request)
			})
			MustSucceed(t, admit(operator, true))
			if directory := server.GetPath("."); (directory == rival) != isRivalKept {
				t.Errorf("the store directory is %s after %d mkdir requests", directory, mkdirCount)
			}
		})
	}
}
