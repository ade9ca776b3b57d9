package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"tidewater/internal/door/doortest"
)

// The examples need a network, so they have no Output of their own.
func TestTheExamplesRun(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Settle()
	network.KeepSealing()
	t.Chdir(t.TempDir())
	genesis, err := json.Marshal(network.Genesis)
	printed, failure := os.Create("printed")
	if err := errors.Join(err, failure, os.Mkdir("localnet", 0o700), os.WriteFile("localnet/genesis.json", genesis, 0o600)); err != nil {
		t.Fatal(err)
	}
	stdout := os.Stdout
	defer func() { os.Stdout = stdout }()
	os.Stdout = printed
	Example()
	ExampleStream_SendAfter()
	ExampleStream_Send()
	ExampleClient_Await()
	ExampleDelay()
	const want = "ordered at 0\nordered at 1\nordered at 2\nthe new quote is at 4\nnever, by the word of 2 operators\nexecuted cancel 1\nexecuted take 10\n"
	if got, err := os.ReadFile("printed"); errors.Join(err, printed.Close()) != nil || string(got) != want {
		t.Errorf("they printed:\n%s", got)
	}
}
