package main

import (
	"bytes"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

func init() { commandConstructors = append(commandConstructors, newGetCommand) }

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get --gateway URL KEY [-o FILE]",
		Short: "Write a record's bytes, after verifying them against the key",
		Args:  cobra.ExactArgs(1),
	}
	flags := addGatewayFlags(command)
	outputPath := command.Flags().StringP("output", "o", "-", "write to `FILE` instead of stdout")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := client.ParseKey(strings.TrimSpace(arguments[0]))
		if err != nil {
			return err
		}
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		data, err := gateway.Get(command.Context(), key)
		if err != nil {
			return err
		}
		if *outputPath != "-" {
			return outputfile.Replace(*outputPath, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), func(io.Reader) bool { return true })
		}
		_, err = command.OutOrStdout().Write(data)
		return err
	}
	return command
}
