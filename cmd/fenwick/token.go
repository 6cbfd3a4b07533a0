package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
)

const quotaUsage = "the most that the token may upload, such as 10GB; 0 is unlimited"

func init() { commandConstructors = append(commandConstructors, newTokenCommand) }

func newTokenCommand() *cobra.Command {
	command := newGroupCommand("token", "Manage the named tokens with which depositors use a node's gateway")
	command.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenUpdateCommand(), newTokenRevokeCommand())
	return command
}

// bindTokenCommand adds --data-dir to command and makes run its action. The node may be running.
func bindTokenCommand(command *cobra.Command, run func(directory tokens.Directory, arguments []string) error) *cobra.Command {
	path := addDataDirectoryFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if _, err := os.Stat(filepath.Join(*path, datadir.VersionFile)); err != nil {
			return fmt.Errorf("%s: %w: %w", *path, datadir.ErrNotInitialized, err)
		}
		info, err := os.Stat(filepath.Join(*path, datadir.KeyFile))
		if err != nil {
			return err
		}
		if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() { // The node could not read the new files.
			return fmt.Errorf("the node in %s belongs to user %d: run this command as that user, as with \"sudo -u '#%[2]d'\"", *path, owner)
		}
		return run(tokens.GetDirectory(*path), arguments)
	}
	return command
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --data-dir DIR NAME [--quota SIZE [--period DURATION]]",
		Short: "Create a token and print its secret, which is shown only once",
		Long: `Create a token that may upload, check and get receipts, and print its secret, which is shown only once.
It works at once, and ends the exemption of gateway.trust_local_users.`,
		Example: "  fenwick token create --data-dir DIR town-hall --quota 10GB --period 24h",
		Args:    cobra.ExactArgs(1),
	}
	var quota datadir.Size
	command.Flags().Var(&quota, "quota", quotaUsage)
	period := command.Flags().Duration("period", 0, "time after which the usage resets, such as 24h (default: the quota is a total)")
	return bindTokenCommand(command, func(directory tokens.Directory, arguments []string) error {
		secret, err := directory.CreateToken(arguments[0], int64(quota), *period, time.Now())
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), secret)
		}
		return err
	})
}

// tokenRow is one element of the output of "token list --json".
type tokenRow struct {
	Name          string    `json:"name"`
	QuotaBytes    int64     `json:"quota_bytes"`
	PeriodSeconds float64   `json:"period_seconds,omitempty"`
	UsedBytes     int64     `json:"used_bytes"`
	CreatedAt     time.Time `json:"created_at"`
	RevokedAt     time.Time `json:"revoked_at,omitzero"`
}

func (r tokenRow) formatColumns() string {
	quota, state := "unlimited", "active"
	if r.QuotaBytes > 0 {
		quota = datadir.Size(r.QuotaBytes).String()
	}
	if r.QuotaBytes > 0 && r.PeriodSeconds > 0 {
		quota += " per " + time.Duration(r.PeriodSeconds*float64(time.Second)).String()
	}
	if !r.RevokedAt.IsZero() {
		state = "revoked " + r.RevokedAt.Format(time.DateOnly)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", r.Name, humanize.IBytes(uint64(r.UsedBytes)), quota, r.CreatedAt.Format(time.DateOnly), state)
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --data-dir DIR", Short: "List the tokens with their usage", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print a JSON array")
	return bindTokenCommand(command, func(directory tokens.Directory, _ []string) error {
		list, err := directory.ListTokens()
		if err != nil {
			return err
		}
		rows := []tokenRow{}
		for _, token := range list {
			usage, err := directory.ReadUsage(token, time.Now())
			if err != nil {
				return err
			}
			periodSeconds := time.Duration(token.Period).Seconds()
			rows = append(rows, tokenRow{token.Name, token.QuotaBytes, periodSeconds, usage.UsedBytes, token.CreatedAt, token.RevokedAt})
		}
		if *isJSON {
			return printJSON(command, rows)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tUSED\tQUOTA\tCREATED\tSTATE")
		for _, row := range rows {
			fmt.Fprintln(table, row.formatColumns())
		}
		return table.Flush()
	})
}

func newTokenUpdateCommand() *cobra.Command {
	command := &cobra.Command{Use: "update --data-dir DIR NAME --quota SIZE", Short: "Change a token's quota", Args: cobra.ExactArgs(1)}
	quotaText := command.Flags().String("quota", "", "the most that the token may upload, as a `size` such as 10GB, or \"unlimited\"")
	cobra.CheckErr(command.MarkFlagRequired("quota"))
	return bindTokenCommand(command, func(directory tokens.Directory, arguments []string) error {
		var quota datadir.Size
		if *quotaText != "unlimited" {
			if err := quota.Set(*quotaText); err != nil {
				return fmt.Errorf("--quota: %w", err)
			} else if quota == 0 {
				return fmt.Errorf(`--quota %s is ambiguous: give "unlimited" to remove the limit, or "1B" to refuse every upload`, *quotaText)
			}
		}
		return directory.SetQuota(arguments[0], int64(quota))
	})
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke --data-dir DIR NAME", Short: "Refuse a token from the next request on", Args: cobra.ExactArgs(1)}
	return bindTokenCommand(command, func(directory tokens.Directory, arguments []string) error {
		return directory.RevokeToken(arguments[0], time.Now())
	})
}
