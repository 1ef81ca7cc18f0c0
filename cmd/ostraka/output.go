package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

const jsonFlag = "json"

func isJSONRequested(command *cobra.Command) bool {
	isRequested, _ := command.Flags().GetBool(jsonFlag) // The root command defines the flag.
	return isRequested
}

// printResult prints value as JSON if --json is set, and otherwise calls writeText, aligning its tab-separated columns.
func printResult(command *cobra.Command, value any, writeText func(io.Writer)) error {
	if isJSONRequested(command) {
		encoded, err := marshalJSON(value)
		if err == nil {
			encoded, err = json.MarshalIndent(json.RawMessage(encoded), "", "  ")
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), escapeLines(string(encoded)))
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

// printWriteResult is printResult after an applied write. It returns no error, whose exit code would mean that it was not applied.
func printWriteResult(command *cobra.Command, value any, writeText func(io.Writer)) error {
	reportUnprintedResult(command, printResult(command, value, writeText))
	return nil
}

func reportUnprintedResult(command *cobra.Command, err error) {
	if err != nil {
		command.PrintErrln("ostraka: the command succeeded, but its result was not printed: " + escapeError(err))
	}
}

// printSequence streams items in constant memory: as a JSON array if --json is set, and otherwise through writeText.
// After an error the array stays open, so that no parser takes it for the complete result.
func printSequence[T any](command *cobra.Command, items iter.Seq2[T, error], writeText func(io.Writer, T)) error {
	output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
	var err error
	if isJSONRequested(command) {
		err = writeJSONArray(output, items)
	} else {
		for item, itemErr := range items {
			if err = itemErr; err != nil {
				break
			}
			writeText(output, item)
		}
	}
	if flushErr := output.Flush(); err == nil {
		return flushErr
	}
	return err
}

func writeJSONArray[T any](output io.Writer, items iter.Seq2[T, error]) error {
	separator, terminator := "[\n", "[]\n"
	for item, err := range items {
		if err != nil {
			return err
		}
		encoded, err := marshalJSON(item)
		if err != nil {
			return err
		}
		fmt.Fprint(output, separator, "  ", escapeText(string(encoded)))
		separator, terminator = ",\n", "\n]\n"
	}
	_, err := io.WriteString(output, terminator)
	return err
}

// escapeText replaces each character that a terminal would interpret with \uXXXX, which is also valid inside a JSON string.
// A byte that is not UTF-8 becomes \xXX.
func escapeText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return text
	}
	var escaped strings.Builder
	for index, character := range text {
		switch {
		case character == utf8.RuneError && !strings.HasPrefix(text[index:], string(utf8.RuneError)):
			fmt.Fprintf(&escaped, `\x%02x`, text[index])
		case unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp):
			fmt.Fprintf(&escaped, `\u%04x`, character)
		default:
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// escapeLines is escapeText for text whose line breaks are the program's own.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

// escapeError keeps only the line breaks between joined errors. Any other is part of a name.
func escapeError(err error) string {
	joined, isJoined := err.(interface{ Unwrap() []error })
	if !isJoined || errors.Join(joined.Unwrap()...).Error() != err.Error() {
		return escapeText(err.Error())
	}
	var lines []string
	for _, cause := range joined.Unwrap() {
		lines = append(lines, escapeError(cause))
	}
	return strings.Join(lines, "\n")
}

// formatVersionTime keeps the fraction, so that --at-time with this text selects that version, and not an earlier one.
func formatVersionTime(instant time.Time) string {
	return instant.Local().Format(time.DateTime + ".000000000")
}

func formatTime(instant time.Time) string { return instant.Local().Format(time.DateTime) }

// abbreviateHash keeps enough of a history hash to compare it by eye.
func abbreviateHash(hash string) string { return hash[:min(len(hash), 12)] }
