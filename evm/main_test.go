package main

import (
	"bufio"
	"crypto/ecdsa"
	"encoding/json"
	"flag"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"golang.org/x/sync/errgroup"

	"tidewater/evm/rollup"
	"tidewater/protocol"
)

var firstPort = flag.Int("first-port", 0, "the first of the operators' ports, or 0 for any free ones")

// TestMain is the program itself if it is given a command. An environment variable would not do: a localnet
// hides ours from its operators, which would then each run the tests, and start more.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// process is this program, running and ready.
type process struct {
	*exec.Cmd
	*ethclient.Client
	url string
}

func start(t testing.TB, arguments ...string) process {
	t.Helper()
	command, nextLine := launch(t, arguments...)
	return connect(command, nextLine())
}

func connect(command *exec.Cmd, banner string) process {
	_, url, _ := strings.Cut(banner, " at ")
	return process{command, must(ethclient.Dial(url)), url}
}

func launch(t testing.TB, arguments ...string) (_ *exec.Cmd, nextLine func() string) {
	t.Helper()
	command := exec.Command(must(os.Executable()), append(arguments, "--listen", "127.0.0.1:0")...)
	command.Stderr = t.Output()
	out := must(command.StdoutPipe())
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(process{Cmd: command}.stop)
	lines := bufio.NewScanner(out)
	return command, func() string {
		if !lines.Scan() {
			t.Fatal("it ended before it was ready:", lines.Err())
		}
		return lines.Text()
	}
}

func (p process) stop() {
	_ = p.Process.Signal(syscall.SIGTERM)
	_ = p.Wait()
}

func startLocalnet(t testing.TB, dir string) process {
	return start(t, "localnet", "--dir", dir, "--port", strconv.Itoa(*firstPort))
}

func transfer(key *ecdsa.PrivateKey, nonce int, to common.Address) *types.Transaction {
	return types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(1337)),
		&types.DynamicFeeTx{Nonce: uint64(nonce), To: &to, Value: common.Big1, Gas: 21000, GasFeeCap: big.NewInt(1e6)})
}

func TestWallets(t *testing.T) {
	if !exists("wallets/node_modules") {
		t.Skip("needs viem and ethers: run npm ci in wallets")
	}
	node := exec.Command("node", "wallets/wallets.test.mjs")
	node.Env = append(os.Environ(), "RPC_URL="+startLocalnet(t, t.TempDir()).url, "KEYS="+strings.Join(testKeys, ","))
	if out, err := node.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestTwoExecutorsReachTheSameHashesThroughAKill(t *testing.T) {
	dir := t.TempDir()
	first := startLocalnet(t, dir)
	arguments := []string{"run", "--genesis", dir + "/genesis.json", "--rollup", dir + "/rollup.json", "--data-dir", t.TempDir()}
	second := start(t, arguments...)
	key, payee := must(crypto.HexToECDSA(testKeys[0][2:])), common.Address{1}

	const rounds, each = 6, 20
	for round := range rounds {
		var group errgroup.Group
		for i := range each {
			tx := transfer(key, round*each+i, payee)
			group.Go(func() error { return first.SendTransaction(t.Context(), tx) })
		}
		if round == 2 {
			_ = second.Process.Kill()
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	second = start(t, arguments...)
	for must(second.NonceAt(t.Context(), crypto.PubkeyToAddress(key.PublicKey), nil)) < rounds*each {
		time.Sleep(10 * time.Millisecond)
	}
	last := transfer(key, rounds*each, payee)
	for _, p := range []process{second, first} { // the same transaction again is no error
		if err := p.SendTransaction(t.Context(), last); err != nil {
			t.Fatal(err)
		}
	}
	a, b := must(first.HeaderByNumber(t.Context(), nil)), must(second.HeaderByNumber(t.Context(), nil))
	if a.Hash() != b.Hash() || a.Number.Int64() <= rounds {
		t.Fatalf("block %v is %v, and block %v is %v", a.Number, a.Hash(), b.Number, b.Hash())
	}
	if balance := must(second.BalanceAt(t.Context(), payee, nil)); balance.Int64() != rounds*each+1 {
		t.Fatalf("the payee has %v", balance)
	}
}

func TestAnExecutorIsNotReadyUntilTheFeedReachesItsFirstPosition(t *testing.T) {
	dir := t.TempDir()
	first := startLocalnet(t, dir)
	config := must(rollup.ParseConfig(localRollup))
	config.From = protocol.MaxBundleCalls - 1 // just past the copies of a gateway's first transaction
	if err := os.WriteFile(dir+"/later.json", must(json.Marshal(config)), 0o644); err != nil {
		t.Fatal(err)
	}
	command, nextLine := launch(t, "run", "--genesis", dir+"/genesis.json", "--rollup", dir+"/later.json", "--data-dir", t.TempDir())
	if line := nextLine(); !strings.HasPrefix(line, fmt.Sprint("Waiting for the feed to reach position ", config.From)) {
		t.Fatalf("on an empty feed it said: %s", line)
	}

	key, payee := must(crypto.HexToECDSA(testKeys[0][2:])), common.Address{2}
	if err := first.SendTransaction(t.Context(), transfer(key, 0, common.Address{1})); err != nil {
		t.Fatal(err)
	}
	later := connect(command, nextLine())
	if err := later.SendTransaction(t.Context(), transfer(key, 0, payee)); err != nil {
		t.Fatal(err)
	}
	for must(later.BalanceAt(t.Context(), payee, nil)).Sign() == 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// BenchmarkTransfers has 10,000 accounts each send b.N transfers to the others, one at a time, through a
// gateway. It then times a new executor that replays them.
func BenchmarkTransfers(b *testing.B) {
	const users, connections = 10_000, 64
	config, dir := must(rollup.ParseConfig(localRollup)), b.TempDir()
	keys, addresses := make([]*ecdsa.PrivateKey, users), make([]common.Address, users)
	for i := range keys {
		keys[i] = must(crypto.GenerateKey())
		addresses[i] = crypto.PubkeyToAddress(keys[i].PublicKey)
		config.Alloc[addresses[i]] = types.Account{Balance: big.NewInt(1e18)}
	}
	if err := os.WriteFile(filepath.Join(dir, "rollup.json"), must(json.Marshal(config)), 0o644); err != nil {
		b.Fatal(err)
	}
	txs := make([][]*types.Transaction, users)
	var group errgroup.Group
	for i := range txs {
		group.Go(func() error {
			for nonce := range b.N {
				txs[i] = append(txs[i], transfer(keys[i], nonce, addresses[(i*31+nonce*977)%users]))
			}
			return nil
		})
	}
	_ = group.Wait()
	first := startLocalnet(b, dir)
	sockets := make([]*ethclient.Client, connections)
	for i := range sockets {
		sockets[i] = must(ethclient.Dial(strings.Replace(first.url, "http", "ws", 1)))
		defer sockets[i].Close()
	}

	began := time.Now()
	var again atomic.Int64
	for i := range txs {
		group.Go(func() error {
			time.Sleep(time.Second * time.Duration(i) / users)
			for _, tx := range txs[i] {
				err := sockets[i%connections].SendTransaction(b.Context(), tx)
				for ; err != nil && (strings.HasPrefix(err.Error(), "never") || strings.HasPrefix(err.Error(), "not sent")); again.Add(1) {
					time.Sleep(100 * time.Millisecond)
					err = sockets[i%connections].SendTransaction(b.Context(), tx)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	total := float64(users * b.N)
	b.ReportMetric(total/time.Since(began).Seconds(), "transfers/s")
	b.ReportMetric(float64(again.Load()), "resent")

	began = time.Now()
	replay := start(b, "run", "--genesis", dir+"/genesis.json", "--rollup", dir+"/rollup.json", "--data-dir", b.TempDir())
	b.ReportMetric(total/time.Since(began).Seconds(), "replayed/s")
	executed := 0
	for number := range must(replay.BlockNumber(b.Context())) {
		executed += int(must(replay.HeaderByNumber(b.Context(), big.NewInt(int64(number)+1))).GasUsed / 21000)
	}
	if executed != users*b.N {
		b.Fatalf("%d of %d were executed", executed, users*b.N)
	}
	replay.stop()
	b.ReportMetric(float64((replay.ProcessState.UserTime()+replay.ProcessState.SystemTime()).Microseconds())/total, "cpu-µs/replayed")
}
