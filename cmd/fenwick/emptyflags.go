package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// optionalValueFlags may be empty, because scripts pass them so where there is no value, and the default then does no harm.
var optionalValueFlags = []string{"token", "admin-token", "parent", "cid", "advertise", "bootstrap", "binary"}

// checkEmptyFlags refuses an empty value, as from an unset shell variable. It would select the flag's default, such as another node for leave.
func checkEmptyFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if isFlagEmpty(flag) && !slices.Contains(optionalValueFlags, flag.Name) {
			err = cmp.Or(err, fmt.Errorf("--%s is empty, expected a value", flag.Name))
		}
	})
	return err
}

func isFlagEmpty(flag *pflag.Flag) bool {
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		return len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")
	}
	return flag.Value.Type() == "string" && flag.Value.String() == ""
}
