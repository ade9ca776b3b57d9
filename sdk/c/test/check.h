#include <stdio.h>
#include <stdlib.h>

#include "tidewater.h"

#define HANG_MS 120000

static tw_error error;

static void check(bool holds, int line) {
	if (!holds) {
		fprintf(stderr, "line %d failed; the last error was: %s\n", line, error.message);
		exit(1);
	}
}

#define CHECK(condition) check(condition, __LINE__)
#define OK(status) CHECK((status) == TW_OK)
#define INVALID(status, text) CHECK((status) == TW_INVALID && strstr(error.message, text))
