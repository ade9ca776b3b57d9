package cli

import (
	"cmp"
	"fmt"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
)

// readString keeps bytes that are not UTF-8, which the library's own reader replaces.
// It takes an empty value, as of a variable that is set to nothing, for the default.
func readString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err == nil {
		target.SetString(cmp.Or(token.String(), ctx.Value.Default))
	}
	return err
}

// readDecimal stands in for the library's own reader, which takes leading zeros for octal.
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
