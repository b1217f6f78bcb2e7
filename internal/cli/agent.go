package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newAgentCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "agent",
		Short: "Keep this repository's SSH connections open for its other commands",
		Long: `Keep a connection open to each SFTP server of this repository, until SIGTERM or Ctrl-C.

Your other commands in the repository use these connections instead of logging in, if they have the
same keys, known hosts and ssh configuration. They work the same without the agent, only more slowly.
It logs "ready" once it has tried each server. sync --watch includes an agent.`,
		Example: `  bkv agent &
  bkv push`,
		Args: acceptArguments(0, 0),
		RunE: a.withSignals(a.withRepository(func(ctx context.Context, repository *bkv.Repository, _ []string) error {
			return repository.RunAgent(ctx, newAgentOptions(a.newLogger(false)))
		})),
	}
}

// newAgentOptions returns the options that log the agent's events.
func newAgentOptions(logger *slog.Logger) bkv.AgentOptions {
	return bkv.AgentOptions{
		OnConnection: func(server string, err error) {
			if err != nil {
				logger.Warn("connection failed", "server", server, "error", err.Error())
			} else {
				logger.Info("connected", "server", server)
			}
		},
		OnReady: func() { logger.Info("ready") },
	}
}
