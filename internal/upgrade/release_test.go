package upgrade_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/fileserver"
	. "github.com/cuvela/bkv/internal/remotetest"
)

var releasesDirectory = flag.String("releases", "", "the directory with VERSION/bkv for releases 0.1 to 0.4; see testdata/generate.sh")

// oldRequest is a request of a released program.
type oldRequest struct {
	Server          int
	Operation, Path string
	Length          string `json:",omitempty"`
	Body            []byte `json:",omitempty"`
	// client identifies the process.
	client string
}

// site runs released programs against file servers. Its directory has the layout of a fixture.
type site struct {
	fixture
	// release is the version of the program that runs the next commands.
	release string
	// filter, if set, precedes each request, and returns whether it reaches its server.
	filter atomic.Pointer[func(oldRequest) bool]
	// process is that of the last command.
	process atomic.Pointer[os.Process]
	commits []bkv.Hash
}

func skipWithoutReleases(t *testing.T) {
	if *releasesDirectory == "" {
		t.Skip("it needs the flag -releases")
	}
}

// startSite returns a remote that release has created, with the full clone "lab".
func startSite(t *testing.T, release string, serverCount int) *site {
	s := &site{release: release, fixture: fixture{Remote: &Remote{T: t}, directory: t.TempDir()}}
	for index := range serverCount {
		root := filepath.Join(s.directory, fmt.Sprint("server-", index))
		s.Roots, s.URLs = append(s.Roots, root), append(s.URLs, s.startServer(index, root))
	}
	s.configure()
	s.run(0, ".", slices.Concat([]string{"remote", "init"}, s.URLs)...)
	s.clone("lab")
	return s
}

// startServer creates the directory root for the server at index, and returns its URL.
func (s *site) startServer(index int, root string) string {
	MustSucceed(os.Mkdir(root, 0o777))
	server := MustReturn(fileserver.Start(fileserver.Config{Root: root, ListenAddress: "127.0.0.1:0"}))
	proxy := httputil.NewSingleHostReverseProxy(MustReturn(url.Parse(server.URL)))
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	front := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, next *http.Request) {
		body, err := io.ReadAll(next.Body)
		query, filter := next.URL.Query(), s.filter.Load()
		if err != nil || filter != nil && !(*filter)(oldRequest{index, cmp.Or(query.Get("op"), "read"), next.URL.Path[1:], query.Get("length"), body, next.Header.Get("Bkv-Client")}) {
			panic(http.ErrAbortHandler)
		}
		next.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(response, next)
	}))
	s.T.Cleanup(func() { front.Close(); server.Close() })
	return front.URL
}

// runCommand runs the program in the directory clone.
func (s *site) runCommand(input, clone string, args ...string) (exitCode int, output, diagnostics string) {
	var stdout, stderr strings.Builder
	command := exec.Command(filepath.Join(*releasesDirectory, s.release, "bkv"), args...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = filepath.Join(s.directory, clone), strings.NewReader(input), &stdout, &stderr
	command.Env = []string{"BKV_NO_DETACH=1", "BKV_RETRY_TIMEOUT=2s", "BKV_AUTHOR=" + clone + "@" + s.release, "HOME=" + s.directory}
	MustSucceed(command.Start())
	s.process.Store(command.Process)
	_ = command.Wait()
	return command.ProcessState.ExitCode(), stdout.String(), stderr.String()
}

// run checks the exit code of a command, unless expectedCode is negative, and returns its output.
func (s *site) run(expectedCode int, clone string, args ...string) string {
	s.T.Helper()
	code, output, diagnostics := s.runCommand("", clone, args...)
	if code != expectedCode && expectedCode >= 0 {
		s.T.Fatalf("release %s: %q exits %d, expected %d: %s", s.release, args, code, expectedCode, diagnostics)
	}
	return output
}

func (s *site) clone(name string, flags ...string) {
	s.T.Helper()
	if len(s.URLs) == 2 {
		flags = append(flags, "--mirror", s.URLs[1])
	}
	s.run(0, ".", slices.Concat([]string{"clone", s.URLs[0], name}, flags)...)
}

// commit commits pairs of a key and a value.
func (s *site) commit(clone, message string, pairs ...string) bkv.Hash {
	var input bytes.Buffer
	for pair := range slices.Chunk(pairs, 2) {
		MustSucceed(json.NewEncoder(&input).Encode(map[string]any{"key": pair[0], "value_base64": []byte(pair[1])}))
		if !slices.Contains(s.Keys, pair[0]) {
			s.Keys = append(s.Keys, pair[0])
		}
	}
	if code, _, diagnostics := s.runCommand(input.String(), clone, "import", "-"); code != 0 {
		s.T.Fatalf("import exits %d: %s", code, diagnostics)
	}
	s.commits = append(s.commits, decodeLines[namedCommit](s.run(0, clone, "commit", "--json", "-m", message))[0].Commit)
	return s.commits[len(s.commits)-1]
}

// save commits pairs of a key and a value, and pushes them.
func (s *site) save(clone string, pairs ...string) bkv.Hash {
	s.T.Helper()
	commit := s.commit(clone, "Set "+pairs[0], pairs...)
	s.run(0, clone, "push")
	return commit
}

// pushDuringOutage commits key, and pushes it while the server at index is down.
func (s *site) pushDuringOutage(clone string, index int, key string) bkv.Hash {
	s.filter.Store(new(func(next oldRequest) bool { return next.Server != index }))
	defer s.filter.Store(nil)
	commit := s.commit(clone, "Set "+key, key, "1")
	s.run(5, clone, "push")
	return commit
}

// runAsOperator runs a command of release 0.4 in a new clone without commits.
func (s *site) runAsOperator(expectedCode int, args ...string) {
	s.T.Helper()
	defer func(release string) { s.release = release }(s.release)
	s.release = "0.4"
	s.run(0, ".", "init", "operator")
	s.run(0, "operator", slices.Concat([]string{"remote", "add", "origin"}, s.URLs)...)
	s.run(expectedCode, "operator", args...)
	MustSucceed(os.RemoveAll(filepath.Join(s.directory, "operator")))
}

func decodeLines[T any](output string) (items []T) {
	for line := range strings.Lines(output) {
		items = append(items, *new(T))
		MustSucceed(json.Unmarshal([]byte(line), &items[len(items)-1]))
	}
	return items
}

func generateText(seed uint64, size int) string {
	data := make([]byte, size)
	MustReturn(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data))
	return string(data)
}

// pushSmallHistory makes 5 moves with a merge and a tag, and a lazy clone that lacks the last two. Its upgrade writes several batches.
func (s *site) pushSmallHistory() {
	for index := range 2 {
		s.commit("lab", "Add a large value", fmt.Sprint("large/", index), generateText(uint64(index), 5<<10))
	}
	s.run(0, "lab", "tag", "v1", "main~1")
	s.run(0, "lab", "push", "--tags")
	s.run(0, "lab", "switch", "-c", "lab/1")
	s.save("lab", "b", generateText(2, 5<<10))
	s.run(0, "lab", "switch", "main")
	s.clone("lazy", "--lazy")
	s.clone("full")
	s.save("lab", "c", generateText(3, 5<<10), "key", "a value that rots")
	s.run(0, "lab", "merge", "lab/1")
	s.save("lab", "d", generateText(4, 5<<10))
}

// Each run stops a real program before one of its requests, for the duration of a whole upgrade. Afterwards that program repairs and pushes.
func TestPausedReleaseExitsZeroOnlyForAConvertedPush(t *testing.T) {
	skipWithoutReleases(t)
	t.Parallel()
	for _, release := range []string{"0.1", "0.2", "0.3", "0.4"} {
		for _, operation := range []string{"push", "repair"} {
			t.Run(release+" "+operation, func(t *testing.T) {
				t.Parallel()
				forEachStep(t, 8, func(t *testing.T, step *trigger) {
					s := startSite(t, release, 2)
					s.pushSmallHistory()
					commit := s.commit("lab", "Add a late value", "late", "1")
					if operation == "repair" {
						s.flagAsStale(0)
					}
					var pausedClient atomic.Pointer[string]
					resumed := make(chan struct{})
					s.filter.Store(new(func(next oldRequest) bool {
						if pausedClient.CompareAndSwap(nil, &next.client); next.client != *pausedClient.Load() {
							return true
						} else if fires, hasFired := step.count(operation == "push" || next.isWrite() || next.Path == "format"); !fires && hasFired {
							<-resumed
						} else if fires {
							defer close(resumed)
							if operation == "repair" {
								(&site{fixture: s.fixture}).runAsOperator(-1, "repair") // it may be overtaken by a request in progress
							}
							if err := s.upgrade(); err != nil && operation == "push" {
								t.Errorf("upgrade = %v", err)
							}
						}
						return true
					}))
					code, _, _ := s.runCommand("", "lab", operation)
					isSaved := code == 0 && operation == "push"
					if _, hasFired := step.count(false); hasFired {
						<-resumed // the program may have timed out
					}
					s.filter.Store(nil)
					s.run(-1, "lab", "repair")
					code, _, diagnostics := s.runCommand("", "lab", "push")
					if isSaved = isSaved || code == 0; code != 0 && operation == "push" && s.hasMarkedFormat() && !strings.Contains(diagnostics, "upgrade bkv") {
						t.Errorf("the next push exits %d with %q, expected the advice to upgrade bkv", code, diagnostics)
					}
					if !s.hasMarkedFormat() {
						s.runAsOperator(0, "repair")
					}
					s.completeUpgrade()
					s.expectSavedPush(s.openClone("lab"), commit, isSaved, isSaved)
				})
			})
		}
	}
}
