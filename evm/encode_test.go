package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// The rollup is the chain here, and the network under it supplies the bytes.
func TestTheContractVerifiesARunningNetworkThroughAHandover(t *testing.T) {
	if !exists("contracts/build") {
		t.Skip("needs the contract: run npm ci and npm run build in contracts")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dir := t.TempDir()
	chain, network := startLocalnet(t, dir), must(localnet.Open("", dir))
	genesis, key := network.Genesis, protocol.GenerateKey()
	session := must(client.Dial(ctx, client.Config{Genesis: genesis}))
	defer session.Close()

	must(session.Submit(ctx, must(session.Sign(key, 1, []byte("alone")))))
	change := protocol.Change{Committee: genesis.Successor()}
	for operator := range genesis.Quorum() {
		operatorKey := must(config.ReadKey(filepath.Join(network.Dir(operator), "operator.key")))
		change.Approvals = append(change.Approvals, must(change.Approve(genesis, operatorKey)))
	}
	if err := session.SubmitChange(ctx, &change); err != nil {
		t.Fatal(err)
	}
	for ; genesis.Latest().Term() == 0; time.Sleep(20 * time.Millisecond) {
		if err := session.LearnCommittees(ctx); ctx.Err() != nil {
			t.Fatal("no handover:", err)
		}
	}
	must(must(session.Stream(client.StreamConfig{})).Submit(ctx, client.Call{Key: key}, client.Call{Key: key, Payload: []byte("bundled")}))

	arguments := []string{"encode", localnet.GenesisPath(dir)}
	for i, path := range []string{fmt.Sprint("committees/", change.Committee.Epoch), "positions/0", "positions/2", "certificate"} {
		file := filepath.Join(dir, fmt.Sprint(i, ".json"))
		if err := os.WriteFile(file, await(ctx, genesis.Operators[0].ClientURL+"/v1/"+path), 0o644); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, file)
	}
	node := exec.CommandContext(ctx, "node", "contracts/example.mjs")
	node.Stdin = bytes.NewReader(must(exec.Command(must(os.Executable()), arguments...).Output()))
	node.Env = append(os.Environ(), "RPC_URL="+chain.url)
	out, err := node.CombinedOutput()
	for _, want := range []string{genesis.Network().String(), key.Public().String(), fmt.Sprintf("epoch: %dn", change.Committee.Epoch),
		fmt.Sprintf("payload: '0x%x'", "alone"), fmt.Sprintf("payload: '0x%x'", "bundled")} {
		if err != nil || !strings.Contains(string(out), want) {
			t.Fatalf("want %s, and got %v:\n%s", want, err, out)
		}
	}
}

// await returns what a URL serves, once it serves it.
func await(ctx context.Context, url string) []byte {
	for ; ; time.Sleep(20 * time.Millisecond) {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
		if err != nil {
			panic(err)
		}
		body := must(io.ReadAll(response.Body))
		if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
			return body
		}
	}
}
