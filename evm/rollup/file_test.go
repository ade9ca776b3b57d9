package rollup

import (
	"errors"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/protocol"
)

const goodFile = `{
  "chainId": 7,
  "from": 0,
  "baseFee": 10,
  "feeRecipient": "0x0000000000000000000000000000000000000fee",
  "alloc": {
    "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266": {"balance": "100"},
    "1111111111111111111111111111111111111111": {
      "balance": 5, "nonce": "0x1", "code": "0x5f",
      "storage": {"0x01": "0x02"}
    }
  }
}
`

// mistakes each change goodFile in one place. A slip is one that 0.6.0 ran a chain on.
var mistakes = []struct {
	old, new, want string
	slip           bool
}{
	{`"code"`, `"bytecode"`, "line 9: alloc.1111111111111111111111111111111111111111.bytecode: the key is unknown", true},
	{`1111111111111111111111111111111111111111`, `f39fd6e51aad88f6f4ce6ab8827279cfffb92266`, "line 8: alloc.f39fd6e51aad88f6f4ce6ab8827279cfffb92266: it is given twice", true},
	{`"100"`, `""`, `line 7: alloc.0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266.balance: it must be a whole number`, true},
	{`"0x1"`, `""`, "nonce: it must be a whole number of up to 64 bits", true},
	{`"0x5f"`, `""`, "code: it must be 0x and pairs", true},
	{`"from": 0`, `"from": 7, "From": 0`, "line 3: From: it is given twice", true},
	{`"from": 0`, `"from": null`, "line 3: from: it must be a whole number of 0 or more, with no quotes, and the file has null", true},
	{"\n}\n", "\n}\n\n{\"rationFrom\": 5}\n", "line 15: more text follows", true},
	{`"feeRecipient": "0x0000000000000000000000000000000000000fee",`, ``, "line 13: feeRecipient is missing", true},
	{`2266"`, `2267"`, "line 7: alloc.0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92267: the address fails the checksum", true},
	{`"0x02"`, `"10"`, "line 10: alloc.1111111111111111111111111111111111111111.storage.0x01: a slot", true},
	{`"0x02"`, `"0x02", "0x0001": "0x03"`, "storage.0x0001: it is given twice", true},
	{`"alloc": {`, `"alloc": {}, "alloc": {`, "line 6: alloc: it funds no account", true},
	{`2266"`, `226"`, "line 7: alloc.0xf39Fd6e51aad88F6F4ce6aB8827279cffFb9226: an address must be", false},
	{`"100"`, `"-1"`, "line 7", false},
	{`"100"`, `1e18`, "the file has 1e18", false},
	{`{"balance": "100"}`, `{}`, "balance is missing", false},
	{`"chainId": 7`, `"chainId": "7"`, `line 2: chainId: it must be a whole number of 1 or more, with no quotes, and the file has "7"`, false},
	{`"baseFee": 10`, `"baseFee": 0`, "line 4: baseFee", false},
	{`"chainId"`, `"chain_id"`, "line 2: chain_id: the key is unknown", false},
	{`"0x02"}`, `"0x02",}`, "line 10 is not valid JSON", false},
	{"\n}\n", "", "line 12 is not valid JSON", false},
	{goodFile, "", "the file is empty", false},
	{goodFile, "[]", "line 1: it must be an object", false},
}

func TestAMistakeInTheFileIsRefusedWithItsLineAndCause(t *testing.T) {
	must(ParseConfig([]byte(goodFile)))
	for _, m := range mistakes {
		if _, err := ParseConfig([]byte(strings.Replace(goodFile, m.old, m.new, 1))); err == nil || !strings.Contains(err.Error(), m.want) || errors.Is(err, ErrSlip) != m.slip {
			t.Errorf("%s gives %v", m.new, err)
		}
	}
}

func TestASlipOpensOnlyTheChainThatRanOnIt(t *testing.T) {
	try := func(dir, text string) error {
		config, _ := ParseConfig([]byte(text))
		chain, err := Open(dir, config, protocol.Hash{})
		if err != nil {
			return err
		}
		return chain.Close()
	}
	slipped, mended := strings.Replace(goodFile, `"code"`, `"bytecode"`, 1), strings.Replace(goodFile, `, "code": "0x5f"`, "", 1)
	dir := t.TempDir()
	if err := try(dir, slipped); !errors.Is(err, ErrSlip) {
		t.Fatalf("a new chain gives %v", err)
	}
	old := must(Open(dir, must(ParseConfig([]byte(mended))), protocol.Hash{}))
	must(0, errors.Join(old.db.Delete(fileKey), old.Close())) // as 0.6.0 left it
	for i, step := range []struct {
		text string
		want error
	}{{slipped, nil}, {slipped, nil}, {slipped + `{"rationFrom": 5}`, ErrSlip}, {mended, nil}, {slipped, ErrSlip}} {
		if err := try(dir, step.text); !errors.Is(err, step.want) {
			t.Errorf("start %d gives %v", i, err)
		}
	}
}

func FuzzAFileGivesAChainOrItsMistake(f *testing.F) {
	for _, m := range mistakes {
		f.Add([]byte(strings.Replace(goodFile, m.old, m.new, 1)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		config, err := ParseConfig(text)
		if err == nil || errors.Is(err, ErrSlip) {
			if config.genesis(protocol.Hash{}).ToBlock().BaseFee().Sign() == 0 || config.ChainID == 0 {
				t.Fatalf("it gives %+v", config)
			}
		} else if !strings.HasPrefix(err.Error(), "line ") && err.Error() != "the file is empty" {
			t.Fatalf("it names no line: %v", err)
		}
	})
}

func TestAChainTakesKeylessDeploymentsOnlyFromItsPosition(t *testing.T) {
	keyless := func(nonce uint64, to *common.Address) position {
		tx := types.MustSignNewTx(key, types.HomesteadSigner{}, &types.LegacyTx{Nonce: nonce, To: to, Gas: 1e5, GasPrice: big.NewInt(10)})
		return position{payload: must(tx.MarshalBinary())}
	}
	feed := []position{keyless(0, nil), keyless(0, nil), keyless(0, &common.Address{}), keyless(0, nil), keyless(1, nil)}
	dir := t.TempDir()
	openFrom := func(from *uint64) (*Chain, error) {
		named := config
		named.KeylessFrom = from
		return Open(dir, named, protocol.Hash{})
	}
	refuse := func(from *uint64) {
		if _, err := openFrom(from); err == nil || !strings.Contains(err.Error(), "keylessFrom") {
			t.Fatalf("other rules for what was executed give %v", err)
		}
	}
	before := readerOf(t, must(openFrom(nil)))
	before.read(feed, 0, 1)
	before.finish()
	refuse(new(uint64))
	after := readerOf(t, must(openFrom(new(uint64(2)))))
	after.read(feed, 1, len(feed))
	after.finish()
	if len(before.seen) > 0 || len(after.seen) != 1 || after.seen[0].Position != 3 || after.seen[0].Skipped != nil {
		t.Fatalf("the outcomes are %v and %v", before.seen, after.seen)
	}
	refuse(nil)
	refuse(new(uint64(9)))
}

func TestAFolderThatTheReleaseTookPastKeylessFromIsRefused(t *testing.T) {
	for _, c := range []struct {
		adopted, reopened uint64
		refused           bool
	}{{0, 0, true}, {0, 10, true}, {5, 5, true}, {5, 10, false}, {10, 10, false}} {
		dir, named := t.TempDir(), config
		named.KeylessFrom = &c.adopted
		r := readerOf(t, must(Open(dir, named, protocol.Hash{})))
		r.read([]position{{payload: signed(0)}}, 0, 1)
		r.finish()
		chain := must(Open(dir, named, protocol.Hash{}))
		must(0, chain.db.Put(cursorKey, []byte{7: 10}))
		must(0, chain.Close())
		named.KeylessFrom = &c.reopened
		chain, err := Open(dir, named, protocol.Hash{})
		if err == nil {
			must(0, chain.Close())
		}
		if (err != nil && strings.Contains(err.Error(), "keylessFrom")) != c.refused {
			t.Errorf("with %+v, it gives %v", c, err)
		}
	}
}
