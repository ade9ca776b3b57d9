package protocol

import (
	standard "crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"strings"
	"testing"
)

func FuzzAKeyOrAPassReadsTheSameAsWindowsSavesIt(f *testing.F) {
	der, err := x509.MarshalPKCS8PrivateKey(standard.NewKeyFromSeed(make([]byte, 32)))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})))
	f.Add(Pass{}.String() + "\n")
	f.Fuzz(func(t *testing.T, text string) {
		if strings.ContainsAny(text, byteOrderMark+"\r") {
			return
		}
		saved := byteOrderMark + strings.ReplaceAll(text, "\n", "\r\n")
		if key, err := KeyFromPEM([]byte(text)); err == nil {
			if again, err := KeyFromPEM([]byte(saved)); err != nil || again.Seed() != key.Seed() {
				t.Errorf("the key differs: %v", err)
			}
		}
		if pass, err := ParsePass(text); err == nil {
			if again, err := ParsePass(saved); err != nil || again != pass {
				t.Errorf("the pass differs: %v", err)
			}
		}
	})
}
