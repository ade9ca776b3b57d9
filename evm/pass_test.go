package main

import (
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	settings "tidewater/internal/config"
	"tidewater/protocol"
)

func TestAGatewaysPassCoversItsWalletsAndIsRenewedFromItsFile(t *testing.T) {
	dir, issuer, payer := t.TempDir(), protocol.GenerateKey(), protocol.GenerateKey()
	without := startLocalnet(t, dir)
	g := must(settings.ReadGenesis(dir + "/genesis.json"))
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	issue := func(life time.Duration) {
		write("gateway.pass", protocol.SignPass(g.Network(), issuer, payer.Public(), protocol.Quota{Calls: 1000, Bytes: 1e6}, protocol.StampOf(time.Now().Add(life))).String())
	}
	for _, operator := range g.Operators {
		write(operator.Name+"/issuers.toml", fmt.Sprintf("free_calls = 200\n[[issuer]]\nkey = %q\ncalls = 10000\n", issuer.Public()))
	}
	issue(-time.Hour)
	if err := settings.WriteKey(dir+"/gateway.key", payer); err != nil {
		t.Fatal(err)
	}
	with := start(t, "run", "--genesis", dir+"/genesis.json", "--rollup", dir+"/rollup.json", "--data-dir", t.TempDir(),
		"--pass", dir+"/gateway.pass", "--pass-key", dir+"/gateway.key")

	// Each is larger than an operator's whole burst of the free part.
	await := func(p process, wallet int, done func(error) bool) {
		key := must(crypto.HexToECDSA(testKeys[wallet][2:]))
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			nonce := must(p.PendingNonceAt(t.Context(), crypto.PubkeyToAddress(key.PublicKey)))
			err := p.SendTransaction(t.Context(), types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(1337)),
				&types.DynamicFeeTx{Nonce: nonce, To: &common.Address{1}, Gas: 1e6, GasFeeCap: big.NewInt(1e6), Data: make([]byte, 50_000)}))
			if done(err) {
				return
			}
			if time.Since(began) > time.Minute {
				t.Fatalf("wallet %d still gets: %v", wallet, err)
			}
		}
	}
	noPass := func(err error) bool { return err != nil && strings.Contains(err.Error(), "no_pass") }
	await(without, 0, noPass)
	await(with, 1, noPass)
	issue(time.Hour)
	await(with, 1, func(err error) bool {
		return err == nil && must(with.NonceAt(t.Context(), crypto.PubkeyToAddress(must(crypto.HexToECDSA(testKeys[1][2:])).PublicKey), nil)) > 0
	})
}

func TestOnlyThePassThatOperatorsCountCoversATransaction(t *testing.T) {
	const large = 120_000
	issuer, p := protocol.PublicKey{1}, new(payer)
	small, ample := protocol.Quota{Calls: 100, Bytes: 10_000}, protocol.Quota{Calls: 100, Bytes: 1e6}
	p.issuers.Store(&protocol.Issuers{Free: small, List: []protocol.Issuer{{Key: issuer, Total: ample}}})
	for _, step := range []struct {
		quota       protocol.Quota
		expiry, now protocol.Stamp
		want        bool
	}{{small, 20, 0, false}, {ample, 10, 0, false}, {ample, 30, 0, true}, {small, 20, 25, true}, {ample, 30, 31, false}} {
		if p.note(protocol.Pass{Issuer: issuer, Quota: step.quota, Expiry: step.expiry}); p.covers(5, step.now, 2, large) != step.want {
			t.Errorf("%+v gives the opposite", step)
		}
	}
}
