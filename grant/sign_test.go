package grant

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAWalletSignsTheBytesThatEthersDoes(t *testing.T) {
	grant, revocation := vectors.Valid[0], vectors.Valid[1]
	for _, secret := range []string{grant.Secret, "0x" + grant.Secret + "\r\n"} {
		w := must(WalletFromHex(secret))
		if got := must(w.Grant(vectors.Venue, grant.Key, time.UnixMilli(int64(grant.ExpiryMs)))); !bytes.Equal(got, grant.bytes()) {
			t.Errorf("the grant is %x", got)
		}
		if got := must(w.Revoke(vectors.Venue, revocation.Key)); !bytes.Equal(got, revocation.bytes()) || w.Account() != revocation.Owner {
			t.Errorf("the revocation of %v is %x", w.Account(), got)
		}
	}
}

func TestAWalletNamesWhatIsWrong(t *testing.T) {
	for _, secret := range []string{"", "0x12", strings.Repeat("0", 64), strings.Repeat("f", 64), strings.Repeat("g", 64)} {
		if _, err := WalletFromHex(secret); err == nil {
			t.Errorf("%q passed for a key", secret)
		}
	}
	v := vectors.Valid[0]
	w, other := must(WalletFromHex(v.Secret)), must(WalletFromHex(strings.Repeat("1", 64)))
	fromZero := func(hash []byte) ([]byte, error) {
		rsv := must(w.Sign(hash))
		rsv[64] -= 27
		return rsv, nil
	}
	for _, c := range []struct {
		sign   func([]byte) ([]byte, error)
		expiry time.Time
		want   string
	}{
		{fromZero, time.Now(), "<nil>"},
		{w.Sign, time.Time{}, "cannot expire"},
		{w.Sign, time.UnixMilli(0), "cannot expire"},
		{w.Sign, time.UnixMilli(expiryLimit), "cannot expire"},
		{other.Sign, time.Now(), "not that of 0xf39f"},
		{func([]byte) ([]byte, error) { return make([]byte, 64), nil }, time.Now(), "64 bytes"},
		{func([]byte) ([]byte, error) { return nil, errors.New("locked") }, time.Now(), "locked"},
	} {
		if _, err := (Wallet{w.Address, c.sign}).Grant(vectors.Venue, v.Key, c.expiry); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}
