package book

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
)

// Release 0.6.0 read payloads with the library, and a replay must agree with it.
func FuzzWordsAndNumbersAreTheLibrarys(f *testing.F) {
	for _, seed := range []string{"", " buy\t1\u00a0at\u2003 2 \n", "a b c d e", "\xff \xc2 \x00\x7f é", "18446744073709551615 18446744073709551616 +1 0000000000000000000000007"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var words [4][]byte
		got, want := words[:split(text, &words)], bytes.Fields(text)
		if !slices.EqualFunc(got, want, bytes.Equal) && (len(got) > 0 || len(want) <= len(words)) {
			t.Errorf("got %q, want %q", got, want)
		}
		for _, word := range want {
			var number uint64
			if value, err := strconv.ParseUint(string(word), 10, 64); parseNumber(word, &number) != (err == nil) || err == nil && number != value {
				t.Errorf("%q gives %d", word, number)
			}
		}
	})
}
