package socket

import (
	"reflect"

	"tidewater/protocol/prefetch"
)

// footprint is the memory that one read or write of a stream visits. With a crowd it is in no cache, and each part
// is found only through the one before, so that waiting for them in turn takes longer than all the work.
//
// Most parts are private to crypto/tls, and are found by reflection. They are only hints: if one has moved, or a later
// Go has renamed it, that costs time and nothing else.
type footprint [7]prefetch.Span

// shortRecord is how much of TLS's input buffer a single call fills.
const shortRecord = 320

func (f *footprint) fetch() { prefetch.Spans(f[:]) }

// readFootprint and writeFootprint must not overlap any use of the stream's TLS.
func (c *Conn) readFootprint() footprint {
	f := c.footprint("in")
	f[5] = spanOf(reflect.ValueOf(c.handler))
	if input := field(reflect.ValueOf(c.tls), "rawInput", "buf"); input.Kind() == reflect.Slice {
		f[6] = prefetch.SpanAt(input.Pointer(), shortRecord)
	}
	return f
}

func (c *Conn) writeFootprint() footprint {
	f := c.footprint("out")
	f[5] = spanOf(reflect.ValueOf(c.wire))
	return f
}

func (c *Conn) footprint(direction string) footprint {
	cipher := field(reflect.ValueOf(c.tls), direction, "cipher")
	return footprint{spanOf(reflect.ValueOf(c)), spanOf(reflect.ValueOf(c.transport)), spanOf(reflect.ValueOf(c.tls)),
		spanOf(cipher), spanOf(field(cipher, "aead"))}
}

// field follows names from a value, through pointers and interfaces. It returns the zero Value if one is missing.
func field(v reflect.Value, names ...string) reflect.Value {
	for _, name := range names {
		if v = target(v); v.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		v = v.FieldByName(name)
	}
	return v
}

func target(v reflect.Value) reflect.Value {
	for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	return v
}

// spanOf returns what a pointer leads to.
func spanOf(pointer reflect.Value) prefetch.Span {
	if v := target(pointer); v.CanAddr() {
		return prefetch.SpanAt(v.UnsafeAddr(), v.Type().Size())
	}
	return 0
}
