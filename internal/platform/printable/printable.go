// Package printable keeps the control characters of stored names and remote messages from reaching a terminal.
package printable

import (
	"strconv"
	"strings"
	"unicode"
)

// EscapeControls returns message with Go escapes for its control characters, other than line feeds and tabs.
// Invalid UTF-8 becomes U+FFFD.
func EscapeControls(message string) string {
	var escaped strings.Builder
	for _, character := range message {
		if unicode.IsControl(character) && character != '\n' && character != '\t' {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}
