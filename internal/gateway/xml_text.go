package gateway

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// XML 1.0 cannot express most control characters, U+FFFE, U+FFFF or bytes that are not UTF-8, not even as references.
// Each byte of those becomes the private-use character substituteBase + byte, so that one such key leaves a listing readable.
// The substitutes themselves are substituted too. That makes the mapping reversible, which paging and listing by prefix need.
const substituteBase = 0x10FF00

// appendEscapedText appends text as well-formed character data.
func appendEscapedText(output []byte, text string) []byte {
	start := 0
	for index, character := range text {
		isPlainASCII := character >= ' ' && character < utf8.RuneSelf && character != '&' && character != '<' && character != '>'
		if isPlainASCII {
			continue
		}
		_, size := utf8.DecodeRuneInString(text[index:])
		output = appendCharacter(append(output, text[start:index]...), character, text[index:index+size])
		start = index + size
	}
	return append(output, text[start:]...)
}

func appendCharacter(output []byte, character rune, encoded string) []byte {
	isInvalidByte := character == utf8.RuneError && len(encoded) == 1
	switch {
	case character < utf8.RuneSelf && strings.ContainsRune("&<>\t\n\r", character):
		return append(strconv.AppendInt(append(output, "&#"...), int64(character), 10), ';')
	case isInvalidByte, character < ' ', character == 0xFFFE, character == 0xFFFF, character >= substituteBase:
		for index := range len(encoded) {
			output = utf8.AppendRune(output, substituteBase+rune(encoded[index]))
		}
		return output
	default:
		return append(output, encoded...)
	}
}

// restoreSubstitutedBytes reverses the substitution, in a prefix or a marker that a client took from an earlier listing.
func restoreSubstitutedBytes(text string) string {
	restored := make([]byte, 0, len(text))
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if character >= substituteBase {
			restored = append(restored, byte(character-substituteBase))
		} else {
			restored = append(restored, text[:size]...)
		}
		text = text[size:]
	}
	return string(restored)
}

// replaceSubstitutesWithReferences turns each substitute into a character reference. If there is any, the result is not well-formed.
func replaceSubstitutesWithReferences(document []byte) []byte {
	if !bytes.ContainsFunc(document, func(character rune) bool { return character >= substituteBase }) {
		return document
	}
	var replaced []byte
	for _, character := range string(document) {
		switch {
		case character < substituteBase:
			replaced = utf8.AppendRune(replaced, character)
		case character < substituteBase+' ':
			replaced = fmt.Appendf(replaced, "&#%d;", character-substituteBase)
		default:
			replaced = append(replaced, "&#xFFFF;"...) // a reference to this byte's value would be another, valid character
		}
	}
	return replaced
}
