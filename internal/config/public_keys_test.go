package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/protocol"
)

// readKeyList reads a file in which <1> and <2> stand for keys.
func readKeyList(t *testing.T, text string) ([]protocol.PublicKey, error) {
	path := filepath.Join(t.TempDir(), "doors.txt")
	text = strings.NewReplacer("<1>", testKey(1).Public().String(), "<2>", testKey(2).Public().String()).Replace(text)
	must(t, os.WriteFile(path, []byte(text), 0o644))
	return ReadPublicKeys(path)
}

func TestAListOfKeysIsReadWholeOrRefused(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r", "\r\r\n", "\u0085", "\u2028"} {
		keys, err := readKeyList(t, strings.Join([]string{"# was <2>", "#<2>", "<1> east # not <2>", "", "<2>"}, end))
		if err != nil || !slices.Equal(keys, []protocol.PublicKey{testKey(1).Public(), testKey(2).Public()}) {
			t.Errorf("lines that end in %q give %v, %v", end, keys, err)
		}
	}
	for text, cause := range map[string]string{
		"<1> <2>":           "line 1 has a key in its remark",
		"<1> east<2>\n":     "line 1 has a key in its remark",
		"<1>\r\n# west<2>":  "line 2 has a key in its remark",
		"<1>,<2>":           "line 1 does not start",
		"<1>\r\rwest <2>\r": "line 3 does not start",
	} {
		_, err := readKeyList(t, text)
		wantError(t, err, cause)
	}
}

func FuzzNoLineHidesTheKeyOnTheNext(f *testing.F) {
	f.Add(" east # <2>")
	f.Fuzz(func(t *testing.T, between string) {
		if keys, _ := readKeyList(t, "<1> "+between+"\r<2>"); len(between) < 1000 && (len(keys) < 2 || keys[len(keys)-1] != testKey(2).Public()) {
			t.Errorf("read %v", keys)
		}
	})
}
