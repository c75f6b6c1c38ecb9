# SIGTERM to a postmaster disconnected sessions instead of moving them

## Found by

An independent tester (a model).

## Symptom

The primary kept running until it was replaced about 10 s later. Meanwhile a session whose pool had no backend got the fatal error
"the database system is shutting down". Its request had no effect.

## Cause

SIGTERM requests PostgreSQL's smart shutdown, which refuses new backends and waits for the pooled ones to exit.

## Fix

A compute treats SIGTERM as a request for a fast shutdown. Its links close at once, so the sessions move as after a crash.

## Cost

Open transactions get `40001` at once.

## Test

`tests/integration/proxy/test_postmaster_signal.py`, which failed without the fix.
