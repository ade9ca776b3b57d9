/* The library against real operators, as C and as C++. Its argument is the text of their genesis. */
#include <string.h>

#include "check.h"

static void trade(const char *genesis, tw_client client, tw_stream stream, tw_key key) {
	const tw_call quotes[] = {{key, "buy\0 10", 7, 0}, {key, (void *)1, 0, 7}}, cancel = {key, "cancel", 6, 0};
	tw_ticket order, urgent;
	tw_entry entries[2], last, found;
	uint64_t nonces[2];
	tw_hash ids[2], account;
	OK(tw_send(stream, quotes, 2, &order, &error));
	OK(tw_send_urgent(stream, order, &cancel, 1, &urgent, &error));
	OK(tw_wait(urgent, TW_FOREVER, &last, 1, &error));
	OK(tw_wait(order, HANG_MS, entries, 2, &error));
	OK(tw_ticket_nonces(order, nonces, 2, &error));
	OK(tw_ticket_ids(order, ids, 2, &error));
	CHECK(entries[1].position == entries[0].position + 1 && last.position > entries[1].position && nonces[1] == 7);

	char *json;
	OK(tw_receipt(order, 1, &json, &error));
	OK(tw_verify_receipt(genesis, json, &found, &error));
	CHECK(!memcmp(&found.id, &ids[1], sizeof(tw_hash)));
	char marked[1 << 14];
	CHECK(snprintf(marked, sizeof marked, "\xef\xbb\xbf%s\r\n", json) < (int)sizeof marked);
	OK(tw_verify_receipt(genesis, marked, &found, &error));
	free(json);
	OK(tw_await(client, &ids[0], HANG_MS, &found, NULL, &error));
	CHECK(found.position == entries[0].position && found.time_ms == entries[0].time_ms);

	tw_feed feed;
	tw_page *page;
	OK(tw_key_account(key, &account, &error));
	OK(tw_follow(client, entries[0].position, &feed, &error));
	OK(tw_feed_next(feed, HANG_MS, &page, &error));
	const tw_item *item = &page->items[0];
	CHECK(item->nonce == nonces[0] && item->payload_size == 7 && !memcmp(item->payload, "buy\0 10", 7));
	CHECK(!memcmp(&item->account, &account, sizeof account) && page->next == entries[0].position + page->count);
	free(page);

	INVALID(tw_wait(order, 0, entries, 1, &error), "has 2 calls");
	INVALID(tw_receipt(order, 2, &json, &error), "has 2 calls");
	INVALID(tw_ticket_ids(order, NULL, 2, &error), "NULL");
	tw_free(order.id);
	tw_free(order.id);
	INVALID(tw_wait(order, 0, entries, 2, &error), "not an open ticket");
	INVALID(tw_send_urgent(stream, order, &cancel, 1, NULL, &error), "not an open ticket");
	tw_free(feed.id);
	INVALID(tw_feed_next(feed, 0, &page, &error), "not an open feed");
}

static void slip(const char *genesis, tw_client client, tw_stream stream, tw_key key) {
	const tw_key no_key = {client.id};
	const tw_call unsigned_call = {no_key, "x", 1, 0}, hollow = {key, NULL, 1, 0}, endless = {key, "x", SIZE_MAX, 0};
	const char *const relays[] = {NULL};
	INVALID(tw_send(stream, &unsigned_call, 1, NULL, &error), "call 0: ");
	INVALID(tw_send(stream, &hollow, 1, NULL, &error), "payload is NULL");
	INVALID(tw_send(stream, &endless, 1, NULL, &error), "length");
	INVALID(tw_send(stream, NULL, 1, NULL, &error), "calls is NULL");
	INVALID(tw_send(stream, NULL, SIZE_MAX, NULL, &error), "send fewer");
	INVALID(tw_connect(NULL, NULL, 0, 0, &client, &error), "genesis");
	INVALID(tw_connect(genesis, relays, 1, 0, &client, &error), "");
	INVALID(tw_key_from_pem(NULL, &key, &error), "PEM");
	INVALID(tw_key_from_seed(NULL, &key, &error), "seed is NULL");
	CHECK(tw_key_generate(NULL, NULL) == TW_INVALID);
}

int main(int argc, char **argv) {
	tw_client client;
	tw_stream stream;
	tw_key key;
	CHECK(argc == 2);
	OK(tw_connect(argv[1], NULL, 0, 0, &client, &error));
	tw_free(client.id);
	OK(tw_connect(argv[1], NULL, 0, HANG_MS, &client, &error));
	OK(tw_stream_open(client, 25000, &stream, &error));
	OK(tw_key_generate(&key, &error));
	slip(argv[1], client, stream, key);
	trade(argv[1], client, stream, key);

	const tw_call late = {key, "late", 4, 0};
	tw_free(client.id);
	CHECK(tw_send(stream, &late, 1, NULL, &error) == TW_NOT_SENT);
	return 0;
}
