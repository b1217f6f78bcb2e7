package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
)

const (
	// maxRequestLineSize bounds the JSON of a request, without its payload. It has room for a few million keys.
	maxRequestLineSize = 256 << 20
	// serveReleaseInterval is the longest time for which a server without a request keeps gc from freeing a pack.
	serveReleaseInterval = 2 * time.Second
)

// serveRequest is one line of input. docs/format/serve.md says which fields each operation takes.
type serveRequest struct {
	Operation string `json:"operation"`
	// PayloadSize is the number of bytes that follow the line.
	PayloadSize int64 `json:"payload_size"`

	Revision     string      `json:"revision"`
	Revisions    []string    `json:"revisions"`
	Key          string      `json:"key"`
	Keys         []string    `json:"keys"`
	Prefix       string      `json:"prefix"`
	Patterns     []string    `json:"patterns"`
	Limit        int         `json:"limit"`
	Ranges       []bkv.Range `json:"ranges"`
	Edits        []serveEdit `json:"edits"`
	Message      *string     `json:"message"`
	Exclude      []string    `json:"exclude"`
	RulesPath    string      `json:"rules_path"`
	ResolvePaths []string    `json:"resolve_paths"`
	IsDryRun     bool        `json:"dry_run"`
}

// serveEdit sets Key to the next Size bytes of the payload, or deletes it if Size is nil.
type serveEdit struct {
	Key  string `json:"key"`
	Size *int64 `json:"size"`
}

// serveEnd is the last line of each reply.
type serveEnd struct {
	ExitCode int      `json:"exit_code"`
	Error    string   `json:"error,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// stdioServer answers the requests of one client, one at a time.
type stdioServer struct {
	*app
	// path is the directory that the user has named, with its symbolic links.
	path string
	// requestMutex is held during a request, which can replace repository.
	requestMutex sync.Mutex
	repository   *bkv.Repository
	warningMutex sync.Mutex
	warnings     []string
}

func newServeCommand(a *app) *cobra.Command {
	var usesStdio bool
	command := &cobra.Command{
		Use:     "serve --stdio",
		Short:   "Answer batched requests on stdin, for the Python package",
		Example: `  echo '{"operation": "list", "prefix": "runs/"}' | bkv serve --stdio`,
		Args:    acceptArguments(0, 0),
	}
	command.Flags().BoolVar(&usesStdio, "stdio", false, "read requests from stdin, and write replies to stdout")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if !usesStdio {
			return newUsageError("serve needs --stdio")
		}
		server := &stdioServer{app: a}
		if server.path, err = a.getNamedDirectory(); err != nil {
			return err
		}
		if err := server.openCurrentClone(); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(command.Context())
		var releases sync.WaitGroup
		releases.Go(func() { server.releasePacksPeriodically(ctx) })
		err = server.serveRequests(ctx, bufio.NewReaderSize(a.stdin, 64<<10))
		cancel()
		releases.Wait()
		return errors.Join(err, server.repository.Close())
	}
	return command
}

// openCurrentClone makes s.repository the clone at s.path, which can be replaced or restored between two requests.
func (s *stdioServer) openCurrentClone() error {
	if s.repository != nil {
		if _, err := getCurrentBranchAt(s.path, s.repository); !errors.Is(err, bkv.ErrReplaced) {
			return nil // The request reports any other failure that affects it.
		}
	}
	s.directory = s.path
	opened, err := s.openRepository(func(options *bkv.Options) { options.Remote.OnWarning = s.addWarning })
	if err != nil {
		return err
	}
	if s.repository != nil {
		_ = s.repository.Close() // It has at most downloads to store, and can fail with bkv.ErrReplaced.
	}
	s.repository = opened
	return nil
}

func (s *stdioServer) releasePacksPeriodically(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(serveReleaseInterval):
			s.requestMutex.Lock()
			_ = s.repository.ReleasePacks() // Only downloads are at stake, and the next request reports a lasting failure.
			s.requestMutex.Unlock()
		}
	}
}

func (s *stdioServer) addWarning(message string) {
	s.warningMutex.Lock()
	defer s.warningMutex.Unlock()
	s.warnings = append(s.warnings, message)
}

// readServeRequest reads one line, and no more than about maxSize bytes of a longer one.
func readServeRequest(input *bufio.Reader, maxSize int) (request serveRequest, err error) {
	var fragments [][]byte
	for size := 0; len(fragments) == 0 || errors.Is(err, bufio.ErrBufferFull); {
		var fragment []byte
		fragment, err = input.ReadSlice('\n')
		if size += len(fragment); size > maxSize {
			return request, newUsageError("the request is longer than %d bytes; pass fewer keys in one call", maxSize)
		}
		fragments = append(fragments, bytes.Clone(fragment))
	}
	if err == nil {
		err = json.Unmarshal(bytes.Join(fragments, nil), &request, json.RejectUnknownMembers(true))
	}
	if err != nil {
		return request, newUsageError("malformed request; the client and the program may be of different releases: %w", err)
	}
	return request, nil
}

// serveRequests returns at the end of input, or at a malformed request, after which no request's start is known.
func (s *stdioServer) serveRequests(ctx context.Context, input *bufio.Reader) error {
	for {
		if _, err := input.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		request, err := readServeRequest(input, maxRequestLineSize)
		if err != nil {
			return err
		}
		payload := &io.LimitedReader{R: input, N: request.PayloadSize}
		var end serveEnd
		if err := s.addPartialRevision(s.answerRequest(ctx, request, payload)); err != nil {
			end = serveEnd{ExitCode: getExitCode(err), Error: describeError(err)}
		}
		s.warningMutex.Lock()
		end.Warnings, s.warnings = s.warnings, nil
		s.warningMutex.Unlock()
		_, err = io.Copy(io.Discard, payload)
		if err := errors.Join(err, s.writeLine("end", end), s.stdout.Flush()); err != nil {
			return err
		}
	}
}

func (s *stdioServer) writeLine(name string, content any) error {
	line, err := encodeJSON(map[string]any{name: content})
	if err == nil {
		_, err = s.stdout.WriteString(line)
	}
	return err
}

// writeItems writes a line for each of items, or for the first limit of them if that is positive.
func writeItems[T any](s *stdioServer, items iter.Seq2[T, error], limit int) error {
	for item, err := range items {
		if err == nil {
			err = s.writeLine("item", item)
		}
		if limit--; err != nil || limit == 0 {
			return err
		}
	}
	return nil
}

func (s *stdioServer) answerRequest(ctx context.Context, request serveRequest, payload *io.LimitedReader) error {
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	if err := s.openCurrentClone(); err != nil {
		return err
	}
	switch request.Operation {
	case "stat", "list", "list_level":
		return s.describeKeys(ctx, request)
	case "read", "prefetch":
		for piece, err := range s.repository.ReadRanges(ctx, request.Ranges) {
			if err != nil {
				return err
			} else if request.Operation == "read" {
				// A failed write also fails the flush that ends the reply.
				_, _ = fmt.Fprintf(s.stdout, "{\"index\":%d,\"payload_size\":%d}\n", piece.Index, len(piece.Data))
				_, _ = s.stdout.Write(piece.Data)
			}
		}
		return nil
	case "history":
		return s.writeVersions(ctx, request)
	case "diff":
		if len(request.Revisions) != 2 {
			return newUsageError("diff needs 2 revisions, not %d", len(request.Revisions))
		}
		return writeItems(s, s.repository.Diff(ctx, request.Revisions[0], request.Revisions[1], request.Prefix), request.Limit)
	case "merge":
		flags := mergeFlags{rulesPath: request.RulesPath, resolvePaths: request.ResolvePaths}
		options, err := flags.readOptions()
		if err != nil {
			return err
		}
		options.DryRun, options.Exclude = request.IsDryRun, request.Exclude
		result, err := s.repository.Merge(ctx, request.Revisions, options)
		return errors.Join(err, s.writeLine("item", result))
	case "check_paths":
		for _, path := range request.Keys {
			if err := s.writeLine("item", filetree.CheckPath(path)); err != nil {
				return err
			}
		}
		return nil
	case "update":
		return s.applyEdits(ctx, request, payload)
	}
	return newUsageError("unknown operation %q", request.Operation)
}

func (s *stdioServer) describeKeys(ctx context.Context, request serveRequest) error {
	snapshot, err := s.repository.OpenSnapshot(ctx, request.Revision)
	if err != nil {
		return err
	}
	var entries []bkv.Entry
	switch request.Operation {
	case "list":
		return writeItems(s, snapshot.ListMatching(ctx, request.Prefix, request.Patterns...), request.Limit)
	case "list_level":
		entries, err = snapshot.ListLevel(ctx, request.Prefix)
	default:
		entries, err = snapshot.StatKeys(ctx, request.Keys)
	}
	return errors.Join(err, writeItems(s, pipeline.IterateSlice(entries), request.Limit))
}

// writeVersions writes each commit that has changed request.Key, with the key's entry there.
func (s *stdioServer) writeVersions(ctx context.Context, request serveRequest) error {
	var commits []bkv.Commit
	for commit, err := range s.repository.LogKey(ctx, request.Key, request.Revisions...) {
		if err != nil {
			return err
		}
		if commits = append(commits, commit); len(commits) == request.Limit {
			break
		}
	}
	entries, err := s.repository.StatVersions(ctx, request.Key, commits)
	for index := 0; err == nil && index < len(commits); index++ {
		err = s.writeLine("item", struct {
			bkv.Commit
			Entry bkv.Entry `json:"entry"`
		}{commits[index], entries[index]})
	}
	return err
}

// applyEdits stages all edits or none, and commits if the request has a message.
func (s *stdioServer) applyEdits(ctx context.Context, request serveRequest, payload *io.LimitedReader) error {
	if slices.ContainsFunc(request.Edits, func(edit serveEdit) bool { return edit.Size != nil && *edit.Size < 0 }) {
		return newUsageError("an edit has a negative size")
	}
	var commit bkv.Hash
	err := s.repository.Update(ctx, func(batch *bkv.Batch) (err error) {
		for _, edit := range request.Edits {
			if edit.Size == nil {
				err = batch.Delete(edit.Key)
			} else {
				content := &io.LimitedReader{R: payload, N: *edit.Size}
				if err = batch.Put(ctx, edit.Key, content); err == nil && content.N > 0 {
					err = newUsageError("the value of key %q ends %d bytes before its size", edit.Key, content.N)
				}
			}
			if err != nil {
				return err
			}
		}
		if _, err := io.Copy(io.Discard, payload); err != nil {
			return err
		} else if payload.N > 0 {
			return newUsageError("the payload ends %d bytes before its size", payload.N)
		}
		if request.Message != nil {
			commit, err = batch.Commit(ctx, *request.Message)
		}
		return err
	})
	if err != nil || commit.IsZero() {
		return err
	}
	return s.writeLine("item", commit)
}
