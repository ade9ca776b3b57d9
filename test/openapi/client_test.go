package openapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAGeneratedClientTrades(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	tidewater := func(arguments ...string) *exec.Cmd {
		command := exec.Command(os.Getenv("TIDEWATER"), arguments...)
		command.Dir, command.Stderr = dir, os.Stderr
		return command
	}
	network := tidewater("localnet", "--dir", ".", "--operators", "5", "--port", "0")
	output := must(network.StdoutPipe())
	must(0, network.Start())
	defer network.Wait()
	defer network.Process.Signal(os.Interrupt)
	must(bufio.NewReader(output).ReadString('\n')) // it says that it is ready

	var genesis Genesis
	must(0, json.Unmarshal(must(os.ReadFile(dir+"/genesis.json")), &genesis))
	c := must(NewClientWithResponses(genesis.Operators[0].ClientUrl))
	tx := strings.TrimSpace(string(must(tidewater("submit", "--sign-only", "--expiry", "25s", "hello").Output())))
	submitted := must(c.SubmitWithResponse(ctx, nil, SubmitJSONRequestBody{Transaction: tx}))
	if submitted.JSON200 == nil {
		t.Fatalf("no receipt: %s", submitted.Body)
	}

	// A receipt verifies only if the generated type has kept every field.
	verify := tidewater("verify", "--transaction", tx, "-")
	verify.Stdin = bytes.NewReader(must(json.Marshal(submitted.JSON200)))
	must(verify.Output())

	entry := submitted.JSON200.Entry
	for call, ok := range map[string]bool{
		"receipt":     must(c.GetReceiptWithResponse(ctx, entry.Id)).JSON200.Entry == entry,
		"transaction": *must(c.GetTransactionWithResponse(ctx, entry.Id)).JSON200.Transaction == tx,
		"position":    *must(c.GetPositionWithResponse(ctx, entry.Position)).JSON200.Transaction == tx,
		"feed":        must(c.GetFeedWithResponse(ctx, nil)).JSON200.Entries[0] == entry,
		"genesis":     must(c.GetGenesisWithResponse(ctx)).JSON200.Name == genesis.Name,
		"status":      must(c.GetStatusWithResponse(ctx)).JSON200.Size == 1,
		"doors":       must(c.GetDoorsWithResponse(ctx)).JSON200.Doors[0] == genesis.Operators[0].ClientUrl,
		"live":        must(c.GetLiveWithResponse(ctx)).JSON200.Live,
		"reports":     must(c.GetReportsWithResponse(ctx, nil)).StatusCode() == 200,
		"failure":     must(c.GetPositionWithResponse(ctx, 99)).JSONDefault.Error.Code == "not_found",
	} {
		if !ok {
			t.Errorf("%s has the wrong answer", call)
		}
	}
}
