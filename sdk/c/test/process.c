/* The library in a program that has signals and variables of its own. Its argument is the text of a network's genesis. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "check.h"

static tw_client client;
static tw_stream stream;
static tw_key key;
static tw_ticket ticket;
static tw_entry entry;

static char *stack;
static size_t stack_size;
static atomic_int handled, misplaced;

static void note(int number) {
	stack_t other;
	char *here = (char *)&number;
	sigaltstack(NULL, &other);
	misplaced += !(other.ss_flags & SS_ONSTACK) && (here < stack || here > stack + stack_size);
	handled++;
}

static void handle(int number, void (*handler)(int)) { CHECK(sigaction(number, &(struct sigaction){.sa_handler = handler}, NULL) == 0); }

static void read_receipt(void) {
	char *json = (char *)0xdeaddeaddeaddead; /* Go's collector stops the program if it ever sees this value */
	OK(tw_receipt(ticket, 0, &json, &error));
	free(json);
}

static void results_need_no_first_value(void) {
	for (int i = 0; i < 5000; i++) read_receipt();
}

static void polling_gives_an_outcome(void) {
	tw_entry found;
	tw_status status;
	for (int left = HANG_MS / 50; (status = tw_await(client, &entry.id, 0, &found, NULL, &error)) == TW_UNKNOWN && left > 0; left--) usleep(50000);
	CHECK(status == TW_OK && found.position == entry.position);
}

static void *pester(void *number) {
	sigset_t all;
	sigfillset(&all);
	pthread_sigmask(SIG_BLOCK, &all, NULL);
	while (handled < 200) kill(getpid(), *(int *)number), usleep(100);
	return NULL;
}

static void no_handler_runs_on_a_goroutine(int number) {
	pthread_t thread;
	handled = 0;
	handle(number, note);
	read_receipt();
	CHECK(pthread_create(&thread, NULL, pester, &number) == 0);
	while (handled < 200) read_receipt();
	pthread_join(thread, NULL);
	CHECK(misplaced == 0);
}

static bool can_be_read_when_blocked(int number) {
	sigset_t set;
	sigemptyset(&set);
	sigaddset(&set, number);
	pthread_sigmask(SIG_BLOCK, &set, NULL);
	kill(getpid(), number);
	usleep(100000);
	read_receipt();
	return sigtimedwait(&set, NULL, &(struct timespec){0}) == number;
}

static sigset_t before_main;

/* As a global object of C++ may. */
__attribute__((constructor)) static void block_early(void) {
	sigset_t set;
	sigemptyset(&set);
	sigaddset(&set, SIGUSR1);
	pthread_sigmask(SIG_BLOCK, &set, &before_main);
}

static time_t wait_ends;

static void leave(int number) { _exit(number != SIGALRM || time(NULL) >= wait_ends); }

/* This ends the program. */
static void a_wait_takes_signals(void) {
	tw_feed feed;
	tw_page *page;
	OK(tw_follow(client, entry.position + 1000, &feed, &error));
	wait_ends = time(NULL) + HANG_MS / 1000;
	handle(SIGALRM, leave);
	setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {.tv_usec = 300000}}, NULL);
	tw_feed_next(feed, HANG_MS, &page, &error);
}

int main(int argc, char **argv) {
	pthread_attr_t own;
	sigset_t mask;
	CHECK(argc == 2 && pthread_getattr_np(pthread_self(), &own) == 0 && pthread_attr_getstack(&own, (void **)&stack, &stack_size) == 0);
	CHECK(pthread_sigmask(SIG_BLOCK, NULL, &mask) == 0 && !sigismember(&mask, SIGTERM));
	CHECK(!sigismember(&before_main, SIGTERM) && sigismember(&mask, SIGUSR1));

	const char *genesis = argv[1];
	OK(tw_connect(genesis, NULL, 0, HANG_MS, &client, &error));
	OK(tw_stream_open(client, 25000, &stream, &error));
	OK(tw_key_generate(&key, &error));
	OK(tw_send(stream, &(tw_call){key, "buy", 3, 0}, 1, &ticket, &error));
	OK(tw_wait(ticket, HANG_MS, &entry, 1, &error));

	polling_gives_an_outcome();
	results_need_no_first_value();
	CHECK(can_be_read_when_blocked(SIGTERM) && can_be_read_when_blocked(SIGINT) && can_be_read_when_blocked(SIGRTMAX));
	printf("known bug, expected to fail: a blocked SIGCHLD %s\n", can_be_read_when_blocked(SIGCHLD) ? "was read in this run" : "is lost");
	fflush(stdout);
	const int numbers[] = {SIGHUP, SIGPIPE, SIGUSR2, SIGCHLD, SIGPROF, SIGURG, SIGRTMIN};
	for (size_t i = 0; i < sizeof numbers / sizeof *numbers; i++) no_handler_runs_on_a_goroutine(numbers[i]);
	a_wait_takes_signals();
	return 1;
}
