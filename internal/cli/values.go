package cli

import (
	"cmp"
	"fmt"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
)

// The library's own readers take a number with leading zeros as octal, and replace
// the bytes of a string that are not UTF-8. Either would change what gets signed.
var (
	asDecimal = kong.MapperFunc(readDecimal)
	asGiven   = kong.MapperFunc(readString)
)

// readString takes an empty value, as of a variable that is set to nothing, for the default.
func readString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err == nil {
		target.SetString(cmp.Or(token.String(), ctx.Value.Default))
	}
	return err
}

func readDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	bits := target.Type().Bits()
	if target.CanInt() {
		bits--
	}
	number, err := strconv.ParseUint(token.String(), 10, bits)
	if err != nil {
		return fmt.Errorf("%q is not a decimal number from 0 to %d", token.String(), uint64(1)<<bits-1)
	}
	target.Set(reflect.ValueOf(number).Convert(target.Type()))
	return nil
}
