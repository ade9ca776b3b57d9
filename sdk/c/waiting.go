package main

/*
#include <pthread.h>
#include <stdbool.h>

#include "exports.h"
#include "signals.h"

// Only Go's object file refers to this one, so every linker puts this constructor after the one that starts Go.
CONSTRUCTOR __attribute__((visibility("hidden"))) void (*tw_after_go_starts)(void) = tw_release_signals;

typedef struct {
	pthread_mutex_t lock;
	pthread_cond_t changed;
	bool rung;
} bell;

static bell *new_bell(void) {
	bell *b = malloc(sizeof *b);
	if (!b) abort();
	*b = (bell){PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, false};
	return b;
}

static void ring(bell *b) {
	pthread_mutex_lock(&b->lock);
	b->rung = true;
	pthread_cond_signal(&b->changed);
	pthread_mutex_unlock(&b->lock);
}

// Frees the bell. The thread is on its own stack here, so it can take its signals, but it cannot be cancelled beneath Go.
static void sleep_until_rung(bell *b) {
	int cancellable;
	pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancellable);
	tw_release_signals();
	pthread_mutex_lock(&b->lock);
	while (!b->rung) pthread_cond_wait(&b->changed, &b->lock);
	pthread_mutex_unlock(&b->lock);
	tw_hold_signals();
	pthread_setcancelstate(cancellable, NULL);
	pthread_cond_destroy(&b->changed);
	pthread_mutex_destroy(&b->lock);
	free(b);
}
*/
import "C"

import (
	"context"
	"math"
	"time"
)

// receive takes a value from a channel, or its closing, within a timeout. The caller takes its signals while it waits.
func receive[T any](from <-chan T, timeout C.int64_t) (value T, inTime bool) {
	select {
	case value = <-from:
		return value, true
	default:
	}
	if timeout == 0 {
		return value, false
	}
	ctx, cancel := within(timeout)
	defer cancel()
	bell, done := C.new_bell(), make(chan struct{})
	go func() {
		select {
		case value = <-from:
			inTime = true
		case <-ctx.Done():
		}
		close(done)
		C.ring(bell)
	}()
	C.sleep_until_rung(bell)
	<-done
	return value, inTime
}

// within ends after a timeout, unless that is negative or longer than a Duration can be.
func within(ms C.int64_t) (context.Context, context.CancelFunc) {
	if ms < 0 || ms > math.MaxInt64/C.int64_t(time.Millisecond) {
		return context.WithCancel(context.Background())
	}
	return context.WithTimeout(context.Background(), time.Duration(ms)*time.Millisecond)
}
