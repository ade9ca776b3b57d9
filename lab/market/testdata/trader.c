/* Trades until there is a file named stop, and reads its own account at a follower.
 * The arguments are the genesis, the key and the pass, as text, and the follower's URL. */
#define _DEFAULT_SOURCE
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "tidewater.h"

enum { WINDOW = 32 };
static tw_error error;

static void must(tw_status status) {
	if (status != TW_OK) {
		fprintf(stderr, "%s\n", error.message);
		exit(1);
	}
}

static void read_pages(tw_feed feed, int64_t timeout_ms) {
	tw_page *page;
	tw_status status;
	for (int n = 0; n < 500 && (status = tw_feed_next(feed, timeout_ms, &page, &error)) != TW_TIMEOUT; n++) {
		must(status);
		for (size_t i = 0; i < page->count; i++)
			printf("item %" PRIu64 " %" PRIu64 "\n", page->items[i].nonce, page->items[i].entry.position);
		printf("next 0 %" PRIu64 "\n", page->next);
		free(page);
	}
}

int main(int argc, char **argv) {
	static const char *const outcomes[] = {"ordered", "not_sent", "never", "unknown", "unknown", "unknown", "unknown"};
	const char *order = "FX buy 1 at 100";
	tw_client client, reader;
	tw_key key;
	tw_hash account;
	tw_stream stream;
	tw_feed feed;
	if (argc != 5) return 2;
	must(tw_connect(argv[1], NULL, 0, 10000, &client, &error));
	must(tw_connect(argv[1], (const char *const *)&argv[4], 1, 10000, &reader, &error));
	must(tw_key_from_pem(argv[2], &key, &error));
	must(tw_key_account(key, &account, &error));
	must(tw_carry(client, argv[3], &error));
	must(tw_stream_open(client, 0, &stream, &error));
	must(tw_select_account(reader, &account, 0, &feed, &error));
	for (uint64_t nonce = 1; access("stop", F_OK) != 0; nonce += WINDOW) {
		tw_ticket tickets[WINDOW];
		tw_status sent[WINDOW];
		for (int i = 0; i < WINDOW; i++) {
			tw_call call = {key, order, strlen(order), nonce + i};
			sent[i] = tw_send(stream, &call, 1, &tickets[i], &error);
			usleep(20000);
		}
		for (int i = 0; i < WINDOW; i++) {
			tw_entry entry = {0};
			if (sent[i] == TW_OK) {
				sent[i] = tw_wait(tickets[i], TW_FOREVER, &entry, 1, &error);
				tw_free(tickets[i].id);
			}
			printf("%s %" PRIu64 " %" PRIu64 "\n", outcomes[sent[i]], nonce + i, entry.position);
		}
		read_pages(feed, 10);
	}
	read_pages(feed, 1000);
	return 0;
}
