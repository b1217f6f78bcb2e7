package httpwire

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
)

func TestErrorClassesSurviveTheStatusCode(t *testing.T) {
	classes := []error{
		transport.ErrSyncFailed, transport.ErrUnreadable, transport.ErrNoSpace, transport.ErrRejected,
		fs.ErrNotExist, fs.ErrExist,
	}
	for _, expected := range classes {
		if class := GetErrorClass(GetErrorStatus(fmt.Errorf("append: %w", expected))); !errors.Is(class, expected) {
			t.Errorf("class is %v, expected %v", class, expected)
		}
	}
}
