package protocol

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoWayOfPrintingAKeyShowsItsSecret(t *testing.T) {
	seed := [32]byte([]byte(strings.Repeat("secret!!", 4)))
	key := KeyFromSeed(seed)
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%x", "%d"} {
		for _, value := range []any{key, *key, struct{ key *PrivateKey }{key}, struct{ key PrivateKey }{*key}} {
			printed := fmt.Sprintf(verb, value)
			for _, secret := range []string{"secret!!", "7365637265742121", "115 101 99 114 101 116", "0x73, 0x65, 0x63", "uint8=115"} {
				if strings.Contains(printed, secret) {
					t.Errorf("%s of a %T is %s", verb, value, printed)
				}
			}
		}
	}
}
