# flaps-1: without a primary, a filter exits although its replacement lost the router

Found by a model tester (flaps).

## How it showed

With two voters killed, one of two filters got SIGTERM, and the other lost BFD or was killed 0.1 s into the wait. The first exited, and the router had no filter (3 of 3 runs each). With a primary it returned in 0.3 s.

## Cause

Only `DrainController::request_approval` acts on `kMissing`, and the confirmation after the wait is skipped without a primary.

## Fix and test

Open. No fix was tried and no test was written, for lack of time. The cause is from reading the code. A fix must leave the stop of a whole site as it is.
