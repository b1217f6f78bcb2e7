package cli

import (
	"os"

	"github.com/cuvela/bkv"
)

// readOptions builds the repository's options from the environment.
func (a *app) readOptions() (bkv.Options, error) {
	return bkv.Options{Author: os.Getenv("BKV_AUTHOR")}, nil
}
