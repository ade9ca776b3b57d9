package main

import (
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"tidewater/protocol"
)

// relay returns a URL that leads to another. While cut, it loses all that is sent.
func relay(t *testing.T, url string, cut *atomic.Bool) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	carry := func(from, to net.Conn) {
		defer to.Close()
		for piece := make([]byte, 1<<16); ; {
			size, err := from.Read(piece)
			if err != nil {
				return
			} else if !cut.Load() {
				_, _ = to.Write(piece[:size]) // the other way's read fails too
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", strings.TrimPrefix(url, "http://")); err == nil {
				go carry(near, far)
				go carry(far, near)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestAKilledGatewayDeliversEveryTransactionWhoseHashItGave(t *testing.T) {
	dir := t.TempDir()
	startLocalnet(t, dir)
	var cut atomic.Bool
	genesis := string(must(os.ReadFile(dir + "/genesis.json")))
	for _, operator := range must(protocol.ParseGenesis([]byte(genesis))).Operators {
		genesis = strings.Replace(genesis, operator.ClientURL, relay(t, operator.ClientURL, &cut), 1)
	}
	must(0, os.WriteFile(dir+"/relayed.json", []byte(genesis), 0o644))
	arguments := []string{"run", "--genesis", dir + "/relayed.json", "--rollup", dir + "/rollup.json", "--data-dir", t.TempDir()}
	p, key, payee := start(t, arguments...), must(crypto.HexToECDSA(testKeys[0][2:])), common.Address{1}
	must(0, p.SendTransaction(t.Context(), transfer(key, 0, payee)))

	cut.Store(true)
	const count = 20
	var group errgroup.Group
	for nonce := 1; nonce < count; nonce++ {
		group.Go(func() error { return p.SendTransaction(t.Context(), transfer(key, nonce, payee)) })
	}
	must(0, group.Wait())
	must(0, p.Process.Kill())
	_ = p.Wait() // it was killed
	cut.Store(false)

	p = start(t, arguments...)
	for began := time.Now(); must(p.BalanceAt(t.Context(), payee, nil)).Int64() != count; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the payee has %v of %d", must(p.BalanceAt(t.Context(), payee, nil)), count)
		}
	}
}
