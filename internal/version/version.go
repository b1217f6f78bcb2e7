// Package version names the build, for the --version flag of each program.
package version

import (
	"runtime"
	"runtime/debug"
)

// release is set by `make dist` and `make install`. Otherwise it comes from the module's build information.
var release string

// Describe returns the release, the Go version and the platform.
func Describe() string {
	name := release
	if info, found := debug.ReadBuildInfo(); found && name == "" {
		name = info.Main.Version
	}
	return name + " (" + runtime.Version() + " " + runtime.GOOS + "/" + runtime.GOARCH + ")"
}
