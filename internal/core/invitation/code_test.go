package invitation

import (
	"reflect"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

var testCode = Code{
	Authority: identity.PublicKey{1}, Registrar: identity.PublicKey{2}, Addresses: []string{"/ip4/192.0.2.1/tcp/7420"}, Ticket: []byte("ticket"),
}

func TestParseAcceptsPastedText(t *testing.T) {
	text := testCode.Format()
	for _, pasted := range []string{text, strings.ToUpper(text), "\ufeff" + text + "\r\n", " " + text[:72] + "\r\n  " + text[72:]} {
		if actual, err := Parse(pasted); err != nil || !reflect.DeepEqual(actual, testCode) {
			t.Errorf("Parse(%q) = %+v, %v, expected %+v", pasted, actual, err, testCode)
		}
	}
}

func TestParseRefusesTruncationsAndTypos(t *testing.T) {
	text := testCode.Format()
	for index := range len(text) - 1 {
		for _, damaged := range []string{text[:index], text[:index] + "x" + text[index+1:]} {
			if _, err := Parse(damaged); err == nil && damaged != text {
				t.Errorf("Parse(%q) succeeded", damaged)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(testCode.Format())
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := Parse(text)
		if err != nil {
			return
		}
		if actual, err := Parse(expected.Format()); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("code %+v was formatted and parsed as %+v, %v", expected, actual, err)
		}
	})
}
