package flat

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
)

const maxCells = 1 << 30

var (
	errNameTaken = errors.New("another table has that name")
	errLimit     = errors.New("its limit must be from 1 to 1,000,000,000, and its values must have a size")
)

// layoutOf describes a type, so that a change of it shows, and lists the bytes that belong to no field.
func layoutOf(t reflect.Type) (layout string, padding []int, err error) {
	used := make([]bool, t.Size())
	if layout, err = describe(t, used); err != nil {
		return "", nil, err
	}
	for offset, inUse := range used {
		if !inUse {
			padding = append(padding, offset)
		}
	}
	return layout, padding, nil
}

func describe(t reflect.Type, used []bool) (layout string, err error) {
	switch t.Kind() {
	case reflect.Bool, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64, reflect.Int,
		reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64, reflect.Uint:
		for i := range t.Size() {
			used[i] = true
		}
		return t.Kind().String(), nil
	case reflect.Array:
		for i := 0; i < t.Len() && err == nil; i++ {
			layout, err = describe(t.Elem(), used[i*int(t.Elem().Size()):])
		}
		return fmt.Sprintf("[%d]%s", t.Len(), layout), err
	case reflect.Struct:
		var fields []string
		for field := range t.Fields() {
			if field.Name == "_" {
				fields = append(fields, fmt.Sprintf("_ [%d]uint8", field.Type.Size()))
			} else if layout, err = describe(field.Type, used[field.Offset:]); err != nil {
				return "", fmt.Errorf("%s: %w", field.Name, err)
			} else {
				fields = append(fields, field.Name+" "+layout)
			}
		}
		return "{" + strings.Join(fields, "; ") + "}", nil
	}
	return "", fmt.Errorf("%v cannot be saved: use integers, bools, and arrays and structs of those", t)
}
