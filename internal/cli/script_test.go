package cli

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/remotetest"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"bkv": func() { os.Exit(Main()) }})
}

// TestScripts runs testdata/*.txtar. Besides testscript's commands, a script can use:
//
//	exits CODE PROGRAM ARG...  run PROGRAM, and expect exit code CODE
//	capture NAME [MEMBER]      set $NAME to the last stdout, or to a member of the JSON object on it
//	start-server NAME          serve the directory NAME over HTTP, on its earlier port if any; set $NAME to its URL
//	stop-server NAME
//	wait-until TEXT PROGRAM ARG...  repeat PROGRAM until its stdout contains TEXT
func TestScripts(t *testing.T) {
	repositoryRoot, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("BKV_AUTHOR", "tester")
			environment.Setenv("BKV_NO_DETACH", "1") // a detached process would race with the script
			environment.Setenv("EXAMPLES", filepath.Join(repositoryRoot, "examples"))
			environment.Values[serversKey{}] = map[string]*fileserver.Server{}
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits":        expectExitCode,
			"capture":      captureOutput,
			"start-server": startServer,
			"stop-server":  stopServer,
			"wait-until":   waitUntilOutput,
			"extract-fixture": func(script *testscript.TestScript, _ bool, args []string) {
				archive, err := zip.OpenReader(filepath.Join(repositoryRoot, "testdata", args[0]))
				script.Check(err)
				script.Check(errors.Join(os.CopyFS(script.MkAbs("."), archive), archive.Close()))
			},
		},
	})
}

func expectExitCode(script *testscript.TestScript, _ bool, args []string) {
	exitCode, err := 0, script.Exec(args[1], args[2:]...)
	if exitErr, found := errors.AsType[*exec.ExitError](err); found {
		exitCode, err = exitErr.ExitCode(), nil
	}
	if script.Check(err); strconv.Itoa(exitCode) != args[0] {
		script.Fatalf("exit code %d, expected %s", exitCode, args[0])
	}
}

func captureOutput(script *testscript.TestScript, _ bool, args []string) {
	text := strings.TrimSpace(script.ReadFile("stdout"))
	if len(args) == 2 {
		var members map[string]any
		script.Check(json.Unmarshal([]byte(text), &members))
		text, _ = members[args[1]].(string)
	}
	if text == "" {
		script.Fatalf("nothing to capture")
	}
	script.Setenv(args[0], text)
}

type serversKey struct{}

func startServer(script *testscript.TestScript, _ bool, args []string) {
	config := fileserver.Config{Root: script.MkAbs(args[0]), ListenAddress: strings.TrimPrefix(script.Getenv(args[0]), "http://")}
	if config.ListenAddress == "" {
		address, release := remotetest.ReserveAddress()
		script.Defer(release)
		config.ListenAddress = address
	}
	script.Check(os.MkdirAll(config.Root, 0o777))
	server, err := fileserver.Start(config)
	script.Check(err)
	script.Defer(func() { stopServer(script, false, args) })
	script.Value(serversKey{}).(map[string]*fileserver.Server)[args[0]] = server
	script.Setenv(args[0], server.URL)
}

func stopServer(script *testscript.TestScript, _ bool, args []string) {
	servers := script.Value(serversKey{}).(map[string]*fileserver.Server)
	if server := servers[args[0]]; server != nil {
		_ = server.Close()
		delete(servers, args[0])
	}
}

func waitUntilOutput(script *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		_ = script.Exec(args[1], args[2:]...) // it may fail until the condition holds
		if strings.Contains(script.ReadFile("stdout"), args[0]) {
			return
		}
	}
	script.Fatalf("stdout never contained %q", args[0])
}
