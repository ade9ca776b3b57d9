/* cgo declares each exported function itself, so it needs names for the header's const types.
 * The compiler then checks each function against the header. */
#include <stdlib.h>

#include "tidewater.h"

typedef const char const_char;
typedef const char *const const_text;
typedef const tw_hash const_hash;
typedef const tw_call const_call;
