// Package labservice runs the imports, exports and collections of .bkv/watch.toml for `sync --watch`, and stores their state for `status`.
//
// Each job repeats independently of the others and of the syncs, so an outage delays no import. An import commits in the
// same durable step, and the watcher saves that commit like any other.
package labservice

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/tree"
)

const (
	configFileName = "watch.toml"
	defaultMinAge  = 5 * time.Second
)

// Config is the content of watch.toml.
type Config struct {
	// MaxSize is the flag of `bkv gc`, as a number or a string.
	MaxSize any            `toml:"max-size"`
	Imports []ImportConfig `toml:"import"`
	Exports []ExportConfig `toml:"export"`

	maxSize int64
	source  configSource
}

// configSource is the result of one read of watch.toml. An absent file is an empty one.
type configSource struct{ text, readError string }

func readConfigSource(repositoryDirectory string) configSource {
	data, err := os.ReadFile(getStorePath(repositoryDirectory, configFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return configSource{readError: err.Error()}
	}
	return configSource{text: string(data)}
}

// HasJobs reports whether c gives the watcher anything to do beside its syncs.
func (c Config) HasJobs() bool { return len(c.Imports)+len(c.Exports) > 0 || c.maxSize > 0 }

// ImportConfig is one [[import]] table. Its fields, except Branch, are the flags of `bkv import`.
type ImportConfig struct {
	Directory   string   `toml:"directory"`
	Prefix      string   `toml:"prefix"`
	Exclude     []string `toml:"exclude"`
	AppendOnly  []string `toml:"append-only"`
	MinAge      *string  `toml:"min-age"`
	IsExclusive bool     `toml:"exclusive"`
	// Branch, unless it is empty, replaces the branch to which the job is bound.
	Branch string `toml:"branch"`

	minAge time.Duration
	// writtenDirectory is Directory before it was made absolute, and so outlasts a move of the repository.
	writtenDirectory string
}

func (c *ImportConfig) getOptions(repositoryDirectory string) bkv.ImportOptions {
	return bkv.ImportOptions{
		Prefix: c.Prefix, Exclude: c.Exclude, AppendOnly: c.AppendOnly, PatternDirectory: repositoryDirectory, MinAge: c.minAge, Exclusive: c.IsExclusive,
		UseStatCache: true, KeepReplacedLines: true, AcceptRecreated: true, CommitMessage: "Import " + cmp.Or(c.Prefix, "files"),
	}
}

// ExportConfig is one [[export]] table. Branch is a branch of the watcher's remote.
type ExportConfig struct {
	Directory string `toml:"directory"`
	Branch    string `toml:"branch"`
	Prefix    string `toml:"prefix"`
	IsShared  bool   `toml:"shared"`
	IsForced  bool   `toml:"force"`
}

func getStorePath(repositoryDirectory, name string) string {
	return filepath.Join(repositoryDirectory, filetree.RepositoryDirectory, name)
}

// ReadConfig returns the configuration of a repository, with absolute directories. It is empty if the file is absent,
// and a mistake is ErrInvalid.
func ReadConfig(repositoryDirectory string) (config Config, _ error) {
	source := readConfigSource(repositoryDirectory)
	config, err := parseConfig([]byte(source.text), repositoryDirectory)
	if source.readError != "" {
		err = errors.New(source.readError)
	}
	if err != nil {
		return Config{source: source}, failure.Errorf(failure.ErrInvalid, "%s: %w", getStorePath(repositoryDirectory, configFileName), err)
	}
	config.source = source
	return config, nil
}

func parseConfig(data []byte, repositoryDirectory string) (config Config, _ error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(data))
	if err == nil {
		err = toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(&config)
	}
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found {
		line, _ := unknown.Errors[0].Position()
		return config, fmt.Errorf("line %d: unknown setting %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	} else if invalid, found := errors.AsType[*toml.DecodeError](err); found {
		line, _ := invalid.Position()
		return config, fmt.Errorf("line %d: %w", line, err)
	} else if err != nil {
		return config, err
	}
	if config.MaxSize != nil {
		if config.maxSize, err = units.RAMInBytes(fmt.Sprint(config.MaxSize)); err != nil || config.maxSize <= 0 {
			return config, fmt.Errorf(`max-size is %v; expected a positive size such as "2G"`, config.MaxSize)
		}
	}
	isExported := map[string]bool{}
	for index := range config.Imports {
		if err := config.Imports[index].validate(repositoryDirectory); err != nil {
			return config, fmt.Errorf("[[import]] %d: %w", index+1, err)
		}
	}
	for index := range config.Exports {
		export := &config.Exports[index]
		err := validateMapping(repositoryDirectory, &export.Directory, export.Prefix)
		switch target := export.Directory + "\x00" + export.Prefix; {
		case err != nil:
		case export.Branch == "":
			err = errors.New("branch is required")
		case isExported[target]:
			err = errors.New("an earlier export has the same directory and prefix, so the two would replace each other's files")
		default:
			isExported[target], err = true, refname.Validate(export.Branch)
		}
		if err != nil {
			return config, fmt.Errorf("[[export]] %d: %w", index+1, err)
		}
	}
	return config, nil
}

func (c *ImportConfig) validate(repositoryDirectory string) (err error) {
	if c.minAge = defaultMinAge; c.MinAge != nil {
		if c.minAge, err = time.ParseDuration(*c.MinAge); err != nil || c.minAge < 0 {
			return fmt.Errorf(`min-age is %q; expected a duration such as "10s"`, *c.MinAge)
		}
	}
	if c.Branch != "" {
		if err := refname.Validate(c.Branch); err != nil {
			return err
		}
	}
	c.writtenDirectory = filepath.Clean(c.Directory)
	if err := validateMapping(repositoryDirectory, &c.Directory, c.Prefix); err != nil {
		return err
	}
	return filetree.ValidatePatterns(c.Directory, c.Exclude, c.AppendOnly)
}

// validateMapping also makes directory absolute. It need not exist, since its disk may be mounted later.
func validateMapping(repositoryDirectory string, directory *string, prefix string) error {
	switch {
	case *directory == "":
		return errors.New("directory is required")
	case strings.ContainsFunc(*directory, func(character rune) bool { return character < ' ' }):
		return fmt.Errorf(`directory %q contains a control character; put a Windows path in single quotes, as in 'C:\runs'`, *directory)
	case !filepath.IsAbs(*directory):
		*directory = filepath.Join(repositoryDirectory, *directory)
	}
	if prefix == "" {
		return nil
	} else if !strings.HasSuffix(prefix, "/") {
		return fmt.Errorf(`prefix %q must end in "/"`, prefix)
	}
	return tree.ValidateKey([]byte(prefix))
}
