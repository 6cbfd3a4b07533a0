package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/printable"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const allowanceFlagName = "upload-allowance"

// addGrantFlags adds --upload-allowance and --domain to command, and returns grant, which has their defaults.
func addGrantFlags(command *cobra.Command, grant *identity.Grant) *identity.Grant {
	command.Flags().Var((*allowanceValue)(&grant.UploadAllowanceBytes), allowanceFlagName,
		`new bytes that a node may upload in 24 scaled hours, or "unlimited"`)
	command.Flags().Func("domain", "`name` of the failure domain, such as an operator or a site", func(text string) error {
		grant.Domain = text
		return grant.Validate()
	})
	return grant
}

func printWarnings(command *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		command.PrintErrln("Warning:", printable.EscapeControls(warning))
	}
}

// allowanceValue is a pflag.Value in which zero is spelled "unlimited", so that nobody takes it for a ban.
type allowanceValue uint64

func (v *allowanceValue) Set(text string) error {
	var size datadir.Size
	if !strings.EqualFold(strings.TrimSpace(text), "unlimited") {
		if err := size.Set(text); err != nil {
			return err
		}
		if size == 0 {
			return errors.New(`0 is ambiguous: pass "unlimited" for no limit, or 1B to allow no upload`)
		}
	}
	*v = allowanceValue(size)
	return nil
}

func (v *allowanceValue) String() string {
	if *v == 0 {
		return "unlimited"
	}
	return datadir.Size(*v).String()
}

func (*allowanceValue) Type() string { return "size" }
