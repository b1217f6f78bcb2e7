// Command bkv is the command line of a versioned key-value store. docs/commands.md is its manual.
package main

import (
	"os"

	"github.com/cuvela/bkv/internal/cli"
)

func main() { os.Exit(cli.Main()) }
