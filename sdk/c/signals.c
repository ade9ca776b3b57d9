#include "signals.h"

#include <signal.h>
#include <stddef.h>

#define COUNT(array) (sizeof(array) / sizeof *(array))

/* These come from the thread's own instruction, and Go's runtime needs them. */
static const int faults[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS};

static _Thread_local sigset_t own_mask;

static void move_to_signal_stack(int number) {
	struct sigaction action;
	if (sigaction(number, NULL, &action) == 0 && action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN && !(action.sa_flags & SA_ONSTACK)) {
		action.sa_flags |= SA_ONSTACK;
		sigaction(number, &action, NULL);
	}
}

void tw_hold_signals(void) {
	/* Go's runtime unblocks these on all its threads, so their handlers must use the stack that it gives each thread for signals. */
	const int unblockable[] = {
		SIGCHLD, SIGURG, SIGPROF,
#ifdef __linux__
		SIGRTMIN,
#endif
	};
	sigset_t held;
	sigfillset(&held);
	for (size_t i = 0; i < COUNT(faults); i++) sigdelset(&held, faults[i]);
	for (size_t i = 0; i < COUNT(unblockable); i++) sigdelset(&held, unblockable[i]), move_to_signal_stack(unblockable[i]);
	pthread_sigmask(SIG_BLOCK, &held, &own_mask);
}

void tw_release_signals(void) { pthread_sigmask(SIG_SETMASK, &own_mask, NULL); }
