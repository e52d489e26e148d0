package main

import (
	"bytes"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/cobra/doc"

	"github.com/edgechase/edgechase/internal/operator/cli"
)

func writeCommands(page *bytes.Buffer) error {
	page.WriteString("# Commands\n\n`edgechase COMMAND --help` prints the same text. The exit status is 0 for success, 1 for a failure, and 2 for bad usage or input.\n\n")
	return writeCommandTree(page, cli.NewRootCommand())
}

// writeCommandTree writes one section for command, and one for each of its descendants.
func writeCommandTree(page *bytes.Buffer, command *cobra.Command) error {
	command.DisableAutoGenTag = true
	command.InitDefaultHelpFlag()
	command.Flags().Lookup("help").Hidden = true
	if flag := command.Flags().Lookup("workers"); flag != nil {
		flag.DefValue = "from the number of cores" // The page must not depend on the machine.
	}
	if command.Long != "" { // Markdown would join the lines of its lists.
		command.Long = "```text\n" + strings.TrimSpace(command.Long) + "\n```"
	}
	var buffer strings.Builder
	if err := doc.GenMarkdownCustom(command, &buffer, convertToAnchor); err != nil {
		return err
	}
	section := buffer.String()
	if !command.HasSubCommands() { // Its only link is to its parent.
		section, _, _ = strings.Cut(section, "### SEE ALSO")
	}
	page.WriteString(section)
	for _, subcommand := range command.Commands() {
		if subcommand.IsAvailableCommand() {
			if err := writeCommandTree(page, subcommand); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertToAnchor converts cobra's file name of a command, such as edgechase_txn_list.md, to the anchor of its section.
func convertToAnchor(fileName string) string {
	return "#" + strings.ReplaceAll(strings.TrimSuffix(fileName, ".md"), "_", "-")
}
